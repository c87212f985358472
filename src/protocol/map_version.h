// The version of the cluster map.
#pragma once

#include <compare>
#include <cstdint>

#include "common/serialization.h"

namespace stripecache {

// A controller numbers the changes to its map within each term. The default precedes every map.
struct MapVersion {
  uint64_t term = 0;
  uint64_t revision = 0;

  STRIPECACHE_FIELDS(term, revision)
  auto operator<=>(const MapVersion&) const = default;
};

}  // namespace stripecache
