#include "client/runtime/buffer_pool.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <deque>
#include <mutex>

#include "net/loop/close_on_fork.h"

namespace stripecache {
namespace {

constexpr size_t kMinPooledBytes = 128 * kKiB;
constexpr size_t kMaxFreeBytes = 256 * kMiB;

size_t ChooseAlignment(size_t size_bytes) {
  if (size_bytes >= kHugePageBytes) return kHugePageBytes;
  return size_bytes >= kMinPooledBytes ? getpagesize() : 64;
}

// Unlike a block from malloc, a mapping returns to the system when it is freed.
Result<MutableByteSpan> MapBlock(size_t size_bytes) {
  const size_t padding_bytes = size_bytes >= kHugePageBytes ? kHugePageBytes : 0;
  void* memory = mmap(nullptr, size_bytes + padding_bytes, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return MakeSystemError(fmt::format("allocate {} bytes", size_bytes));
  auto* start = static_cast<std::byte*>(memory);
  if (padding_bytes > 0) {
    const size_t offset = -reinterpret_cast<uintptr_t>(memory) % kHugePageBytes;
    start += offset;
    munmap(memory, offset);
    munmap(start + size_bytes, padding_bytes - offset);
    madvise(start, size_bytes, MADV_HUGEPAGE);
  }
  return MutableByteSpan(start, size_bytes);
}

void UnmapBlock(MutableByteSpan block) { munmap(block.data(), block.size()); }

class FreeList {
 public:
  // Returns the most recently used block of `size_bytes` to twice as much, or an empty span.
  MutableByteSpan TakeBlock(size_t size_bytes) {
    const std::lock_guard lock(mutex_);
    const auto match = std::find_if(blocks_.begin(), blocks_.end(), [&](MutableByteSpan block) {
      return block.size() >= size_bytes && block.size() <= 2 * size_bytes;
    });
    if (match == blocks_.end()) return {};
    const MutableByteSpan block = *match;
    blocks_.erase(match);
    free_bytes_ -= block.size();
    return block;
  }

  void ReleaseBlock(MutableByteSpan block) {
    if (block.size() > kMaxFreeBytes) return UnmapBlock(block);
    const std::lock_guard lock(mutex_);
    blocks_.push_front(block);
    free_bytes_ += block.size();
    FreeOldestBlocks(kMaxFreeBytes);
  }

  void TrimBlocks(size_t max_free_bytes) {
    const std::lock_guard lock(mutex_);
    FreeOldestBlocks(max_free_bytes);
  }

 private:
  void FreeOldestBlocks(size_t max_free_bytes) {
    for (; free_bytes_ > max_free_bytes; blocks_.pop_back()) {
      free_bytes_ -= blocks_.back().size();
      UnmapBlock(blocks_.back());
    }
  }

  std::mutex mutex_;  // Guards the members below.
  std::deque<MutableByteSpan> blocks_;
  size_t free_bytes_ = 0;
};

FreeList& GetFreeList() { return GetProcessInstance<FreeList>(); }

}  // namespace

size_t ComputeBufferCapacity(size_t size_bytes) {
  const size_t alignment = ChooseAlignment(size_bytes);
  return std::max((size_bytes + alignment - 1) / alignment * alignment, alignment);
}

void TrimBufferPool(size_t max_free_bytes) { GetFreeList().TrimBlocks(max_free_bytes); }

Result<Buffer> AllocatePooledBuffer(size_t size_bytes) {
  const size_t capacity = ComputeBufferCapacity(size_bytes);
  if (capacity < kMinPooledBytes) {
    void* memory = std::aligned_alloc(ChooseAlignment(size_bytes), capacity);
    if (memory == nullptr) return MakeSystemError(fmt::format("allocate {} bytes", capacity));
    return Buffer{{static_cast<std::byte*>(memory), size_bytes}, {memory, std::free}, capacity};
  }
  MutableByteSpan block = GetFreeList().TakeBlock(capacity);
  if (block.empty()) {
    ASSIGN_OR_RETURN(block, MapBlock(capacity));
  }
  auto release = [block](void*) { GetFreeList().ReleaseBlock(block); };
  return Buffer{block.first(size_bytes), {block.data(), release}, block.size()};
}

}  // namespace stripecache
