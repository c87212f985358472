#include "node/membership/resumption_check.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "placement/key_placement.h"

namespace stripecache {

void ResumptionCheck::StartCheck() {
  spdlog::warn(
      "the node has been down for long, and votes only once another member or a controller has "
      "confirmed its groups");
  context_.groups.SuspendGroups();
  // A member's answer says nothing of a later reset. After this delay, a running controller has had
  // a heartbeat, which cancels the declaration.
  const MembershipOptions& options = context_.options.membership;
  timer_ = context_.environment.StartTimer(
      options.heartbeat_timeout, [this, &options] { AskMembers(options.transfer_hedge_delay); });
}

void ResumptionCheck::AskMembers(Duration interval) {
  Environment& environment = context_.environment;
  GroupTable& table = context_.groups;
  calls_.clear();
  if (table.GetSuspendedGroups().empty()) return spdlog::info("the node's groups are confirmed");
  for (const GroupIndex group : table.GetSuspendedGroups()) {
    MemberList peers = GetVoters(table.ViewConfiguration(group));
    peers.erase(std::ranges::find(peers, context_.self));
    if (peers.empty()) continue;
    const Member& peer = peers[environment.GetRandom() % peers.size()];
    // Only a voter that is not suspended admits the request. The page is after nearly every key.
    const ReadStateRequest request{
        {table.GetParameters().cluster_id, peer.incarnation, group, table.GetEpoch(group)},
        std::string(8, '\xff')};
    calls_.push_back(StartCall(environment, peer.address, request,
                               [&table, group](const Response<ReadStateRequest>& response) {
                                 if (response.status.IsOk()) table.EndSuspension(group);
                               }));
  }
  timer_ = environment.StartTimer(interval, [this, interval] {
    AskMembers(std::min(2 * interval, context_.options.membership.heartbeat_interval));
  });
}

void ResumptionCheck::HandleMap(const HeartbeatReply& reply, TimePoint request_time) {
  GroupTable& table = context_.groups;
  if (table.GetSuspendedGroups().empty()) return;
  const auto entry = std::ranges::find(table.GetNodes(), context_.self, &NodeInfo::member);
  if (entry == table.GetNodes().end() || entry->state >= NodeState::kUnreachable ||
      reply.may_lack_reset) {
    return listing_.reset();
  }
  // No further reset relies on the declaration. The controller needs some time to fetch one that
  // its store lacks.
  const uint64_t term = reply.map_version.term;
  const TimePoint now = context_.environment.GetTime();
  if (!listing_ || listing_->term != term) listing_ = {term, now};
  // The reply may be as old as its request.
  if (request_time - listing_->start_time < context_.options.membership.heartbeat_timeout) return;
  while (!table.GetSuspendedGroups().empty())
    table.EndSuspension(*table.GetSuspendedGroups().begin());
}

}  // namespace stripecache
