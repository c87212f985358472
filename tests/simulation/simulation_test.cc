#include "simulation/simulation.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

namespace stripecache {
namespace {

// A sanitizer makes a seed about 20 times slower.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr uint64_t kSeedDivisor = 10;
#else
constexpr uint64_t kSeedDivisor = 1;
#endif

class SimulationTest : public testing::Test {
 protected:
  SimulationTest() { spdlog::set_level(spdlog::level::off); }
};

TEST_F(SimulationTest, SeedDeterminesExecution) {
  for (uint64_t seed = 1; seed <= 10 / kSeedDivisor; ++seed) {
    const SimulationResult first = RunSimulation(seed);
    const SimulationResult second = RunSimulation(seed);
    EXPECT_EQ(first.event_count, second.event_count) << "seed " << seed;
    EXPECT_EQ(first.counters, second.counters) << "seed " << seed;
  }
}

TEST_F(SimulationTest, SeedsKeepPromisesAndReachRareBranches) {
  CounterMap counters;
  for (uint64_t seed = 1; seed <= 200 / kSeedDivisor; ++seed) {
    const SimulationResult result = RunSimulation(seed);
    ASSERT_EQ(result.status.GetMessage(), "") << "simulate run --log-level debug --seed " << seed;
    for (const auto& [name, count] : result.counters) counters[name] += count;
  }
  if (kSeedDivisor > 1) return;
  for (const char* name :
       {"checkpoint.dropped_chunk", "controller.change_inherited", "controller.group_reset",
        "controller.preempted", "controller.source_released", "data.fenced", "eviction.evicted",
        "eviction.expired", "get.decode", "get.replica_read", "get.write_back",
        "repair.allowance_bytes", "repair.copied_chunk", "repair.forwarded_chunk",
        "set.second_reserve_round", "set.spare"}) {
    EXPECT_GT(counters[name], 0) << name;
  }
}

}  // namespace
}  // namespace stripecache
