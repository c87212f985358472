#include "fault/local_checks.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <future>

#include "fault/fault_injector.h"
#include "fault/history_check.h"

namespace stripecache {
namespace {

constexpr int kDefaultParityChunkCount = 3;
// Exceeds the interval between two repair rounds of a group.
constexpr Duration kSettlingTime = 12s;
// A daemon starts or ends its isolation within this time after the signal.
constexpr Duration kSignalDelay = 1s;
// Below the default --drain-timeout, after which a node exits whatever that loses.
constexpr Duration kExitTimeout = 280s;

struct LocalRun {
  std::unique_ptr<LocalCluster> cluster;
  std::unique_ptr<Workload> workload;
  int parity_chunk_count = 0;
};

Result<LocalRun> StartRun(LocalCheckOptions options) {
  LocalRun run;
  ASSIGN_OR_RETURN(run.cluster, LocalCluster::Open(options.cluster_directory));
  const ClusterDescription description = run.cluster->GetDescription();
  run.parity_chunk_count =
      description.options.parity_chunk_count.value_or(kDefaultParityChunkCount);
  options.workload.client.address = description.address;
  ASSIGN_OR_RETURN(run.workload, Workload::Create(options.workload));
  return run;
}

Status FinishRun(Workload& workload, const HistoryCheckOptions& options = {}) {
  const Duration start_time = options.outage ? options.outage->end_time : workload.GetTime();
  workload.GetAllKeys();
  const Status redundancy = workload.WaitForFullRedundancy().GetStatus();
  const Duration elapsed_time = workload.GetTime() - start_time;
  // Repair may have discarded an object since the first pass.
  workload.GetAllKeys();
  RETURN_IF_ERROR(CheckHistory(workload.CopyCalls(), options));
  RETURN_IF_ERROR(redundancy);
  fmt::print("full redundancy verified {:.1f} s after the faults\npassed\n",
             ToSeconds(elapsed_time));
  return {};
}

// Repair moves the chunks that a set has left on spares.
Result<ChunkHolders> WaitForStableHolders(Workload& workload) {
  ChunkHolders previous;
  while (true) {
    const TimePoint next_time = std::chrono::steady_clock::now() + kSettlingTime;
    ASSIGN_OR_RETURN(ChunkHolders holders, workload.WaitForFullRedundancy());
    if (holders == previous) return holders;
    previous = std::move(holders);
    std::this_thread::sleep_until(next_time);
  }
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
  ASSIGN_OR_RETURN(const LocalRun run, StartRun(options));
  FaultInjector injector(*run.cluster, run.parity_chunk_count, repair_time, options.seed);
  run.workload->SetAllKeys();
  run.workload->RunRandomCalls();
  ASSIGN_OR_RETURN(const auto fault_counts, injector.StopFaults());
  for (const auto& [name, count] : fault_counts) fmt::print("{}: {}\n", name, count);
  return FinishRun(*run.workload);
}

Status CheckRackOutage(const LocalCheckOptions& options, int rack_count, bool pauses_nodes) {
  ASSIGN_OR_RETURN(const LocalRun run, StartRun(options));
  Workload& workload = *run.workload;
  const std::vector<LocalNode> nodes =
      SelectRacks(run.cluster->GetDescription().nodes, rack_count, options.seed);
  workload.SetAllKeys();
  ASSIGN_OR_RETURN(const ChunkHolders holders, WaitForStableHolders(workload));
  std::vector<bool> is_affected;
  for (const std::set<std::string>& node_ids : holders) {
    const auto is_holder = [&](const LocalNode& node) { return node_ids.contains(node.id); };
    is_affected.push_back(std::ranges::count_if(nodes, is_holder) > run.parity_chunk_count);
  }
  fmt::print("nodes cut off: {}\nobjects with more than m chunks on them: {}\n", nodes.size(),
             std::ranges::count(is_affected, true));

  Outage outage{
      .is_key_affected = [&](uint64_t key_index) -> bool { return is_affected[key_index]; }};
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
  return FinishRun(workload, {.outage = outage});
}

Status CheckMassStop(const LocalCheckOptions& options) {
  ASSIGN_OR_RETURN(const LocalRun run, StartRun(options));
  std::vector<LocalNode> nodes = run.cluster->GetDescription().nodes;
  std::ranges::shuffle(nodes, std::mt19937_64(options.seed));
  nodes.resize(nodes.size() / 2);
  run.workload->SetAllKeys();
  RETURN_IF_ERROR(RunUnderLoad(*run.workload, [&]() -> Status {
    const Duration start_time = run.workload->GetTime();
    for (const LocalNode& node : nodes) RETURN_IF_ERROR(SendSignal(node.process, SIGTERM));
    for (const LocalNode& node : nodes) {
      if (!WaitForExit(node.process, start_time + kExitTimeout - run.workload->GetTime())) {
        return MakeError(StatusCode::kUnavailable, "{} still runs {} s after SIGTERM", node.id,
                         ToSeconds(kExitTimeout));
      }
    }
    fmt::print("{} nodes exited within {:.1f} s\n", nodes.size(),
               ToSeconds(run.workload->GetTime() - start_time));
    return InjectNodeFaults(*run.cluster, Fault::kRestart, nodes);
  }));
  return FinishRun(*run.workload);
}

}  // namespace stripecache
