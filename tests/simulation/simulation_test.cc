#include "simulation/simulation.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

namespace stripecache {
namespace {

class SimulationTest : public testing::Test {
 protected:
  SimulationTest() { spdlog::set_level(spdlog::level::off); }
};

TEST_F(SimulationTest, SeedDeterminesExecution) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const SimulationResult first = RunSimulation(seed);
    const SimulationResult second = RunSimulation(seed);
    EXPECT_EQ(first.event_count, second.event_count) << "seed " << seed;
    EXPECT_EQ(first.counters, second.counters) << "seed " << seed;
  }
}

TEST_F(SimulationTest, SeedsKeepPromisesAndReachRareBranches) {
  CounterMap counters;
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    const SimulationResult result = RunSimulation(seed);
    ASSERT_EQ(result.status.GetMessage(), "") << "simulate run --log-level debug --seed " << seed;
    for (const auto& [name, count] : result.counters) counters[name] += count;
  }
  for (const char* name :
       {"checkpoint.dropped_chunk", "controller.change_inherited", "controller.group_reset",
        "controller.preempted", "controller.source_released", "data.fenced", "eviction.evicted",
        "eviction.expired", "get.decode", "get.replica_read", "get.write_back",
        "repair.copied_chunk", "set.second_reserve_round", "set.spare"}) {
    EXPECT_GT(counters[name], 0) << name;
  }
}

}  // namespace
}  // namespace stripecache
