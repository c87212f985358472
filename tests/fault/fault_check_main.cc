// Records client calls on real processes under faults, and checks them against promises P1 to P4.
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <cmath>
#include <cstring>
#include <map>

#include "cli/command.h"
#include "common/file.h"
#include "fault/fault_injector.h"
#include "fault/workload.h"

namespace stripecache {
namespace {

constexpr int kDefaultParityChunkCount = 3;
constexpr Duration kRedundancyTimeout = 180s;

struct Options {
  WorkloadOptions workload;
  std::string cluster_directory;
  Duration repair_time = 30s;
  uint64_t seed = 1;
  std::string output_path;
  std::vector<std::string> history_paths;
  Duration max_clock_error{0};
  bool allows_errors = false;
};

Status CheckHistory(const std::vector<KeyedCall>& calls, const Options& options) {
  std::map<uint64_t, std::vector<RecordedCall>> calls_by_key;
  std::map<std::pair<CallType, StatusCode>, uint64_t> counts;
  uint64_t error_count = 0;
  for (auto [key_index, call, value_bytes, scheduled_time] : calls) {
    ++counts[{call.type, call.code}];
    if (!call.IsComplete()) ++error_count;
    call.start_time -= options.max_clock_error;
    call.end_time += options.max_clock_error;
    if (call.earliest_loss_time != Duration::max()) {
      call.earliest_loss_time -= options.max_clock_error;
    }
    calls_by_key[key_index].push_back(call);
  }
  fmt::print("calls: {}\n", calls.size());
  for (const auto& [outcome, count] : counts) {
    fmt::print("{} {}: {}\n", GetCallTypeName(outcome.first), GetStatusCodeName(outcome.second),
               count);
  }
  spdlog::info("checking the histories of {} keys", calls_by_key.size());
  uint64_t violation_count = 0;
  for (const auto& [key_index, key_calls] : calls_by_key) {
    const Status status = CheckLinearizability(key_calls);
    if (!status.IsOk() && ++violation_count <= 3) {
      fmt::print("key {}: {}\n", key_index, status.GetMessage());
    }
  }
  if (violation_count > 0 || (error_count > 0 && !options.allows_errors)) {
    return MakeError(StatusCode::kCorrupt, "{} keys are not linearizable and {} calls failed",
                     violation_count, error_count);
  }
  fmt::print("linearizable keys: {}\n", calls_by_key.size());
  return {};
}

Status RunLocalCheck(Options options) {
  ASSIGN_OR_RETURN(const auto cluster, LocalCluster::Open(options.cluster_directory));
  const ClusterDescription description = cluster->GetDescription();
  options.workload.client.address = description.address;
  FaultInjector injector(*cluster,
                         description.options.parity_chunk_count.value_or(kDefaultParityChunkCount),
                         options.repair_time, options.seed);
  ASSIGN_OR_RETURN(const auto calls, RunWorkload(options.workload));
  ASSIGN_OR_RETURN(const auto fault_counts, injector.StopFaults());
  for (const auto& [name, count] : fault_counts) fmt::print("{}: {}\n", name, count);
  RETURN_IF_ERROR(CheckHistory(calls, options));
  RETURN_IF_ERROR(WaitForFullRedundancy(options.workload, kRedundancyTimeout));
  fmt::print("passed\n");
  return {};
}

// A history file is an array of KeyedCall, valid only for the build that wrote it.
Status RecordHistory(const Options& options) {
  ASSIGN_OR_RETURN(const auto calls, RunWorkload(options.workload));
  return WriteFileAtomically(options.output_path, AsText(std::as_bytes(std::span(calls))));
}

// Covers the gets that were due from `start_time` to `end_time`. An error has infinite latency.
void PrintGetStatistics(const std::vector<KeyedCall>& calls, Duration start_time,
                        Duration end_time) {
  std::vector<double> latencies;
  std::map<int64_t, std::vector<double>> latencies_by_second;
  double total_bytes = 0;
  for (const auto& [key_index, call, value_bytes, scheduled_time] : calls) {
    if (call.type != CallType::kGet || scheduled_time < start_time || scheduled_time >= end_time) {
      continue;
    }
    total_bytes += static_cast<double>(value_bytes);
    latencies.push_back(call.IsComplete() ? 1000 * ToSeconds(call.end_time - scheduled_time)
                                          : HUGE_VAL);
    latencies_by_second[(scheduled_time - start_time) / 1s].push_back(latencies.back());
  }
  if (latencies.empty()) return;
  const auto get_quantile = [](std::vector<double>& values, double fraction) {
    std::ranges::sort(values);
    return values[static_cast<size_t>(std::ceil(fraction * static_cast<double>(values.size()))) -
                  1];
  };
  fmt::print("{} gets in {:.1f} s: {:.0f} MB/s\n", latencies.size(),
             ToSeconds(end_time - start_time),
             total_bytes / 1e6 / ToSeconds(end_time - start_time));
  fmt::print("get latency in ms: p50 {:.1f}, p99 {:.1f}, p99.9 {:.1f}, max {:.1f}\np99 by second:",
             get_quantile(latencies, 0.5), get_quantile(latencies, 0.99),
             get_quantile(latencies, 0.999), get_quantile(latencies, 1));
  for (auto& [second, values] : latencies_by_second)
    fmt::print(" {:.0f}", get_quantile(values, 0.99));
  fmt::print("\n");
}

Status CheckHistoryFiles(const Options& options) {
  // The interval in which every recording process was running its mix of calls.
  Duration start_time{0};
  Duration end_time = Duration::max();
  std::vector<KeyedCall> calls;
  for (const std::string& path : options.history_paths) {
    ASSIGN_OR_RETURN(const std::string bytes, ReadFile(path));
    if (bytes.empty() || bytes.size() % sizeof(KeyedCall) != 0) {
      return MakeError(StatusCode::kInvalidArgument, "{} is not a complete history file", path);
    }
    const size_t offset = calls.size();
    calls.resize(offset + bytes.size() / sizeof(KeyedCall));
    std::memcpy(&calls[offset], bytes.data(), bytes.size());
    Duration first_time = Duration::max();
    Duration last_time{0};
    for (const KeyedCall& call : std::span(calls).subspan(offset)) {
      if (call.scheduled_time > 0s) first_time = std::min(first_time, call.scheduled_time);
      last_time = std::max(last_time, call.scheduled_time);
    }
    start_time = std::max(start_time, first_time);
    end_time = std::min(end_time, last_time);
  }
  PrintGetStatistics(calls, start_time, end_time);
  return CheckHistory(calls, options);
}

void AddWorkloadOptions(Command& command, WorkloadOptions& options) {
  command.AddOption("--keys", &options.key_count, "Number of keys").SetRange(1, 1e7);
  command.AddSizeOption("--min-size", &options.min_value_bytes, "Smallest value");
  command.AddSizeOption("--max-size", &options.max_value_bytes, "Largest value");
  command.AddOption("--threads", &options.thread_count, "Concurrent clients").SetRange(1, 256);
  command.AddOption("--rate", &options.calls_per_second, "Calls per second; 0 is unlimited")
      .SetRange(0, 1e7);
  command.AddOption("--calls", &options.call_count, "Minimum number of calls");
  command.AddOption("--duration", &options.duration, "Minimum duration");
}

void AddCommands(Command& program, Options& options) {
  Command local = program.AddSubcommand("local", "Check a local cluster under continuous faults");
  local.AddOption("--directory", &options.cluster_directory, "Directory of the running cluster")
      .SetRequired();
  local.AddOption("--repair-time", &options.repair_time, "Time that repair may take");
  local.AddOption("--seed", &options.seed, "Seed of the fault sequence");
  local.AddOption("--timeout", &options.workload.client.timeout, "Client timeout");
  AddWorkloadOptions(local, options.workload);
  local.SetAction([&] { return RunLocalCheck(options); });

  Command record = program.AddSubcommand("record", "Record calls on any cluster, without faults");
  record.AddClientOptions(&options.workload.client);
  record.AddOption("--output", &options.output_path, "History file").SetRequired();
  record.AddOption("--first-key", &options.workload.first_key_index,
                   "Start of a range of key indexes that no earlier run has used");
  AddWorkloadOptions(record, options.workload);
  record.SetAction([&] { return RecordHistory(options); });

  Command check =
      program.AddSubcommand("check", "Check and summarize the history files of one run");
  check.AddOption("files", &options.history_paths, "History files").SetRequired();
  check.AddOption("--max-clock-error", &options.max_clock_error,
                  "Bound on the error of each recording machine's clock");
  check.AddFlag("--allow-errors", &options.allows_errors, "Accept failed calls");
  check.SetAction([&] { return CheckHistoryFiles(options); });
}

}  // namespace
}  // namespace stripecache

int main(int argument_count, char** arguments) {
  spdlog::cfg::load_env_levels();
  stripecache::Options options;
  return stripecache::RunProgram(argument_count, arguments, [&](stripecache::Command& program) {
    stripecache::AddCommands(program, options);
  });
}
