#include "client/runtime/buffer_pool.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <deque>
#include <mutex>
#include <optional>
#include <thread>

#include "common/address_space.h"
#include "common/time.h"
#include "net/loop/close_on_fork.h"
#include "net/loop/worker_pool.h"

namespace stripecache {
namespace {

constexpr size_t kMinPooledBytes = 32 * kKiB;
constexpr size_t kMaxFreeBytes = 256 * kMiB;
// Blocks beyond this size are freed when they have not been used for the timeout.
constexpr size_t kMaxIdleBytes = 4 * kMiB;
constexpr Duration kIdleTimeout = 6s;

size_t ChooseAlignment(size_t size_bytes) {
  if (size_bytes >= kHugePageBytes) return kHugePageBytes;
  return size_bytes >= kMinPooledBytes ? getpagesize() : 64;
}

// Unlike a block from malloc, a mapping returns to the system when it is freed.
Result<MutableByteSpan> MapBlock(size_t size_bytes) {
  // A gap on each side keeps the kernel from merging the mapping with a neighbor, for which it
  // would wait until that one's page faults have ended.
  const size_t gap_bytes = getpagesize();
  const size_t padding_bytes = size_bytes >= kHugePageBytes ? kHugePageBytes + 2 * gap_bytes : 0;
  RETURN_IF_ERROR(CheckAddressSpace(size_bytes + padding_bytes));
  void* memory = mmap(nullptr, size_bytes + padding_bytes, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return MakeSystemError(fmt::format("allocate {} bytes", size_bytes));
  auto* start = static_cast<std::byte*>(memory);
  if (padding_bytes > 0) {
    const size_t offset =
        gap_bytes + -reinterpret_cast<uintptr_t>(start + gap_bytes) % kHugePageBytes;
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
  // Prefers the most recently used block that is not much larger than `size_bytes`.
  Result<MutableByteSpan> TakeBlock(size_t size_bytes, bool may_be_larger) {
    std::unique_lock lock(mutex_);
    const size_t excess_bytes = limit_bytes_ ? size_bytes / kLimitedPoolExcessDivisor : size_bytes;
    const size_t max_bytes = size_bytes + (may_be_larger ? excess_bytes : 0);
    const auto match = std::ranges::find_if(blocks_, [&](const FreeBlock& block) {
      return block.bytes.size() >= size_bytes && block.bytes.size() <= max_bytes;
    });
    MutableByteSpan bytes;
    if (match != blocks_.end()) {
      bytes = match->bytes;
      blocks_.erase(match);
      free_bytes_ -= bytes.size();
    } else {
      const std::optional<size_t> limit = limit_bytes_;
      lock.unlock();
      if (limit) TrimBlocks(*limit - std::min(*limit, used_bytes_ + size_bytes));
      ASSIGN_OR_RETURN(bytes, MapBlock(size_bytes));
    }
    used_bytes_ += bytes.size();
    return bytes;
  }

  void SetLimit(size_t limit_bytes) {
    const std::lock_guard lock(mutex_);
    limit_bytes_ = limit_bytes;
  }

  void ReleaseBlock(MutableByteSpan bytes) {
    used_bytes_ -= bytes.size();
    if (bytes.size() > kMaxFreeBytes) return UnmapBlock(bytes);
    size_t max_free_bytes = kMaxFreeBytes;
    {
      const std::lock_guard lock(mutex_);
      // A gateway's concurrent transfers release more than kMaxFreeBytes (journal/s3-gateway.md).
      if (limit_bytes_) max_free_bytes = std::max(max_free_bytes, *limit_bytes_ / 2);
      blocks_.push_front({bytes, std::chrono::steady_clock::now()});
      free_bytes_ += bytes.size();
      if (!is_expiring_blocks_ && free_bytes_ > kMaxIdleBytes) {
        is_expiring_blocks_ =
            StartLibraryThread("stripecache-gc", [this] { ExpireBlocks(); }).IsOk();
      }
    }
    TrimBlocks(max_free_bytes);
  }

  // Frees the oldest of the blocks that were released before `cutoff`.
  void TrimBlocks(size_t max_free_bytes, TimePoint cutoff = TimePoint::max()) {
    std::unique_lock lock(mutex_);
    while (free_bytes_ > max_free_bytes && blocks_.back().release_time < cutoff) {
      const MutableByteSpan bytes = blocks_.back().bytes;
      blocks_.pop_back();
      free_bytes_ -= bytes.size();
      lock.unlock();
      UnmapBlock(bytes);
      lock.lock();
    }
  }

 private:
  struct FreeBlock {
    MutableByteSpan bytes;
    TimePoint release_time;
  };

  // No loop runs in an idle process, so this needs a thread.
  void ExpireBlocks() {
    for (bool has_excess = true; has_excess;) {
      std::this_thread::sleep_for(kIdleTimeout / 4);
      TrimBlocks(kMaxIdleBytes, std::chrono::steady_clock::now() - kIdleTimeout);
      const std::lock_guard lock(mutex_);
      has_excess = is_expiring_blocks_ = free_bytes_ > kMaxIdleBytes;
    }
  }

  std::atomic<size_t> used_bytes_ = 0;
  std::mutex mutex_;  // Guards the members below.
  std::optional<size_t> limit_bytes_;
  std::deque<FreeBlock> blocks_;
  size_t free_bytes_ = 0;
  bool is_expiring_blocks_ = false;
};

FreeList& GetFreeList() { return GetProcessInstance<FreeList>(); }

}  // namespace

size_t ComputeBufferCapacity(size_t size_bytes) {
  const size_t alignment = ChooseAlignment(size_bytes);
  return std::max((size_bytes + alignment - 1) / alignment * alignment, alignment);
}

void DiscardPooledPages(const Buffer& buffer) {
  if (buffer.capacity_bytes > kMaxIdleBytes)
    madvise(buffer.owner.get(), buffer.capacity_bytes, MADV_DONTNEED);
}

void SetBufferPoolLimit(size_t limit_bytes) { GetFreeList().SetLimit(limit_bytes); }

Result<Buffer> AllocatePooledBuffer(size_t size_bytes, bool may_be_larger) {
  const size_t capacity = ComputeBufferCapacity(size_bytes);
  if (capacity < kMinPooledBytes) {
    void* memory = std::aligned_alloc(ChooseAlignment(size_bytes), capacity);
    if (memory == nullptr) return MakeSystemError(fmt::format("allocate {} bytes", capacity));
    return Buffer{{static_cast<std::byte*>(memory), size_bytes}, {memory, std::free}, capacity};
  }
  ASSIGN_OR_RETURN(const MutableByteSpan block, GetFreeList().TakeBlock(capacity, may_be_larger));
  auto release = [block](void*) { GetFreeList().ReleaseBlock(block); };
  return Buffer{block.first(size_bytes), {block.data(), release}, block.size()};
}

}  // namespace stripecache
