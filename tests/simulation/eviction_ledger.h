// Which evictions the clients' writes and the injected faults explain.
#pragma once

#include <map>
#include <set>
#include <string>

#include "simulation/simulated_cluster.h"

namespace stripecache {

// Returns whether `node` runs, and has at most an eighth of its memory free after `extra_bytes`.
bool IsNodeFull(const SimulatedNode& node, uint64_t extra_bytes = 0);

// Only a full node may evict, and only for one of these causes since StartRound:
// - Clients wrote to it, or a node's memory was lowered. That explains as many bytes, plus
// headroom.
// - Clients added to the cache, and it has to decode chunks. That explains their size, up to what
// those writes would add to the node in 10 minutes if they had all come within 5 s.
// - Capacity is gone for good, by `drain`, `declare-dead` or the dead timeout.
// - Writes have filled the cache, and m nodes crashed at least 2 minutes ago, so a stripe may have
// no redundancy. No pause or partition of a round lasts for the 21 minutes that would count too.
class EvictionLedger {
 public:
  explicit EvictionLedger(SimulatedCluster& cluster) : cluster_(cluster) {}

  // Call it for every new process.
  void WatchNode(SimulatedNode& node);
  // Requires a converged cluster without calls.
  void StartRound() { round_ = {}; }
  void RecordEndOfFaults() { round_.fault_end_time = cluster_.GetElapsedTime(); }

  void RecordNodeFault(const Address& address);
  // A fault that ends the process, destroys a chunk, or refuses connections as a crash does.
  void RecordCrash(const Address& address);
  void RecordCapacityLoss() { round_.has_lost_capacity = true; }
  // The excess may move to any node.
  void RecordLoweredMemory(uint64_t removed_bytes) { round_.removed_bytes += removed_bytes; }
  // `sender` has asked another member to evict `key` for it.
  void RecordNomination(const Address& sender, const std::string& key);

  // Fails if nothing explains that `evictor` now evicts the value of `key`.
  Status ExplainEviction(const Address& evictor, const std::string& key, const Stripe& stripe);

 private:
  struct Round {
    std::map<Address, uint64_t> written_bytes;
    std::map<Address, uint64_t> added_bytes;  // The node's share of what sets have added.
    std::map<Address, std::map<std::pair<StripeId, Epoch>, uint64_t>> decoded_chunk_sizes;
    std::map<Address, uint64_t> evicted_bytes;
    std::set<std::string> nominated_keys;
    std::map<Address, Duration> first_crash_times;
    Duration fault_start_time = Duration::max();
    Duration fault_end_time = Duration::max();
    uint64_t removed_bytes = 0;
    bool has_lost_capacity = false;
  };

  const SimulatedNode* FindNode(const Address& address) const;
  void RecordCommit(SimulatedNode& node, const CommitRequest& commit);
  void RecordTasks(const Address& address, const RepairNotice& notice);
  uint64_t GetRepairAllowance(const Address& address);
  bool MayEvictForFirstSpare() const;
  Status CheckCause(const SimulatedNode& node);

  SimulatedCluster& cluster_;
  bool is_filled_by_writes_ = false;
  Round round_;
};

}  // namespace stripecache
