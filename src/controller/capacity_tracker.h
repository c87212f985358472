// Tells the capacity that will not return, for which repair may evict, from that which may.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "controller/group_driver.h"
#include "controller/node_registry.h"
#include "placement/slot_planner.h"
#include "protocol/capacity_messages.h"

namespace stripecache {

class CapacityTracker {
 public:
  // The arguments must outlive the tracker.
  CapacityTracker(const FailureDetectionOptions& timeouts, const NodeRegistry& registry)
      : timeouts_(timeouts), registry_(registry) {}

  // `plan` has the changes that follow those which `drivers` have started.
  void UpdateState(const std::vector<GroupDriver>& drivers, const SlotPlan& plan, TimePoint now);

  CapacityState GetState(const NodeInfo& node) const;
  bool IsBelowShare(IncarnationId incarnation) const;
  // Whether the node is not expected to return.
  bool IsRemoved(const RegisteredNode& node) const;

 private:
  struct NodeLoad {
    int slot_count = 0;        // In `current` or `next`.
    int final_slot_count = 0;  // After all planned changes.
    // Its proportional slot count if every node that may return does.
    double slot_share = 0;
    uint64_t memory_bytes = 0;  // For which the plan was made.
    // One of its groups has a reachable chunk source that may get its slot back.
    bool awaits_source = false;
    bool is_chunk_source = false;
  };

  // Returns whether a node has less memory than it reported earlier, or than its contents need.
  bool DetectLoweredMemory();
  // Sets removed_nodes_ and has_shrunk_. Requires: the slot counts in loads_ are current.
  void UpdateShrinkState(const std::vector<GroupDriver>& drivers, const SlotPlan& plan,
                         TimePoint now);

  const FailureDetectionOptions& timeouts_;
  const NodeRegistry& registry_;
  absl::flat_hash_map<IncarnationId, NodeLoad> loads_;
  std::vector<IncarnationId> removed_nodes_;
  std::vector<IncarnationId> quarantined_nodes_;
  absl::flat_hash_map<std::string, uint64_t> memory_sizes_;  // By node_id.
  TimePoint shrink_end_time_;
  bool has_shrunk_ = false;
  bool may_capacity_return_ = false;
};

}  // namespace stripecache
