// The memory of one chunk, while a transfer or a service uses it.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "common/bytes.h"

namespace stripecache {

// Always held by std::shared_ptr. While a copy of the pointer exists, the bytes are neither moved
// nor reused, even if the chunk is freed or its store is destroyed. Any thread may release it.
struct ChunkBuffer {
  // Writable only between allocation and insertion.
  MutableSegments segments;
  std::vector<uint64_t> block_checksums;
  // See Payload. Null for a small chunk, which shares its pages.
  std::shared_ptr<std::atomic<uint32_t>> zero_copy_reference_count;
};

}  // namespace stripecache
