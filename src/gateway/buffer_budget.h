// Limits the memory of all connections' requests and replies, and of the buffers kept for reuse.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <mutex>

#include "client/runtime/buffer_pool.h"
#include "common/time.h"

namespace stripecache {

// Thread-safe. Must outlive its buffers.
class BufferBudget {
 public:
  explicit BufferBudget(uint64_t limit_bytes) : limit_bytes_(limit_bytes) {}

  // Waits until other buffers are released. Fails with kOverloaded after `timeout`, and at once if
  // `size_bytes` exceeds the limit.
  Result<Buffer> AllocateBuffer(uint64_t size_bytes, Duration timeout);

  uint64_t GetLimitBytes() const { return limit_bytes_; }
  uint64_t GetUsedBytes() const;
  bool HasWaiters() const;

 private:
  const uint64_t limit_bytes_;
  std::condition_variable bytes_released_;
  mutable std::mutex mutex_;  // Guards the members below.
  BufferPool pool_;
  size_t waiter_count_ = 0;
  uint64_t used_bytes_ = 0;
};

}  // namespace stripecache
