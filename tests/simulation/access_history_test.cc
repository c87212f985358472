// Eviction by nodes that have not seen the earlier gets of their objects.

#include "placement/key_placement.h"
#include "simulation/full_cache_fixture.h"

namespace stripecache {
namespace {

class AccessHistoryTest : public FullCacheFixture {
 protected:
  void SetUp() override {
    group_count = 4;
    maintenance_options.repair_bytes_per_second = kMemoryBytes;
    StartCluster(0.85, 16, 16);
  }

  void RefillFirstNode() {
    GetNode(0).Crash();
    cluster->RestartNode(GetNode(0));
    GetNetwork().RunFor(5s);
    ExpectConvergence();
  }

  void ExpectNoHotEviction(size_t end_index) {
    WriteObjects(0.5, 20s);
    ASSERT_GT(CountEvictions(), end_index / 4);
    EXPECT_EQ(CountHotMisses(end_index), 0);
  }

  // Reads every fifth object below `end_index`.
  size_t CountHotMisses(size_t end_index) {
    size_t miss_count = 0;
    for (size_t index = 0; index < end_index; index += 5) {
      std::string value;
      const auto outcome = cluster->RunOperation<ReadOperation>(*client, std::to_string(index),
                                                                MakeGetOptions(value));
      miss_count += !outcome.IsOk() || value != MakeValue(index);
    }
    return miss_count;
  }
};

// LRU would keep them all.
TEST_F(AccessHistoryTest, RefilledNodeEvictsNoRecentlyReadObject) {
  const size_t end_index = object_count;
  for (int count = 0; count < 6; ++count) ASSERT_EQ(CountHotMisses(end_index), 0);
  RefillFirstNode();
  ExpectNoHotEviction(end_index);
}

TEST_F(AccessHistoryTest, RefillDoesNotAgeTheNewestObject) {
  RefillFirstNode();
  const std::string key = std::to_string(object_count - 1);
  const ObjectStore& store = GetNode(0).GetStore();
  const std::optional<Entry> entry = store.FindEntry(GetGroupIndex(key, group_count), key);
  ASSERT_TRUE(entry);
  const uint32_t age_ticks =
      ConvertToTick(store.GetChunkStore().GetTurnovers()) - entry->header.history.access_tick;
  EXPECT_LE(age_ticks, 2);
}

// A lower N permutes the members of each key, so others than before count as observers of its gets.
TEST_F(AccessHistoryTest, ShrinkEvictsNoRecentlyReadObject) {
  const size_t end_index = object_count;
  for (int count = 0; count < 6; ++count) ASSERT_EQ(CountHotMisses(end_index), 0);
  CallController(DrainRequest{{GetNode(0).id}});
  GetNetwork().RunFor(5s);
  EXPECT_EQ(GetNetwork().GetCounter("eviction.histories_refreshed"), 15 * group_count);
  ExpectNoHotEviction(end_index);
}

TEST_F(AccessHistoryTest, ShrinkEvictsNoRecentlyReadObjectBeforeTheRefresh) {
  const size_t end_index = object_count;
  for (int count = 0; count < 6; ++count) ASSERT_EQ(CountHotMisses(end_index), 0);
  GetNetwork().SetMessageFilter([](const SentMessage& message) {
    return MessageFault{.is_dropped = message.IsRequest<ReadStateRequest>()};
  });
  CallController(DrainRequest{{GetNode(0).id}});
  GetNetwork().RunFor(5s);
  ASSERT_EQ(cluster->GetLatestConfiguration(0).current.slots.size(), 15);
  ExpectNoHotEviction(end_index);
  GetNetwork().SetMessageFilter(nullptr);
  GetNetwork().RunFor(5s);
  EXPECT_EQ(GetNetwork().GetCounter("eviction.histories_refreshed"), 15 * group_count);
}

TEST_F(AccessHistoryTest, GrowthEvictsNoRecentlyReadObject) {
  const size_t end_index = object_count;
  GetNode(0).Crash();
  GetNetwork().RunFor(1min);
  ASSERT_EQ(cluster->GetLatestConfiguration(0).current.slots.size(), 15);
  for (int count = 0; count < 6; ++count) ASSERT_EQ(CountHotMisses(end_index), 0);
  cluster->RestartNode(GetNode(0));
  GetNetwork().RunFor(5s);
  ExpectConvergence();
  ExpectNoHotEviction(end_index);
}

}  // namespace
}  // namespace stripecache
