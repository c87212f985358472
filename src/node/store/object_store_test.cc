#include "node/store/object_store.h"

#include <gmock/gmock.h>
#include <malloc.h>

#include <algorithm>
#include <cmath>

#include "node/node_options.h"
#include "simulation/simulated_network.h"

namespace stripecache {
namespace {

Record MakeValue(uint64_t counter, uint64_t chunk_bytes = 64) {
  return {{.counter = counter}, RecordKind::kValue, {StripeId{counter}, 4 * chunk_bytes, 4, 3}};
}

Record MakeDeletion(uint64_t counter) { return {{.counter = counter}, RecordKind::kDeleted}; }

ChunkId GetChunkId(const Record& record) { return {record.stripe.id, 1}; }

class ObjectStoreTest : public ::testing::Test {
 protected:
  Status InsertChunk(std::string_view key, const Record& record, GroupIndex group = 0) {
    ASSIGN_OR_RETURN(const auto buffer,
                     store.GetMemory().AllocateChunk(record.stripe.GetChunkSize()));
    for (const MutableByteSpan segment : buffer->segments) {
      std::fill(segment.begin(), segment.end(), std::byte(network.DrawInteger(0, 255)));
    }
    buffer->block_checksums =
        ComputeBlockChecksums(GetChunkId(record), AsConstSegments(buffer->segments));
    return store.GetChunkStore().InsertChunk(group, key, record.version, GetChunkId(record),
                                             buffer);
  }
  void SaveRecord(std::string_view key, const Record& record, GroupIndex group = 0) {
    ASSERT_TRUE(!record.IsValue() || InsertChunk(key, record, group).IsOk());
    ASSERT_TRUE(store.MergeRecord(group, key, record).IsOk());
    store.GetChunkStore().FreeSupersededChunks(group, key, record.version);
  }
  bool HasIntactChunk(std::string_view key, const Record& record, GroupIndex group = 0) {
    const auto buffer = store.GetChunkStore().PinChunk(group, key, GetChunkId(record));
    return buffer && GetTotalSize(buffer->segments) == record.stripe.GetChunkSize() &&
           ComputeBlockChecksums(GetChunkId(record), AsConstSegments(buffer->segments)) ==
               buffer->block_checksums;
  }

  SimulatedNetwork network;
  NodeOptions options{.memory_bytes = 64 * kMiB};
  ObjectStore store{network.AddProcess(), options};
};

TEST_F(ObjectStoreTest, FloorRejectsOnlyKeysWithoutRecord) {
  SaveRecord("present", MakeValue(1));
  store.RaiseVersions(0, {.floor = {.counter = 5}});
  EXPECT_TRUE(store.MergeRecord(0, "present", MakeDeletion(2)).IsOk());
  EXPECT_EQ(store.MergeRecord(0, "absent", MakeValue(5)).GetCode(), StatusCode::kFenced);
  EXPECT_EQ(store.GetRecord(0, "absent").kind, RecordKind::kNoRecord);
  EXPECT_EQ(store.GetRecord(0, "absent").version.counter, 5);
  EXPECT_TRUE(store.MergeRecord(0, "absent", MakeValue(6)).IsOk());
}

TEST_F(ObjectStoreTest, ReturnsMemoryDuringMassDeletion) {
  constexpr uint64_t kKeyCount = 7000;
  for (uint64_t counter = 1; counter <= kKeyCount; ++counter) {
    SaveRecord(std::to_string(counter), MakeValue(counter, 8 * kKiB));
  }
  network.RunFor(1s);
  for (uint64_t counter = 1; counter <= kKeyCount; counter += 2) {
    SaveRecord(std::to_string(counter), MakeDeletion(kKeyCount + counter));
    network.RunFor(200us);
    const NodeStatistics statistics = store.GetStatistics();
    ASSERT_LE(statistics.resident_bytes,
              (statistics.chunk_bytes - statistics.unreferenced_chunk_bytes) * 11 / 10);
  }
}

TEST_F(ObjectStoreTest, DropsOnlyNamedTombstoneAtOrBelowFloor) {
  SaveRecord("value", MakeValue(1));
  SaveRecord("old", MakeDeletion(2));
  SaveRecord("new", MakeDeletion(4));
  SaveRecord("evicted", MakeEvictionRecord({.counter = 1}, RecordKind::kEvicted));
  store.RaiseVersions(0, {.floor = {.counter = 3}});
  store.DropTombstone(0, "value", {.counter = 1});
  store.DropTombstone(0, "old", {.counter = 2});
  store.DropTombstone(0, "new", {.counter = 4});
  store.DropTombstone(0, "evicted", {.counter = 1});
  EXPECT_EQ(store.GetRecord(0, "old").kind, RecordKind::kNoRecord);
  EXPECT_EQ(store.GetStatistics().record_count, 3);
}

TEST_F(ObjectStoreTest, TimeToLiveCountsDownAndRepeatedMergeDoesNotExtendIt) {
  Record record = MakeValue(1);
  record.time_to_live = 10s;
  SaveRecord("key", record);
  network.RunFor(4s);
  SaveRecord("key", record);
  EXPECT_EQ(store.GetRecord(0, "key").time_to_live, 6s);
  network.RunFor(6s);
  EXPECT_EQ(store.GetRecord(0, "key").kind, RecordKind::kExpired);
  EXPECT_EQ(store.GetRecord(0, "key").version, (Version{.counter = 1, .is_evicted = true}));
}

TEST_F(ObjectStoreTest, SupersededChunkStaysUntilNoticeAndGracePeriod) {
  SaveRecord("key", MakeValue(1));
  ASSERT_TRUE(InsertChunk("key", MakeValue(3)).IsOk());
  ASSERT_TRUE(store.MergeRecord(0, "key", MakeValue(2)).IsOk());
  network.RunFor(1min);
  store.GetChunkStore().FreeSupersededChunks(0, "key", {.counter = 2});
  EXPECT_TRUE(HasIntactChunk("key", MakeValue(1)));
  network.RunFor(2s);
  EXPECT_FALSE(HasIntactChunk("key", MakeValue(1)));
  EXPECT_TRUE(HasIntactChunk("key", MakeValue(3)));
}

TEST_F(ObjectStoreTest, GracePeriodIsBoundedInBytesAndInChunksPerKey) {
  for (uint64_t counter = 1; counter <= 200; ++counter) SaveRecord("small", MakeValue(counter));
  EXPECT_LE(store.GetChunkStore().GetChunks(0, "small").size(), 65);
  for (uint64_t counter = 1; counter <= 10; ++counter)
    SaveRecord("large", MakeValue(counter, kMiB));
  network.RunFor(1ms);
  EXPECT_EQ(store.GetStatistics().unreferenced_chunk_bytes, kMiB);
}

TEST_F(ObjectStoreTest, MemoryPressureNeverFreesPendingChunk) {
  uint64_t counter = 1;
  while (InsertChunk("key", MakeValue(counter, 4 * kMiB)).IsOk()) ++counter;
  EXPECT_EQ(store.GetMemory().AllocateChunk(4 * kMiB).GetCode(), StatusCode::kOverloaded);
  network.RunFor(1min);
  EXPECT_EQ(store.GetChunkStore().GetChunks(0, "key").size(), 16);
}

TEST_F(ObjectStoreTest, PagesInterleaveRecordsAndPendingChunks) {
  for (const char* key : {"a", "c", "d", "e"}) ASSERT_TRUE(InsertChunk(key, MakeValue(2)).IsOk());
  for (const char* key : {"b", "d"}) SaveRecord(key, MakeValue(1));
  std::string record_keys;
  std::string chunk_keys;
  GroupPage page;
  do {
    page = store.ReadPage(0, page.last_key, 2);
    for (const KeyedRecord& record : page.records) record_keys += record.key;
    for (const ChunkInfo& chunk : page.chunks) chunk_keys += chunk.key;
  } while (!page.last_key.empty());
  EXPECT_EQ(record_keys, "bd");
  EXPECT_EQ(chunk_keys, "abcdde");
}

TEST_F(ObjectStoreTest, DiscardedRecordsLeaveChunksThatLaterRecordsReference) {
  SaveRecord("key", MakeValue(1));
  const uint64_t digest = store.GetSummary(0).record_digest;
  store.RaiseVersions(0, {.floor = {.counter = 5}});
  store.DiscardRecords(0);
  EXPECT_EQ(store.GetSummary(0).unreferenced_chunk_count, 1);
  network.RunFor(10ms);
  EXPECT_EQ(store.GetMaxStripeChunkCount(), 0);
  ASSERT_TRUE(store.MergeRecord(0, "key", MakeValue(1)).IsOk());
  EXPECT_EQ(store.GetSummary(0).unreferenced_chunk_count, 0);
  EXPECT_EQ(store.GetSummary(0).record_digest, digest);
  EXPECT_EQ(store.GetMaxStripeChunkCount(), 7);
  EXPECT_TRUE(HasIntactChunk("key", MakeValue(1)));
}

TEST_F(ObjectStoreTest, ChunksOfDiscardedRecordsTakeNoMoreMemory) {
  constexpr uint64_t kKeyCount = 20'000;
  for (uint64_t counter = 1; counter <= kKeyCount; ++counter) {
    SaveRecord(std::to_string(counter), MakeValue(counter));
  }
  const auto measure_memory = [&] {
    return mallinfo2().uordblks + store.GetStatistics().resident_bytes;
  };
  const uint64_t initial_bytes = measure_memory();
  store.DiscardRecords(0);
  network.RunFor(2s);
  EXPECT_LT(measure_memory(), initial_bytes + kKeyCount);
  EXPECT_EQ(store.GetTotals().record_count, 0);
  EXPECT_EQ(store.GetSummary(0).chunk_count, kKeyCount);
  EXPECT_TRUE(HasIntactChunk("777", MakeValue(777)));
}

TEST_F(ObjectStoreTest, DiscardedRecordNeverReappears) {
  SaveRecord("key", MakeValue(1));
  for (int count = 0; count < 600; ++count) {
    store.DiscardRecords(0);
    ASSERT_EQ(store.GetRecord(0, "key").kind, RecordKind::kNoRecord);
  }
  EXPECT_TRUE(HasIntactChunk("key", MakeValue(1)));
}

TEST_F(ObjectStoreTest, MatchesModelWhileDiscardedRecordsAreRemoved) {
  std::map<std::string, Record> records;
  std::map<std::string, Record> chunks;
  for (uint64_t counter = 1; counter <= 20'000; ++counter) {
    const std::string key = std::to_string(network.DrawInteger(0, 1500));
    if (counter % 3000 == 0 || counter % 3000 == 100) {
      store.DiscardRecords(0);
      records.clear();
    } else if (chunks.contains(key) && network.DrawBoolean(0.3)) {
      records[key] = chunks[key];
      ASSERT_TRUE(store.MergeRecord(0, key, records[key]).IsOk());
    } else if (chunks.contains(key) && network.DrawBoolean(0.3)) {
      store.GetChunkStore().FreeChunk(0, key, GetChunkId(chunks.extract(key).mapped()));
    } else {
      records[key] = network.DrawBoolean(0.3) ? MakeDeletion(counter) : MakeValue(counter);
      SaveRecord(key, records[key]);
      chunks.erase(key);
      if (records[key].IsValue()) chunks[key] = records[key];
    }
    ASSERT_EQ(store.GetStatistics().record_count, records.size());
    network.RunFor(50us);
  }
  network.RunFor(2s);
  const GroupPage page = store.ReadPage(0, "", 2000);
  EXPECT_EQ(page.records.size(), records.size());
  EXPECT_EQ(store.GetTotals().record_count, records.size());
  for (const auto& [key, record] : page.records) ASSERT_EQ(record.version, records.at(key).version);
  EXPECT_EQ(page.chunks.size(), chunks.size());
  for (const auto& [key, record] : chunks) ASSERT_TRUE(HasIntactChunk(key, record));
  EXPECT_EQ(
      store.GetSummary(0).unreferenced_chunk_count,
      std::ranges::count_if(chunks, [&](auto& pair) { return !records.contains(pair.first); }));

  const GroupStore& group = *store.GetGroups().FindGroup(0);
  for (size_t index = 0; index < group.GetRanges().size(); ++index) {
    const RangeSummary& range = group.GetRanges()[index];
    int tombstone_count = 0;
    group.VisitRecords(index, [&](const RecordView& record) {
      EXPECT_EQ(records.erase(std::string(record.key)), 1);
      EXPECT_LE(record.header.version, range.highest_version);
      tombstone_count += record.header.kind == RecordKind::kValue ? 0 : 1;
    });
    EXPECT_EQ(range.tombstone_count, tombstone_count);
  }
  EXPECT_TRUE(records.empty());
}

TEST_F(ObjectStoreTest, OverwritesAndReplicasStayWithinTenPercentOfSparseNode) {
  constexpr uint64_t kChunkBytes = 3 * kKiB;
  constexpr uint64_t kKeyCount = 5000;
  options.memory_bytes = kGiB;
  for (uint64_t counter = 1; counter <= 4 * kKeyCount; ++counter) {
    SaveRecord(std::to_string(counter % kKeyCount), MakeValue(counter, kChunkBytes));
    network.RunFor(500us);
    ASSERT_LE(store.GetStatistics().resident_bytes + store.GetBudget().GetReplicaLimit(),
              1.1 * kKeyCount * kChunkBytes);
  }
}

TEST_F(ObjectStoreTest, GrowingStoreCommitsMemoryAheadAndReturnsItWhenIdle) {
  const NodeOptions large_options{.memory_bytes = 256 * kMiB};
  ObjectStore large_store(network.AddProcess(), large_options);
  const auto get_committed_bytes = [&] { return large_store.GetStatistics().resident_bytes; };
  for (uint64_t counter = 1; counter <= 240; ++counter) {
    const uint64_t free_bytes = get_committed_bytes() - large_store.GetStatistics().used_bytes;
    ASSERT_TRUE(counter < 200 || free_bytes >= kMiB);
    ASSERT_TRUE(large_store.GetChunkStore()
                    .InsertChunk(0, "key", {}, {StripeId{counter}},
                                 *large_store.GetMemory().AllocateChunk(kMiB))
                    .IsOk());
    network.RunFor(50ms);
  }
  network.RunFor(30s);
  EXPECT_LE(get_committed_bytes(), 240 * kMiB);
}

TEST_F(ObjectStoreTest, TombstoneLimitRefusesOnlyNewKeysOfBlockedGroup) {
  SaveRecord("other", MakeValue(1), /*group=*/1);
  for (int index = 0; store.AdmitWrite(0, "new").IsOk(); ++index) {
    ASSERT_TRUE(store.MergeRecord(0, fmt::format("{:1000}", index), MakeDeletion(1)).IsOk());
  }
  EXPECT_LE(store.GetStatistics().used_bytes, options.memory_bytes / 4);
  EXPECT_TRUE(store.AdmitWrite(0, fmt::format("{:1000}", 0)).IsOk());
  EXPECT_TRUE(store.AdmitWrite(1, "new").IsOk());
}

TEST_F(ObjectStoreTest, ChurnPreservesEveryChunkAndReturnsFreedMemory) {
  std::map<uint64_t, Record> expected;
  for (uint64_t counter = 1; counter <= 12'000; ++counter) {
    // The share of large chunks alternates, and at the end deletions outnumber sets.
    const bool is_large = network.DrawBoolean(counter / 3000 % 2 == 0 ? 0.03 : 0.01);
    const uint64_t chunk_bytes = network.DrawInteger(0, is_large ? kMiB : 16 * kKiB);
    const uint64_t key = network.DrawInteger(0, 2000);
    expected[key] = network.DrawBoolean(counter > 10'000 ? 0.9 : 0.1)
                        ? MakeDeletion(counter)
                        : MakeValue(counter, chunk_bytes);
    SaveRecord(std::to_string(key), expected[key], key % 3);
    network.RunFor(counter % 100 == 0 ? 1s : 100us);
  }
  network.RunFor(30s);
  uint64_t chunk_bytes = 0;
  for (const auto& [key, record] : expected) {
    ASSERT_EQ(store.GetRecord(key % 3, std::to_string(key)).version, record.version);
    ASSERT_EQ(HasIntactChunk(std::to_string(key), record, key % 3), record.IsValue());
    if (record.IsValue()) chunk_bytes += record.stripe.GetChunkSize();
  }
  EXPECT_EQ(store.GetStatistics().chunk_bytes, chunk_bytes);
  EXPECT_LE(store.GetStatistics().resident_bytes, chunk_bytes * 1.05 + kHugePageBytes);

  // An idle store stops compacting.
  const uint64_t compaction_count = network.GetCounter("store.compaction");
  EXPECT_GT(compaction_count, 0);
  network.RunFor(30s);
  EXPECT_EQ(network.GetCounter("store.compaction"), compaction_count);

  for (GroupIndex group = 0; group < 3; ++group) store.DropGroup(group);
  network.RunFor(2s);
  EXPECT_EQ(store.GetStatistics().resident_bytes, 0);
}

}  // namespace
}  // namespace stripecache
