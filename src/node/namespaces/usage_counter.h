// Counts the values of each namespace in the groups in which a node votes.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <string>
#include <string_view>
#include <vector>

#include "node/node_context.h"
#include "protocol/usage_messages.h"

namespace stripecache {

// A member has every record of its groups, so the counts cover a random sample of the cluster's
// keys. Does no work while the cluster has no namespace.
class UsageCounter {
 public:
  struct Counts {
    NamespaceTotals totals;
    double square_sum = 0;  // Of the charged sizes, for the variance of an estimate.

    void AddCounts(const Counts& other, bool is_added);
  };

  // Since the start of the process, or the creation of the namespace.
  struct EventCounts {
    uint64_t hit_count = 0;
    uint64_t miss_count = 0;
    uint64_t evicted_miss_count = 0;  // A part of miss_count.
    uint64_t quota_eviction_count = 0;
    uint64_t memory_eviction_count = 0;
  };

  struct NamespaceState {
    std::string prefix;
    Namespace limits;
    Counts counts;
    double change_square_sum = 0;  // Like Counts::square_sum, but a removal adds to it too.
    EventCounts events;
  };

  explicit UsageCounter(NodeContext& context);
  UsageCounter(const UsageCounter&) = delete;
  UsageCounter& operator=(const UsageCounter&) = delete;
  ~UsageCounter() { context_.store.SetValueListener({}); }

  bool HasNamespaces() const { return !namespaces_.empty(); }
  // Empty, or the namespaces by prefix, followed by one without limits for all other keys.
  const std::vector<NamespaceState>& GetNamespaces() const { return namespaces_; }
  // The indexes stay valid while this is unchanged.
  uint64_t GetPrefixHash() const { return prefix_hash_; }
  // Requires HasNamespaces.
  size_t FindIndex(std::string_view key) const;
  // Adds 1 to the `field` of the key's namespace.
  void CountEvent(std::string_view key, uint64_t EventCounts::*field);

  // A group is counted soon after the node begins to vote in it, or the prefixes change.
  uint32_t GetGroupCount() const { return groups_.size(); }
  // Returns the number of nodes that count each key, or 1 if no group is counted.
  size_t GetSlotCount() const;
  // Visits each counted group with a value of the namespace, cyclically from `first_group`, while
  // `visit` returns true.
  void VisitGroups(size_t index, GroupIndex first_group,
                   absl::FunctionRef<bool(GroupIndex)> visit) const;

 private:
  struct GroupCounts {
    uint32_t generation = 0;
    absl::btree_map<uint32_t, Counts> namespaces;  // By index. Omits those without a value.
  };

  void UpdateNamespaces();
  void UpdateGroup(GroupIndex group);
  void CountPendingGroups();
  void CountValue(GroupCounts& group, std::string_view key, const Stripe& stripe, bool is_added);
  void AddToNamespace(size_t index, const Counts& counts, bool is_added);

  NodeContext& context_;
  std::vector<NamespaceState> namespaces_;
  uint64_t prefix_hash_ = 0;
  absl::btree_map<GroupIndex, GroupCounts> groups_;
  absl::btree_set<GroupIndex> pending_groups_;
  Handle timer_;
};

}  // namespace stripecache
