// Finds a node's least valuable objects by sampling its memory.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "node/eviction/access_tracker.h"
#include "node/eviction/namespace_arbiter.h"
#include "node/eviction/object_remover.h"

namespace stripecache {

// Each size class gets samples in proportion to its bytes, so a victim is among the least valuable
// few percent of the memory, however many small keys there are.
class VictimSelector {
 public:
  VictimSelector(const GroupTable& groups, ObjectStore& store, const AccessTracker& accesses,
                 const ObjectRemover& remover, const NamespaceArbiter& arbiter)
      : groups_(groups), store_(store), accesses_(accesses), remover_(remover), arbiter_(arbiter) {}

  // Selects objects that hold about `size_bytes` on this node, or as many as one callback allows.
  VictimSelection SelectVictims(uint64_t size_bytes, EvictionCause cause);
  // Selects among another member's samples those that it would evict instead of its own victims,
  // which were worth up to `max_retention_value`.
  std::vector<EvictionCandidate> SelectRemoteCandidates(const std::vector<std::string>& keys,
                                                        double max_retention_value,
                                                        EvictionCause cause) const;

 private:
  // Adds to `candidates_`, and returns how many victims of the class the samples justify.
  double SampleSizeClass(size_t size_class, double memory_share, uint64_t size_bytes,
                         EvictionCause cause, std::vector<EvictionCandidate>& unobserved);
  // Returns the value up to which a victim resembles the recent ones.
  double GetUsualValueLimit() const;
  void ComputeValues(EvictionCandidate& candidate, const Entry& entry, bool observes_reads) const;
  bool CanEvict(GroupIndex group) const {
    return groups_.IsVoter(group) && !remover_.IsBlocked(group);
  }
  // Updates the values, and removes the objects that this node cannot evict.
  void EvaluateCandidates(std::vector<EvictionCandidate>& candidates, EvictionCause cause) const;

  const GroupTable& groups_;
  ObjectStore& store_;
  const AccessTracker& accesses_;
  const ObjectRemover& remover_;
  const NamespaceArbiter& arbiter_;
  std::array<SampleCursor, kSizeClassCount> cursors_;
  std::vector<EvictionCandidate> candidates_;
  std::array<double, 16> recent_values_{};  // Of the last victim of each recent selection.
  // Of the latest samples of each class, those that a reserve has excluded.
  std::array<double, kSizeClassCount> reserved_fractions_{};
  bool are_values_from_burst_ = false;  // The values of a burst have another scale.
  size_t selection_count_ = 0;
  int resample_count_ = 0;  // Since the last victim.
};

}  // namespace stripecache
