// Records client calls on real processes under faults, and checks them against promises P1 to P4.
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <cmath>
#include <cstring>
#include <map>

#include "cli/command.h"
#include "common/file.h"
#include "fault/history_check.h"
#include "fault/local_checks.h"

namespace stripecache {
namespace {

struct Options : LocalCheckOptions {
  std::optional<Duration> repair_time;
  int restart_percent = 100;
  Duration drain_timeout = 5min;
  Duration abort_delay{0};
  bool signals_all_nodes = false;
  int rack_count = 2;
  bool pauses_nodes = false;
  bool kills_nodes = false;
  std::string output_path;
  bool awaits_redundancy = false;
  std::vector<std::string> history_paths;
  HistoryCheckOptions check;
  std::optional<Duration> outage_start_time;
  std::optional<Duration> outage_end_time;
  Duration outage_onset = 1s;
};

// A history file is an array of KeyedCall, valid only for the build that wrote it.
Status RecordHistory(const Options& options) {
  ASSIGN_OR_RETURN(const auto workload, Workload::Create(options.workload));
  workload->SetAllKeys();
  RETURN_IF_ERROR(workload->FillCache());
  workload->RunRandomCalls();
  workload->GetAllKeys();
  Status redundancy;
  if (options.awaits_redundancy) {
    redundancy = workload->WaitForFullRedundancy().GetStatus();
    workload->GetAllKeys();
  }
  const std::vector<KeyedCall> calls = workload->CopyCalls();
  RETURN_IF_ERROR(
      WriteFileAtomically(options.output_path, AsText(std::as_bytes(std::span(calls)))));
  return redundancy;
}

// Covers the gets that were due from `start_time` to `end_time`. An error has infinite latency.
void PrintGetStatistics(const std::vector<KeyedCall>& calls, Duration start_time,
                        Duration end_time) {
  std::vector<double> latencies;
  std::map<int64_t, std::vector<double>> latencies_by_second;
  double total_bytes = 0;
  for (const auto& [key_index, call, value_bytes, scheduled_time, miss_kind, is_cancelled] :
       calls) {
    if (call.type != CallType::kGet || is_cancelled || scheduled_time < start_time ||
        scheduled_time >= end_time) {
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
  HistoryCheckOptions check = options.check;
  if (options.outage_start_time) {
    check.outage = {*options.outage_start_time, *options.outage_start_time + options.outage_onset,
                    *options.outage_end_time};
  }
  return CheckHistory(calls, check);
}

void AddWorkloadOptions(Command& command, WorkloadOptions& options) {
  command.AddOption("--keys", &options.key_count, "Number of keys").SetRange(1, 1e7);
  command.AddSizeOption("--min-size", &options.min_value_bytes, "Smallest value");
  command.AddSizeOption("--max-size", &options.max_value_bytes, "Largest value");
  command
      .AddOption("--fill", &options.fill_percent,
                 "Percent of the nodes' capacity_bytes that is in use at the start")
      .SetRange(0, 100);
  command.AddFlag("--read-only", &options.is_read_only, "Write nothing after the initial sets");
  command.AddFlag("--host-cache", &options.retains_values,
                  "Read repeated values from the host cache");
  command.AddOption("--threads", &options.thread_count, "Concurrent calls").SetRange(1, 256);
  command
      .AddOption("--threads-per-client", &options.threads_per_client, "Threads that share a client")
      .SetRange(1, 256);
  command.AddOption("--rate", &options.calls_per_second, "Calls per second; 0 is unlimited")
      .SetRange(0, 1e7);
  command.AddOption("--calls", &options.call_count, "Minimum number of calls");
  command.AddOption("--duration", &options.duration, "Minimum duration");
}

void AddCommands(Command& program, Options& options) {
  const auto add_local_command = [&](const std::string& name, const std::string& description) {
    Command command = program.AddSubcommand(name, description);
    command
        .AddOption("--directory", &options.cluster_directory,
                   "Directory for the cluster's files and logs")
        .SetRequired();
    LocalClusterOptions& cluster = options.cluster;
    command.AddOption("--nodes", &cluster.node_count, "Number of nodes");
    command.AddOption("--racks", &cluster.rack_count, "Number of racks");
    command.AddOption("--zones", &cluster.zone_count, "Number of zones");
    command.AddOption("--groups", &cluster.group_count, "Number of placement groups");
    command.AddSizeOption("--memory", &cluster.memory_bytes, "Memory limit of each node");
    command.AddOption("--scale-divisor", &cluster.scale_divisor,
                      "Divisor of the sizes of the objects that fill the cache");
    command.AddOption("--network-delay", &cluster.network_delay, "Added to each round trip");
    command.AddOption("--copy-time", &options.copy_time,
                      "Time in which repair may read as much as a node's memory");
    command.AddOption("--seed", &options.seed, "Seed of the faults");
    command.AddOption("--timeout", &options.workload.client.timeout, "Client timeout");
    AddWorkloadOptions(command, options.workload);
    return command;
  };
  Command local = add_local_command("local", "Check a local cluster under continuous faults");
  local.AddOption(
      "--repair-time", &options.repair_time,
      "Time that repair may take. Default: 30s, or 15/32 of --copy-time if that is more");
  local.SetAction([&] {
    return CheckContinuousFaults(options, options.repair_time.value_or(std::max<Duration>(
                                              30s, options.copy_time * 15 / 32)));
  });

  Command outage = add_local_command("outage", "Cut off racks of a local cluster for --duration");
  outage.AddOption("--failed-racks", &options.rack_count, "Number of racks; 0 measures a baseline")
      .SetRange(0, 1000);
  outage.AddFlag("--pause", &options.pauses_nodes, "Pause their nodes instead of isolating them");
  outage.SetAction(
      [&] { return CheckRackOutage(options, options.rack_count, options.pauses_nodes); });

  Command zone = add_local_command("zone", "Cut off two zones in turn, each for --duration");
  zone.AddFlag("--kill", &options.kills_nodes, "Kill their nodes instead of isolating them");
  zone.SetAction([&] {
    if (options.cluster.zone_count == 0) options.cluster.zone_count = 3;
    return CheckZoneOutages(options, options.kills_nodes);
  });

  add_local_command("stop", "Send SIGTERM to half of the nodes of a local cluster").SetAction([&] {
    // The other half ends with that share of its memory in use.
    options.workload.fill_percent /= 2;
    return CheckMassStop(options);
  });

  add_local_command("controller", "Kill, pause and isolate the controller of a local cluster")
      .SetAction([&] { return CheckControllerFaults(options); });

  Command restart = add_local_command("restart", "Restart nodes of a local cluster with SIGTERM");
  restart.AddOption("--percent", &options.restart_percent, "Share of the nodes").SetRange(1, 100);
  restart.AddOption("--drain-timeout", &options.drain_timeout, "Passed to each node");
  restart.SetAction(
      [&] { return CheckMassRestart(options, options.restart_percent, options.drain_timeout); });

  Command reload = add_local_command("reload", "Reload a local cluster to a program that aborts");
  reload.AddOption("--abort-delay", &options.abort_delay, "Time from each start to the abort");
  reload.AddFlag("--signal", &options.signals_all_nodes,
                 "Send SIGHUP to all nodes instead of running `stripecache reload`");
  reload.SetAction(
      [&] { return CheckFailedReload(options, options.abort_delay, options.signals_all_nodes); });

  Command record = program.AddSubcommand("record", "Record calls on any cluster, without faults");
  record.AddClientOptions(&options.workload.client);
  record.AddOption("--output", &options.output_path, "History file").SetRequired();
  record.AddOption("--first-key", &options.workload.first_key_index,
                   "Start of a range of key indexes that no earlier run has used");
  record.AddFlag("--await-redundancy", &options.awaits_redundancy,
                 "Require that every object ends with all its chunks");
  AddWorkloadOptions(record, options.workload);
  record.SetAction([&] { return RecordHistory(options); });

  Command check =
      program.AddSubcommand("check", "Check and summarize the history files of one run");
  check.AddOption("files", &options.history_paths, "History files").SetRequired();
  check.AddOption("--max-clock-error", &options.check.max_clock_error,
                  "Bound on the error of each recording machine's clock");
  check.AddFlag("--allow-errors", &options.check.allows_errors, "Accept failed calls");
  const Option outage_end =
      check.AddOption("--outage-end", &options.outage_end_time, "Unix time by which it had healed");
  check
      .AddOption("--outage-start", &options.outage_start_time,
                 "Unix time, as in 1800000000s, from which a partition cut off more than m nodes")
      .RequireOption(outage_end);
  check.AddOption("--outage-onset", &options.outage_onset,
                  "Time until that partition was complete");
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
