// The slot that a chunk source had in a group.
#pragma once

#include <cstdint>

#include "placement/cluster_map.h"

namespace stripecache {

struct FormerSlot {
  GroupIndex group = 0;
  uint8_t index = 0;

  STRIPECACHE_FIELDS(group, index)
  bool operator==(const FormerSlot&) const = default;
};

}  // namespace stripecache
