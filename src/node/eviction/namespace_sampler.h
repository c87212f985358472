// Finds the least valuable objects of one namespace.
#pragma once

#include <vector>

#include "node/eviction/access_tracker.h"
#include "node/eviction/eviction_candidate.h"
#include "node/eviction/object_remover.h"
#include "node/namespaces/usage_counter.h"

namespace stripecache {

// A namespace may be too small a part of the node to appear in the samples of VictimSelector.
class NamespaceSampler {
 public:
  NamespaceSampler(NodeContext& context, const UsageCounter& counter, const AccessTracker& accesses,
                   const ObjectRemover& remover)
      : context_(context), counter_(counter), accesses_(accesses), remover_(remover) {}

  // For kMemory, only the objects of which the node holds a chunk are sampled.
  enum class Purpose : uint8_t { kQuota, kMemory };

  // Returns the least valuable sixteenth of a random sample, in that order.
  std::vector<EvictionCandidate> SelectVictims(size_t index, Purpose purpose) const;

 private:
  struct Sample {
    EvictionCandidate candidate;
    uint64_t write_time = 0;  // The counter of its version.
    uint32_t access_time_seconds = 0;
    AccessHistory history;
    double recompute_cost = 0;
    double repair_value = 0;
    bool observes_reads = false;
    bool is_protected = false;
  };

  // Keeps the output of a stage, and the values in use, without the learned rates.
  static void RankByRecency(std::vector<Sample>& samples);
  std::vector<Sample> DrawSamples(size_t index, Purpose purpose) const;
  Sample EvaluateRecord(GroupIndex group, const RecordView& record, size_t index,
                        Purpose purpose) const;

  NodeContext& context_;
  const UsageCounter& counter_;
  const AccessTracker& accesses_;
  const ObjectRemover& remover_;
};

}  // namespace stripecache
