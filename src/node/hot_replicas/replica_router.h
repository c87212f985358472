// The holder's side of hot objects: sends the readers of a hot chunk to replicas.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "node/hot_replicas/read_rate_tracker.h"
#include "node/hot_replicas/replica_cache.h"
#include "node/node_context.h"
#include "protocol/maintenance_messages.h"

namespace stripecache {

// Returns the fractions of a hot chunk's reads that even out the total rates of `nodes`, if the
// holders of the other hot chunks on those nodes do the same. Requires: chunk_bytes_per_second > 0.
std::vector<double> ComputeShares(std::span<const SendRates> nodes, double chunk_bytes_per_second);

class ReplicaRouter {
 public:
  // Registers the handler of GetReplicaStateRequest, which describes `cache`.
  ReplicaRouter(NodeContext& context, const ReplicaCache& cache);

  // Call for each admitted `request` that selects the node's chunk `index` of `stripe`, or reads
  // ranges. Returns the replica that should serve it, or nothing if this node should.
  std::optional<Address> SelectReplica(const ReadRequest& request, const Stripe& stripe, int index);
  // Call for the bytes that this node sends to a reader from its own chunk of `key`.
  void RecordSentBytes(std::string_view key, uint64_t size_bytes);

 private:
  struct Route {
    std::vector<Address> replicas;
    std::vector<double> shares;  // Of the replicas, then of this node.
    uint32_t position = 0;
  };
  struct ReplicaLoad {
    std::optional<ReplicaState> state;  // Absent until the first reply.
    TimePoint request_time;
    bool is_pending = false;
    bool is_silent = false;  // The previous request had no answer within a window.
    Handle call;
  };

  Route CreateRoute(std::vector<Address> replicas, const Stripe& stripe,
                    const ChunkLoad& chunk_load);
  std::vector<Address> ListReplicas(const ReadRequest& request, const Stripe& stripe,
                                    int index) const;
  // Returns what is known of the replica, and asks it again at most once in a window.
  const ReplicaLoad& PollReplica(const Address& address);
  SendRates MeasureSendRates();

  NodeContext& context_;
  ReadRateTracker read_rates_;
  absl::flat_hash_map<StripeId, Route> routes_;
  TimePoint routes_expiry_;
  std::map<Address, ReplicaLoad> loads_;

  TimePoint sample_time_;
  uint64_t sampled_sent_bytes_ = 0;
  double sent_bytes_per_second_ = 0;
};

}  // namespace stripecache
