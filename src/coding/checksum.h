// CRC-64 checksums of the blocks of a chunk.
#pragma once

#include <compare>
#include <cstdint>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "common/serialization.h"

namespace stripecache {

// Random for each stripe.
enum class StripeId : uint64_t {};

// The name of an immutable chunk. Indexes below k are data chunks.
struct ChunkId {
  StripeId stripe_id{};
  uint8_t index = 0;

  STRIPECACHE_FIELDS(stripe_id, index)
  auto operator<=>(const ChunkId&) const = default;
};

// The last block of a chunk may be shorter.
inline constexpr uint64_t kBlockBytes = 64 * kKiB;

inline uint64_t GetBlockCount(uint64_t size_bytes) {
  return (size_bytes + kBlockBytes - 1) / kBlockBytes;
}

// Returns the initial CRC of the block at byte `offset`, which binds it to its chunk and position.
uint64_t GetChecksumSeed(ChunkId chunk, uint64_t offset);

uint64_t ExtendChecksum(uint64_t checksum, ByteSpan bytes);

// Returns the checksum of block `block_index` of the whole chunk `bytes`.
uint64_t ComputeBlockChecksum(ChunkId chunk, const Segments& bytes, uint64_t block_index);

// Returns the checksum of each block of the whole chunk `bytes`.
std::vector<uint64_t> ComputeBlockChecksums(ChunkId chunk, const Segments& bytes);

// The checksum of an object starts at 0 and is extended with the block checksums of data chunks 0
// to k-1, so verifying it needs no second pass over the bytes.
inline uint64_t ExtendObjectChecksum(uint64_t checksum, std::span<const uint64_t> block_checksums) {
  return ExtendChecksum(checksum, std::as_bytes(block_checksums));
}

}  // namespace stripecache
