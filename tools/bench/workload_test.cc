#include "bench/workload.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "bench/profile.h"
#include "common/bytes.h"

namespace stripecache {
namespace {

Workload GenerateProfile(BenchOptions options) {
  options.logical_bytes = 1'000'000'000;
  EXPECT_TRUE(ApplyProfile({32, 128 * kGiB}, options).IsOk());
  return *GenerateWorkload(options);
}

template <typename Predicate>
double CountGets(const Workload& workload, Predicate predicate) {
  return std::ranges::count_if(workload.operations, [&](const ScheduledOperation& operation) {
    return operation.time >= 0s && operation.type == OperationType::kGet && predicate(operation);
  });
}

TEST(WorkloadTest, HasTheRateRatioAndPopularityOfTheProfile) {
  const Workload workload = GenerateProfile({.duration = 100s, .warm_up = 0s});
  const double get_count = CountGets(workload, [](auto&) { return true; });
  EXPECT_NEAR(get_count, 250'000, 2'500);
  EXPECT_NEAR(get_count / (workload.operations.size() - get_count), 8, 0.2);
  EXPECT_NEAR(CountGets(workload, [](auto& get) { return get.key_index == 0; }) /
                  CountGets(workload, [](auto& get) { return get.key_index == 9; }),
              std::pow(10, 0.9), 0.7);
  EXPECT_TRUE(std::ranges::is_sorted(workload.operations, {}, &ScheduledOperation::time));
}

TEST(WorkloadTest, FillsTheChosenFractionOfEachClientLink) {
  const Workload workload =
      GenerateProfile({.profile = "network", .duration = 1000s, .warm_up = 0s, .link_load = 0.5});
  std::array<double, 4> bits_by_host{};
  for (const ScheduledOperation& operation : workload.operations) {
    if (operation.type == OperationType::kGet)
      bits_by_host.at(operation.host_index) += 8.0 * operation.size_bytes;
  }
  for (const double bit_count : bits_by_host) EXPECT_NEAR(bit_count / 1000 / 10e9, 0.5, 0.02);
}

TEST(WorkloadTest, HasLogUniformSizesThatSumToTheLogicalBytes) {
  const Workload workload = GenerateProfile({});
  uint64_t total_bytes = 0;
  std::array<double, 6> octave_counts{};
  for (const ScheduledOperation& set : workload.preload) {
    total_bytes += set.size_bytes;
    ++octave_counts.at(std::min(5, std::ilogb(set.size_bytes / 4096.0)));
  }
  EXPECT_NEAR(total_bytes, 1e9, 256 * kKiB);
  for (const double count : octave_counts)
    EXPECT_NEAR(count / workload.keys.size(), 1.0 / 6, 0.002);
}

TEST(WorkloadTest, PausesTheRequestedFractionEvenBelowOneNode) {
  for (const int node_count : {32, 200}) {
    const Workload workload = GenerateProfile({.node_count = node_count,
                                               .duration = 50s,
                                               .paused_fraction = 0.01,
                                               .killed_node_count = 1});
    const auto kill =
        std::ranges::find(workload.faults, FaultAction::kKill, &ScheduledFault::action);
    ASSERT_NE(kill, workload.faults.end());
    EXPECT_EQ(kill->time, 25s);
    EXPECT_EQ(std::ranges::count(workload.faults, kill->operand, &ScheduledFault::operand), 1);
    Duration paused_time{0};
    for (const ScheduledFault& fault : workload.faults) {
      if (fault.action == FaultAction::kPause) paused_time -= fault.time;
      if (fault.action == FaultAction::kResume) paused_time += fault.time;
    }
    EXPECT_NEAR(ToSeconds(paused_time) / 50 / node_count, 0.01, 0.0004);
  }
}

TEST(WorkloadTest, BurstMultipliesOnlyTheGetsOfHotObjects) {
  const Workload workload = GenerateProfile({.hot_object_count = 3, .hot_burst_factor = 3});
  const auto count = [&](bool is_hot, bool is_burst) {
    return CountGets(workload, [&](auto& get) {
      return (get.key_index < 3) == is_hot && (get.time >= 10s) == is_burst;
    });
  };
  EXPECT_NEAR(count(false, false), 12'500, 500);
  EXPECT_NEAR(count(false, true), 12'500, 500);
  EXPECT_NEAR(count(true, false), 12'500, 500);
  EXPECT_NEAR(count(true, true), 37'500, 1'000);
  EXPECT_EQ(workload.preload[2].size_bytes, 256 * kKiB);
}

TEST(WorkloadTest, RejectsAMalformedRatio) {
  for (const char* ratio : {"8", "0:0", "a:1", "-1:2"}) {
    BenchOptions options{.logical_bytes = 1, .ratio = ratio};
    ASSERT_TRUE(ApplyProfile({32, 128 * kGiB}, options).IsOk());
    EXPECT_EQ(GenerateWorkload(options).GetCode(), StatusCode::kInvalidArgument) << ratio;
  }
}

}  // namespace
}  // namespace stripecache
