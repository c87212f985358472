// Evicts objects ahead of demand.
#pragma once

#include <optional>
#include <vector>

#include "node/eviction/object_remover.h"
#include "node/eviction/quota_enforcer.h"
#include "node/eviction/substitute_table.h"
#include "node/eviction/victim_selector.h"

namespace stripecache {

// A node that is short of memory frees its substitutes, and then chooses victims among the objects
// of which it holds a chunk.
class EvictionService {
 public:
  // Registers the handler of EvictionCandidatesNotice.
  EvictionService(NodeContext& context, AccessTracker& accesses, ObjectRemover& remover,
                  SubstituteTable& substitutes, RepairAllowance& allowance,
                  NamespaceTracker& namespaces, QuotaEnforcer& quotas);
  EvictionService(const EvictionService&) = delete;
  EvictionService& operator=(const EvictionService&) = delete;
  ~EvictionService();

 private:
  void HandleRemoval(GroupIndex group, std::string_view key, const Entry& value, RecordKind kind);
  void ScheduleOvercommitPoll();
  // Ends an overcommit once the controller moves no more chunks away from the node.
  void PollOvercommit();
  void ScheduleEviction(Duration delay);
  // Whether the deficit is recent, and the moves after an outage may still end it.
  bool ShouldPostponeEviction();
  // Returns the delay before the next step.
  Duration EvictObjects();
  // Whether nothing but objects within reserves can end the deficit.
  bool MustEvictWithinReserves() const;
  // Without this, the fullest node would evict only objects whose gets it sees, and others never.
  void SendRemoteCandidates(std::vector<EvictionCandidate> candidates, double max_retention_value);
  void HandleCandidates(const EvictionCandidatesNotice& notice);
  void RemoveVictims(std::vector<EvictionCandidate> victims, EvictionCause cause);

  Environment& environment_;
  const GroupTable& groups_;
  ObjectStore& store_;
  AccessTracker& accesses_;
  ObjectRemover& remover_;
  SubstituteTable& substitutes_;
  RepairAllowance& allowance_;
  QuotaEnforcer& quotas_;
  NamespaceArbiter arbiter_;
  VictimSelector selector_{groups_, store_, accesses_, remover_, arbiter_};
  TimePoint eviction_time_ = TimePoint::max();
  std::optional<TimePoint> postponement_end_time_;  // Of the present deficit.
  Handle eviction_timer_;
  Handle overcommit_timer_;
};

}  // namespace stripecache
