// Which chunks the injected faults have destroyed or made unreachable.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "simulation/simulated_cluster.h"

namespace stripecache {

// Only a fault makes an entry, so a chunk that the product discards never explains a miss.
class ChunkLedger {
 public:
  struct IntactCopy {
    ChunkId chunk;
    Member holder;
    bool is_on_member = false;  // False for a former member, which the group may have released.
  };
  // The chunks of one key at one time.
  struct Snapshot {
    Duration time{0};
    std::vector<IntactCopy> copies;
    std::vector<ChunkId> destroyed_chunks;
  };

  explicit ChunkLedger(SimulatedCluster& cluster) : cluster_(cluster) {}

  // Until EndOutage, a node is unreachable for a client if `side` contains exactly one of them.
  // Not for faults that leave the nodes connected to each other. Returns an index for EndOutage.
  size_t StartOutage(std::set<Address> side);
  void EndOutage(size_t outage_index);

  // Call these two just before the process ends. The second is for an exit that the node chose
  // after a SIGTERM at `signal_time`, which explains no loss that it could have foreseen.
  void RecordCrash(const SimulatedNode& node);
  void RecordExit(const SimulatedNode& node, Duration signal_time);
  // Like RecordCrash, but the next process inherits the chunks. They count as unreachable until
  // RecordRestart, unless RecordMemoryLoss comes first.
  void RecordCrashWithMemory(const SimulatedNode& node);
  // The same for a node that keeps its incarnation. The caller records the outage.
  void RecordStopWithMemory(const SimulatedNode& node);
  void RecordMemoryLoss(const SimulatedNode& node);
  void RecordRestart(const SimulatedNode& node, IncarnationId predecessor);
  // Call it after the bytes have changed.
  void RecordCorruption(const ChunkInfo& chunk);
  // Removes the entries of the chunks that repair has restored. Call it before each fault.
  void ObserveRepairs(bool has_converged = false);

  Snapshot TakeSnapshot(const std::string& key);
  // Returns whether more than m chunks were destroyed and not restored at some time until now.
  bool IsDestroyed(const Stripe& stripe);
  // Returns whether more than m chunks were destroyed or unreachable between the snapshots.
  bool WasUnreadable(const Stripe& stripe, const Address& client, const Snapshot& start,
                     const Snapshot& end) const;

 private:
  struct Outage {
    std::set<Address> side;
    Duration end_time = Duration::max();
  };
  struct StripeDamage {
    std::string key;
    // For each index that lost a copy: the holders of the duplicates that existed then. Repair may
    // already have told them to free those.
    std::map<uint8_t, std::set<IncarnationId>> duplicate_holders;
    // Until the next convergence, a full node may free a chunk that it has restored.
    std::map<uint8_t, IncarnationId> substitute_holders;
    size_t max_destroyed_count = 0;
    Duration last_crash_time = Duration::min();
    bool has_corruption = false;
  };

  std::vector<ChunkInfo> ListChunks(const SimulatedNode& node) const;
  std::vector<IntactCopy> ListCopies(const std::string& key,
                                     const SimulatedNode* excluded_node = nullptr) const;
  void RecordDestroyedCopy(const ChunkInfo& chunk, const SimulatedNode* ending_node);
  void UpdateDamage(StripeId stripe_id, const std::vector<IntactCopy>& copies,
                    bool keeps_duplicates, StripeDamage& damage) const;
  bool WasUnreachable(const Address& node, const Address& client, Duration start_time) const;

  SimulatedCluster& cluster_;
  std::vector<Outage> outages_;
  std::map<Address, size_t> crash_outage_indexes_;
  std::map<Address, std::vector<ChunkInfo>> retained_chunks_;
  std::map<StripeId, StripeDamage> damage_;
};

}  // namespace stripecache
