// Limits the memory of all connections' requests and replies, of the client's work on them, and of
// the buffers kept for reuse.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <mutex>

#include "client/runtime/buffer_pool.h"
#include "common/time.h"

namespace stripecache {

// Returns the client's memory for the compressed bytes and the parity of a set.
inline uint64_t GetSetWorkingBytes(uint64_t value_bytes) {
  return value_bytes / 5 * 6 + std::min(value_bytes / 2, kHugePageBytes);
}

// Thread-safe. Must outlive its buffers.
class BufferBudget {
 public:
  explicit BufferBudget(uint64_t limit_bytes);

  // Waits until other buffers are released. Fails with kOverloaded after `timeout`, and at once if
  // the limit is too low. It also waits until `working_bytes` more are free, so the
  // buffer that was allocated last can always get its ReserveWorkingMemory.
  Result<Buffer> AllocateBuffer(uint64_t size_bytes, uint64_t working_bytes, Duration timeout);
  // Counts the client's own buffers for a call, while the result exists.
  Result<std::shared_ptr<void>> ReserveWorkingMemory(uint64_t size_bytes, Duration timeout);

  uint64_t GetLimitBytes() const { return limit_bytes_; }
  uint64_t GetUsedBytes() const;
  bool HasWaiters() const;

 private:
  Status WaitForFreeBytes(std::unique_lock<std::mutex>& lock, uint64_t size_bytes,
                          Duration timeout);

  const uint64_t limit_bytes_;
  std::condition_variable bytes_released_;
  mutable std::mutex mutex_;  // Guards the members below.
  size_t waiter_count_ = 0;
  uint64_t used_bytes_ = 0;
};

}  // namespace stripecache
