#include "fault/local_checks.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <future>
#include <numeric>

#include "common/file.h"
#include "fault/eviction_check.h"
#include "fault/fault_injector.h"
#include "fault/history_check.h"
#include "fault/node_supervisor.h"
#include "placement/configuration.h"
#include "storage/process_memory.h"

namespace stripecache {
namespace {

// Exceeds the interval between two repair rounds of a group.
constexpr Duration kSettlingTime = 12s;
// A daemon starts or ends its isolation within this time after the signal.
constexpr Duration kSignalDelay = 1s;
// Below the default --drain-timeout, after which a node exits whatever that loses.
constexpr Duration kExitTimeout = 280s;
// A third of the default --crash-retention.
constexpr Duration kRollbackDelay = 20s;
// An outage of at most this duration must not evict, even for a first spare chunk.
constexpr Duration kMaxTemporaryOutage = 20min;
// With over a quarter of the nodes silent, their replacement starts after 34 s.
constexpr Duration kReplacementTime = 45s;
constexpr int kUnavailableExitCode = 3;
constexpr auto kEveryKey = [](uint64_t /*key_index*/) { return true; };

std::filesystem::path GetBuiltProgramPath() {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename("stripecache");
}

// The daemons run a copy, which a check may replace.
Status InstallBuiltProgram(const std::string& path) {
  ASSIGN_OR_RETURN(const std::string program, ReadFile(GetBuiltProgramPath()));
  return ReplaceFile(path, program, 0777);
}

// A daemon leads its session, and a reload's dry run does not.
Status InstallAbortingProgram(const std::string& path, Duration abort_delay) {
  const std::string abort_command =
      abort_delay == 0s ? "kill -ABRT $$"
                        : fmt::format("(sleep {}; kill -ABRT $$) &", ToSeconds(abort_delay));
  return ReplaceFile(path,
                     fmt::format(R"(#!/bin/sh
ulimit -c 0
read -r _ _ _ _ _ session_id _ < /proc/$$/stat
if [ "$session_id" = $$ ]; then
  {}
fi
exec '{}' "$@"
)",
                                 abort_command, GetBuiltProgramPath().native()),
                     0777);
}

struct LocalRun {
  ~LocalRun() {
    if (!cluster) return;
    std::ignore = cluster->InjectControllerFault(Fault::kKill, 0);
    for (const LocalNode& node : description.nodes)
      std::ignore = cluster->InjectNodeFault(Fault::kKill, node.index);
  }

  std::unique_ptr<LocalCluster> cluster;
  ClusterDescription description;  // At the start.
  std::unique_ptr<Workload> workload;
  bool is_full = false;
  Duration fill_end_time{0};    // The evictions for the fill have ended.
  bool keeps_counters = false;  // No node restarts or reloads.
  MemoryDemand demand;
  std::vector<NodeStatistics> initial_statistics;
  FillerTotals initially_evicted;
};

Status StartRun(LocalCheckOptions options, LocalRun& run) {
  std::error_code error;  // InstallBuiltProgram reports a missing directory.
  std::filesystem::create_directories(options.cluster_directory, error);
  options.cluster.executable_path = options.cluster_directory + "/stripecache";
  RETURN_IF_ERROR(InstallBuiltProgram(options.cluster.executable_path));
  options.cluster.node_arguments.push_back(
      fmt::format("--repair-rate={}",
                  options.cluster.memory_bytes / std::max<int64_t>(options.copy_time / 1s, 1)));
  ASSIGN_OR_RETURN(run.cluster, LocalCluster::Start(options.cluster_directory, options.cluster));
  run.description = run.cluster->GetDescription();
  options.workload.client.address = run.description.address;
  ASSIGN_OR_RETURN(run.workload, Workload::Create(options.workload));
  run.workload->SetAllKeys();
  RETURN_IF_ERROR(run.workload->FillCache());
  run.is_full = options.workload.fill_percent == 100;
  run.demand.initial_bytes = run.workload->GetFillerBytes();
  run.demand.write_duration = options.workload.duration;
  if (!run.is_full) return {};
  // The evictions for the last sets of the fill may still be in progress.
  for (bool is_settled = false; !is_settled;) {
    ASSIGN_OR_RETURN(const ClusterObservation before, run.workload->ObserveAllNodes());
    run.fill_end_time = run.workload->GetTime();
    run.initially_evicted = run.workload->GetAllKeys();
    ASSIGN_OR_RETURN(ClusterObservation after, run.workload->ObserveAllNodes());
    is_settled = CountEvictions(before.statistics,
                                after.statistics)[static_cast<size_t>(EvictionCause::kWrites)] == 0;
    run.initial_statistics = std::move(after.statistics);
  }
  // Only writes may evict during the fill.
  for (NodeStatistics& node : run.initial_statistics) {
    node.eviction_counts = {node.eviction_counts[static_cast<size_t>(EvictionCause::kWrites)]};
  }
  return {};
}

void RecordAbsentNodes(LocalRun& run, size_t node_count) {
  run.demand.absent_share =
      static_cast<double>(node_count) / static_cast<double>(run.description.nodes.size());
}

Status CheckMissingObjects(const LocalRun& run) {
  const FillerTotals missing = run.workload->GetAllKeys();
  ASSIGN_OR_RETURN(const ClusterObservation observation, run.workload->ObserveAllNodes());
  MemoryDemand demand = run.demand;
  demand.added_bytes = run.workload->GetFillerBytes() - demand.initial_bytes;
  const uint64_t missing_bytes = missing.size_bytes - run.initially_evicted.size_bytes;
  const uint64_t missing_count = missing.object_count - run.initially_evicted.object_count;
  fmt::print("filler bytes: {}\nadded bytes: {}\nmissing bytes: {}\nmissing objects: {}\n",
             demand.initial_bytes, demand.added_bytes, missing_bytes, missing_count);
  const EvictionCounts counts = CountEvictions(run.initial_statistics, observation.statistics);
  for (size_t index = 0; index < counts.size(); ++index) {
    fmt::print("evictions for {}: {}\n", kEvictionCauseNames[index], counts[index]);
  }
  const uint64_t eviction_count = std::reduce(counts.begin(), counts.end(), uint64_t{0});
  if (run.keeps_counters && missing_count > eviction_count) {
    return MakeError(StatusCode::kCorrupt, "{} objects are missing, but only {} were evicted",
                     missing_count, eviction_count);
  }
  return CheckEvictions(counts, missing_bytes, demand);
}

// Omits the peaks of processes that have exited or reloaded.
Status CheckPeakMemory(const ClusterDescription& description) {
  constexpr std::string_view kFieldName = "VmHWM:";
  uint64_t peak_bytes = 0;
  for (const LocalNode& node : description.nodes) {
    const Result<std::string> text = ReadFile(fmt::format("/proc/{}/status", node.process.pid));
    if (const size_t offset = text.IsOk() ? text->find(kFieldName) : std::string::npos;
        offset != std::string::npos) {
      peak_bytes = std::max<uint64_t>(peak_bytes,
                                      kKiB * std::stoull(text->substr(offset + kFieldName.size())));
    }
  }
  fmt::print("peak resident bytes of a node: {}\n", peak_bytes);
  if (kHasShadowMemory || peak_bytes <= description.options.memory_bytes) return {};
  return MakeError(StatusCode::kCorrupt, "a node with --memory {} has used {} bytes",
                   description.options.memory_bytes, peak_bytes);
}

Status FinishRun(const LocalRun& run, const std::optional<Outage>& outage = std::nullopt) {
  Workload& workload = *run.workload;
  const Duration start_time = outage ? outage->end_time : workload.GetTime();
  workload.GetAllKeys();
  const Status redundancy = workload.WaitForFullRedundancy().GetStatus();
  const Duration elapsed_time = workload.GetTime() - start_time;
  // Repair may have discarded an object since the first pass.
  const Status evictions = CheckMissingObjects(run);
  HistoryCheckOptions check{.allows_eviction = run.is_full, .outage = outage};
  if (workload.GetFillerBytes() == run.demand.initial_bytes && run.demand.first_spare_bytes == 0)
    check.eviction_end_time = run.fill_end_time;
  RETURN_IF_ERROR(CheckHistory(workload.CopyCalls(), check));
  RETURN_IF_ERROR(evictions);
  RETURN_IF_ERROR(redundancy);
  RETURN_IF_ERROR(CheckPeakMemory(run.cluster->GetDescription()));
  fmt::print("full redundancy verified {:.1f} s after the faults\npassed\n",
             ToSeconds(elapsed_time));
  return {};
}

// Repair moves the chunks that a set has left on spares.
Result<std::vector<KeyNodes>> WaitForStableHolders(Workload& workload) {
  std::vector<KeyNodes> previous;
  while (true) {
    const TimePoint next_time = std::chrono::steady_clock::now() + kSettlingTime;
    ASSIGN_OR_RETURN(std::vector<KeyNodes> holders, workload.WaitForFullRedundancy());
    if (holders == previous) return holders;
    previous = std::move(holders);
    std::this_thread::sleep_until(next_time);
  }
}

Status WaitForZoneTolerance(const Workload& workload) {
  for (const Duration deadline = workload.GetTime() + 10min; workload.GetTime() < deadline;
       std::this_thread::sleep_for(500ms)) {
    ASSIGN_OR_RETURN(const ClusterObservation observation, workload.ObserveAllNodes());
    const ClusterReport report = BuildClusterReport(observation);
    if (report.IsHealthy() && report.tolerance.survived->zone_count > 0) return {};
  }
  return {StatusCode::kUnavailable, "the cluster survives no zone after 10 minutes"};
}

std::vector<LocalNode> SelectRacks(std::vector<LocalNode> nodes, int rack_count, uint64_t seed) {
  std::set<std::string> racks;
  for (const LocalNode& node : nodes) racks.insert(node.rack);
  std::set<std::string> selected;
  std::ranges::sample(racks, std::inserter(selected, selected.end()), rack_count,
                      std::mt19937_64(seed));
  std::erase_if(nodes, [&](const LocalNode& node) { return !selected.contains(node.rack); });
  return nodes;
}

std::vector<LocalNode> SelectNodes(std::vector<LocalNode> nodes, int percent, uint64_t seed) {
  std::ranges::shuffle(nodes, std::mt19937_64(seed));
  nodes.resize(nodes.size() * percent / 100);
  return nodes;
}

Status TerminateNodes(const std::vector<LocalNode>& nodes, Duration timeout) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  for (const LocalNode& node : nodes) RETURN_IF_ERROR(SendSignal(node.process, SIGTERM));
  for (const LocalNode& node : nodes) {
    if (!WaitForExit(node.process, start_time + timeout - std::chrono::steady_clock::now())) {
      return MakeError(StatusCode::kUnavailable, "{} still runs {} s after SIGTERM", node.id,
                       ToSeconds(timeout));
    }
  }
  fmt::print("{} nodes exited within {:.1f} s\n", nodes.size(),
             ToSeconds(std::chrono::steady_clock::now() - start_time));
  return {};
}

Status InjectNodeFaults(LocalCluster& cluster, Fault fault, const std::vector<LocalNode>& nodes) {
  for (const LocalNode& node : nodes) RETURN_IF_ERROR(cluster.InjectNodeFault(fault, node.index));
  return {};
}

// Runs random calls for at least as long as `inject_faults` takes.
Status RunUnderLoad(Workload& workload, const std::function<Status()>& inject_faults) {
  std::atomic<bool> is_done = false;
  std::future<Status> result = std::async(std::launch::async, [&] {
    Status status = inject_faults();
    is_done = true;
    return status;
  });
  workload.RunRandomCalls([&] { return is_done.load(); });
  return result.get();
}

}  // namespace

Status CheckContinuousFaults(const LocalCheckOptions& options, Duration repair_time) {
  LocalRun run;
  RETURN_IF_ERROR(StartRun(options, run));
  RecordAbsentNodes(run, *run.description.options.parity_chunk_count);
  FaultInjector injector(*run.cluster, *run.description.options.parity_chunk_count, repair_time,
                         options.seed);
  run.workload->RunRandomCalls();
  ASSIGN_OR_RETURN(const auto fault_counts, injector.StopFaults());
  for (const auto& [name, count] : fault_counts) fmt::print("{}: {}\n", name, count);
  return FinishRun(run);
}

Status CheckRackOutage(const LocalCheckOptions& options, int rack_count, bool pauses_nodes) {
  LocalRun run;
  RETURN_IF_ERROR(StartRun(options, run));
  Workload& workload = *run.workload;
  const std::vector<LocalNode> nodes = SelectRacks(run.description.nodes, rack_count, options.seed);
  ASSIGN_OR_RETURN(const std::vector<KeyNodes> keys, WaitForStableHolders(workload));
  RecordAbsentNodes(run, nodes.size());
  ClusterParameters parameters;
  parameters.parity_chunk_count = *run.description.options.parity_chunk_count;
  const auto count_absent = [&](const std::set<std::string>& node_ids) -> size_t {
    return std::ranges::count_if(nodes,
                                 [&](const LocalNode& node) { return node_ids.contains(node.id); });
  };
  const auto lacks_chunks = [&](const KeyNodes& key) {
    return count_absent(key.holders) > parameters.parity_chunk_count;
  };
  const auto lacks_quorum = [&](const KeyNodes& key) {
    return !key.members.empty() && key.members.size() - count_absent(key.members) <
                                       ChooseQuorumSize(key.members.size(), parameters);
  };
  fmt::print(
      "nodes cut off: {}\nobjects with more than m chunks on them: {}\nkeys without a quorum: {}\n",
      nodes.size(), std::ranges::count_if(keys, lacks_chunks),
      std::ranges::count_if(keys, lacks_quorum));

  for (const KeyNodes& key : keys) {
    if (options.workload.duration > kMaxTemporaryOutage &&
        count_absent(key.holders) == parameters.parity_chunk_count) {
      run.demand.first_spare_bytes += key.chunk_bytes;
    }
  }

  Outage outage{
      .is_key_affected =
          [&](uint64_t index) { return index < keys.size() && lacks_chunks(keys[index]); },
      .lacks_quorum =
          [&](uint64_t index) { return index < keys.size() && lacks_quorum(keys[index]); }};
  // The controller needs fewer than Q absent members, 2m+1 nodes, and a quarter of all nodes.
  const size_t present_count = run.description.nodes.size() - nodes.size();
  outage.get_replacement_time = [&](uint64_t index) {
    const std::set<std::string>& members = keys.at(index).members;
    const bool is_replaceable =
        count_absent(members) < ChooseQuorumSize(members.size(), parameters) &&
        present_count > 2U * parameters.parity_chunk_count &&
        4 * present_count >= run.description.nodes.size();
    return is_replaceable ? outage.complete_time + kReplacementTime : Duration::max();
  };
  run.keeps_counters = true;
  RETURN_IF_ERROR(RunUnderLoad(workload, [&]() -> Status {
    std::this_thread::sleep_for(1s);
    outage.start_time = workload.GetTime();
    RETURN_IF_ERROR(
        InjectNodeFaults(*run.cluster, pauses_nodes ? Fault::kPause : Fault::kIsolate, nodes));
    outage.complete_time = workload.GetTime() + kSignalDelay;
    spdlog::info("the outage has started");
    std::this_thread::sleep_for(options.workload.duration);
    RETURN_IF_ERROR(
        InjectNodeFaults(*run.cluster, pauses_nodes ? Fault::kResume : Fault::kHeal, nodes));
    outage.end_time = workload.GetTime() + kSignalDelay;
    spdlog::info("the outage has ended");
    std::this_thread::sleep_for(kSignalDelay + options.workload.duration / 20);
    return {};
  }));
  return FinishRun(run, outage);
}

Status CheckZoneOutages(const LocalCheckOptions& options, bool kills_nodes) {
  LocalRun run;
  RETURN_IF_ERROR(StartRun(options, run));
  Workload& workload = *run.workload;
  RecordAbsentNodes(run, run.description.nodes.size() / options.cluster.zone_count);
  RETURN_IF_ERROR(WaitForZoneTolerance(workload));
  for (const std::string_view zone : {"zone-0", "zone-1"}) {
    std::vector<LocalNode> nodes = run.description.nodes;
    std::erase_if(nodes, [&](const LocalNode& node) { return node.zone != zone; });
    RETURN_IF_ERROR(RunUnderLoad(workload, [&] {
      std::this_thread::sleep_for(1s);
      return InjectNodeFaults(*run.cluster, kills_nodes ? Fault::kKill : Fault::kIsolate, nodes);
    }));
    workload.GetAllKeys();
    RETURN_IF_ERROR(RunUnderLoad(workload, [&]() -> Status {
      RETURN_IF_ERROR(
          InjectNodeFaults(*run.cluster, kills_nodes ? Fault::kRestart : Fault::kHeal, nodes));
      const Duration heal_time = workload.GetTime();
      RETURN_IF_ERROR(WaitForZoneTolerance(workload));
      fmt::print("zone tolerance returned after {:.1f} s\n",
                 ToSeconds(workload.GetTime() - heal_time));
      return {};
    }));
  }
  return FinishRun(run);
}

Status CheckMassStop(const LocalCheckOptions& options) {
  LocalRun run;
  RETURN_IF_ERROR(StartRun(options, run));
  const std::vector<LocalNode> nodes =
      SelectNodes(run.description.nodes, /*percent=*/50, options.seed);
  RecordAbsentNodes(run, nodes.size());
  RETURN_IF_ERROR(RunUnderLoad(*run.workload, [&]() -> Status {
    RETURN_IF_ERROR(TerminateNodes(nodes, kExitTimeout));
    return InjectNodeFaults(*run.cluster, Fault::kRestart, nodes);
  }));
  return FinishRun(run);
}

Status CheckControllerFaults(const LocalCheckOptions& options) {
  LocalRun run;
  RETURN_IF_ERROR(StartRun(options, run));
  run.keeps_counters = true;
  const auto inject_fault = [&](Fault fault, Duration duration) {
    Status status = run.cluster->InjectControllerFault(fault, 0);
    std::this_thread::sleep_for(duration);
    return status;
  };
  RETURN_IF_ERROR(RunUnderLoad(*run.workload, [&]() -> Status {
    const Duration fault_time = options.workload.duration / 5;
    const Duration recovery_time = options.workload.duration / 20;
    for (const auto& [start, end] : {std::pair(Fault::kKill, Fault::kRestart),
                                     {Fault::kPause, Fault::kResume},
                                     {Fault::kIsolate, Fault::kHeal}}) {
      RETURN_IF_ERROR(inject_fault(start, fault_time));
      RETURN_IF_ERROR(inject_fault(end, recovery_time));
    }
    RETURN_IF_ERROR(inject_fault(Fault::kKill, fault_time));
    RETURN_IF_ERROR(RemoveFileDurably(options.cluster_directory + "/state/controller-0.state"));
    return inject_fault(Fault::kRestart, recovery_time);
  }));
  return FinishRun(run);
}

Status CheckMassRestart(const LocalCheckOptions& options, int percent, Duration drain_timeout) {
  LocalCheckOptions run_options = options;
  run_options.cluster.node_arguments.push_back(
      fmt::format("--drain-timeout={}ms", drain_timeout / 1ms));
  LocalRun run;
  RETURN_IF_ERROR(StartRun(run_options, run));
  RecordAbsentNodes(run, run.description.nodes.size() * percent / 100);
  Outage outage{.lacks_quorum = kEveryKey};
  RETURN_IF_ERROR(RunUnderLoad(*run.workload, [&]() -> Status {
    const NodeSupervisor supervisor(*run.cluster);
    outage.start_time = run.workload->GetTime() + (percent == 100 ? 0s : drain_timeout);
    RETURN_IF_ERROR(TerminateNodes(SelectNodes(run.description.nodes, percent, options.seed),
                                   drain_timeout + 1min));
    RETURN_IF_ERROR(supervisor.WaitForAllNodes());
    outage.complete_time = outage.end_time = run.workload->GetTime() + kSignalDelay;
    std::this_thread::sleep_for(kSignalDelay + options.workload.duration);
    return {};
  }));
  return FinishRun(run, outage);
}

Status CheckFailedReload(const LocalCheckOptions& options, Duration abort_delay,
                         bool signals_all_nodes) {
  LocalRun run;
  RETURN_IF_ERROR(StartRun(options, run));
  const std::string& program_path = run.description.options.executable_path;
  RecordAbsentNodes(run, signals_all_nodes ? run.description.nodes.size() : 1);
  std::optional<Outage> outage;
  RETURN_IF_ERROR(RunUnderLoad(*run.workload, [&]() -> Status {
    const NodeSupervisor supervisor(*run.cluster);
    RETURN_IF_ERROR(InstallAbortingProgram(program_path, abort_delay));
    if (signals_all_nodes) {
      outage = {.start_time = run.workload->GetTime(), .lacks_quorum = kEveryKey};
      RETURN_IF_ERROR(InjectNodeFaults(*run.cluster, Fault::kReload, run.description.nodes));
    } else {
      ASSIGN_OR_RETURN(
          const ProcessId command,
          StartProcess({GetBuiltProgramPath(), "reload", "--address", run.description.address},
                       options.cluster_directory + "/reload.log"));
      if (WaitForExitCode(command, kExitTimeout) != kUnavailableExitCode) {
        RETURN_IF_ERROR(KillProcesses({&command, 1}));
        return MakeError(StatusCode::kCorrupt, "`stripecache reload` did not exit with code {}",
                         kUnavailableExitCode);
      }
    }
    std::this_thread::sleep_for(std::min(kRollbackDelay, options.workload.duration));
    RETURN_IF_ERROR(InstallBuiltProgram(program_path));
    std::this_thread::sleep_for(abort_delay + kSignalDelay);
    RETURN_IF_ERROR(supervisor.WaitForAllNodes());
    if (outage) outage->complete_time = outage->end_time = run.workload->GetTime() + kSignalDelay;
    std::this_thread::sleep_for(kSignalDelay + options.workload.duration);
    return {};
  }));
  const auto aborted_count = std::ranges::count_if(
      run.description.nodes, [](const LocalNode& node) { return !IsProcessRunning(node.process); });
  fmt::print("nodes that aborted: {}\n", aborted_count);
  if (signals_all_nodes ? aborted_count == 0 : aborted_count != 1) {
    return MakeError(StatusCode::kCorrupt, "the reload reached {} nodes", aborted_count);
  }
  return FinishRun(run, outage);
}

}  // namespace stripecache
