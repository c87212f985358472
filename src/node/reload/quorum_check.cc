#include "node/reload/quorum_check.h"

#include <set>

#include "node/reload/startup_requests.h"
#include "placement/configuration.h"
#include "placement/key_placement.h"
#include "protocol/data_messages.h"
#include "protocol/membership_messages.h"

namespace stripecache {
namespace {

class QuorumCheck {
 public:
  QuorumCheck(Environment& environment, std::span<const Address> controllers, ClusterMap map,
              IncarnationId self)
      : environment_(environment),
        map_(std::move(map)),
        self_(self),
        map_sources_(controllers.begin(), controllers.end()) {}

  size_t CountGroupsWithoutQuorum() const {
    return std::ranges::count_if(map_.groups, std::bind_front(&QuorumCheck::LacksQuorum, this));
  }

  void SendRequests() {
    std::set<Address> addresses;
    for (const GroupConfiguration& configuration : map_.groups) {
      if (!LacksQuorum(configuration)) continue;
      for (const Member& member : GetVoters(configuration)) {
        if (member.incarnation != self_ && !running_.contains(member.incarnation))
          addresses.insert(member.address);
      }
    }
    for (const Address& address : addresses) {
      calls_.push_back(StartCall(environment_, address, IdentifyRequest(),
                                 std::bind_front(&QuorumCheck::HandleIdentity, this, address)));
    }
    if (map_sources_.empty()) return;
    calls_.push_back(StartCall(environment_, map_sources_[round_count_++ % map_sources_.size()],
                               GetMapRequest(), std::bind_front(&QuorumCheck::MergeMap, this)));
  }

 private:
  bool LacksQuorum(const GroupConfiguration& configuration) const {
    return FindSlot(configuration, self_) != nullptr &&
           !HasQuorum(configuration, [&](IncarnationId peer) { return running_.contains(peer); });
  }

  void HandleIdentity(const Address& address, const Response<IdentifyRequest>& response) {
    if (response.status.IsOk() && running_.insert(response.reply.node.member.incarnation).second)
      map_sources_.push_back(address);
  }

  // The groups may have replaced members since the node stopped.
  void MergeMap(Response<GetMapRequest> response) {
    if (!response.status.IsOk() || response.reply.parameters != map_.parameters) return;
    for (GroupConfiguration& configuration : response.reply.groups) {
      const GroupIndex group = configuration.group;
      if (group < map_.groups.size() && configuration.epoch > map_.groups[group].epoch)
        map_.groups[group] = std::move(configuration);
    }
  }

  Environment& environment_;
  ClusterMap map_;
  const IncarnationId self_;
  std::vector<Address> map_sources_;
  size_t round_count_ = 0;
  std::set<IncarnationId> running_;
  std::vector<Handle> calls_;
};

}  // namespace

Status WaitForQuorumsOfPeers(const Credentials& credentials, std::span<const Address> controllers,
                             ClusterMap map, IncarnationId self) {
  ASSIGN_OR_RETURN(const auto loop, EventLoop::Create({.credentials = credentials}));
  QuorumCheck check(*loop, controllers, std::move(map), self);
  const auto has_quorums = [&] { return check.CountGroupsWithoutQuorum() == 0; };
  RepeatRequestsUntil(
      *loop, [&] { check.SendRequests(); }, has_quorums);
  if (has_quorums()) return {};
  return MakeError(StatusCode::kRefused, "{} groups have no quorum without this node's records",
                   check.CountGroupsWithoutQuorum());
}

}  // namespace stripecache
