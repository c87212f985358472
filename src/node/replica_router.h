// The holder's side of hot objects: sends the readers of a hot chunk to replicas in turn.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "node/heat_tracker.h"
#include "node/node_context.h"
#include "protocol/data_messages.h"

namespace stripecache {

class ReplicaRouter {
 public:
  explicit ReplicaRouter(NodeContext& context);

  // Call for each admitted `request` that selects the node's chunk `index` of `stripe`. Returns the
  // replica that should serve it, or nothing if this node should.
  std::optional<Address> SelectReplica(const ReadRequest& request, const Stripe& stripe, int index);

 private:
  struct Route {
    std::vector<Address> replicas;
    uint64_t read_count = 0;
  };

  std::vector<Address> ListReplicas(const ReadRequest& request, const Stripe& stripe,
                                    int index) const;

  NodeContext& context_;
  HeatTracker heat_;
  absl::flat_hash_map<StripeId, Route> routes_;
  TimePoint routes_expiry_;
};

}  // namespace stripecache
