// Sums the nodes' samples of the usage of each namespace, and scales the reserves to the capacity.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <optional>
#include <vector>

#include "access/access_table.h"
#include "protocol/usage_messages.h"

namespace stripecache {

class UsageAggregator {
 public:
  // `table` must outlive the aggregator.
  explicit UsageAggregator(const AccessTable& table) : table_(table) {}

  // The first sample of a later time completes the sum. `now` is the wall clock.
  void AddSample(IncarnationId node, const UsageSample& sample, uint32_t group_count, Duration now);
  // Returns nothing for the first seconds of a term, or after a change of the prefixes.
  const std::optional<ClusterUsage>& GetClusterUsage() const { return usage_; }
  // Fills in the usage of `namespaces`, which are all those of the table, if it is known.
  void AddUsage(std::vector<ListedNamespace>& namespaces) const;

 private:
  struct Round {
    UsageSample sum;
    absl::flat_hash_set<IncarnationId> nodes;
    bool is_partial = true;  // Some nodes may have reported before it began.
  };

  void CompleteRound(uint32_t group_count);
  double ComputeReserveFactor() const;

  const AccessTable& table_;
  std::optional<uint64_t> table_revision_;
  uint64_t prefix_hash_ = 0;
  Round round_;
  std::optional<ClusterUsage> usage_;
  std::vector<NamespaceTotals> totals_;  // Of usage_.
  // Of the last rounds, so that a late heartbeat does not lower the reserves.
  std::array<uint64_t, 4> capacities_{};
};

}  // namespace stripecache
