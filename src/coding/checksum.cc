#include "coding/checksum.h"

#include <isa-l/crc64.h>

#include <array>

namespace stripecache {

uint64_t GetChecksumSeed(ChunkId chunk, uint64_t offset) {
  const std::array<uint64_t, 3> identity = {static_cast<uint64_t>(chunk.stripe_id), chunk.index,
                                            offset};
  return ExtendChecksum(0, std::as_bytes(std::span(identity)));
}

uint64_t ExtendChecksum(uint64_t checksum, ByteSpan bytes) {
  return crc64_ecma_refl(checksum, reinterpret_cast<const unsigned char*>(bytes.data()),
                         bytes.size());
}

uint64_t ComputeBlockChecksum(ChunkId chunk, const Segments& bytes, uint64_t block_index) {
  const uint64_t offset = block_index * kBlockBytes;
  uint64_t checksum = GetChecksumSeed(chunk, offset);
  for (ByteSpan segment : SliceSegments(bytes, offset, kBlockBytes)) {
    checksum = ExtendChecksum(checksum, segment);
  }
  return checksum;
}

std::vector<uint64_t> ComputeBlockChecksums(ChunkId chunk, const Segments& bytes) {
  std::vector<uint64_t> checksums(GetBlockCount(GetTotalSize(bytes)));
  for (size_t index = 0; index < checksums.size(); ++index) {
    checksums[index] = ComputeBlockChecksum(chunk, bytes, index);
  }
  return checksums;
}

}  // namespace stripecache
