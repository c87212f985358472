// Chooses how many slots of a group one rack may have.
#pragma once

#include "placement/slot_planner.h"

namespace stripecache {

// A full node evicts whole objects, so the node with the most slots per byte sets the capacity of
// the cluster. The rack limit may raise that node's load by at most this factor.
inline constexpr double kMaxRackLoadFactor = 1.125;

// Returns the lowest limit, from input.rack_slot_limit on, under which the eligible nodes can fill
// input.slot_count slots of each group within kMaxRackLoadFactor.
size_t ChooseRackSlotLimit(const PlannerInput& input);

// Returns that limit for each of input.nodes. It is higher in a zone whose racks are too few for
// the zone's slots.
std::vector<size_t> ChooseRackSlotLimits(const PlannerInput& input);

}  // namespace stripecache
