// How the replicas of a hot chunk divide it. See docs/internals/hot-objects.md.
#pragma once

#include <cstddef>
#include <cstdint>

namespace stripecache {

// The chunk is cut into segments, which the slices take in turn. A copy is one replica for each
// slice, so that replica i has slice i modulo `slice_count`.
struct SliceLayout {
  size_t slice_count = 1;
  uint16_t segment_block_count = 0;  // 0 if there is one slice.
  uint64_t max_slice_bytes = 0;
};

// Returns the fewest slices with which `node_count` replicas are about `max_copy_count` copies or
// fewer, and with which each fits in `memory_limit_bytes`, if that is possible.
SliceLayout ChooseSliceLayout(uint64_t chunk_bytes, size_t node_count, size_t max_copy_count,
                              uint64_t memory_limit_bytes);

}  // namespace stripecache
