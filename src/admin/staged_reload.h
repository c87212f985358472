// Reloads the nodes of a cluster in stages, each of which the cluster could lose entirely.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "admin/cluster_report.h"
#include "admin/reload_monitor.h"

namespace stripecache {

// Returns nodes of one rack and zone that can all fail without making an object unreadable, or none
// if no node of `candidates` can. Nodes that are alone in their racks count as one rack. With m = 0
// no failure is safe, so the result has one node.
std::vector<NodeInfo> SelectReloadStage(const ClusterObservation& observation,
                                        std::span<const NodeInfo> candidates);

// Fails with kRefused if the reload has caused evictions since `initial`, and with kNotReady while
// a node exceeds its lowered --memory, which may still cause some.
Status CheckEvictions(const ClusterObservation& initial, const ClusterObservation& current);

// Reloads the nodes with `node_ids`, or without any, all that are not dead. The first stage has one
// node. A stage starts once all earlier ones are healthy and the redundancy is back at its initial
// level. Stops at the first failure. Only an unknown id gives kInvalidArgument.
// Returns the number of nodes.
Result<size_t> ReloadInStages(AdminClient& client, const std::vector<std::string>& node_ids,
                              const ReloadOptions& options,
                              const std::function<Status(std::string_view line)>& print_progress);

}  // namespace stripecache
