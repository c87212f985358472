// Allocates the buffers that one read needs beside its destinations.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "client/runtime/buffer_pool.h"

namespace stripecache {

// Copies share one limit. One thread allocates, and any thread may release a buffer.
class ScratchAllocator {
 public:
  ScratchAllocator() = default;  // Has no limit.
  // Requires SetBufferPoolLimit, which bounds the capacity of a reused buffer.
  explicit ScratchAllocator(uint64_t limit_bytes)
      : free_bytes_(std::make_shared<std::atomic<uint64_t>>(limit_bytes)) {}

  bool HasLimit() const { return free_bytes_ != nullptr; }
  uint64_t GetFreeBytes() const { return HasLimit() ? free_bytes_->load() : UINT64_MAX; }
  bool CanAllocate(uint64_t size_bytes) const;
  // Fails with kOverloaded unless CanAllocate.
  Result<Buffer> AllocateBuffer(uint64_t size_bytes) const;

 private:
  std::shared_ptr<std::atomic<uint64_t>> free_bytes_;
};

}  // namespace stripecache
