#include "node/membership/route_table.h"

#include <vector>

namespace stripecache {

PeerRoute RouteTable::ChooseRoute(const Address& destination) const {
  const auto entry = relays_.find(destination);
  if (entry == relays_.end()) return {destination};
  return {destination, entry->second ? entry->second : DrawRelay(destination)};
}

void RouteTable::RecordSuccess(const PeerRoute& route) {
  if (route.relay) {
    relays_[route.destination] = route.relay;
  } else {
    relays_.erase(route.destination);
  }
}

void RouteTable::RecordFailure(const PeerRoute& route) {
  const auto entry = relays_.try_emplace(route.destination).first;
  // A concurrent call may have succeeded through another relay.
  if (route.relay && (!entry->second || entry->second == route.relay)) relays_.erase(entry);
}

std::optional<Address> RouteTable::DrawRelay(const Address& destination) const {
  Environment& environment = context_.environment;
  // Each monitored peer with a working link has answered a ping since then.
  const TimePoint min_receive_time =
      environment.GetTime() - 2 * context_.options.membership.ping_interval;
  std::vector<Address> candidates;
  std::vector<Address> responsive_candidates;
  for (const NodeInfo& node : context_.groups.GetNodes()) {
    const Address& address = node.member.address;
    if (node.state >= NodeState::kUnreachable || address == context_.self.address ||
        address == destination) {
      continue;
    }
    candidates.push_back(address);
    if (environment.GetLastReceiveTime(address) > min_receive_time)
      responsive_candidates.push_back(address);
  }
  std::vector<Address> working_relays;
  for (const auto& [peer, relay] : relays_) {
    if (relay && relay != destination) working_relays.push_back(*relay);
  }
  // Neither preference is strict, because those peers may all lack a link to `destination` too.
  if (!working_relays.empty() && environment.GetRandom() % 4 != 0) {
    candidates = std::move(working_relays);
  } else if (!responsive_candidates.empty() && environment.GetRandom() % 4 != 0) {
    candidates = std::move(responsive_candidates);
  }
  if (candidates.empty()) return std::nullopt;
  return candidates[environment.GetRandom() % candidates.size()];
}

}  // namespace stripecache
