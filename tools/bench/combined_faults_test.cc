#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <set>

#include "bench/combined_fault_report.h"
#include "bench/profile.h"
#include "bench/timeline_plot.h"
#include "common/bytes.h"

namespace stripecache {
namespace {

Workload GenerateCombinedFaults(BenchOptions& options) {
  options.profile = "combined-faults";
  options.node_memory_bytes = 8'000'000;
  options.rate = 10;
  options.duration = 120s;
  EXPECT_TRUE(ApplyProfile({32, 128 * kGiB}, options).IsOk());
  return *GenerateWorkload(options);
}

TEST(CombinedFaultsTest, FillsTheCacheAndStartsEveryFaultAfterThePeriodWithout) {
  BenchOptions options;
  const Workload workload = GenerateCombinedFaults(options);
  uint64_t preloaded_bytes = 0;
  for (const ScheduledOperation& operation : workload.preload)
    preloaded_bytes += operation.type == OperationType::kSet ? operation.size_bytes : 0;
  EXPECT_GT(1.3 * preloaded_bytes, 200 * options.node_memory_bytes);

  std::map<FaultAction, int> counts;
  std::set<int> paused_nodes;
  for (const ScheduledFault& fault : workload.faults) {
    EXPECT_GE(fault.time, 30s);
    counts[fault.action] += fault.action == FaultAction::kAdd ? fault.operand : 1;
    if (fault.action == FaultAction::kPause) paused_nodes.insert(fault.operand);
    if (fault.action == FaultAction::kResume) paused_nodes.erase(fault.operand);
  }
  EXPECT_EQ(paused_nodes.size(), 20);
  EXPECT_EQ(*paused_nodes.begin(), 180);
  EXPECT_EQ(counts[FaultAction::kReload], 180);
  EXPECT_EQ(counts[FaultAction::kAdd], 20);
  EXPECT_EQ(counts[FaultAction::kResume] * options.pause_duration, 2 * 90s);
  EXPECT_THAT(workload.keys.back(), testing::StartsWith("bench/backfill/"));
}

TEST(CombinedFaultsTest, InjectsOnlyTheSelectedFaults) {
  BenchOptions options{.combined_faults = {"rack"}};
  const Workload workload = GenerateCombinedFaults(options);
  EXPECT_EQ(workload.faults.size(), 20);
  EXPECT_THAT(workload.keys.back(), testing::StartsWith("bench/new/"));
}

TEST(CombinedFaultsTest, ReportComparesThePeriodsAndCountsOnlyObjectsInUse) {
  std::vector<Sample> samples;
  const auto add_sample = [&](Duration time, Duration latency, uint32_t key_index,
                              OperationType type, SampleOutcome outcome) {
    const TimePoint end(time + latency);
    samples.push_back({TimePoint(time), TimePoint(time), end, end, 0, key_index, 1, type, outcome});
  };
  for (Duration time{0}; time < 4s; time += 1ms) {
    const Duration latency = time < 1s ? 2ms : time >= 2s && time < 2020ms ? 20ms : 3ms;
    add_sample(time, latency, 0, OperationType::kGet, SampleOutcome::kOk);
  }
  add_sample(3s, 1ms, 0, OperationType::kGet, SampleOutcome::kUnexpectedMiss);
  add_sample(3s, 1ms, 0, OperationType::kGet, SampleOutcome::kStale);
  add_sample(3s, 9s, 1, OperationType::kGet, SampleOutcome::kUnexpectedMiss);
  add_sample(3s, 1ms, 1, OperationType::kSet, SampleOutcome::kOk);
  add_sample(3s, 1ms, 1, OperationType::kSet, SampleOutcome::kError);

  const auto report = BuildCombinedFaultReport({.duration = 4s, .event_time = 1s},
                                               {.in_use_key_count = 1, .samples = samples});
  EXPECT_EQ(report["wrong"], 1);
  EXPECT_EQ(report["in_use_misses"], 1);
  EXPECT_EQ(report["with_faults"]["backfill_misses"], 1);
  EXPECT_EQ(report["saved_set_fraction"], 0.5);
  EXPECT_EQ(report["p99_ratio"], 1.5);
  EXPECT_EQ(report["worst_window_ratio"], 10);
  EXPECT_EQ(report["timeline"][3]["misses"], 1);
  EXPECT_THAT(FormatCombinedFaultReport(report), testing::HasSubstr("1.50x"));
  const std::string plot = DrawTimelinePlot(report["timeline"], 4s, {{1s, "rack"}});
  EXPECT_THAT(plot, testing::HasSubstr(">rack<"));
  EXPECT_THAT(plot, testing::Not(testing::ContainsRegex("nan|inf")));
}

}  // namespace
}  // namespace stripecache
