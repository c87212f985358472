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
  // Like a client, retries while eviction catches up.
  void SaveWithRetries(const std::string& key, uint64_t chunk_bytes, Duration cost = 10min) {
    Record record = MakeValue(chunk_bytes);
    record.extension = Serialize(RecordExtension{.recompute_cost = cost});
    for (int attempt_count = 1; !SaveObject(key, record).IsOk(); ++attempt_count) {
      ASSERT_LT(attempt_count, 10);
      network.RunFor(5ms);
    }
  }
  // Returns whether every node has the value.
  bool ReadObject(const std::string& key) {
    bool is_hit = true;
    for (size_t node = 0; node < kNodeCount; ++node) {
      const ReadRequest read{MakeHeader(node), key, ChunkSelection()};
      is_hit &= CallNode(node, read).reply.record->IsValue();
    }
    return is_hit;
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

TEST_F(EvictionServiceTest, SmallKeysDoNotCauseEvictionOfHotLargeObjects) {
  // In key order, more small keys separate the hot objects from the others than one sample has.
  for (int index = 0; index < 2000; ++index) SaveWithRetries(fmt::format("key/{:04}", index), 64);
  const auto get_hot_key = [](int index) { return fmt::format("key/{:04}/hot", index % 8 * 250); };
  for (int index = 0; index < 8; ++index) SaveWithRetries(get_hot_key(index), 3 * kChunkBytes);
  for (int index = 0; index < 300; ++index) {
    ASSERT_TRUE(ReadObject(get_hot_key(index)));
    for (int count = 0; count < 5; ++count) {
      ReadObject(fmt::format("key/{:04}", network.DrawInteger(0, 1999)));
    }
    SaveWithRetries(fmt::format("unread/{}", index), 3 * kChunkBytes);
  }
}

TEST_F(EvictionServiceTest, CostlyIdleObjectsOutliveCheapBackfill) {
  constexpr int kIdleCount = 100;
  for (int index = 0; index < kIdleCount + 10; ++index) {
    SaveWithRetries(std::to_string(index), kChunkBytes, 600s);
    for (int count = 0; count < 10; ++count) ReadObject(std::to_string(index));
  }
  for (uint64_t index = 0; index < 8 * kCapacity; ++index) {
    SaveWithRetries(fmt::format("backfill/{}", index), kChunkBytes, 1s);
    ASSERT_TRUE(ReadObject(std::to_string(kIdleCount + index % 10)));
  }
  for (int index = 0; index < kIdleCount; ++index) EXPECT_TRUE(IsCached(std::to_string(index)));
}

TEST_F(EvictionServiceTest, UnreadableStripeKeepsItsRank) {
  SaveWithRetries("unreadable", kChunkBytes, 100h);
  for (int count = 0; count < 10; ++count) ReadObject("unreadable");
  // Four of its seven chunks are only on silent chunk sources.
  for (size_t node = 3; node < kNodeCount; ++node) {
    GetStore(node).GetChunkStore().FreeChunk(
        0, "unreadable", GetStore(node).GetChunkStore().GetChunks(0, "unreadable")[0].id);
    SimulatedProcess& source = network.AddProcess();
    source.Pause();
    configuration.chunk_sources.push_back({IncarnationId{node}, source.GetAddress()});
  }
  AdvanceEpoch();
  for (int minute = 0; minute < 32; ++minute) {
    SaveNewObjects(kCapacity / 16);
    network.RunFor(1min);
  }
  EXPECT_GT(GetTotals().evicted_object_count, kCapacity);
  EXPECT_TRUE(IsCached("unreadable"));
}

TEST_F(EvictionServiceTest, LargeChunkFitsQuicklyAmongSmallValues) {
  while (GetTotals().evicted_object_count < 1000) {
    SaveWithRetries(std::to_string(counter), 64 << network.DrawInteger(0, 5));
  }
  const Record record = MakeValue(kMemoryBytes / 8);
  const TimePoint start = network.GetTime();
  while (!SaveObject("large", record).IsOk()) {
    ASSERT_LT(network.GetTime() - start, 500ms);
    network.RunFor(5ms);
  }
}

TEST_F(EvictionServiceTest, FreesExpiredObjectAmongManyKeysWithinSeconds) {
  for (size_t node = 0; node < kNodeCount; ++node) {
    counter = 0;
    for (int index = 0; index < 15'000; ++index) {
      ASSERT_TRUE(GetStore(node).MergeRecord(0, std::to_string(index), MakeValue()).IsOk());
    }
  }
  Record record = MakeValue(kChunkBytes);
  record.time_to_live = 1s;
  ASSERT_TRUE(SaveObject("expiring", record).IsOk());
  network.RunFor(3s);
  for (const auto& node : nodes) EXPECT_EQ(node->GetStatistics().chunk_count, 0);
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
  ASSERT_TRUE(store.GetChunkStore()
                  .InsertChunk(kFormerGroup, "key", record.version, {record.stripe.id},
                               *store.GetMemory().AllocateChunk(kMemoryBytes / 4))
                  .IsOk());
  store.DiscardRecords(kFormerGroup);
  SaveNewObjects(2 * kCapacity);
  EXPECT_EQ(store.GetChunkStore().GetChunks(kFormerGroup, "key").size(), 1);
}

TEST_F(EvictionServiceTest, PinsOfStalledReadersCannotFlushCache) {
  SaveNewObjects(kCapacity);
  std::vector<std::shared_ptr<const ChunkBuffer>> pins;
  for (const ChunkInfo& chunk : GetStore(0).ReadPage(0, "", kCapacity).chunks) {
    pins.push_back(GetStore(0).GetChunkStore().PinChunk(0, chunk.key, chunk.id));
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
  EXPECT_EQ(GetStore(0).GetMemory().AllocateChunk(15 * kChunkBytes).GetCode(),
            StatusCode::kOverloaded);
  network.RunFor(2s);
  EXPECT_LT(GetTotals().object_count, chunk_count);
  EXPECT_EQ(nodes[0]->GetStatistics().chunk_count, chunk_count);
  AdvanceEpoch();
  network.HealAllLinks();
  ExpectOnlyWholeStripes();
  EXPECT_GT(network.GetCounter("eviction.retry"), 0);
}

// Applies each request both to the nodes and to a model of LRU with their whole memory.
class MissRatioTest : public EvictionServiceTest {
 protected:
  // Of objects with chunks of 512 bytes to 32 KiB, log-uniform.
  static constexpr size_t kCapacity = 270;

  size_t CreateObject() {
    chunk_sizes.push_back(512 * std::pow(64, std::uniform_real_distribution<>()(random)));
    return chunk_sizes.size() - 1;
  }
  void SetObject(size_t index) {
    AccessLru(index);
    SaveWithRetries(std::to_string(index), chunk_sizes[index]);
  }
  void GetObject(size_t index) {
    lru_miss_count += AccessLru(index) ? 0 : 1;
    if (ReadObject(std::to_string(index))) return;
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
