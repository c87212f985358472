#include "admin/staged_reload.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>
#include <thread>

#include "common/text.h"
#include "common/units.h"
#include "placement/key_placement.h"

namespace stripecache {
namespace {

constexpr Duration kPollInterval = 500ms;

int GetMinRedundancy(const ClusterObservation& observation) {
  return observation.redundancy.min_redundancy.value_or(
      observation.map.parameters.parity_chunk_count);
}

// Returns how many more holders of each group may fail. Beyond m absent members, a set in progress
// could be lost although the survey has not seen it.
std::vector<int> ComputeFailureBudgets(const ClusterObservation& observation) {
  std::set<IncarnationId> reachable;
  for (const NodeStatistics& statistics : observation.statistics)
    reachable.insert(statistics.incarnation);
  std::vector<int> budgets;
  for (const GroupConfiguration& group : observation.map.groups) {
    int budget = observation.map.parameters.parity_chunk_count;
    for (const Member& voter : GetVoters(group)) budget -= !reachable.contains(voter.incarnation);
    budgets.push_back(std::min(budget, GetMinRedundancy(observation)));
  }
  return budgets;
}

Result<std::vector<NodeInfo>> FindNodes(const ClusterReport& report,
                                        const std::vector<std::string>& node_ids) {
  std::set<std::string> unknown_ids(node_ids.begin(), node_ids.end());
  std::vector<NodeInfo> nodes;
  for (const NodeReport& entry : report.nodes) {
    if (node_ids.empty() ? entry.node.state != NodeState::kDead
                         : unknown_ids.erase(entry.node.node_id) > 0) {
      nodes.push_back(entry.node);
    }
  }
  if (unknown_ids.empty()) return nodes;
  return MakeError(StatusCode::kInvalidArgument, "no node has the id {}",
                   QuoteText(*unknown_ids.begin()));
}

// Returns an empty string if the survey is complete, and every group is available.
std::string FindSurveyObstacle(const ClusterReport& report) {
  if (report.unavailable_group_count > 0)
    return fmt::format("{} groups have no quorum", report.unavailable_group_count);
  if (const uint32_t count = report.redundancy.unsurveyed_group_count; count > 0)
    return fmt::format("the redundancy of {} groups is unknown", count);
  return "";
}

// Returns an empty string if the cluster is no worse than in `initial`.
std::string FindRegression(const ClusterObservation& initial, const ClusterObservation& current) {
  if (current.redundancy.lost_object_count > initial.redundancy.lost_object_count)
    return fmt::format("{} objects are lost", current.redundancy.lost_object_count);
  if (GetMinRedundancy(current) < GetMinRedundancy(initial)) {
    return fmt::format("min_redundancy has fallen from {} to {}", GetMinRedundancy(initial),
                       GetMinRedundancy(current));
  }
  if (current.redundancy.IsRestoringZoneLimit() &&
      initial.redundancy.zone_dependent_object_count == 0) {
    return fmt::format("{} objects would not survive the loss of a zone",
                       current.redundancy.zone_dependent_object_count);
  }
  return "";
}

struct Stage {
  std::vector<NodeInfo> nodes;
  bool has_leader = false;
};

// Returns the next stage, which is empty only if `remaining` is. Sets `initial` in the first call.
Result<Stage> WaitForNextStage(AdminClient& client, ReloadMonitor& monitor,
                               std::span<const NodeInfo> remaining, Duration timeout,
                               std::optional<ClusterObservation>& initial) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  std::string obstacle;
  do {
    if (!obstacle.empty()) std::this_thread::sleep_for(kPollInterval);
    const Result<ClusterObservation> observation = ObserveCluster(client);
    RETURN_IF_ERROR(monitor.WaitUntilHealthy());
    obstacle = observation.IsOk() ? FindSurveyObstacle(BuildClusterReport(*observation))
                                  : observation.GetStatus().GetMessage();
    if (observation.IsOk() && initial) {
      Status status = CheckEvictions(*initial, *observation);
      if (status.GetCode() == StatusCode::kRefused) return status;
      if (obstacle.empty()) obstacle = status.GetMessage();
      if (obstacle.empty()) obstacle = FindRegression(*initial, *observation);
    }
    if (!obstacle.empty()) continue;
    std::vector<NodeInfo> stage = SelectReloadStage(*observation, remaining);
    if (!stage.empty() || remaining.empty()) {
      if (!initial) initial = *observation;
      return Stage{std::move(stage), observation->leader_address.has_value()};
    }
    obstacle = "the failure of one more node could make objects unreadable";
  } while (std::chrono::steady_clock::now() < deadline);
  return MakeError(StatusCode::kUnavailable, "the cluster is not healthy after {}: {}",
                   FormatDuration(timeout), obstacle);
}

}  // namespace

std::vector<NodeInfo> SelectReloadStage(const ClusterObservation& observation,
                                        std::span<const NodeInfo> candidates) {
  const ClusterMap& map = observation.map;
  if (map.parameters.parity_chunk_count == 0 && !candidates.empty()) return {candidates.front()};
  std::map<std::string_view, size_t> rack_sizes;
  for (const NodeInfo& node : map.nodes) ++rack_sizes[node.rack];
  // By address, since a candidate may have restarted and inherited its chunks.
  std::map<Address, std::set<size_t>> held_groups;
  for (size_t group = 0; group < map.groups.size(); ++group) {
    for (const Member& holder : GetChunkHolders(map.groups[group]))
      held_groups[holder.address].insert(group);
  }

  std::vector<int> budgets = ComputeFailureBudgets(observation);
  std::vector<NodeInfo> stage;
  for (const NodeInfo& node : candidates) {
    if (!stage.empty() && node.rack != stage.front().rack &&
        (rack_sizes[node.rack] > 1 || rack_sizes[stage.front().rack] > 1)) {
      continue;
    }
    if (!stage.empty() && node.zone != stage.front().zone) continue;
    const std::set<size_t>& groups = held_groups[node.member.address];
    if (std::ranges::any_of(groups, [&](size_t group) { return budgets[group] < 1; })) continue;
    for (const size_t group : groups) --budgets[group];
    stage.push_back(node);
  }
  return stage;
}

Status CheckEvictions(const ClusterObservation& initial, const ClusterObservation& current) {
  std::map<IncarnationId, std::string> names;
  for (const NodeInfo& node : current.map.nodes)
    names[node.member.incarnation] = "node " + QuoteText(node.node_id);
  uint64_t eviction_count = 0;
  uint64_t process_eviction_count = 0;
  const NodeStatistics* shrunk_node = nullptr;
  const NodeStatistics* grown_process = nullptr;
  Status pending_status;
  for (const NodeStatistics& after : current.statistics) {
    const auto before =
        std::ranges::find(initial.statistics, after.incarnation, &NodeStatistics::incarnation);
    if (before == initial.statistics.end()) continue;
    for (size_t cause = 0; cause < after.eviction_counts.size(); ++cause) {
      // A reload may restart a node's counters.
      const uint64_t total = after.eviction_counts[cause];
      const uint64_t count =
          total - (total >= before->eviction_counts[cause] ? before->eviction_counts[cause] : 0);
      eviction_count += count;
      if (count == 0 || static_cast<EvictionCause>(cause) != EvictionCause::kProcessMemory)
        continue;
      process_eviction_count += count;
      grown_process = &after;
    }
    if (after.memory_bytes >= before->memory_bytes) continue;
    shrunk_node = &after;
    if (std::max(after.used_bytes, after.capacity_bytes) > after.memory_bytes) {
      pending_status = MakeError(StatusCode::kNotReady, "{} holds more than its --memory of {}",
                                 names[after.incarnation], FormatSize(after.memory_bytes));
    }
  }
  if (shrunk_node != nullptr && eviction_count > 0) {
    return MakeError(
        StatusCode::kRefused, "{} has lowered its --memory to {}, and {} objects were evicted",
        names[shrunk_node->incarnation], FormatSize(shrunk_node->memory_bytes), eviction_count);
  }
  // A full node also evicts a few objects when its heap grows for other reasons.
  if (process_eviction_count >
      ComputeClusterTotals(initial.statistics).objects.object_count / 100) {
    return MakeError(StatusCode::kRefused,
                     "{} objects were evicted because processes need more memory, as on {}",
                     process_eviction_count, names[grown_process->incarnation]);
  }
  return pending_status;
}

Result<size_t> ReloadInStages(AdminClient& client, const std::vector<std::string>& node_ids,
                              const ReloadOptions& options,
                              const std::function<Status(std::string_view line)>& print_progress) {
  ASSIGN_OR_RETURN(const ClusterObservation observation, ObserveCluster(client));
  ASSIGN_OR_RETURN(std::vector<NodeInfo> remaining,
                   FindNodes(BuildClusterReport(observation), node_ids));
  const size_t node_count = remaining.size();
  const auto run_stages = [&]() -> Status {
    ReloadMonitor monitor(client.GetLoop(), options, client.GetTimeout());
    RETURN_IF_ERROR(monitor.ValidateNodes(remaining));
    std::optional<ClusterObservation> initial;
    while (true) {
      ASSIGN_OR_RETURN(Stage next, WaitForNextStage(client, monitor, remaining,
                                                    options.health_timeout, initial));
      std::vector<NodeInfo>& stage = next.nodes;
      if (stage.empty()) return {};
      if (remaining.size() == node_count) stage.resize(1);
      std::vector<std::string> stage_ids(stage.size());
      std::ranges::transform(stage, stage_ids.begin(), EscapeText, &NodeInfo::node_id);
      RETURN_IF_ERROR(print_progress(fmt::format("{} of {} nodes are done; reloading {}\n",
                                                 node_count - remaining.size(), node_count,
                                                 fmt::join(stage_ids, " "))));
      RETURN_IF_ERROR(monitor.ReloadNodes(
          stage,
          {.keeps_objects = true, .reaches_peers = true, .reaches_controller = next.has_leader}));
      for (const NodeInfo& node : stage) std::erase(remaining, node);
    }
  };
  if (const Status status = run_stages(); !status.IsOk()) {
    return MakeError(status.GetCode(), "the reload stopped after {} of {} nodes: {}",
                     node_count - remaining.size(), node_count, status.GetMessage());
  }
  return node_count;
}

}  // namespace stripecache
