// Eviction by nodes that have received their records from other members.

#include <gtest/gtest-spi.h>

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
  WriteObjects(0.5, 20s);
  ASSERT_GT(CountEvictions(), end_index / 4);
  EXPECT_EQ(CountHotMisses(end_index), 0);
}

TEST_F(AccessHistoryTest, RefillDoesNotAgeTheNewestObject) {
  RefillFirstNode();
  const std::string key = std::to_string(object_count - 1);
  const ObjectStore& store = GetNode(0).GetStore();
  const std::optional<Entry> entry = store.FindEntry(GetGroupIndex(key, group_count), key);
  ASSERT_TRUE(entry);
  const uint32_t age_ticks =
      ConvertToTick(store.GetTurnovers()) - entry->header.history.access_tick;
  EXPECT_LE(age_ticks, 2);
}

using AccessHistoryKnownIssueTest = AccessHistoryTest;

// A lower N permutes the members of each key, so others than before count as observers of its gets.
TEST_F(AccessHistoryKnownIssueTest, ShrinkEvictsNoRecentlyReadObject) {
  const size_t end_index = object_count;
  for (int count = 0; count < 6; ++count) ASSERT_EQ(CountHotMisses(end_index), 0);
  CallController(DrainRequest{{GetNode(0).id}});
  GetNetwork().RunFor(5s);
  WriteObjects(0.5, 20s);
  ASSERT_GT(CountEvictions(), end_index / 4);
  const size_t miss_count = CountHotMisses(end_index);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(miss_count, 0), "miss_count");
}

}  // namespace
}  // namespace stripecache
