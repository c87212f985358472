#include "gateway/buffer_budget.h"

namespace stripecache {

Result<Buffer> BufferBudget::AllocateBuffer(uint64_t size_bytes, Duration timeout) {
  {
    std::unique_lock lock(mutex_);
    const auto has_room = [&] { return used_bytes_ + size_bytes <= limit_bytes_; };
    if (size_bytes > limit_bytes_ || !bytes_released_.wait_for(lock, timeout, has_room)) {
      return MakeError(StatusCode::kOverloaded,
                       "the gateway cannot buffer {} bytes: {} of its --memory of {} are in use",
                       size_bytes, used_bytes_, limit_bytes_);
    }
    used_bytes_ += size_bytes;
  }
  // A client's buffer from malloc starts a few bytes into a page. On AMD family 25, the kernel's
  // copy into it is much slower if the value starts on a page.
  const uint64_t offset = size_bytes > kHugePageBytes ? 2 * kKiB : 0;
  Result<Buffer> buffer = pool_.AllocateBuffer(offset + size_bytes);
  if (!buffer.IsOk()) {
    ReleaseBytes(size_bytes);
    return buffer;
  }
  auto release = [this, size_bytes, memory = std::move(buffer->owner)](void*) mutable {
    memory.reset();
    ReleaseBytes(size_bytes);
  };
  return Buffer{buffer->bytes.subspan(offset), {buffer->bytes.data(), std::move(release)}};
}

uint64_t BufferBudget::GetUsedBytes() const {
  const std::lock_guard lock(mutex_);
  return used_bytes_;
}

void BufferBudget::ReleaseBytes(uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  used_bytes_ -= size_bytes;
  bytes_released_.notify_all();
}

}  // namespace stripecache
