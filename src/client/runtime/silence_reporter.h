// Tells the controllers about members that this client has long found silent or slow.
#pragma once

#include <map>
#include <vector>

#include "client/runtime/cluster_view.h"
#include "client/scheduling/node_health.h"

namespace stripecache {

// The reports only make `status` name a node, such as one behind a wrong firewall rule or a slow
// link.
class SilenceReporter {
 public:
  // Call when an operation on `group` ends. Most calls only compare the time.
  void CheckGroup(Environment& environment, const ClusterView& view, NodeHealth& health,
                  GroupIndex group);

 private:
  struct SlowNode {
    Address address;
    Duration balance{0};  // Rises while the node is slow, and falls while it is not.
  };

  // Updates the balances, and returns the nodes to report.
  std::vector<IncarnationId> UpdateSlowNodes(const NodeHealth& health, TimePoint now);

  std::map<IncarnationId, SlowNode> slow_nodes_;
  TimePoint update_time_;
  uint64_t client_id_ = 0;
  TimePoint next_check_time_ = TimePoint::min();
  TimePoint next_report_time_ = TimePoint::min();
};

}  // namespace stripecache
