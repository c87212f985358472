// The memory that one slot of a group needs.
#pragma once

#include <cstdint>

#include "placement/cluster_map.h"

namespace stripecache {

struct SlotSize {
  GroupIndex group = 0;
  uint64_t size_bytes = 0;  // The mean over the group's members, once they have all chunks.

  STRIPECACHE_FIELDS(group, size_bytes)
  bool operator==(const SlotSize&) const = default;
};

}  // namespace stripecache
