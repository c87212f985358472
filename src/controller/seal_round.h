// One round of SealRequests, and the members for which the replies account.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <set>

#include "controller/node_registry.h"
#include "protocol/membership_messages.h"

namespace stripecache {

class SealRound {
 public:
  // Returns the request for a node, or null to omit the node.
  using RequestSource = std::function<const SealRequest*(IncarnationId)>;
  // Must adopt the newer configurations, and must not destroy the round.
  using ReplyCallback = std::function<void(IncarnationId, SealReply)>;

  SealRound(Environment& environment, const ControllerOptions& options,
            const NodeRegistry& registry, RequestSource find_request, ReplyCallback on_reply);

  // Call once per tick_interval. Asks the nodes that have not answered, and returns false while a
  // reachable one is still within the first call_timeout.
  bool PollNodes();

  bool HasAnswered(IncarnationId incarnation) const;
  bool HasAnswerFrom(const Address& address) const { return answered_addresses_.contains(address); }
  // Returns the node that answered with the state file of `incarnation`, which may be itself.
  std::optional<IncarnationId> FindStateFileOwner(IncarnationId incarnation) const;

 private:
  struct Call {
    bool is_answered = false;
    Duration retry_age{0};
    Handle handle;
  };

  void HandleResponse(const Member& node, Response<SealRequest> response);

  Environment& environment_;
  const ControllerOptions& options_;
  const NodeRegistry& registry_;
  const RequestSource find_request_;
  const ReplyCallback on_reply_;
  Duration age_{0};  // Counted in ticks.
  std::map<IncarnationId, Call> calls_;
  std::set<Address> answered_addresses_;
  absl::flat_hash_map<IncarnationId, IncarnationId> state_file_owners_;
};

}  // namespace stripecache
