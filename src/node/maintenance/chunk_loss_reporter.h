// Tells the members of a group that this node has lost chunks while it remains reachable. They
// would otherwise report the redundancy of their last survey until their next round.
#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "node/node_context.h"

namespace stripecache {

class ChunkLossReporter {
 public:
  explicit ChunkLossReporter(NodeContext& context);

 private:
  struct Report {
    absl::btree_set<GroupIndex> groups;
    TimePoint expiry;  // By then, a round of the receiver has found the loss.
    Handle call;
  };

  void ScheduleReports(Duration delay);
  void SendReports();

  NodeContext& context_;
  std::map<Address, Report> reports_;  // Those that their receivers have not answered.
  Handle timer_;
};

}  // namespace stripecache
