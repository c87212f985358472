// Tells the controllers about members that this client has not reached for several seconds.
#pragma once

#include "client/runtime/cluster_view.h"
#include "client/runtime/node_health.h"

namespace stripecache {

// The reports only make `status` name a node, such as one behind a wrong firewall rule.
class SilenceReporter {
 public:
  // Call when an operation on `group` ends. Most calls only compare the time.
  void CheckGroup(Environment& environment, const ClusterView& view, NodeHealth& health,
                  GroupIndex group);

 private:
  uint64_t client_id_ = 0;
  TimePoint next_check_time_ = TimePoint::min();
};

}  // namespace stripecache
