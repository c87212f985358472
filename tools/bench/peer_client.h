// A client for a set of Valkey or memcached servers.
#pragma once

#include <memory>
#include <vector>

#include "bench/backend.h"
#include "net/address.h"

namespace stripecache {

inline constexpr int kValkeySlotCount = 16384;

// The shards of a Valkey Cluster own consecutive ranges of hash slots.
inline int GetFirstValkeySlot(int shard_index, int shard_count) {
  return (shard_index * kValkeySlotCount + shard_count - 1) / shard_count;
}

// With options.use_valkey_cluster, server c * options.node_count + s has copy c of shard s. The
// client calls only primaries, and follows redirections after a failover.
//
// Otherwise the client sends each write to options.copy_count servers at once, and waits for all
// that are alive. It reads a random copy, and also the next one after a miss, a failure, or
// options.hedge_delay without progress. It reads a server that has just failed or stalled last.
std::unique_ptr<BackendClient> CreatePeerClient(const BenchOptions& options,
                                                std::vector<Address> server_addresses);

}  // namespace stripecache
