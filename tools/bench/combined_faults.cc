#include "bench/combined_faults.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "common/text.h"

namespace stripecache {
namespace {

constexpr int kRackCount = 10;
constexpr double kPausedFraction = 0.01;
constexpr double kJoiningFraction = 0.1;
constexpr double kCodingFactor = 1.32;
// Of the logical bytes that fit.
constexpr double kInUseFraction = 0.2;
constexpr double kPreloadedFraction = 1.1;
// As on nodes of 96 GB, writes replace the contents in this time, and a node's repair reads its
// memory in kRepairTime.
constexpr Duration kTurnoverTime = 40min;
constexpr Duration kRepairTime = 256s;
// The backfill writes this many times as much as all other teams, and reads each object once.
constexpr double kBackfillRateFactor = 2;
constexpr Duration kBackfillReadDelay = 3s;

bool HasFault(const BenchOptions& options, std::string_view name) {
  return std::ranges::count(options.combined_faults, name) > 0;
}

double GetLogicalCapacity(const BenchOptions& options) {
  return static_cast<double>(options.node_memory_bytes) * options.node_count / kCodingFactor;
}

class WorkloadExtender {
 public:
  WorkloadExtender(const BenchOptions& options, Workload& workload)
      : options_(options), workload_(workload), random_(~options.seed) {}

  // The objects in use are written last, and then read twice, as AccessTracker::IsInUse requires.
  void FillCache() {
    const std::vector<ScheduledOperation> in_use_sets = std::exchange(workload_.preload, {});
    for (auto size_bytes = static_cast<double>(options_.logical_bytes);
         size_bytes < kPreloadedFraction * GetLogicalCapacity(options_);) {
      size_bytes += workload_.preload.emplace_back(CreateSet("cold", 0s)).size_bytes;
    }
    for (const OperationType type :
         {OperationType::kSet, OperationType::kGet, OperationType::kGet}) {
      for (ScheduledOperation operation : in_use_sets) {
        operation.type = type;
        workload_.preload.push_back(operation);
      }
    }
  }

  void AddWriter(std::string_view name, Duration start_time, double rate_factor, bool is_read) {
    const double bytes_per_second =
        rate_factor * GetLogicalCapacity(options_) / ToSeconds(kTurnoverTime);
    for (Duration time = start_time; time < options_.duration;) {
      ScheduledOperation operation = workload_.operations.emplace_back(CreateSet(name, time));
      time += Duration(std::llround(operation.size_bytes / bytes_per_second * 1e9));
      operation.time += kBackfillReadDelay;
      operation.type = OperationType::kGet;
      operation.host_index = DrawHost();
      if (is_read && operation.time < options_.duration) workload_.operations.push_back(operation);
    }
  }

 private:
  int DrawHost() { return static_cast<int>(random_() % options_.client_host_count); }

  ScheduledOperation CreateSet(std::string_view name, Duration time) {
    const auto key_index = static_cast<uint32_t>(workload_.keys.size());
    workload_.keys.push_back(fmt::format("{}{}/{}", options_.key_prefix, name, key_index));
    const uint32_t size_bytes =
        GetLogUniformSize(options_, std::uniform_real_distribution<>()(random_));
    return {time, OperationType::kSet, key_index, size_bytes, DrawHost()};
  }

  const BenchOptions& options_;
  Workload& workload_;
  std::mt19937_64 random_;
};

// The last rack falls silent, as after a power failure, while the others reload one by one.
void ScheduleFaults(const BenchOptions& options, Workload& workload) {
  std::vector<ScheduledFault>& faults = workload.faults;
  const Duration start_time = *options.event_time;
  const Duration length = options.duration - start_time;
  const Duration rack_time = start_time + length / 18;
  const Duration join_time = start_time + length / 9;
  const int lost_count = HasFault(options, "rack") ? options.node_count / kRackCount : 0;
  const int surviving_count = options.node_count - lost_count;
  for (int index = surviving_count; index < options.node_count; ++index)
    faults.push_back({rack_time, FaultAction::kPause, index});
  for (int index = 0; HasFault(options, "upgrade") && index < surviving_count; ++index)
    faults.push_back({start_time + length * index / surviving_count, FaultAction::kReload, index});
  if (options.added_node_count > 0)
    faults.push_back({join_time, FaultAction::kAdd, options.added_node_count});
  SchedulePauses(options, ShuffleNodes(surviving_count, options.seed), start_time, faults);
  std::ranges::stable_sort(faults, {}, &ScheduledFault::time);

  std::vector<std::string> lasting_faults = options.combined_faults;
  if (std::erase(lasting_faults, "rack") > 0) workload.events.push_back({rack_time, "rack"});
  if (std::erase(lasting_faults, "join") > 0) workload.events.push_back({join_time, "join"});
  workload.events.insert(workload.events.begin(),
                         {start_time, fmt::format("{}", fmt::join(lasting_faults, ", "))});
}

}  // namespace

Status CompleteCombinedFaultOptions(BenchOptions& options) {
  constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;
  if (options.backend != "stripecache" || !options.StartsServers() || options.saturate ||
      options.skip_preload) {
    return {kInvalid,
            "--profile combined-faults excludes --backend, --address, --directory, --saturate and "
            "--skip-preload"};
  }
  if (options.killed_node_count + options.killed_holder_count + options.drained_node_count > 0)
    return {kInvalid, "--profile combined-faults excludes --kill, --kill-holders and --drain"};
  for (const std::string& name : options.combined_faults) {
    if (std::ranges::count(kCombinedFaultNames, name) > 0) continue;
    return MakeError(kInvalid, "--faults has {}; expected some of {}", QuoteText(name),
                     fmt::join(kCombinedFaultNames, ","));
  }
  if (options.combined_faults.empty())
    options.combined_faults.assign(kCombinedFaultNames.begin(), kCombinedFaultNames.end());
  options.rack_count = std::min(kRackCount, options.node_count);
  if (options.logical_bytes == 0)
    options.logical_bytes = std::llround(kInUseFraction * GetLogicalCapacity(options));
  if (HasFault(options, "pause") && options.paused_fraction == 0)
    options.paused_fraction = kPausedFraction;
  if (HasFault(options, "join") && options.added_node_count == 0)
    options.added_node_count = static_cast<int>(std::ceil(kJoiningFraction * options.node_count));
  if (std::ranges::none_of(options.server_arguments, [](const std::string& argument) {
        return argument.starts_with("--repair-rate");
      })) {
    options.server_arguments.push_back(
        fmt::format("--repair-rate={}", options.node_memory_bytes / (kRepairTime / 1s)));
  }
  return {};
}

void AddCombinedFaults(const BenchOptions& options, Workload& workload) {
  workload.in_use_key_count = workload.keys.size();
  WorkloadExtender extender(options, workload);
  extender.FillCache();
  extender.AddWriter("new", -options.warm_up, 1, /*is_read=*/false);
  if (HasFault(options, "backfill"))
    extender.AddWriter("backfill", *options.event_time, kBackfillRateFactor, /*is_read=*/true);
  std::ranges::stable_sort(workload.operations, {}, &ScheduledOperation::time);
  ScheduleFaults(options, workload);
}

}  // namespace stripecache
