#include "protocol/omitted_bytes.h"

#include <algorithm>
#include <array>

namespace stripecache {
namespace {

uint64_t ExtendBySegments(uint64_t checksum, const Segments& segments) {
  for (const ByteSpan bytes : segments) checksum = ExtendChecksum(checksum, bytes);
  return checksum;
}

uint64_t ExtendByZeros(uint64_t checksum, uint64_t size_bytes) {
  static constexpr std::array<std::byte, 4 * kKiB> kZeros{};
  for (uint64_t offset = 0; offset < size_bytes; offset += kZeros.size()) {
    const uint64_t step = std::min<uint64_t>(size_bytes - offset, kZeros.size());
    checksum = ExtendChecksum(checksum, std::span(kZeros).first(step));
  }
  return checksum;
}

}  // namespace

void OmittedBytes::ComputeChecksums(ChunkId chunk, uint64_t offset, const Segments& blocks) {
  const Segments tail = SliceSegments(blocks, GetTotalSize(blocks) - tail_bytes, tail_bytes);
  head_checksum =
      ExtendBySegments(GetChecksumSeed(chunk, offset), SliceSegments(blocks, 0, head_bytes));
  tail_difference = ExtendBySegments(0, tail) ^ ExtendByZeros(0, tail_bytes);
}

uint64_t OmittedBytes::ExtendByTail(uint64_t checksum) const {
  return ExtendByZeros(checksum, tail_bytes) ^ tail_difference;
}

}  // namespace stripecache
