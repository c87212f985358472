// Distinguishes the moves of slots that relieve an overloaded node from all other moves.
#pragma once

#include <map>
#include <vector>

#include "simulation/simulated_cluster.h"

namespace stripecache {

// Read from the nodes' stores, so it is independent of the reports that a controller has.
struct SlotSnapshot {
  std::vector<GroupConfiguration> configurations;
  std::vector<double> slot_bytes;  // By group.
  std::map<IncarnationId, double> capacity_bytes;
};

SlotSnapshot TakeSlotSnapshot(SimulatedCluster& cluster);

// Returns the groups whose members differ, unless the sizes in either snapshot show that each moved
// slot has left a nearly full node for one that stays emptier. Writes alone cause such moves.
std::vector<GroupIndex> FindUnjustifiedMoves(const SlotSnapshot& before, const SlotSnapshot& after);

}  // namespace stripecache
