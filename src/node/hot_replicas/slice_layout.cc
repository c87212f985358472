#include "node/hot_replicas/slice_layout.h"

#include <algorithm>

#include "coding/checksum.h"
#include "protocol/data_messages.h"

namespace stripecache {
namespace {

// A client's requests have about this size anyway, so such segments add no message.
constexpr uint64_t kPreferredSegmentBlockCount = 4;

uint64_t DivideRoundingUp(uint64_t dividend, uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

SliceLayout CreateLayout(uint64_t chunk_bytes, size_t slice_count) {
  if (slice_count == 1) return {.max_slice_bytes = chunk_bytes};
  const uint64_t block_count = GetBlockCount(chunk_bytes);
  const uint64_t segment_block_count = std::min(
      block_count / slice_count,
      std::max(kPreferredSegmentBlockCount, DivideRoundingUp(block_count, kMaxSliceCount)));
  const uint64_t segment_count = DivideRoundingUp(block_count, segment_block_count);
  return {slice_count, static_cast<uint16_t>(segment_block_count),
          DivideRoundingUp(segment_count, slice_count) * segment_block_count * kBlockBytes};
}

}  // namespace

SliceLayout ChooseSliceLayout(uint64_t chunk_bytes, size_t node_count, size_t max_copy_count,
                              uint64_t memory_limit_bytes) {
  const uint64_t max_slice_count = std::max<uint64_t>(
      std::min<uint64_t>({node_count, GetBlockCount(chunk_bytes), kMaxSliceCount}), 1);
  const uint64_t min_slice_count =
      std::clamp<uint64_t>(node_count / max_copy_count, 1, max_slice_count);
  for (uint64_t slice_count = min_slice_count; slice_count <= max_slice_count; ++slice_count) {
    const SliceLayout layout = CreateLayout(chunk_bytes, slice_count);
    if (layout.max_slice_bytes <= memory_limit_bytes) return layout;
  }
  return CreateLayout(chunk_bytes, min_slice_count);
}

}  // namespace stripecache
