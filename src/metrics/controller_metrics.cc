#include "metrics/controller_metrics.h"

#include <algorithm>

#include "admin/cluster_report.h"

namespace stripecache {

MetricsSnapshot CollectControllerMetrics(const Controller& controller) {
  const ClusterStatus status = controller.GetStatus();
  // Nodes must find a controller precisely while groups are unavailable.
  MetricsSnapshot snapshot(/*is_serving=*/true,
                           !controller.IsLeader() || status.IsServing()
                               ? Status()
                               : Status(StatusCode::kNotReady, "not every group has a quorum"));
  snapshot.AddGauge("controller_leader", "1 on the leading controller",
                    controller.IsLeader() ? 1 : 0);
  if (!controller.IsLeader()) return snapshot;

  for (const NodeState state : kNodeStates) {
    const auto node_count =
        std::count_if(status.nodes.begin(), status.nodes.end(),
                      [state](const NodeStatus& entry) { return entry.node.state == state; });
    snapshot.AddGauge("nodes", "Nodes in each state", node_count,
                      {{"state", std::string(GetNodeStateName(state))}});
  }
  for (const auto& [node_id, problem] : status.diagnoses) {
    snapshot.AddGauge("node_problem", "1 for each node that runs, but does not serve well", 1,
                      {{"node", node_id}, {"problem", std::string(GetNodeProblemName(problem))}});
  }
  snapshot.AddGauge("unavailable_groups", "Groups without a quorum of reachable members",
                    status.unavailable_group_count);
  snapshot.AddGauge("changing_groups", "Groups with a membership change in progress",
                    status.changing_group_count);
  snapshot.AddGauge("pending_slot_moves", "Slots that have yet to move to balance the nodes",
                    status.pending_move_count);
  snapshot.AddGauge("max_slots_per_rack", "The most members that one rack has in a group",
                    status.max_slots_per_rack);
  return snapshot;
}

}  // namespace stripecache
