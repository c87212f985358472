#include "gateway/buffer_budget.h"

namespace stripecache {

Result<Buffer> BufferBudget::AllocateBuffer(uint64_t size_bytes, Duration timeout) {
  // A client's buffer from malloc starts a few bytes into a page. On AMD family 25, the kernel's
  // copy into it is much slower if the value starts on a page.
  const uint64_t offset = size_bytes > kHugePageBytes ? 2 * kKiB : 0;
  const uint64_t required_bytes =
      std::min<uint64_t>(BufferPool::ComputeCapacity(offset + size_bytes), limit_bytes_);
  std::unique_lock lock(mutex_);
  ++waiter_count_;
  const bool has_room = size_bytes <= limit_bytes_ && bytes_released_.wait_for(lock, timeout, [&] {
    return used_bytes_ + required_bytes <= limit_bytes_;
  });
  --waiter_count_;
  if (!has_room) {
    return MakeError(StatusCode::kOverloaded,
                     "the gateway cannot buffer {} bytes: {} of its --memory of {} are in use",
                     size_bytes, used_bytes_, limit_bytes_);
  }
  ASSIGN_OR_RETURN(Buffer buffer, pool_.AllocateBuffer(offset + size_bytes));
  const uint64_t charged_bytes =
      std::min<uint64_t>(buffer.capacity_bytes, limit_bytes_ - used_bytes_);
  used_bytes_ += charged_bytes;
  pool_.TrimFreeBuffers(limit_bytes_ - used_bytes_);
  auto release = [this, charged_bytes, memory = std::move(buffer.owner)](void*) mutable {
    const std::lock_guard release_lock(mutex_);
    memory.reset();
    used_bytes_ -= charged_bytes;
    bytes_released_.notify_all();
  };
  return Buffer{
      buffer.bytes.subspan(offset), {buffer.bytes.data(), std::move(release)}, charged_bytes};
}

uint64_t BufferBudget::GetUsedBytes() const {
  const std::lock_guard lock(mutex_);
  return used_bytes_;
}

bool BufferBudget::HasWaiters() const {
  const std::lock_guard lock(mutex_);
  return waiter_count_ > 0;
}

}  // namespace stripecache
