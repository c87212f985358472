// Selects the nodes of a drain, and measures how much of it remains.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "admin/cluster_report.h"

namespace stripecache {

// A rack, a zone, or with both names the part of a rack in a zone.
struct FailureDomain {
  std::string rack;
  std::string zone;

  bool IsSpecified() const { return !rack.empty() || !zone.empty(); }
};

// Returns the ids of the nodes in `domain`, including the dead ones, which may restart with their
// memory. Fails with kInvalidArgument if it has none.
Result<std::vector<std::string>> ListNodesOfDomain(const ClusterStatus& status,
                                                   const FailureDomain& domain);

// Returns whether none of `node_ids` holds data. Fails with kRefused if one is not listed as
// draining, if its drain is suspended, or if it is dead and lost objects may need its chunks.
Result<bool> IsDrainComplete(const ClusterReport& report, const std::vector<std::string>& node_ids);

// The controller stops listing a dead node after its removal_timeout. Removes such a node from
// `node_ids` if it held no data when it was last listed, which `empty_dead_ids` records.
void RemoveExpiredNodes(const ClusterReport& report, std::vector<std::string>& node_ids,
                        std::set<std::string>& empty_dead_ids);

// Estimates the chunk bytes that have yet to leave `node_ids`. Their stored bytes are only an upper
// bound, because a node frees a group's chunks when the last one has been copied.
uint64_t EstimateRemainingBytes(const ClusterObservation& observation,
                                const std::vector<std::string>& node_ids);

// Formats the progress of one drain, with the time remaining at its mean rate so far.
class DrainProgress {
 public:
  std::string DescribeProgress(TimePoint now, uint64_t remaining_bytes, uint64_t slot_count);

 private:
  std::optional<TimePoint> start_time_;
  uint64_t total_bytes_ = 0;
};

}  // namespace stripecache
