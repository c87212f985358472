// Chooses between the direct link and a relay for a node's calls to its peers.
#pragma once

#include <map>
#include <optional>

#include "node/node_context.h"

namespace stripecache {

struct PeerRoute {
  Address destination;
  std::optional<Address> relay;
};

// While calls to a peer fail, its route alternates between the direct link and a random relay.
class RouteTable {
 public:
  explicit RouteTable(NodeContext& context) : context_(context) {}

  PeerRoute ChooseRoute(const Address& destination) const;
  void RecordSuccess(const PeerRoute& route);
  void RecordFailure(const PeerRoute& route);
  void ClearRelays() { relays_.clear(); }

 private:
  std::optional<Address> DrawRelay(const Address& destination) const;

  NodeContext& context_;
  // By destination whose direct link has failed: the relay that has worked, if any.
  std::map<Address, std::optional<Address>> relays_;
};

}  // namespace stripecache
