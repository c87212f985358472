#include "node/membership/peer_poll.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "node/node_options.h"

namespace stripecache {

PeerPoll::PeerPoll(NodeContext& context, std::span<const Member> nodes, GetExitStateRequest request,
                   std::function<void(std::vector<ExitState>)> on_done)
    : on_done_(std::move(on_done)) {
  absl::flat_hash_set<IncarnationId> polled;
  for (const Member& node : nodes) {
    if (!polled.insert(node.incarnation).second) continue;
    calls_.push_back(StartCall(
        context.environment, node.address, request,
        [this, expected = node.incarnation](const Response<GetExitStateRequest>& response) {
          if (response.status.IsOk() && response.reply.incarnation == expected)
            states_.push_back(response.reply);
          if (++response_count_ == calls_.size()) FinishPoll();
        }));
  }
  timer_ = context.environment.StartTimer(
      calls_.empty() ? 0s : context.options.maintenance.call_timeout, [this] { FinishPoll(); });
}

void PeerPoll::FinishPoll() {
  calls_.clear();
  timer_ = {};
  std::exchange(on_done_, nullptr)(std::move(states_));
}

bool HasVote(const ExitState& peer, const GroupConfiguration& configuration,
             bool requires_same_epoch) {
  if (!peer.votes) return false;
  const auto vote =
      std::ranges::lower_bound(*peer.votes, configuration.group, {}, &GroupEpoch::group);
  return vote != peer.votes->end() && vote->group == configuration.group &&
         (vote->epoch == configuration.epoch || !requires_same_epoch);
}

}  // namespace stripecache
