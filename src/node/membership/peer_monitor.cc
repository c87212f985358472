#include "node/membership/peer_monitor.h"

#include <algorithm>

#include "node/membership/group_table.h"
#include "node/node_options.h"

namespace stripecache {
namespace {

constexpr size_t kObserverCount = 5;
// Unreachable successors are pinged too, but do not count as the observers of later ones.
constexpr size_t kMaxPeerCount = 2 * kObserverCount;
// A recently slow peer is pinged this much more often, so that the end of a pause and the start of
// the next one show soon.
constexpr int kSlowPeerRateFactor = 8;

}  // namespace

PeerMonitor::PeerMonitor(NodeContext& context) : context_(context) {
  context.dispatcher.RegisterHandler<PingRequest>([this](const PingRequest& request,
                                                         const Responder<PingRequest>& responder) {
    if (request.receiver && request.receiver != context_.self.incarnation)
      return responder.SendError({StatusCode::kNotMember, "another incarnation has this address"});
    responder.SendReply({});
  });
}

void PeerMonitor::UpdatePeers() {
  std::vector<const NodeInfo*> successors;
  for (const NodeInfo& node : context_.groups.GetNodes()) {
    if (node.state != NodeState::kDead && node.member != context_.self) successors.push_back(&node);
  }
  const auto end = successors.begin() + std::min<ptrdiff_t>(std::ssize(successors), kMaxPeerCount);
  std::ranges::partial_sort(successors, end, {}, [&](const NodeInfo* node) {
    return static_cast<uint64_t>(node->member.incarnation) -
           static_cast<uint64_t>(context_.self.incarnation);
  });

  std::map<IncarnationId, Peer> previous = std::exchange(peers_, {});
  size_t reachable_count = 0;
  for (const NodeInfo* node : std::span(successors.begin(), end)) {
    if (auto retained = previous.extract(node->member.incarnation)) {
      peers_.insert(std::move(retained));
    } else {
      Peer& peer = peers_[node->member.incarnation];
      peer.member = node->member;
      SchedulePing(peer, context_.options.membership.ping_interval / kSlowPeerRateFactor);
    }
    reachable_count += node->state != NodeState::kUnreachable;
    if (reachable_count == kObserverCount) break;
  }
}

std::vector<PeerDelay> PeerMonitor::GetDelays() const {
  const TimePoint now = context_.environment.GetTime();
  std::vector<PeerDelay> delays;
  for (const auto& [incarnation, peer] : peers_) {
    const Duration delay =
        std::max(std::ranges::max(peer.round_trips), now - peer.unanswered_since.value_or(now));
    if (peer.reply_count > 0 || delay >= kMinSlowDelay) delays.push_back({incarnation, delay});
  }
  return delays;
}

void PeerMonitor::SchedulePing(Peer& peer, Duration mean_delay) {
  // Without jitter, the pings could all fall between the pauses of a peer that stops periodically.
  const Duration jitter(context_.environment.GetRandom() % mean_delay.count());
  peer.timer =
      context_.environment.StartTimer(mean_delay / 2 + jitter, [this, &peer] { SendPing(peer); });
}

void PeerMonitor::SendPing(Peer& peer) {
  const Duration interval = context_.options.membership.ping_interval;
  if (!peer.unanswered_since) peer.unanswered_since = context_.environment.GetTime();
  SchedulePing(peer, interval);
  peer.call = StartCall(
      context_.environment, peer.member.address, PingRequest{peer.member.incarnation},
      [this, &peer, interval](const Response<PingRequest>& response) {
        // A node of feature level 1 answers with kInvalidArgument.
        if (!response.status.IsOk() && response.status.GetCode() != StatusCode::kInvalidArgument) {
          return;
        }
        const TimePoint now = context_.environment.GetTime();
        peer.round_trips[peer.reply_count++ % peer.round_trips.size()] =
            now - *std::exchange(peer.unanswered_since, std::nullopt);
        if (std::ranges::max(peer.round_trips) >= kMinSlowDelay) {
          peer.frequent_ping_end_time = now + interval;
        }
        if (now < peer.frequent_ping_end_time) SchedulePing(peer, interval / kSlowPeerRateFactor);
      });
}

}  // namespace stripecache
