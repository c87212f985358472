// Decides which memory a restored chunk may take: free memory, that of substitutes, or of objects.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "node/eviction/repair_allowance.h"
#include "node/eviction/substitute_table.h"
#include "protocol/maintenance_messages.h"

namespace stripecache {

enum class RestorePurpose : uint8_t {
  kMove,        // A copy from another member.
  kSubstitute,  // A chunk whose original may return, for a stripe that has a spare chunk.
  kFirstSpare,  // Decodes a chunk for a stripe with no redundancy.
  kBackup,      // A copy from a node that is stopping or failing, but may return.
  kRebalance,   // A copy from a healthy source, or the decoding of a chunk that no node has.
  kRemoval,     // Replaces a chunk of a node whose capacity will not return.
};

struct RestoreAllocation {
  std::shared_ptr<ChunkBuffer>
      buffer;  // Null if the memory that the task may take does not suffice.
  std::optional<Duration> retry_delay;  // Set, without a buffer, if it soon will.
};

class RestoreAllocator {
 public:
  RestoreAllocator(NodeContext& context, SubstituteTable& substitutes, RepairAllowance& allowance);

  // Requires: the node votes in `group`, and task.holders is as the coordinator sent it.
  RestorePurpose ClassifyTask(GroupIndex group, const RestoreTask& task) const;
  RestoreAllocation AllocateChunk(GroupIndex group, const RestoreTask& task,
                                  RestorePurpose purpose);
  // Returns memory for a chunk that is decoded for another member, or null.
  std::shared_ptr<ChunkBuffer> AllocateTemporaryChunk(GroupIndex group, uint64_t size_bytes);
  // Returns whether it has evicted the task's object, which would have been among the next victims.
  bool EvictInsteadOfDecoding(GroupIndex group, const RestoreTask& task);
  // Returns, for the coordinator, what the chunks of `group` can take for any purpose.
  uint64_t OfferFreeBytes(GroupIndex group);
  // Returns what its decoded chunks can take by eviction. Call it once for each probe.
  uint64_t OfferEvictableBytes(GroupIndex group);
  // The map does not show the silence of a node that the controller reaches, or while it is down.
  void RecordSilence(IncarnationId node) { ExtendPeriod(outages_[node]); }
  // Whether a holder of `group` is silent or dead, and not removed.
  bool HasAbsentHolder(GroupIndex group) const;

 private:
  // The duration of a condition, which ends when three rounds have not observed it.
  struct Period {
    TimePoint start_time;
    TimePoint end_time;
  };

  void HandleGroupChange(GroupIndex group);
  // Requires: the allowance of the task's group covers `size_bytes`.
  RestoreAllocation AllocateWithinAllowance(uint64_t size_bytes);
  // Returns null if the memory that `purpose` may take without the allowance does not suffice yet.
  std::shared_ptr<ChunkBuffer> AllocateForPurpose(GroupIndex group, const RestoreTask& task,
                                                  RestorePurpose purpose);
  uint64_t GetFreeBytes(GroupIndex group) const;
  // Whether another node is still receiving slots, and `group` has no chunks to copy. Its repair
  // then leaves a margin, because writes would evict for memory that those moves are about to free.
  bool AwaitsRefill(GroupIndex group) const;
  // Records that a copy has found no free memory. Returns whether the cache
  // may fit without any eviction on a spare, or once the absent holders are back and the slots have
  // moved.
  bool MayFitWithoutEviction(GroupIndex group, const RestoreTask& task);
  bool WasMemoryOffered(GroupIndex group, const RestoreTask& task) const;
  // Whether `task` belongs to another member, and came here only because of OfferFreeBytes.
  bool IsDisplaced(GroupIndex group, const RestoreTask& task) const;
  // Returns whether the node has had tasks without interruption since the cluster shrank. They may
  // outlast CapacityState::has_shrunk, because the controller does not know of missing chunks.
  bool IsShrinkRepair() const;
  void UpdateOutages();
  bool IsAbsent(const Member& node) const;
  // Of the holders of `group` that are not dead. Returns Duration::max() if none is silent.
  Duration GetShortestOutage(GroupIndex group) const;
  // Records that a first spare has found no free memory, and returns whether it may evict.
  bool AdmitFirstSpareEviction(GroupIndex group);
  // Returns for how long `period` has lasted.
  Duration ExtendPeriod(Period& period) const;

  NodeContext& context_;
  SubstituteTable& substitutes_;
  RepairAllowance& allowance_;
  std::set<GroupIndex> decoding_groups_;  // Those with a task to decode since their last probe.
  std::optional<TimePoint> eviction_wait_start_time_;
  std::map<GroupIndex, uint64_t> offered_bytes_;
  std::map<RestorePurpose, Period> shortages_;  // In which such tasks found no free memory.
  std::map<IncarnationId, Period> outages_;
  Period shrink_repair_;
};

}  // namespace stripecache
