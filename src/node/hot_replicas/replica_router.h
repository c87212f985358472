// The holder's side of hot objects: sends the readers of a hot chunk to replicas.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "node/hot_replicas/burst_detector.h"
#include "node/hot_replicas/read_rate_tracker.h"
#include "node/hot_replicas/replica_cache.h"
#include "node/hot_replicas/slice_layout.h"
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

  // Call for each admitted `request` that may need the node's chunk `index` of the record in
  // `reply`. Sets reply.replica or reply.replica_slices, unless this node should serve it.
  void RedirectRead(const ReadRequest& request, int index, ReadReply& reply);
  // Call for the bytes that this node sends to a reader from its own chunk of `key`.
  void RecordSentBytes(std::string_view key, uint64_t size_bytes);

 private:
  struct Route {
    SliceLayout layout;
    std::vector<Address> replicas;
    // The recent reads of each replica and of this node, in which a slice counts as its fraction.
    std::vector<double> replica_read_counts;
    double own_read_count = 0;
    double read_count = 0;
    TimePoint update_time;
  };
  struct ReplicaLoad {
    std::optional<ReplicaState> state;  // Absent until the first reply.
    TimePoint request_time;
    bool is_pending = false;
    bool is_silent = false;  // The previous request had no answer within a window.
    Handle call;
  };

  Route& UpdateRoute(const ReadRequest& request, const Stripe& stripe, int index);
  // Returns the shares of the first `replica_count` replicas, and then this node's.
  std::vector<double> ComputeRouteShares(const Route& route, const Stripe& stripe,
                                         size_t replica_count, double chunk_bytes_per_second);
  // Returns the source of each slice, or nothing if this node should send the whole chunk.
  std::vector<Address> AssignSources(Route& route, std::span<const double> shares) const;
  std::vector<Address> ListReplicas(const ReadRequest& request, const Stripe& stripe,
                                    int index) const;
  // Returns what is known of the replica, and asks it again at most once in a window.
  const ReplicaLoad& PollReplica(const Address& address);
  SendRates MeasureSendRates();

  NodeContext& context_;
  ReadRateTracker read_rates_;
  BurstDetector bursts_;
  // By stripe, and by whether the reader accepts slices.
  absl::flat_hash_map<std::pair<StripeId, bool>, Route> routes_;
  TimePoint next_sweep_time_;
  std::map<Address, ReplicaLoad> loads_;

  TimePoint sample_time_;
  uint64_t sampled_sent_bytes_ = 0;
  double sent_bytes_per_second_ = 0;
};

}  // namespace stripecache
