#include "node/reload/cluster_link_probe.h"

#include <algorithm>

#include "protocol/control_messages.h"
#include "protocol/health_messages.h"

namespace stripecache {
namespace {

// Half of this sample must answer, so a few failed or misconfigured peers do not decide.
constexpr size_t kPeerCount = 15;

}  // namespace

template <typename Request, typename Evaluate>
void ClusterLinkProbe::ProbeTarget(const Address& address, Target& target, Evaluate evaluate) {
  if (target.status.IsOk() || std::exchange(target.is_pending, true)) return;
  target.call = StartCall(context_.environment, address, Request(),
                          [&target, evaluate](const Response<Request>& response) {
                            target.is_pending = false;
                            target.status = evaluate(response);
                          });
}

std::string ClusterLinkProbe::DescribeFailure(const Targets& targets) {
  // A rejected secret says more than a timeout, or a standby's refusal.
  const auto worst = std::ranges::max_element(targets, {}, [](const auto& entry) {
    const Status& status = entry.second.status;
    return std::pair(!status.IsOk(), status.GetCode() == StatusCode::kUnauthenticated);
  });
  if (worst == targets.end()) return "it knows no address";
  return fmt::format("{}: {}", FormatAddress(worst->first), worst->second.status.GetMessage());
}

std::string ClusterLinkProbe::PollPeers() {
  if (!context_.groups.HasMap()) return "it has no cluster map";
  for (const NodeInfo& node : context_.groups.GetNodes()) {
    if (peers_.size() < kPeerCount && node.state < NodeState::kUnreachable &&
        node.member.address != context_.self.address) {
      peers_[node.member.address];
    }
  }
  size_t accepting_count = 0;
  for (auto& [address, peer] : peers_) {
    accepting_count += peer.status.IsOk();
    ProbeTarget<PingRequest>(address, peer, [](const auto& response) {
      // A node of feature level 1 answers with kInvalidArgument.
      return response.status.GetCode() == StatusCode::kInvalidArgument ? Status() : response.status;
    });
  }
  return 2 * accepting_count >= peers_.size() ? "" : DescribeFailure(peers_);
}

std::string ClusterLinkProbe::PollControllers() {
  if (std::ranges::any_of(controllers_, [](auto& entry) { return entry.second.status.IsOk(); }))
    return "";
  const auto evaluate = [self = context_.self](const Response<GetClusterStatusRequest>& response) {
    const auto is_self = [&](const NodeStatus& entry) { return entry.node.member == self; };
    if (!response.status.IsOk() || std::ranges::any_of(response.reply.nodes, is_self))
      return response.status;
    return Status(StatusCode::kNotMember, "this controller does not know the node");
  };
  for (const Address& address : context_.options.controllers)
    ProbeTarget<GetClusterStatusRequest>(address, controllers_[address], evaluate);
  return DescribeFailure(controllers_);
}

}  // namespace stripecache
