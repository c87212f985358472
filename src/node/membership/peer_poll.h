// Asks nodes directly whether they run, are stopping, and vote in their groups.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "node/node_context.h"
#include "protocol/exit_messages.h"

namespace stripecache {

class PeerPoll {
 public:
  // Sends `request` to each distinct one of `nodes`. `on_done` gets the states of those that answer
  // within call_timeout. It never runs inside the constructor, and may destroy this object.
  PeerPoll(NodeContext& context, std::span<const Member> nodes, GetExitStateRequest request,
           std::function<void(std::vector<ExitState>)> on_done);
  PeerPoll(const PeerPoll&) = delete;
  PeerPoll& operator=(const PeerPoll&) = delete;

 private:
  void FinishPoll();

  std::function<void(std::vector<ExitState>)> on_done_;
  std::vector<ExitState> states_;
  std::vector<Handle> calls_;
  size_t response_count_ = 0;
  Handle timer_;
};

// Requires a `peer` from a poll with lists_votes.
bool HasVote(const ExitState& peer, const GroupConfiguration& configuration,
             bool requires_same_epoch);

}  // namespace stripecache
