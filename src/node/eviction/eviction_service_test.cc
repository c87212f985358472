#include "node/eviction/eviction_service.h"

#include <cmath>
#include <list>
#include <map>
#include <random>

#include "node/single_group_test_fixture.h"

namespace stripecache {
namespace {

constexpr uint64_t kChunkBytes = 8 * kKiB;

class EvictionServiceTest : public SingleGroupTest {
 protected:
  static constexpr uint64_t kCapacity = kMemoryBytes / kChunkBytes;

  void SaveNewObjects(uint64_t count) {
    for (; count > 0; --count) {
      const Record record = MakeValue(kChunkBytes);
      const Status status = SaveObject(std::to_string(counter), record);
      ASSERT_TRUE(status.IsOk()) << status.GetMessage();
    }
  }
  ObjectTotals GetTotals() { return GetStore(0).GetSummary(0).objects; }
  bool IsCached(std::string_view key) { return GetStore(0).GetRecord(0, key).IsValue(); }
  void ExpectOnlyWholeStripes() {
    network.RunFor(2s);
    for (const auto& node : nodes)
      EXPECT_EQ(node->GetStatistics().chunk_count, GetTotals().object_count);
  }
};

TEST_F(EvictionServiceTest, EvictsWholeObjectsAheadOfDemand) {
  SaveNewObjects(3 * kCapacity);
  ExpectOnlyWholeStripes();
  EXPECT_GE(nodes[0]->GetStatistics().used_bytes, 0.95 * kMemoryBytes);
  EXPECT_EQ(GetTotals().object_count + GetTotals().evicted_object_count, 3 * kCapacity);
}

TEST_F(EvictionServiceTest, KeepsPopularAndExpensiveObjectsThroughScan) {
  Record expensive = MakeValue(kChunkBytes);
  expensive.extension = Serialize(RecordExtension{.recompute_cost = 100h});
  ASSERT_TRUE(SaveObject("expensive", expensive).IsOk());
  ASSERT_TRUE(SaveObject("popular", MakeValue(8 * kChunkBytes)).IsOk());
  ASSERT_TRUE(SaveObject("unread", MakeValue(2 * kChunkBytes)).IsOk());
  const MemberList members = GetPermutedMembers("popular", configuration.current);
  for (int round = 0; round < 24; ++round) {
    SaveNewObjects(kCapacity / 8);
    // The other holders never learn that the object is popular.
    for (const Member& member : std::span(members).first(configuration.current.quorum_size)) {
      ReadRequest read{MakeHeader(0), "popular", ChunkSelection()};
      read.header.receiver = member.incarnation;
      ASSERT_TRUE(writer.CallAndWait(member.address, read).reply.record->IsValue());
    }
  }
  EXPECT_TRUE(IsCached("expensive"));
  EXPECT_FALSE(IsCached("unread"));
}

TEST_F(EvictionServiceTest, FreesExpiredObjectsWithoutReads) {
  for (int index = 0; index < 200; ++index) {
    Record record = MakeValue();
    record.time_to_live = index == 0 ? 1h : 2s;
    ASSERT_TRUE(SaveObject(std::to_string(index), record).IsOk());
  }
  network.RunFor(3s);
  ExpectOnlyWholeStripes();
  EXPECT_EQ(GetTotals().object_count, 1);
  EXPECT_EQ(GetTotals().evicted_object_count, 0);
}

TEST_F(EvictionServiceTest, ChunkThatCanNeverFitEvictsNothing) {
  SaveNewObjects(kCapacity / 2);
  EXPECT_EQ(UploadChunk(0, "key", MakeValue(kMemoryBytes), 0).GetCode(),
            StatusCode::kInvalidArgument);
  network.RunFor(2s);
  EXPECT_EQ(GetTotals().evicted_object_count, 0);
}

TEST_F(EvictionServiceTest, RejectedLargeChunkFitsOnRetry) {
  SaveNewObjects(kCapacity);
  const Record record = MakeValue(kMemoryBytes / 4);
  int attempt_count = 1;
  for (; !UploadChunk(0, "key", record, 0).IsOk(); ++attempt_count) {
    ASSERT_LT(attempt_count, 10);
    network.RunFor(50ms);
  }
  EXPECT_GT(attempt_count, 1);
  network.RunFor(2s);
  EXPECT_GE(GetTotals().object_count, 0.6 * kCapacity);
}

TEST_F(EvictionServiceTest, UncommittedUploadsCannotFlushCache) {
  SaveNewObjects(kCapacity);
  for (uint64_t index = 0; index < kCapacity * kNodeCount; ++index) {
    const Status status = UploadChunk(index % kNodeCount, "pending", MakeValue(kChunkBytes), 0);
    ASSERT_TRUE(index < kCapacity * kNodeCount / 2 || status.GetCode() == StatusCode::kOverloaded);
  }
  EXPECT_GE(GetTotals().object_count, 0.8 * kCapacity);
}

TEST_F(EvictionServiceTest, FullNodeAdmitsFewSetsAtOnceButEveryDelete) {
  const auto reserve = [&](uint64_t writer_id, uint64_t chunk_bytes) {
    return CallNode(0,
                    ReserveRequest{MakeHeader(0), "key", {.writer_id = writer_id}, 0, chunk_bytes})
        .status.GetCode();
  };
  for (int id = 1; id <= 8; ++id) EXPECT_EQ(reserve(id, kMemoryBytes / 16), StatusCode::kOk);
  SaveNewObjects(kCapacity);
  EXPECT_EQ(reserve(1, kMemoryBytes / 8), StatusCode::kOk);
  EXPECT_EQ(reserve(1, kMemoryBytes / 8), StatusCode::kOk);
  EXPECT_EQ(reserve(2, kMemoryBytes / 8), StatusCode::kOverloaded);
  EXPECT_EQ(reserve(3, 0), StatusCode::kOk);
  network.RunFor(1s);
  EXPECT_EQ(reserve(2, kMemoryBytes / 8), StatusCode::kOk);
}

TEST_F(EvictionServiceTest, ChunksOfFormerGroupDoNotBlockUploads) {
  constexpr GroupIndex kFormerGroup = 1;
  const Record record = MakeValue(kMemoryBytes / 4);
  ObjectStore& store = GetStore(0);
  ASSERT_TRUE(store.MergeRecord(kFormerGroup, "key", record).IsOk());
  ASSERT_TRUE(store
                  .InsertChunk(kFormerGroup, "key", record.version, {record.stripe.id},
                               *store.AllocateChunk(kMemoryBytes / 4))
                  .IsOk());
  store.DiscardRecords(kFormerGroup);
  SaveNewObjects(2 * kCapacity);
  EXPECT_EQ(store.GetChunks(kFormerGroup, "key").size(), 1);
}

TEST_F(EvictionServiceTest, PinsOfStalledReadersCannotFlushCache) {
  SaveNewObjects(kCapacity);
  std::vector<std::shared_ptr<const ChunkBuffer>> pins;
  for (const ChunkInfo& chunk : GetStore(0).ReadPage(0, "", kCapacity).chunks) {
    pins.push_back(GetStore(0).PinChunk(0, chunk.key, chunk.id));
  }
  for (uint64_t index = 0; index < kCapacity; ++index) {
    const Status status = SaveObject(fmt::format("new-{}", index), MakeValue(kChunkBytes));
    ASSERT_TRUE(status.IsOk() || status.GetCode() == StatusCode::kOverloaded);
  }
  EXPECT_GE(GetTotals().object_count, 0.8 * kCapacity);
  pins.clear();
  SaveNewObjects(1);
}

TEST_F(EvictionServiceTest, FreesVictimsOnlyOnceQuorumHasTombstones) {
  SaveNewObjects(kCapacity);
  network.RunFor(2s);
  const uint64_t chunk_count = nodes[0]->GetStatistics().chunk_count;
  network.IsolateAddress(processes[0]->GetAddress());
  EXPECT_EQ(GetStore(0).AllocateChunk(15 * kChunkBytes).GetCode(), StatusCode::kOverloaded);
  network.RunFor(2s);
  EXPECT_LT(GetTotals().object_count, chunk_count);
  EXPECT_EQ(nodes[0]->GetStatistics().chunk_count, chunk_count);
  AdvanceEpoch();
  network.HealAllLinks();
  ExpectOnlyWholeStripes();
  EXPECT_GT(network.GetCounter("eviction.retry"), 0);
}

// Applies each request both to the nodes and to a model of LRU with their whole memory.
class MissRatioTest : public SingleGroupTest {
 protected:
  // Of objects with chunks of 512 bytes to 32 KiB, log-uniform.
  static constexpr size_t kCapacity = 270;

  size_t CreateObject() {
    chunk_sizes.push_back(512 * std::pow(64, std::uniform_real_distribution<>()(random)));
    return chunk_sizes.size() - 1;
  }
  void SetObject(size_t index) {
    AccessLru(index);
    const Record record = MakeValue(chunk_sizes[index]);
    // Like a client, retries while eviction catches up.
    for (int attempt_count = 1; !SaveObject(std::to_string(index), record).IsOk();
         ++attempt_count) {
      ASSERT_LT(attempt_count, 10);
      network.RunFor(5ms);
    }
  }
  void GetObject(size_t index) {
    lru_miss_count += AccessLru(index) ? 0 : 1;
    bool is_hit = true;
    for (size_t node = 0; node < kNodeCount; ++node) {
      const ReadRequest read{MakeHeader(node), std::to_string(index), ChunkSelection()};
      is_hit &= CallNode(node, read).reply.record->IsValue();
    }
    if (is_hit) return;
    ++miss_count;
    SetObject(index);
  }
  bool AccessLru(size_t index) {
    const bool is_hit = lru.remove(index) > 0;
    lru.push_back(index);
    if (!is_hit) lru_bytes += chunk_sizes[index];
    for (; lru_bytes > kMemoryBytes; lru.pop_front()) lru_bytes -= chunk_sizes[lru.front()];
    return is_hit;
  }

  std::mt19937_64 random;
  std::vector<uint64_t> chunk_sizes;
  std::list<size_t> lru;
  uint64_t lru_bytes = 0;
  int miss_count = 0;
  int lru_miss_count = 0;
};

TEST_F(MissRatioTest, ZipfWithScansHasThirtyPercentFewerMissesThanLru) {
  std::vector<double> weights;
  while (weights.size() < 4 * kCapacity) weights.push_back(std::pow(CreateObject() + 1, -0.9));
  std::discrete_distribution<size_t> popularity(weights.begin(), weights.end());
  for (int round = 0; round < 4; ++round) {
    for (size_t count = 0; count < kCapacity; ++count) SetObject(CreateObject());
    for (size_t count = 0; count < 10 * kCapacity; ++count) GetObject(popularity(random));
  }
  EXPECT_LE(miss_count, 0.7 * lru_miss_count);
}

TEST_F(MissRatioTest, ReadAfterWriteHasNoMoreMissesThanLru) {
  std::map<size_t, std::vector<size_t>> reads_by_step;
  for (size_t step = 0; step < 5 * kCapacity; ++step) {
    SetObject(CreateObject());
    for (size_t count = 1 + random() % 4; count > 0; --count) {
      reads_by_step[step + random() % (kCapacity * 2 / 3)].push_back(step);
    }
    for (const size_t index : reads_by_step[step]) GetObject(index);
  }
  EXPECT_LE(miss_count, lru_miss_count);
}

}  // namespace
}  // namespace stripecache
