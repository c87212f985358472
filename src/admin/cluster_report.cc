#include "admin/cluster_report.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cstring>
#include <functional>
#include <map>
#include <set>

#include "admin/call_batch.h"
#include "common/text.h"
#include "common/units.h"
#include "placement/configuration.h"
#include "placement/key_placement.h"
#include "protocol/data_messages.h"

namespace stripecache {
namespace {

// Each round ends this long after its latest reply. A node surveys a group within 0.7 s.
constexpr Duration kStatisticsTimeout = 700ms;
constexpr Duration kRedundancyTimeout = 900ms;

bool HasNewerEpoch(const NodeStatistics& statistics, const ClusterMap& map) {
  return std::ranges::any_of(statistics.groups, [&](const GroupStatistics& entry) {
    return entry.group < map.groups.size() && entry.epoch > map.groups[entry.group].epoch;
  });
}

void MergeNodeMap(ClusterMap node_map, ClusterMap& map) {
  map.nodes = std::move(node_map.nodes);
  map.feature_level = std::max(map.feature_level, node_map.feature_level);
  for (GroupConfiguration& configuration : node_map.groups) {
    GroupConfiguration& known = map.groups[configuration.group];
    if (known.epoch < configuration.epoch) known = std::move(configuration);
  }
}

// Asks the controllers and the nodes in one round. The leader's map replaces the seed's, whose node
// list may be older. Without a leader, the nodes with newer epochs update it: the seed may be a
// standby with an old store.
void CollectStatistics(EventLoop& loop, ClusterObservation& observation) {
  CallBatch batch(loop, kStatisticsTimeout);
  std::set<Address> called_addresses;
  const auto describe_daemon = [&](const Address& address) {
    batch.AddCall(address, DescribeDaemonRequest(), [&, address](auto response) {
      if (response.status.IsOk() || response.status.GetCode() == StatusCode::kInvalidArgument) {
        observation.daemons[address] = std::move(response.reply);
      }
    });
  };
  std::function<void(const NodeInfo&)> call_node;
  std::map<Address, size_t> map_sources;  // The values are indexes in observation.statistics.
  bool is_fetching_map = false;
  const std::function<void()> fetch_newer_map = [&] {
    while (!is_fetching_map && !observation.leader_status && !map_sources.empty()) {
      const auto source = map_sources.extract(map_sources.begin());
      if (!HasNewerEpoch(observation.statistics[source.mapped()], observation.map)) continue;
      is_fetching_map = true;
      batch.AddCall(source.key(), GetMapRequest(), [&](Response<GetMapRequest> response) {
        is_fetching_map = false;
        if (response.status.IsOk() && !observation.leader_status &&
            response.reply.parameters == observation.map.parameters) {
          MergeNodeMap(std::move(response.reply), observation.map);
          for (const NodeInfo& node : observation.map.nodes) call_node(node);
        }
        fetch_newer_map();
      });
    }
  };
  call_node = [&](const NodeInfo& node) {
    if (node.state == NodeState::kDead || !called_addresses.insert(node.member.address).second)
      return;
    describe_daemon(node.member.address);
    batch.AddCall(node.member.address, GetProcessStateRequest(),
                  [&, id = node.node_id](auto response) {
                    if (response.status.IsOk())
                      observation.processes[id] = std::move(response.reply);
                  });
    batch.AddCall(node.member.address, GetStatisticsRequest(),
                  [&, address = node.member.address](auto response) {
                    if (!response.status.IsOk()) return;
                    observation.incarnations[address] = response.reply.incarnation;
                    map_sources[address] = observation.statistics.size();
                    observation.statistics.push_back(std::move(response.reply));
                    fetch_newer_map();
                  });
  };
  const auto handle_map = [&](Response<GetMapRequest> response) {
    if (response.status.IsOk()) observation.map = std::move(response.reply);
  };
  observation.unreachable_controllers = observation.map.controllers;
  const auto call_controller = [&](const Address& controller) {
    describe_daemon(controller);
    batch.AddCall(controller, GetClusterStatusRequest(), [&, controller](auto response) {
      if (response.status.IsOk() || response.status.GetCode() == StatusCode::kNotReady) {
        std::erase(observation.unreachable_controllers, controller);
      }
      if (!response.status.IsOk() || !response.reply.is_formed) return;
      for (const NodeStatus& entry : response.reply.nodes) call_node(entry.node);
      observation.leader_address = controller;
      observation.leader_status = std::move(response.reply);
      batch.AddCall(controller, GetMapRequest(), handle_map);
    });
  };
  // A controller of another cluster may have reused the address.
  const ClusterId cluster_id = observation.map.parameters.cluster_id;
  for (const Address& controller : observation.map.controllers) {
    batch.AddCall(controller, GetClusterIdRequest(), [&, controller](auto response) {
      if (!response.status.IsOk() || response.reply.cluster_id == cluster_id) {
        call_controller(controller);
      }
    });
  }
  for (const NodeInfo& node : observation.map.nodes) call_node(node);
  batch.WaitForResponses();
}

// Returns the nodes that have answered at the address of another incarnation that a group names.
std::vector<Member> ListSuccessors(const ClusterObservation& observation) {
  std::vector<Member> successors;
  for (const GroupConfiguration& group : observation.map.groups) {
    for (const auto& [incarnation, address] : GetChunkHolders(group)) {
      const auto entry = observation.incarnations.find(address);
      if (entry == observation.incarnations.end() || entry->second == incarnation) continue;
      const Member successor{entry->second, address};
      if (std::ranges::count(successors, successor) == 0) successors.push_back(successor);
    }
  }
  return successors;
}

void CollectRedundancy(EventLoop& loop, ClusterObservation& observation) {
  std::vector<IncarnationId> reachable(observation.statistics.size());
  std::transform(observation.statistics.begin(), observation.statistics.end(), reachable.begin(),
                 [](const NodeStatistics& statistics) { return statistics.incarnation; });
  size_t unanswered_group_count = observation.map.groups.size();
  CallBatch batch(loop, kRedundancyTimeout);
  const std::vector<Member> successors = ListSuccessors(observation);
  for (auto& [address, request] : PlanRedundancyRequests(observation.map, reachable)) {
    request.successors = successors;
    batch.AddCall(address, request, [&, group_count = request.groups.size()](auto response) {
      if (!response.status.IsOk()) return;
      observation.redundancy.Add(response.reply);
      unanswered_group_count -= group_count;
    });
  }
  batch.WaitForResponses();
  observation.redundancy.unsurveyed_group_count += unanswered_group_count;
}

std::vector<NodeReport> ListNodes(const ClusterObservation& observation) {
  std::vector<NodeReport> nodes;
  if (observation.leader_status) {
    for (const NodeStatus& entry : observation.leader_status->nodes) nodes.push_back({entry});
    for (const auto& [node_id, problem] : observation.leader_status->diagnoses) {
      for (NodeReport& entry : nodes) {
        if (entry.node.node_id == node_id) entry.problem = problem;
      }
    }
  } else {
    for (const NodeInfo& node : observation.map.nodes) nodes.push_back({{node}});
  }
  std::map<IncarnationId, const NodeStatistics*> statistics_by_incarnation;
  for (const NodeStatistics& statistics : observation.statistics) {
    statistics_by_incarnation[statistics.incarnation] = &statistics;
  }
  for (NodeReport& entry : nodes) {
    if (const auto* statistics = statistics_by_incarnation[entry.node.member.incarnation]) {
      entry.statistics = *statistics;
    } else if (entry.node.state != NodeState::kDead) {
      entry.node.state = NodeState::kUnreachable;
    }
  }
  // A map may list a restarted node twice. The incarnation that answered sorts first and is kept.
  std::sort(nodes.begin(), nodes.end(), [](const NodeReport& left, const NodeReport& right) {
    const int order = strverscmp(left.node.node_id.c_str(), right.node.node_id.c_str());
    return order != 0 ? order < 0 : left.node.state < right.node.state;
  });
  const auto has_same_id = [](const NodeReport& left, const NodeReport& right) {
    return left.node.node_id == right.node.node_id;
  };
  nodes.erase(std::unique(nodes.begin(), nodes.end(), has_same_id), nodes.end());
  return nodes;
}

// Counts the slots of each node and the groups that are changing or unavailable, and decides which
// nodes are safe to stop and which failures the cluster survives.
void AnalyzeGroups(const ClusterObservation& observation, ClusterReport& report) {
  std::set<IncarnationId> reachable;
  absl::flat_hash_map<std::pair<GroupIndex, IncarnationId>, Epoch> voter_epochs;
  // A controller serves the map of an old store until it has heard from the nodes.
  bool is_map_outdated = false;
  for (const NodeStatistics& statistics : observation.statistics) {
    reachable.insert(statistics.incarnation);
    for (const GroupStatistics& entry : statistics.groups) {
      voter_epochs[{entry.group, statistics.incarnation}] = entry.epoch;
    }
    is_map_outdated |= HasNewerEpoch(statistics, observation.map);
  }
  std::map<IncarnationId, NodeStatus> counts;
  std::set<IncarnationId> needed_for_quorum;
  std::set<Address> holder_addresses;
  const auto has_vote = [&](const GroupConfiguration& group, IncarnationId id) {
    const auto entry = voter_epochs.find({group.group, id});
    return entry != voter_epochs.end() && entry->second >= FindSlot(group, id)->join_epoch;
  };
  for (const GroupConfiguration& group : observation.map.groups) {
    const auto can_vote = [&](IncarnationId id) { return has_vote(group, id); };
    const auto has_quorum_without = [&](IncarnationId excluded) {
      return HasQuorum(group, [&](IncarnationId id) { return id != excluded && can_vote(id); });
    };
    if (!has_quorum_without({})) ++report.unavailable_group_count;
    // As in a new cluster, until the node's next heartbeat.
    const auto is_joining = [&](const Slot& slot) {
      return reachable.contains(slot.member.incarnation) && !can_vote(slot.member.incarnation);
    };
    report.changing_group_count +=
        group.next || std::ranges::any_of(group.current.slots, is_joining) ||
        std::ranges::any_of(group.chunk_sources, [&](const Member& source) {
          return reachable.contains(source.incarnation);
        });
    for (const Member& voter : GetVoters(group)) {
      ++counts[voter.incarnation].slot_count;
      if (!has_quorum_without(voter.incarnation)) needed_for_quorum.insert(voter.incarnation);
    }
    for (const Member& source : group.chunk_sources)
      ++counts[source.incarnation].chunk_source_count;
    for (const Member& holder : GetChunkHolders(group)) holder_addresses.insert(holder.address);
  }
  // Until its first heartbeat, a member that the store lacks is listed under its address. It may be
  // the running incarnation of any node that does not answer.
  is_map_outdated |= std::ranges::any_of(report.nodes, [&](const NodeReport& entry) {
    const NodeInfo& node = entry.node;
    return entry.statistics && node.memory_bytes == 0 &&
           node.node_id == FormatAddress(node.member.address) &&
           holder_addresses.contains(node.member.address);
  });
  // A node that answers at an address has whatever memory was left there.
  std::erase_if(holder_addresses, [&](const Address& address) {
    const auto answer = observation.incarnations.find(address);
    return answer != observation.incarnations.end() &&
           std::ranges::any_of(report.nodes, [&](const NodeReport& entry) {
             return entry.node.member.incarnation == answer->second;
           });
  });
  const bool can_lose_any_chunk = report.redundancy.ValidateChunkLoss().IsOk();
  std::vector<ToleranceNode> tolerance_nodes;
  for (NodeReport& entry : report.nodes) {
    const IncarnationId incarnation = entry.node.member.incarnation;
    // The leader's counts, which `entry` has so far, include the changes that are not published.
    entry.may_hold_data =
        !entry.IsDrained() || !counts[incarnation].IsDrained() ||
        (entry.statistics ? entry.statistics->chunk_count > 0 || !entry.statistics->groups.empty()
                          : is_map_outdated || report.unavailable_group_count > 0 ||
                                holder_addresses.contains(entry.node.member.address));
    entry.slot_count = counts[incarnation].slot_count;
    entry.chunk_source_count = counts[incarnation].chunk_source_count;
    entry.is_safe_to_stop =
        !entry.may_hold_data || (can_lose_any_chunk && !needed_for_quorum.contains(incarnation));
    tolerance_nodes.push_back({entry.node, entry.statistics.has_value(), entry.slot_count > 0});
  }
  report.tolerance =
      ComputeFailureTolerance(observation.map, tolerance_nodes, report.redundancy, has_vote);
}

// Returns an empty string unless there are `required_rack_count` racks, and their sizes differ.
std::string DescribeUnevenRacks(const ClusterReport& report, size_t required_rack_count) {
  std::map<std::string, uint64_t> memory_by_rack;
  for (const NodeReport& entry : report.nodes) {
    if (entry.node.state <= NodeState::kJoining)
      memory_by_rack[entry.node.rack] += entry.node.memory_bytes;
  }
  if (memory_by_rack.size() < required_rack_count) return "";
  const auto [smallest, largest] =
      std::ranges::minmax_element(memory_by_rack, {}, [](const auto& rack) { return rack.second; });
  if (smallest->second == largest->second) return "";
  return fmt::format("a limit of m would shrink the cache, as rack {} has {} and rack {} has {}; ",
                     QuoteText(smallest->first), FormatSize(smallest->second),
                     QuoteText(largest->first), FormatSize(largest->second));
}

// Appends one warning for all daemons in `errors_by_name`, with the error of the first.
void AppendDaemonWarning(std::string_view problem, std::string_view consequence,
                         std::map<std::string, std::string> errors_by_name,
                         std::vector<std::string>& warnings) {
  std::erase_if(errors_by_name, [](const auto& entry) { return entry.second.empty(); });
  if (errors_by_name.empty()) return;
  const auto& [name, error] = *errors_by_name.begin();
  const size_t other_count = errors_by_name.size() - 1;
  warnings.push_back(
      fmt::format("{} on {}{}, so {}: {}", problem, name,
                  other_count > 0 ? fmt::format(" and {} more daemons", other_count) : "",
                  consequence, EscapeText(error)));
}

std::vector<std::string> ListDaemonWarnings(const ClusterObservation& observation) {
  std::map<std::string, std::string> token_file_errors;
  std::map<std::string, std::string> gateway_errors;
  for (const auto& [address, daemon] : observation.daemons) {
    token_file_errors[FormatAddress(address)] = daemon.token_file_error;
    for (const auto& [name, error] : daemon.gateway_errors)
      gateway_errors["gateway " + QuoteText(name)] = error;
  }
  std::map<std::string, std::string> keeper_errors;
  std::map<std::string, std::string> state_file_errors;
  for (const auto& [node_id, process] : observation.processes) {
    keeper_errors["node " + QuoteText(node_id)] = process.keeper_error;
    state_file_errors["node " + QuoteText(node_id)] = process.state_file_error;
  }
  std::vector<std::string> warnings;
  for (const auto& errors : {token_file_errors, gateway_errors}) {
    AppendDaemonWarning("a token file or TLS file is invalid",
                        "its previous contents stay valid, revoked tokens included", errors,
                        warnings);
  }
  AppendDaemonWarning("no memory keeper is running", "a crash or restart loses the memory",
                      keeper_errors, warnings);
  AppendDaemonWarning("the state file cannot be written",
                      "groups may need `declare-dead` after a mass failure", state_file_errors,
                      warnings);
  return warnings;
}

std::string FormatDeclareDeadCommand(const std::vector<std::string>& node_ids) {
  std::string command = "stripecache declare-dead";
  for (const std::string& node_id : node_ids) command += " " + QuoteShellWord(node_id);
  return command;
}

std::vector<std::string> ListWarnings(const ClusterObservation& observation,
                                      const ClusterReport& report) {
  std::vector<std::string> warnings = ListDaemonWarnings(observation);
  if (report.unavailable_group_count > 0) {
    warnings.push_back(fmt::format("{} of {} groups have no quorum, so their keys are unavailable",
                                   report.unavailable_group_count, report.parameters.group_count));
  }
  if (const auto& status = observation.leader_status;
      status && !status->node_ids_to_declare_dead.empty()) {
    warnings.push_back(
        fmt::format("groups wait for nodes that have restarted without their state files or at new "
                    "addresses; if no running node is cut off, run `{}`",
                    FormatDeclareDeadCommand(status->node_ids_to_declare_dead)));
  }
  if (const auto& status = observation.leader_status;
      status && !status->node_ids_blocking_confirmation.empty()) {
    warnings.push_back(
        fmt::format("restarted nodes do not vote while others, which may have their groups, do not "
                    "answer; if no running node is cut off, run `{}`",
                    FormatDeclareDeadCommand(status->node_ids_blocking_confirmation)));
  }
  if (report.redundancy.unsurveyed_group_count > 0) {
    warnings.push_back(fmt::format(
        "the redundancy of {} groups is unknown, because their members did not report in time or "
        "cannot reach each other",
        report.redundancy.unsurveyed_group_count));
  }
  if (report.redundancy.lost_object_count > 0) {
    warnings.push_back(fmt::format(
        "{} objects are lost unless dead nodes return; `declare-dead` for those nodes frees the "
        "remaining chunks",
        report.redundancy.lost_object_count));
  }
  if (report.redundancy.min_redundancy.value_or(0) < 0) {
    warnings.emplace_back(
        "some objects have fewer than k reachable chunks, and miss unless unreachable nodes "
        "return");
  }
  if (std::string risk = DescribeZoneRisk(report.tolerance, report.parameters, report.redundancy);
      !risk.empty()) {
    warnings.push_back(std::move(risk));
  }
  if (!observation.leader_status) {
    warnings.emplace_back(
        report.unavailable_group_count > 0
            ? "no leading controller answered: failed nodes are not replaced, and groups whose "
              "members were all down for over 20 s stay unavailable"
            : "no leading controller answered: gets and sets continue, but failed nodes are not "
              "replaced");
    return warnings;
  }
  AppendDaemonWarning(
      "the controller's store fails", "`declare-dead` fails, and no standby may take over",
      {{FormatAddress(*observation.leader_address), observation.leader_status->store_error}},
      warnings);
  for (const auto& [node_id, problem] : observation.leader_status->diagnoses) {
    warnings.push_back(fmt::format("node {} {}", QuoteText(node_id), DescribeNodeProblem(problem)));
  }
  if (!report.drain_refusal.empty()) {
    warnings.push_back(fmt::format(
        "too few nodes remain without the draining ones: {}; add nodes, or run `drain --cancel`",
        EscapeText(report.drain_refusal)));
  }
  for (const Address& controller : observation.unreachable_controllers) {
    warnings.push_back(
        fmt::format("the standby controller {} did not answer, so it cannot take over",
                    FormatAddress(controller)));
  }
  const size_t parity_count = report.parameters.parity_chunk_count;
  if (parity_count > 0 && observation.leader_status->max_slots_per_rack > parity_count) {
    const size_t slot_count = observation.map.groups.front().current.slots.size();
    const size_t rack_count = (slot_count + parity_count - 1) / parity_count;
    warnings.push_back(fmt::format(
        "losing one rack can lose objects: a rack has up to {} members of a group, but m is {}; "
        "{}spread the nodes evenly over at least {} racks",
        observation.leader_status->max_slots_per_rack, parity_count,
        DescribeUnevenRacks(report, rack_count), rack_count));
  }
  return warnings;
}

}  // namespace

bool ClusterReport::IsHealthy() const {
  const auto is_stable = [](const NodeReport& entry) {
    // The fault that clients report may be their own.
    const bool has_problem = entry.problem && entry.problem != NodeProblem::kUnreachableByClients &&
                             entry.problem != NodeProblem::kSlowForClients;
    if (has_problem && entry.statistics && entry.may_hold_data) return false;
    return (entry.node.state == NodeState::kUp && !has_problem) ||
           (entry.node.state != NodeState::kJoining && entry.slot_count == 0);
  };
  return leader_address && unavailable_group_count == 0 && !IsRebalancing() &&
         redundancy.degraded_object_count == 0 && redundancy.lost_object_count == 0 &&
         redundancy.unsurveyed_group_count == 0 &&
         std::all_of(nodes.begin(), nodes.end(), is_stable);
}

Result<ClusterObservation> ObserveCluster(AdminClient& client) {
  Result<ClusterMap> map = client.FetchMap();
  if (map.GetCode() == StatusCode::kNotReady) {
    const Result<ClusterStatus> status = client.FetchStatusFromSeeds();
    if (status.IsOk() && !status->is_formed) {
      return MakeError(StatusCode::kUnavailable,
                       "the cluster has not formed: {} nodes have registered, and the controller "
                       "waits for the number that `stripecache init --nodes` sets",
                       status->nodes.size());
    }
  }
  RETURN_IF_ERROR(map.GetStatus());
  ClusterObservation observation{*std::move(map)};
  CollectStatistics(client.GetLoop(), observation);
  CollectRedundancy(client.GetLoop(), observation);
  return observation;
}

ClusterReport BuildClusterReport(const ClusterObservation& observation) {
  ClusterReport report{.parameters = observation.map.parameters,
                       .leader_address = observation.leader_address,
                       .nodes = ListNodes(observation),
                       .objects = ComputeClusterTotals(observation.statistics).objects,
                       .redundancy = observation.redundancy};
  ObjectTotals& objects = report.objects;
  objects.object_count -= std::min(objects.object_count, report.redundancy.lost_object_count);
  objects.logical_bytes -= std::min(objects.logical_bytes, report.redundancy.lost_logical_bytes);
  objects.coded_bytes -= std::min(objects.coded_bytes, report.redundancy.lost_coded_bytes);
  AnalyzeGroups(observation, report);
  if (const auto& status = observation.leader_status) {
    report.changing_group_count =
        std::max(report.changing_group_count, status->changing_group_count);
    report.pending_move_count = status->pending_move_count;
    report.drain_refusal = status->drain_refusal;
  }
  report.feature_level = observation.map.feature_level;
  for (const auto& [address, daemon] : observation.daemons) {
    report.daemon_releases[address] = daemon.release;
    for (const ClientActivity& client : daemon.clients) {
      Duration& idle_time =
          report.client_idle_times.emplace(client.release, client.idle_time).first->second;
      idle_time = std::min(idle_time, client.idle_time);
    }
  }
  report.warnings = ListWarnings(observation, report);
  return report;
}

}  // namespace stripecache
