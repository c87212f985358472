// The state that a simulated cluster must reach once faults and writes have stopped.
#pragma once

#include "simulation/simulated_cluster.h"

namespace stripecache {

// Runs the cluster until no change is pending, the members of each group have equal records and no
// tombstone, every value has all its chunks intact on distinct members, and no other chunk exists.
// After `timeout`, fails with the first condition that does not hold.
Status WaitForConvergence(SimulatedCluster& cluster, Duration timeout);

// Succeeds if the members lack chunks, and only because the memory for them does not exist.
// docs/internals/testing.md states the condition.
Status CheckMemoryExhaustion(SimulatedCluster& cluster);

}  // namespace stripecache
