// Lets a reader verify a part of a block against the writer's checksum of the whole block.
#pragma once

#include <cstdint>

#include "coding/checksum.h"

namespace stripecache {

// The bytes of a payload's first block before it, and of its last block after it. A CRC is affine,
// so each of the two reduces to one word. See journal/s3-gateway.md.
struct OmittedBytes {
  uint16_t head_bytes = 0;
  uint16_t tail_bytes = 0;
  uint64_t head_checksum = 0;    // The first block's CRC after the head.
  uint64_t tail_difference = 0;  // The CRC of the tail, XOR that of as many zeros.

  STRIPECACHE_FIELDS(head_bytes, tail_bytes, head_checksum, tail_difference)

  uint64_t GetTotalBytes() const { return head_bytes + tail_bytes; }
  // `blocks` start at `offset` in `chunk`, and have more than GetTotalBytes.
  void ComputeChecksums(ChunkId chunk, uint64_t offset, const Segments& blocks);
  // Returns what ExtendChecksum would for the tail.
  uint64_t ExtendByTail(uint64_t checksum) const;
};

}  // namespace stripecache
