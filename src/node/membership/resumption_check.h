// Keeps a node that continues its incarnation after a long outage from voting, until it has
// evidence that no reset has replaced its groups on the strength of `declare-dead`.
#pragma once

#include <optional>
#include <vector>

#include "node/node_context.h"
#include "protocol/membership_messages.h"

namespace stripecache {

// Such a reset makes every member stop voting that was not declared dead. One member that still
// votes is therefore evidence for its group. A controller's map is evidence for all groups, unless
// it may lack a reset.
class ResumptionCheck {
 public:
  explicit ResumptionCheck(NodeContext& context) : context_(context) {}

  // Suspends the groups in which the node votes.
  void StartCheck();
  // Call after each heartbeat reply of a controller that has a map.
  void HandleMap(const HeartbeatReply& reply, TimePoint request_time);

 private:
  struct Listing {
    uint64_t term = 0;
    TimePoint start_time;
  };

  void AskMembers(Duration interval);

  NodeContext& context_;
  std::optional<Listing> listing_;  // Present while the map lists the node as running.
  std::vector<Handle> calls_;
  Handle timer_;
};

}  // namespace stripecache
