// Buffers for values, reused last in, first out, so that idle threads hold no memory.
#pragma once

#include <cstring>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "bench/mapped_buffer.h"
#include "stripecache/client.h"

namespace stripecache {

// Thread-safe.
class BufferPool {
 public:
  // Returns to its pool on destruction.
  using Buffer = std::unique_ptr<MappedBuffer, std::function<void(MappedBuffer*)>>;

  // Commits `size_bytes` of `buffer_count` buffers, so that timed calls take no page faults.
  BufferPool(int buffer_count, uint64_t size_bytes) {
    for (int i = 0; i < buffer_count; ++i) {
      std::memset(buffers_.emplace_back(CreateBuffer())->GetBytes().data(), 0, size_bytes);
    }
  }

  Buffer AcquireBuffer() {
    const std::lock_guard lock(mutex_);
    if (buffers_.empty()) buffers_.push_back(CreateBuffer());
    Buffer buffer(buffers_.back().release(), [this](MappedBuffer* released) {
      const std::lock_guard release_lock(mutex_);
      buffers_.emplace_back(released);
    });
    buffers_.pop_back();
    return buffer;
  }

 private:
  // An earlier run may have stored a larger value than this workload has. The margin is for the
  // headers of a compressed value.
  static std::unique_ptr<MappedBuffer> CreateBuffer() {
    return std::make_unique<MappedBuffer>(kMaxValueBytes + 2 * kMiB, MappedBuffer::kPrivate);
  }

  std::mutex mutex_;
  std::vector<std::unique_ptr<MappedBuffer>> buffers_;  // Guarded by mutex_.
};

}  // namespace stripecache
