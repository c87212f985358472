// Lists a node's substitutes: the chunks that it restored although their originals may return.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "node/eviction/chunk_location_query.h"
#include "node/eviction/repair_allowance.h"
#include "node/eviction/silent_holder_set.h"
#include "node/node_context.h"
#include "node/reload/crash_state_writer.h"
#include "protocol/maintenance_messages.h"
#include "storage/crash_consistency.h"

namespace stripecache {

struct Substitute {
  std::string key;
  ChunkId chunk;
  int8_t redundancy = 0;         // Of the stripe without this chunk. Must be positive.
  uint8_t data_chunk_count = 0;  // For a chunk source, which has no record. 0 after a handover.

  STRIPECACHE_FIELDS(key, chunk, redundancy)
};

// A substitute is freed only if the other holders confirm that its stripe keeps a spare chunk,
// because a further failure may have made it indispensable. A copy also stays while its source is
// stopping, so that the source's drain can finish. While writes add to a full cache, a substitute
// stays until its original is back, because repair would otherwise decode it again.
class SubstituteTable {
 public:
  SubstituteTable(NodeContext& context, const RepairAllowance& allowance);

  // Adds the chunk of `task`, unless its stripe would have no spare chunk without it, or no absent,
  // stopping or quarantined node has the original. Requires: `task` is as the coordinator sent it.
  void AddSubstitute(GroupIndex group, const RestoreTask& task);
  // Call with RepairNotice::silent_holders. Requires: the node holds `group`.
  void RecordSilentHolders(GroupIndex group, const std::vector<IncarnationId>& holders);
  // Counts the holders of `group` that are silent or dead, and not removed.
  size_t CountAbsentHolders(GroupIndex group) const;
  // Unless IsFreeing, starts to free substitutes of about `size_bytes`, or as many as one callback
  // allows, beginning with the most redundant stripes. Returns false if none may be freed.
  bool FreeSubstitutes(uint64_t size_bytes, EvictionCause cause);
  // Whether substitutes wait for the replies of the other holders, for at most call_timeout.
  bool IsFreeing() const;
  // Call when repair takes memory that FreeSubstitutes cannot free.
  void RecordRepairAllocation();
  // Whether that has lately happened on a nearly full node. Moves may soon free the memory again.
  bool AwaitsMoves() const { return context_.environment.GetTime() < move_deadline_; }
  // Returns those substitutes of `group`.
  std::vector<ChunkId> ListSelectedChunks(GroupIndex group) const;
  // Returns the nodes that `group` must not release, because they have the originals of substitutes
  // that this node may soon have to free.
  std::vector<Address> ListRetainedSources(GroupIndex group);

  void WriteSnapshot(ByteWriter& writer) const;
  // The output is that of WriteSnapshot, or of an empty table if a crash has interrupted an update.
  void WriteCrashState(const CrashStateWriter& writer) const;
  // Returns false if the input is invalid. An empty input, as release 0.2.0 leaves, is valid.
  bool RestoreSnapshot(ByteReader& reader);

 private:
  using AddressSet = absl::btree_set<Address>;
  using NodeSet = absl::flat_hash_set<IncarnationId>;

  // The substitutes of one group that were restored while the same holders were absent.
  struct Outage {
    // By address, because a restarted node inherits the originals. Includes a stopping or
    // quarantined chunk source that has them.
    AddressSet absent_holders;
    std::vector<IncarnationId> present_members;
    TimePoint last_absence_time;
    size_t slot_count = 0;
    std::vector<Substitute> substitutes;  // In the order of repair, so roughly by redundancy.
    std::vector<Substitute> selected;     // Removed from `substitutes` while `query` runs.
    std::vector<Substitute> deferred;     // Needed until a further failure ends.
    std::unique_ptr<ChunkLocationQuery> query;
  };

  // Moves substitutes of about `size_bytes` to Outage::selected. Returns false if none may be
  // freed.
  bool SelectSubstitutes(uint64_t size_bytes, EvictionCause cause, const NodeSet& reachable);
  // Whether objects are evicted for `cause` before the substitutes of `outage` are freed.
  bool OutranksObjects(GroupIndex group, const Outage& outage, EvictionCause cause) const;
  void StartQuery(GroupIndex group, Outage& outage, const NodeSet& reachable);
  void HandleLocations(GroupIndex group, Outage& outage, ChunkLocations result);
  template <typename Writer>
  void WriteOutages(Writer& writer) const;
  NodeSet ListReachableNodes() const;
  bool IsAbsent(const Member& holder) const;
  // Omits the nodes whose capacity will not return.
  AddressSet ListAbsentHolders(GroupIndex group, const NodeSet& reachable) const;
  // Returns the chunk sources that run, but have lost their slots to a stop or a quarantine.
  AddressSet ListSuspendedSources(GroupIndex group) const;
  bool IsStopping(const Member& node) const;
  bool HasStoppingSource(GroupIndex group, const Outage& outage) const;
  bool HasFurtherFailure(GroupIndex group, const Outage& outage, const NodeSet& reachable) const;
  // Makes the substitutes ordinary chunks once their originals are back in use or are gone.
  void RemoveEndedOutages(GroupIndex group);

  NodeContext& context_;
  const RepairAllowance& allowance_;
  SilentHolderSet silent_holders_{context_};
  TimePoint move_deadline_ = TimePoint::min();
  std::multimap<GroupIndex, Outage> outages_;  // Only of held groups.
  UpdateMark update_mark_;                     // Covers each change to outages_.
};

}  // namespace stripecache
