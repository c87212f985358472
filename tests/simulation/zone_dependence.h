// Finds the objects that the loss of a zone would make unreadable, from the nodes' contents alone.
#pragma once

#include <set>
#include <string>

#include "simulation/simulated_cluster.h"

namespace stripecache {

// Considers the newest value of each key, and the chunks on the nodes that have not crashed. A
// stripe with more than `max_chunk_count` chunks is left out.
std::set<std::string> ListZoneDependentKeys(SimulatedCluster& cluster, GroupIndex group,
                                            int max_chunk_count);
std::set<std::string> ListZoneDependentKeys(SimulatedCluster& cluster);

}  // namespace stripecache
