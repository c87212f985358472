// Repair of a full cache, within what its writes would soon evict. See journal/repair-allowance.md.

#include "simulation/full_cache_fixture.h"

namespace stripecache {
namespace {

// The share of the memory that writes replace in a minute, for a turnover of 40 minutes.
constexpr double kSharePerMinute = 1.0 / 40;

class RepairAllowanceTest : public FullCacheFixture {
 protected:
  // Each rack has two nodes, so a twelfth of the memory. Decoding it takes about 30 s.
  void SetUp() override {
    maintenance_options.repair_bytes_per_second = kMemoryBytes / 32;
    StartCluster(1.1, 24, 12);
  }
  void WriteFor(Duration duration, double rate_factor = 1) {
    WriteObjects(rate_factor * kSharePerMinute * ToSeconds(duration) / 60, duration);
    GetNetwork().RunFor(1s);
  }
  // Overwrites keys whose values are stored, with values of the same size.
  void OverwriteFor(Duration duration) {
    const size_t end_index = object_count;
    for (Duration elapsed{0}; elapsed < duration; elapsed += 10s) {
      object_count = end_index - 10;
      WriteObjects(10.5 * kObjectBytes / kMemoryBytes / 24, 10s);
    }
    ASSERT_EQ(object_count, end_index);
  }
  // Reads the stored objects of `percent` of the indexes three times, and returns their indexes.
  std::vector<size_t> UseObjects(size_t percent) {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < object_count; ++index) {
      if (index % 20 < percent / 5 && ReadObject(index)) indexes.push_back(index);
    }
    EXPECT_EQ(CountMisses(indexes) + CountMisses(indexes), 0);
    return indexes;
  }
  size_t CountMisses(const std::vector<size_t>& indexes) {
    return std::ranges::count_if(indexes, [&](size_t index) { return !ReadObject(index); });
  }
  uint64_t GetCounter(const char* name) { return GetNetwork().GetCounter(name); }
  // Returns the share of all nodes' memory that repair has taken by eviction.
  double GetEvictedShare() {
    return static_cast<double>(GetCounter("repair.allowance_bytes")) / kMemoryBytes / 24;
  }
};

TEST_F(RepairAllowanceTest, RestoresFullRedundancyOnceAndKeepsIt) {
  PauseRacks(0, 1);
  WriteFor(3min);
  EXPECT_THAT(ListKeysBelow(3), testing::IsEmpty());
  const uint64_t decoded_count = GetCounter("repair.decoded_chunk");
  WriteFor(12min);
  EXPECT_THAT(ListKeysBelow(3), testing::IsEmpty());
  EXPECT_EQ(GetCounter("repair.decoded_chunk"), decoded_count);
}

TEST_F(RepairAllowanceTest, RestoresFullRedundancyOnceWithoutAController) {
  cluster->GetControllers()[0].Crash();
  PauseRacks(0, 1);
  WriteFor(5min);
  EXPECT_THAT(ListKeysBelow(3), testing::IsEmpty());
  const uint64_t freed_count = GetCounter("repair.freed_substitute");
  WriteFor(5min);
  EXPECT_EQ(GetCounter("repair.freed_substitute"), freed_count);
}

TEST_F(RepairAllowanceTest, SuccessiveFailuresLoseNothing) {
  for (size_t rack_index = 0; rack_index < 3; ++rack_index) {
    PauseRacks(rack_index, 1);
    WriteFor(3min);
    EXPECT_THAT(ListKeysBelow(2), testing::IsEmpty()) << rack_index;
  }
}

TEST_F(RepairAllowanceTest, WritesThatEndBeforeTheFaultAllowNothing) {
  WriteFor(2min);
  const uint64_t eviction_count = CountEvictions();
  for (const size_t index : {0, 12}) GetNode(index).Crash();
  PauseRacks(1, 1);
  GetNetwork().RunFor(100s);
  EXPECT_EQ(CountEvictions(), eviction_count);
}

TEST_F(RepairAllowanceTest, WritesDuringAnEarlierFaultAllowNothing) {
  PauseRacks(0, 1);
  WriteFor(3min);
  const uint64_t eviction_count = CountEvictions();
  PauseRacks(1, 1);
  GetNetwork().RunFor(3min);
  EXPECT_EQ(CountEvictions(), eviction_count);
}

TEST_F(RepairAllowanceTest, OverwritesAllowNothing) {
  OverwriteFor(10s);
  PauseRacks(0, 1);
  OverwriteFor(3min);
  EXPECT_EQ(GetEvictedShare(), 0);
}

TEST_F(RepairAllowanceTest, ValuesThatSoonExpireAllowLittle) {
  PauseRacks(0, 1);
  const std::string value = MakeValue(0);
  for (int index = 0; index < 100; ++index) {
    Write write{.key = fmt::format("temporary-{}", index), .value = Segments(1, AsBytes(value))};
    write.options.time_to_live = 100ms;
    ASSERT_TRUE(cluster->RunOperation<WriteOperation>(*client, std::move(write)).IsOk());
    GetNetwork().RunFor(2s);
  }
  EXPECT_LT(GetEvictedShare(), 0.01);
}

TEST_F(RepairAllowanceTest, SlowWritesAllowOnlyTenMinutesOfTheirRate) {
  PauseRacks(0, 1);
  WriteFor(8min, 0.1);
  EXPECT_GT(GetEvictedShare(), 0);
  EXPECT_LT(GetEvictedShare(), 10 * 0.1 * kSharePerMinute);
  EXPECT_FALSE(ListKeysBelow(3).empty());
}

TEST_F(RepairAllowanceTest, BurstInAnIdleCacheAllowsOnlyItsSize) {
  GetNetwork().RunFor(10min);
  PauseRacks(0, 1);
  GetNetwork().RunFor(20s);
  WriteObjects(0.02, 1s);
  GetNetwork().RunFor(2min);
  EXPECT_GT(GetEvictedShare(), 0);
  EXPECT_LT(GetEvictedShare(), 0.02);
}

TEST_F(RepairAllowanceTest, PeriodicBurstsRestoreFullRedundancy) {
  PauseRacks(0, 1);
  for (int count = 0; count < 2; ++count) {
    WriteObjects(2 * kSharePerMinute, 2s);
    GetNetwork().RunFor(2min);
  }
  EXPECT_THAT(ListKeysBelow(3), testing::IsEmpty());
}

TEST_F(RepairAllowanceTest, RestartedNodesNeedNoHistory) {
  for (SimulatedNode& node : cluster->GetNodes()) {
    cluster->RestartNode(node, node.StopWithMemory(/*is_reload=*/true));
    GetNetwork().RunFor(200ms);
  }
  PauseRacks(0, 1);
  WriteFor(3min);
  EXPECT_THAT(ListKeysBelow(3), testing::IsEmpty());
}

TEST_F(RepairAllowanceTest, EvictsColdObjectsBeforeThoseInUse) {
  const std::vector<size_t> indexes = UseObjects(25);
  PauseRacks(0, 2);
  WriteFor(4min);
  EXPECT_GT(GetEvictedShare(), 0.04);
  EXPECT_GT(GetCounter("repair.evicted_instead"), 0);
  ResumeNodes();
  EXPECT_EQ(CountMisses(indexes), 0);
}

TEST_F(RepairAllowanceTest, StopsOnceOnlyNewObjectsAndThoseInUseRemain) {
  const std::vector<size_t> indexes = UseObjects(80);
  PauseRacks(0, 2);
  WriteFor(3min);
  EXPECT_FALSE(ListKeysBelow(3).empty());
  ResumeNodes();
  EXPECT_LE(CountMisses(indexes), indexes.size() / 50);
}

// With this delay, most of a node's latest victims are in use at some time.
TEST_F(RepairAllowanceTest, DoesNotTakeItsOwnVictimsForThoseOfWrites) {
  const std::vector<size_t> indexes = UseObjects(80);
  GetNetwork().RunFor(548ms);
  PauseRacks(0, 2);
  WriteFor(3min);
  ResumeNodes();
  EXPECT_LE(CountMisses(indexes), indexes.size() / 50);
}

TEST_F(RepairAllowanceTest, ContinuesIfWritesEvictObjectsInUseToo) {
  UseObjects(100);
  PauseRacks(0, 1);
  WriteFor(4min);
  EXPECT_THAT(ListKeysBelow(3), testing::IsEmpty());
}

TEST_F(RepairAllowanceTest, WritesAfterAHealUseTheMemoryOfTheSubstitutes) {
  WriteFor(25min);
  const auto expected_count = static_cast<double>(CountEvictions());
  SetUp();
  PauseRacks(0, 1);
  WriteFor(5min);
  ResumeNodes();
  WriteFor(20min);
  EXPECT_GT(GetEvictedShare(), 0.01);
  EXPECT_LE(static_cast<double>(CountEvictions()), 1.05 * expected_count);
  ExpectRecovery(CountEvictions());
}

}  // namespace
}  // namespace stripecache
