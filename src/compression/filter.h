// Reversible transforms that make arrays of numbers compressible.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>

#include "common/bytes.h"

namespace stripecache {

// Splits elements into `element_bytes` planes: plane i has byte i of every element.
struct Filter {
  uint8_t element_bytes = 1;
  // First replaces each element by its zigzag-coded difference from the previous one.
  bool uses_delta = false;

  bool operator==(const Filter&) const = default;
};

// A stored block names its filter by the index in this table.
inline constexpr auto kFilters =
    std::to_array<Filter>({{1}, {2}, {4}, {8}, {2, true}, {4, true}, {8, true}});

// Both require one of kFilters, and spans that do not overlap and have the same size, which is a
// multiple of element_bytes.
void ApplyFilter(Filter filter, ByteSpan elements, MutableByteSpan planes);
void ReverseFilter(Filter filter, ByteSpan planes, MutableByteSpan elements);

// Returns whether all bytes of `plane`, which is not empty, are equal.
inline bool IsConstantPlane(ByteSpan plane) {
  return std::memcmp(plane.data(), plane.data() + 1, plane.size() - 1) == 0;
}

}  // namespace stripecache
