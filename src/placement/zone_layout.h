// The zones of a member set's slots, and the limits that they impose on its stripes.
#pragma once

#include <cstddef>
#include <cstdint>

#include "common/serialization.h"

namespace stripecache {

// Numbers the zones of one member set from 0, so it is below kMaxSlotCount.
using ZoneIndex = uint8_t;

// All fields are 0 in a cluster without zones.
struct ZoneLayout {
  // The most chunks of a stripe in one zone: m, or kMaxSlotCount while no layout survives a zone.
  uint8_t chunk_limit = 0;
  uint8_t max_chunk_count = 0;  // The highest k+m of a new stripe.
  uint64_t packed_zones = 0;    // The ZoneIndex of slot i is in bits 4i to 4i+3.

  STRIPECACHE_FIELDS(chunk_limit, max_chunk_count, packed_zones)
  bool operator==(const ZoneLayout&) const = default;
  bool IsEnabled() const { return chunk_limit > 0; }
  ZoneIndex GetZone(size_t slot_index) const { return (packed_zones >> (4 * slot_index)) & 0xf; }
};

}  // namespace stripecache
