#include "simulation/simulation.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <thread>

namespace stripecache {
namespace {

// A sanitizer makes a seed about 20 times slower.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr uint64_t kSeedDivisor = 10;
#else
constexpr uint64_t kSeedDivisor = 1;
#endif

constexpr size_t kThreadCount = 8;

// Expects the seeds from 1 to `seed_count` to pass, and returns the sums of their counters.
CounterMap CheckSeeds(uint64_t seed_count, bool has_listings, bool has_host_cache = false) {
  std::vector<SimulationResult> results(seed_count);
  std::atomic<uint64_t> next_index = 0;
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (uint64_t index = next_index++; index < seed_count; index = next_index++) {
        results[index] = RunSimulation(index + 1, has_listings, has_host_cache);
      }
    });
  }
  threads.clear();

  CounterMap counters;
  for (uint64_t index = 0; index < seed_count; ++index) {
    EXPECT_EQ(results[index].status.GetMessage(), "")
        << "simulate run --log-level debug --seed " << index + 1
        << (has_listings ? " --listings" : "") << (has_host_cache ? " --host-cache" : "");
    for (const auto& [name, count] : results[index].counters) counters[name] += count;
  }
  return counters;
}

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
  CounterMap counters = CheckSeeds(200 / kSeedDivisor, /*has_listings=*/false);
  if (kSeedDivisor > 1) return;
  for (const char* name :
       {"checkpoint.dropped_chunk", "controller.change_inherited", "controller.group_reset",
        "controller.preempted", "controller.source_released", "data.fenced", "data.upload_queued",
        "eviction.evicted", "eviction.expired", "get.decode", "get.replica_read", "get.write_back",
        "repair.allowance_bytes", "repair.copied_chunk", "repair.forwarded_chunk",
        "set.second_reserve_round", "set.spare"}) {
    EXPECT_GT(counters[name], 0) << name;
  }
}

TEST_F(SimulationTest, SeedsWithAHostCacheKeepPromises) {
  CounterMap counters =
      CheckSeeds(60 / kSeedDivisor, /*has_listings=*/false, /*has_host_cache=*/true);
  if (kSeedDivisor > 1) return;
  for (const char* name : {"host_cache.bypass", "host_cache.damage", "host_cache.fill",
                           "host_cache.hit", "host_cache.prefetch", "host_cache.shared_transfer",
                           "host_cache.takeover", "host_cache.yield"}) {
    EXPECT_GT(counters[name], 0) << name;
  }
}

TEST_F(SimulationTest, SeedsWithListingsKeepPromises) {
  CounterMap counters = CheckSeeds(40 / kSeedDivisor, /*has_listings=*/true);
  EXPECT_GT(counters["simulation.listing"], 0);
}

}  // namespace
}  // namespace stripecache
