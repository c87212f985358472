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
};

// Thread-safe. Large buffers use huge pages and are reused, because the first write to new memory
// costs as much as the transfer. A Buffer may outlive the pool.
class BufferPool {
 public:
  BufferPool();

  Result<Buffer> AllocateBuffer(size_t size_bytes);

 private:
  class FreeList;

  std::shared_ptr<FreeList> free_list_;
};

}  // namespace stripecache
