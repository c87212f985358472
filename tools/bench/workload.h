// The operations and faults of one run, and their generation from a profile.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "bench/bench_options.h"
#include "bench/value_files.h"
#include "common/status.h"
#include "common/time.h"

namespace stripecache {

enum class OperationType : uint8_t { kGet, kSet, kDelete };

std::string_view GetOperationName(OperationType type);

// Times count from the start of the measurement. The warm-up has negative times.
struct ScheduledOperation {
  Duration time{0};
  OperationType type = OperationType::kGet;
  uint32_t key_index = 0;
  uint32_t size_bytes = 0;  // For a get, the size of the set that follows a miss.
  int host_index = 0;       // The client host that issues it in an open loop.
  int process_index = 0;    // Within that host. Used if Workload::processes_per_host is positive.
};

enum class FaultAction : uint8_t {
  // The operand is a node index.
  kPause,
  kResume,
  kKill,
  kRestart,
  kIsolate,
  kHeal,
  kReload,
  // The operand is a node count.
  kAdd,
  kDrain,        // The nodes with the highest indexes.
  kKillHolders,  // Holders of the first key's data chunks. Repair is disabled until the run ends.
};

std::string_view GetFaultActionName(FaultAction action);

struct ScheduledFault {
  Duration time{0};
  FaultAction action = FaultAction::kPause;
  int operand = 0;

  bool IsDisruption() const {
    return action != FaultAction::kResume && action != FaultAction::kHeal;
  }
  bool operator==(const ScheduledFault&) const = default;
};

// A label of the plot.
struct FaultEvent {
  Duration time{0};
  std::string label;
};

struct Workload {
  std::vector<std::string> keys;  // Hot objects come first.
  ValueFileMap files;
  std::vector<ScheduledOperation> preload;
  // Sorted by time. Saturation mode ignores the times and repeats the list.
  std::vector<ScheduledOperation> operations;
  std::vector<ScheduledFault> faults;  // Sorted by time.
  Duration duration{0};
  double rate = 0;  // As in BenchOptions, where a link load may replace it.
  // The trace's host_index of each host, ascending. Empty if the trace names no host or process.
  std::vector<uint32_t> host_labels;
  int processes_per_host = 0;  // 0 lets any process of a host issue the host's operations.
  // These two are for the profile combined-faults. The keys in use come first.
  size_t in_use_key_count = 0;
  std::vector<FaultEvent> events;
};

// Returns the largest size of any operation, and at least 1.
uint64_t FindMaxSize(const Workload& workload);

// `quantile` is from 0 to 1.
uint32_t GetLogUniformSize(const BenchOptions& options, double quantile);

// Returns the indexes below `node_count` in a random order.
std::vector<int> ShuffleNodes(int node_count, uint64_t seed);

// Appends the pauses of options.paused_fraction from `start_time` on, on `node_indexes` in turn.
void SchedulePauses(const BenchOptions& options, const std::vector<int>& node_indexes,
                    Duration start_time, std::vector<ScheduledFault>& faults);

// The first key of every generated workload.
std::string GetFirstKey(const BenchOptions& options);

// Requires options that ApplyProfile has completed. Keys and their sizes do not depend on the seed.
Result<Workload> GenerateWorkload(const BenchOptions& options);

}  // namespace stripecache
