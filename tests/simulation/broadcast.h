// Simulates many hosts that get one object at once, over links of a finite rate.
#pragma once

#include <string>
#include <vector>

#include "simulation/simulated_cluster.h"

namespace stripecache {

struct BroadcastOptions {
  uint64_t seed = 1;
  uint32_t node_count = 100;
  int host_count = 100;
  uint64_t size_bytes = 64 * kMiB;
  uint32_t scale_divisor = 1;
  uint64_t host_bytes_per_second = 1'250'000'000;
  uint64_t node_bytes_per_second = 1'250'000'000;
  uint64_t replica_limit_bytes = 8'000'000;  // Of each node.
  HotReplicaOptions hot_replicas;
};

struct BroadcastResult {
  std::vector<Duration> latencies;        // Ascending.
  std::vector<uint64_t> node_sent_bytes;  // Descending.
  int correct_count = 0;                  // Gets that returned the latest or a concurrent value.
};

class Broadcast {
 public:
  static constexpr const char* kKey = "model";

  // Forms the cluster, sets the object, and lets every host learn its link.
  explicit Broadcast(const BroadcastOptions& options);

  SimulatedCluster& GetCluster() { return cluster_; }
  SimulatedNode& GetHolder(int chunk_index);
  // Returns the nodes that are no members of the object's group.
  std::vector<SimulatedNode*> ListOtherNodes();

  // Starts a set of new bytes, which gets may return from now on.
  void StartOverwrite();
  // Each of the first `host_count` hosts starts one get at a random time within `start_interval`.
  BroadcastResult RunGets(int host_count, Duration start_interval);

 private:
  const uint64_t size_bytes_;
  std::deque<std::string> values_;  // Outlives the cluster, whose messages refer to it.
  SimulatedCluster cluster_;
  SimulatedNetwork& network_ = cluster_.GetNetwork();
  SimulatedClient& writer_ = cluster_.AddClient(10s, {.fixed_window_bytes = 64 * kMiB});
  std::deque<WriteOperation> writes_;
  std::vector<SimulatedClient*> hosts_;
};

}  // namespace stripecache
