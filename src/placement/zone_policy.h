// Chooses N, the slots per zone and the stripe width with which a cluster survives a zone's loss.
#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>
#include <string_view>

#include "placement/cluster_map.h"

namespace stripecache {

struct ZoneSize {
  size_t node_count = 0;  // Those that can have slots.
  uint64_t memory_bytes = 0;

  void AddNode(const NodeInfo& node) {
    ++node_count;
    memory_bytes += node.memory_bytes;
  }
};

// By name. The nodes without a zone count as one more zone, with an empty name.
using ZoneSizes = std::map<std::string, ZoneSize, std::less<>>;

// The default is that of a cluster without zones.
struct ZonePolicy {
  size_t slot_count = 0;        // N. Ignored without a slot_limit.
  size_t slot_limit = 0;        // The most slots of a group in one zone, or 0 for no limit.
  uint8_t chunk_limit = 0;      // See ZoneLayout.
  uint8_t max_chunk_count = 0;  // See ZoneLayout.

  bool operator==(const ZonePolicy&) const = default;
  // Returns the layout of slots that are in the zones `names`.
  ZoneLayout BuildLayout(std::span<const std::string_view> names) const;
};

// Returns the policy with the most slots, and then the widest stripes that use the zones' memory
// well. Fails with kRefused, and names the cause, if the zones are too few, too small or too
// uneven.
Result<ZonePolicy> ChooseZonePolicy(const ZoneSizes& zones, const ClusterParameters& parameters,
                                    size_t max_slot_count = kMaxSlotCount);

// Returns the policy of a cluster with zones while ChooseZonePolicy fails. It limits no zone, but
// keeps the stripes narrow enough for three zones, so that they need only move when those return.
ZonePolicy MakeUnlimitedZonePolicy(const ClusterParameters& parameters);

// Returns the fraction of the zones' memory that stripes of `chunk_count` chunks can fill with at
// most `chunk_limit` in each zone. A full zone evicts whole objects, so the rest stays empty.
double ComputeUsableFraction(const ZoneSizes& zones, size_t chunk_limit, size_t chunk_count);

}  // namespace stripecache
