#include "gateway/buffer_budget.h"

namespace stripecache {
namespace {

// A client's buffer from malloc starts a few bytes into a page. On AMD family 25, the kernel's copy
// into it is much slower if the value starts on a page.
constexpr uint64_t kValueOffset = 2 * kKiB;

}  // namespace

BufferBudget::BufferBudget(uint64_t limit_bytes) : limit_bytes_(limit_bytes) {
  SetBufferPoolLimit(limit_bytes);
}

Status BufferBudget::WaitForFreeBytes(std::unique_lock<std::mutex>& lock, uint64_t size_bytes,
                                      Duration timeout) {
  ++waiter_count_;
  const bool is_free = size_bytes <= limit_bytes_ && bytes_released_.wait_for(lock, timeout, [&] {
    return used_bytes_ + size_bytes <= limit_bytes_;
  });
  --waiter_count_;
  if (is_free) return {};
  return MakeError(StatusCode::kOverloaded,
                   "the command needs {} bytes, but {} of the {} that the gateway's --memory "
                   "leaves for values are in use",
                   size_bytes, used_bytes_, limit_bytes_);
}

Result<std::shared_ptr<void>> BufferBudget::ReserveWorkingMemory(uint64_t size_bytes,
                                                                 Duration timeout) {
  std::unique_lock lock(mutex_);
  RETURN_IF_ERROR(WaitForFreeBytes(lock, size_bytes, timeout));
  used_bytes_ += size_bytes;
  return std::shared_ptr<void>(this, [this, size_bytes](void*) {
    const std::lock_guard release_lock(mutex_);
    used_bytes_ -= size_bytes;
    bytes_released_.notify_all();
  });
}

Result<Buffer> BufferBudget::AllocateBuffer(uint64_t size_bytes, uint64_t working_bytes,
                                            Duration timeout) {
  const uint64_t offset = size_bytes > kHugePageBytes ? kValueOffset : 0;
  const uint64_t capacity_bytes = ComputeBufferCapacity(offset + size_bytes);
  std::unique_lock lock(mutex_);
  RETURN_IF_ERROR(WaitForFreeBytes(
      lock, capacity_bytes + capacity_bytes / kLimitedPoolExcessDivisor + working_bytes, timeout));
  ASSIGN_OR_RETURN(Buffer buffer, AllocatePooledBuffer(offset + size_bytes));
  const uint64_t charged_bytes = buffer.capacity_bytes;
  used_bytes_ += charged_bytes;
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
