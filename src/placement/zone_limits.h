// How many chunks of a stripe a set of slots can hold under the limit of each zone.
#pragma once

#include <bitset>
#include <span>
#include <string_view>

#include "placement/cluster_map.h"

namespace stripecache {

using SlotMask = std::bitset<kMaxSlotCount>;

inline SlotMask MakeSlotMask(size_t slot_count) { return (1U << slot_count) - 1; }

// Returns the most chunks of one stripe that `slots` hold within the chunk_limit of `zones`.
size_t CountMaxChunks(const ZoneLayout& zones, SlotMask slots);

// Returns the highest k+m of a new stripe on `usable_slots` of `members`. Up to m-1 data chunks are
// given up to keep the chunk_limit. If that does not suffice, a zone is lost already, and the
// result ignores the limit.
size_t ChooseMaxChunkCount(const MemberSet& members, SlotMask usable_slots);

// Returns packed_zones for slots in the zones `names`, numbered in the order of their first slots.
uint64_t PackZones(std::span<const std::string_view> names);

}  // namespace stripecache
