// Which further failures of nodes, racks and zones a cluster survives now, and at what cost.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "placement/zone_policy.h"
#include "protocol/maintenance_messages.h"

namespace stripecache {

// How many of each may fail at once, whichever they are, so that every object stays readable and
// every group keeps its quorum. The three are alternatives.
struct SurvivedFailures {
  int node_count = 0;
  int rack_count = 0;
  int zone_count = 0;
};

struct FailureTolerance {
  std::optional<SurvivedFailures> survived;  // Absent if the redundancy of a group is unknown.
  bool are_zones_enabled = false;
  int data_chunk_count = 0;           // k of a large value, in the group where it is lowest.
  double usable_memory_fraction = 1;  // Below 1 if the zones are uneven.
  // Without the nodes that are drained, or dead and in no group. Empty if no node has a zone.
  ZoneSizes zones;
  ZoneSizes answering_zones;  // The nodes of `zones` that answered.
};

struct ToleranceNode {
  NodeInfo info;
  bool has_answered = false;
  bool has_slots = false;
};

using VoterPredicate = absl::FunctionRef<bool(const GroupConfiguration&, IncarnationId)>;

FailureTolerance ComputeFailureTolerance(const ClusterMap& map,
                                         std::span<const ToleranceNode> nodes,
                                         const RedundancySummary& redundancy,
                                         VoterPredicate can_vote);

// Returns why the loss of a zone would not be survived and what to do, or an empty string if it
// would, or no node has a zone.
std::string DescribeZoneRisk(const FailureTolerance& tolerance, const ClusterParameters& parameters,
                             const RedundancySummary& redundancy);

}  // namespace stripecache
