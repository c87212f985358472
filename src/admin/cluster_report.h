// The health of a cluster, gathered from its controller and its nodes.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "admin/admin_client.h"
#include "admin/failure_tolerance.h"
#include "protocol/daemon_messages.h"
#include "protocol/maintenance_messages.h"
#include "protocol/reload_messages.h"
#include "protocol/storage_messages.h"

namespace stripecache {

inline constexpr std::array kNodeStates = {NodeState::kUp, NodeState::kJoining,
                                           NodeState::kDraining, NodeState::kUnreachable,
                                           NodeState::kDead};

// The replies from which a report is computed.
struct ClusterObservation {
  ClusterMap map;
  std::optional<Address> leader_address;
  std::optional<ClusterStatus> leader_status;
  std::vector<Address> unreachable_controllers;
  std::vector<NodeStatistics> statistics;         // Of the nodes that answered.
  std::map<Address, IncarnationId> incarnations;  // Of the same nodes.
  RedundancySummary redundancy;
  std::map<Address, DaemonDescription> daemons;       // The nodes and controllers that answered.
  std::map<std::string, NodeProcessState> processes;  // By node_id.
};

struct NodeReport : NodeStatus {
  std::optional<NodeStatistics> statistics;  // Absent if the node did not answer.
  // Whether killing this one node now would lose no object and leave each of its groups a quorum.
  bool is_safe_to_stop = false;
  std::optional<NodeProblem> problem;
  // Unless it has no chunk or vote, and no group names it. If it did not answer, the members must
  // confirm the map, which must name no incarnation at its address.
  bool may_hold_data = true;
};

struct ClusterReport {
  ClusterParameters parameters;
  std::optional<Address> leader_address;  // Absent if no leading controller answered.
  std::vector<NodeReport> nodes;          // Sorted by id, with numbers in numeric order.
  ObjectTotals objects;
  RedundancySummary redundancy;
  FailureTolerance tolerance;
  uint32_t unavailable_group_count = 0;  // Without a quorum among the nodes that answered.
  uint32_t changing_group_count = 0;
  uint32_t pending_move_count = 0;
  std::string drain_refusal;  // See ClusterStatus.
  FeatureLevel feature_level = FeatureLevel::kLevel1;
  std::map<Address, Release> daemon_releases;
  // The time since a client of each release last read or wrote.
  std::map<Release, Duration> client_idle_times;
  std::vector<std::string> warnings;

  bool IsRebalancing() const {
    return changing_group_count > 0 || pending_move_count > 0 || redundancy.IsRestoringZoneLimit();
  }
  // Whether a controller leads, every object has all its chunks, and no change is in progress.
  bool IsHealthy() const;
};

// Needs one reachable seed. Silent nodes and controllers delay it by less than 2 s in total.
Result<ClusterObservation> ObserveCluster(AdminClient& client);

ClusterReport BuildClusterReport(const ClusterObservation& observation);

}  // namespace stripecache
