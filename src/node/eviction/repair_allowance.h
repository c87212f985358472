// Limits what repair evicts from a full cache to what the present writes would soon evict anyway.
#pragma once

#include <map>

#include "node/eviction/cold_memory_monitor.h"
#include "node/eviction/namespace_arbiter.h"
#include "node/eviction/object_remover.h"
#include "node/eviction/sliding_sum.h"
#include "node/node_context.h"

namespace stripecache {

// The allowance is the node's share of the cache's growth in kHorizon, less what repair has decoded
// in the last kHorizon. The growth rate is the lower of that since a group's fault began, so that
// earlier writes allow nothing, and that of the last kHorizon, so that a burst allows no more than
// its size. journal/repair-allowance.md compares the alternatives.
class RepairAllowance {
 public:
  static constexpr Duration kHorizon = 10min;

  RepairAllowance(NodeContext& context, AccessTracker& accesses, ObjectRemover& remover,
                  NamespaceTracker& namespaces);

  // Call when a writer's set or delete has replaced `previous`.
  void RecordCommit(GroupIndex group, const Record& previous, const Record& record);
  void RecordExpiry(GroupIndex group, const Stripe& stripe);
  // Call before any node's eviction removes `value`.
  void RecordVictim(GroupIndex group, std::string_view key, const Entry& value) {
    cold_memory_.RecordVictim(group, key, value);
  }
  // Call when repair takes memory for a chunk that it decodes.
  void RecordDecoding(GroupIndex group, uint64_t size_bytes);

  // Starts to measure the growth for `group`, unless that has been done since its last EndFault.
  // A higher `absent_holder_count` starts again, as the replacement of that holder will.
  void StartFault(GroupIndex group, size_t absent_holder_count);
  void EndFault(GroupIndex group) { faults_.erase(group); }

  // Whether writes have been adding to the full cache since the fault of `group` began.
  bool IsGrowing(GroupIndex group) const;
  // Returns 0 while an eviction would take an object in use that the writes would leave.
  uint64_t GetRemainingBytes(GroupIndex group);
  // What GetRemainingBytes returns within seconds if the latest writes continue.
  uint64_t GetExpectedBytes(GroupIndex group);
  // Evicts a degraded value, and returns true, if it is outside a reserve, as cold as the latest
  // victims, and the allowance covers its coded size. Requires: the node votes in `group`, and has
  // the value.
  bool EvictIfNextVictim(GroupIndex group, const std::string& key);

 private:
  struct Fault {
    TimePoint start_time;
    size_t absent_holder_count = 0;
  };

  void AddGrowth(GroupIndex group, double coded_bytes);
  // Returns the growth in kHorizon at the rate since `start_time`, or 0 unless the cache is full.
  uint64_t PredictGrowth(TimePoint start_time) const;
  uint64_t ComputeAllowance(TimePoint start_time);
  uint64_t ExtrapolateGrowth(TimePoint start_time) const;
  uint64_t GetDecodedBytes() const;
  TimePoint GetFaultStartTime(GroupIndex group) const;

  NodeContext& context_;
  AccessTracker& accesses_;
  ObjectRemover& remover_;
  NamespaceArbiter arbiter_;
  ColdMemoryMonitor cold_memory_;
  const TimePoint start_time_ = context_.environment.GetTime();
  SlidingSum growth_{kHorizon, 1s};
  std::map<GroupIndex, Fault> faults_;
  // A group's entry ends with its release, which returns the memory.
  std::map<GroupIndex, SlidingSum> decoded_bytes_;
};

}  // namespace stripecache
