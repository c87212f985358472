// Allocates the buffers of values and parity chunks. All functions are thread-safe.
#pragma once

#include <cstddef>
#include <memory>

#include "common/bytes.h"
#include "common/status.h"

namespace stripecache {

// Uninitialized, 64-byte aligned memory, valid while a copy of `owner` exists.
struct Buffer {
  MutableByteSpan bytes;
  std::shared_ptr<void> owner;
  size_t capacity_bytes = 0;  // The memory that `owner` holds.
};

// Large buffers use huge pages and are reused throughout the process, because the first write to
// new memory costs as much as the transfer. Without `may_be_larger`, the capacity is that of a new
// buffer.
Result<Buffer> AllocatePooledBuffer(size_t size_bytes, bool may_be_larger = true);
// Returns the memory of a large buffer to the system. Its contents are then unspecified.
void DiscardPooledPages(const Buffer& buffer);
// Returns the capacity of a new buffer. That of a reused one is up to twice as large.
size_t ComputeBufferCapacity(size_t size_bytes);
// Keeps buffers for reuse only while they and those in use together fit in `limit_bytes`, and
// reuses only those that are at most 1 / kLimitedPoolExcessDivisor too large.
void SetBufferPoolLimit(size_t limit_bytes);
inline constexpr size_t kLimitedPoolExcessDivisor = 8;

}  // namespace stripecache
