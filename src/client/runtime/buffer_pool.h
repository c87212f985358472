// Allocates the buffers of values and parity chunks.
#pragma once

#include <cstddef>
#include <memory>
#include <mutex>
#include <vector>

#include "common/bytes.h"
#include "common/status.h"

namespace stripecache {

// Uninitialized, 64-byte aligned memory, valid while a copy of `owner` exists.
struct Buffer {
  MutableByteSpan bytes;
  std::shared_ptr<void> owner;
  size_t capacity_bytes = 0;  // The memory that `owner` holds.
};

// Thread-safe. Large buffers use huge pages and are reused, because the first write to new memory
// costs as much as the transfer. A Buffer may outlive the pool.
class BufferPool {
 public:
  BufferPool();

  Result<Buffer> AllocateBuffer(size_t size_bytes);
  // Returns the capacity of a new buffer. That of a reused one is up to twice as large.
  static size_t ComputeCapacity(size_t size_bytes);
  // Frees the least recently used buffers until at most `max_free_bytes` are kept for reuse.
  void TrimFreeBuffers(size_t max_free_bytes);

 private:
  class FreeList;

  std::shared_ptr<FreeList> free_list_;
};

}  // namespace stripecache
