// The node's side of membership: heartbeats, terms, configurations and state transfer.
#pragma once

#include <functional>
#include <vector>

#include "node/node_context.h"

namespace stripecache {

// Keeps the GroupTable current, and discards the records and chunks of groups that the node leaves.
class MembershipService {
 public:
  explicit MembershipService(NodeContext& context);

  // Whether the node has the map, has the state of all its groups, and is not draining.
  bool IsReady() const;

  void StartDrain(std::function<void(Status)> on_finished);

  void ReportReleasableSources(GroupIndex group, const Epoch& epoch,
                               std::vector<IncarnationId> sources);
};

}  // namespace stripecache
