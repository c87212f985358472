// Evicts the objects of a namespace that exceeds its quota, also while the cache has free memory.
#pragma once

#include <map>
#include <optional>
#include <string_view>

#include "node/eviction/namespace_sampler.h"
#include "node/namespaces/namespace_tracker.h"

namespace stripecache {

// Many nodes see the same excess, so each evicts only a part that is its own: the growth from the
// sets of which it is the first member, and in each interval its share of what remains.
class QuotaEnforcer {
 public:
  QuotaEnforcer(NodeContext& context, NamespaceTracker& namespaces, AccessTracker& accesses,
                ObjectRemover& remover);

  // Fails with kInvalidArgument if a value of `stored_bytes` alone exceeds the key's quota.
  Status ValidateValueSize(std::string_view key, uint64_t stored_bytes) const;
  // Call when a writer's `record` has replaced `previous`.
  void RecordCommit(GroupIndex group, std::string_view key, const Record& previous,
                    const Record& record);
  // Call when any node evicts `key`.
  void RecordEviction(std::string_view key);

  bool HasQuota(std::string_view key) const;
  // Whether an eviction of `key` by another node is probably for its quota.
  bool IsNearQuota(std::string_view key) const;

 private:
  struct Demand {
    double size_bytes = 0;
    // Otherwise a first victim that is larger than the demand goes with a proportional probability.
    bool rounds_up = false;
  };

  double GetQuota(size_t index) const;
  // `new_bytes` are those that the node knows to be in the estimate without being a random sample.
  double EstimateExcess(size_t index, double new_bytes = 0) const;
  void AddSharesOfExcess();
  void AddDemand(size_t index, const Demand& demand);
  void ScheduleStep(Duration delay);
  // Evicts for one demand, and leaves what remains of it.
  void EvictObjects(size_t index, Demand& demand);
  void RemoveVictim(GroupIndex group, std::string key);

  NodeContext& context_;
  NamespaceTracker& namespaces_;
  AccessTracker& accesses_;
  ObjectRemover& remover_;
  NamespaceSampler sampler_{context_, namespaces_.counter, accesses_, remover_};
  std::map<size_t, Demand> demands_;            // By namespace index.
  uint64_t prefix_hash_ = 0;                    // Of those indexes.
  std::map<size_t, TimePoint> eviction_times_;  // The latest, by namespace index.
  size_t last_index_ = 0;
  std::optional<Handle> timer_;
};

}  // namespace stripecache
