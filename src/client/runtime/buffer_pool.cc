#include "client/runtime/buffer_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstdlib>
#include <deque>

namespace stripecache {
namespace {

constexpr size_t kMinPooledBytes = 128 * kKiB;
constexpr size_t kMaxFreeBytes = 256 * kMiB;

size_t ChooseAlignment(size_t size_bytes) {
  return size_bytes >= kHugePageBytes ? kHugePageBytes : 64;
}

}  // namespace

// The methods skip the list if it is locked. They never wait, so a buffer can be released in the
// child of a fork that interrupted another thread.
class BufferPool::FreeList {
 public:
  ~FreeList() {
    for (MutableByteSpan block : blocks_) std::free(block.data());
  }

  // Returns the most recently used block of `size_bytes` to twice as much, or an empty span.
  MutableByteSpan TakeBlock(size_t size_bytes) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return {};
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
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return std::free(block.data());
    blocks_.push_front(block);
    free_bytes_ += block.size();
    FreeOldestBlocks(kMaxFreeBytes);
  }

  void TrimBlocks(size_t max_free_bytes) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (lock) FreeOldestBlocks(max_free_bytes);
  }

 private:
  void FreeOldestBlocks(size_t max_free_bytes) {
    for (; free_bytes_ > max_free_bytes; blocks_.pop_back()) {
      free_bytes_ -= blocks_.back().size();
      std::free(blocks_.back().data());
    }
  }

  std::mutex mutex_;  // Guards the members below.
  std::deque<MutableByteSpan> blocks_;
  size_t free_bytes_ = 0;
};

BufferPool::BufferPool() : free_list_(std::make_shared<FreeList>()) {}

size_t BufferPool::ComputeCapacity(size_t size_bytes) {
  const size_t alignment = ChooseAlignment(size_bytes);
  return std::max((size_bytes + alignment - 1) / alignment * alignment, alignment);
}

void BufferPool::TrimFreeBuffers(size_t max_free_bytes) { free_list_->TrimBlocks(max_free_bytes); }

Result<Buffer> BufferPool::AllocateBuffer(size_t size_bytes) {
  const size_t alignment = ChooseAlignment(size_bytes);
  const size_t capacity = ComputeCapacity(size_bytes);
  const bool is_pooled = capacity >= kMinPooledBytes && capacity <= kMaxFreeBytes;
  MutableByteSpan block = is_pooled ? free_list_->TakeBlock(capacity) : MutableByteSpan();
  if (block.empty()) {
    void* memory = std::aligned_alloc(alignment, capacity);
    if (memory == nullptr) return MakeSystemError(fmt::format("allocate {} bytes", capacity));
    if (alignment == kHugePageBytes) madvise(memory, capacity, MADV_HUGEPAGE);
    block = {static_cast<std::byte*>(memory), capacity};
  }
  if (!is_pooled) return Buffer{block.first(size_bytes), {block.data(), std::free}, block.size()};
  auto release = [free_list = free_list_, block](void*) { free_list->ReleaseBlock(block); };
  return Buffer{block.first(size_bytes), {block.data(), std::move(release)}, block.size()};
}

}  // namespace stripecache
