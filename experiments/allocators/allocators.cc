#include "allocators.h"

#include <malloc.h>

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "coding/reed_solomon.h"
#include "common/units.h"
#include "storage/memory_pool.h"
#include "storage/process_memory.h"

namespace stripecache {
namespace {

// A model of size classes with growth factor 1.25. It favors slabs: they have no tail waste and no
// item header, and an empty one is released at once.
class SlabAllocator final : public ChunkAllocator {
 public:
  explicit SlabAllocator(bool fits_data_chunk_count)
      : fits_data_chunk_count_(fits_data_chunk_count) {
    for (uint64_t size = 64; size < 16 * kMiB; size = (size * 5 / 4 + 63) / 64 * 64) {
      classes_[size].slot_count = std::max<uint64_t>(kMiB / size, 1);
    }
  }

  // Chooses among k-2 to k the stripe that occupies the fewest bytes of slots.
  int FitDataChunkCount(uint64_t value_bytes, int data_chunk_count) const override {
    if (!fits_data_chunk_count_) return data_chunk_count;
    const auto get_stripe_bytes = [&](int count) {
      return classes_.lower_bound(GetChunkSize(value_bytes, count))->first * (count + 3);
    };
    return std::min(
        {data_chunk_count, data_chunk_count - 1, data_chunk_count - 2},
        [&](int left, int right) { return get_stripe_bytes(left) < get_stripe_bytes(right); });
  }
  void AllocateChunk(size_t chunk_index, uint64_t size_bytes) override {
    auto& [slot_bytes, size_class] = *classes_.lower_bound(size_bytes);
    if (size_class.open_slabs.empty()) {
      size_class.open_slabs.insert(slabs_.size());
      slabs_.push_back({slot_bytes});
      resident_bytes_ += slot_bytes * size_class.slot_count;
    }
    const size_t slab_index = slab_indexes_[chunk_index] = *size_class.open_slabs.begin();
    if (++slabs_[slab_index].used_count == size_class.slot_count) {
      size_class.open_slabs.erase(slab_index);
    }
  }
  void FreeChunk(size_t chunk_index) override {
    const size_t slab_index = slab_indexes_[chunk_index];
    Slab& slab = slabs_[slab_index];
    SizeClass& size_class = classes_[slab.slot_bytes];
    size_class.open_slabs.insert(slab_index);
    if (--slab.used_count > 0) return;
    size_class.open_slabs.erase(slab_index);
    resident_bytes_ -= slab.slot_bytes * size_class.slot_count;
  }
  uint64_t GetResidentBytes() const override { return resident_bytes_; }

 private:
  struct SizeClass {
    uint64_t slot_count = 0;
    std::set<size_t> open_slabs;
  };
  struct Slab {
    uint64_t slot_bytes = 0;
    uint64_t used_count = 0;
  };

  const bool fits_data_chunk_count_;
  std::map<uint64_t, SizeClass> classes_;
  std::vector<Slab> slabs_;
  std::vector<size_t> slab_indexes_ = std::vector<size_t>(kMaxLiveChunkCount);
  uint64_t resident_bytes_ = 0;
};

// A model of fixed pages, lowest address first, with a 4-byte reference to each. A 4 KiB page of
// the operating system is released at once when it has no used page.
class PageAllocator final : public ChunkAllocator {
 public:
  explicit PageAllocator(uint64_t page_bytes)
      : page_bytes_(page_bytes), pages_per_frame_(std::max<uint64_t>(4 * kKiB / page_bytes, 1)) {}

  void AllocateChunk(size_t chunk_index, uint64_t size_bytes) override {
    std::vector<uint32_t>& pages = chunks_[chunk_index];
    while (pages.size() * page_bytes_ < size_bytes) {
      if (free_pages_.empty()) free_pages_.push_back(page_count_++);
      std::pop_heap(free_pages_.begin(), free_pages_.end(), std::greater());
      pages.push_back(free_pages_.back());
      free_pages_.pop_back();
    }
  }
  void FreeChunk(size_t chunk_index) override {
    for (const uint32_t page : std::exchange(chunks_[chunk_index], {})) {
      free_pages_.push_back(page);
      std::push_heap(free_pages_.begin(), free_pages_.end(), std::greater());
    }
  }
  uint64_t GetResidentBytes() const override {
    std::vector<bool> is_frame_used(page_count_ / pages_per_frame_ + 1);
    for (const std::vector<uint32_t>& pages : chunks_) {
      for (const uint32_t page : pages) is_frame_used[page / pages_per_frame_] = true;
    }
    return std::count(is_frame_used.begin(), is_frame_used.end(), true) * pages_per_frame_ *
               page_bytes_ +
           (page_count_ - free_pages_.size()) * sizeof(uint32_t);
  }
  uint64_t GetSegmentCount(size_t chunk_index) const override {
    const std::vector<uint32_t>& pages = chunks_[chunk_index];
    uint64_t count = 1;
    for (size_t index = 1; index < pages.size(); ++index) {
      count += pages[index] != pages[index - 1] + 1 ? 1 : 0;
    }
    return count;
  }

 private:
  const uint64_t page_bytes_;
  const uint64_t pages_per_frame_;
  uint32_t page_count_ = 0;
  std::vector<uint32_t> free_pages_;  // A min-heap.
  std::vector<std::vector<uint32_t>> chunks_{kMaxLiveChunkCount};
};

// The malloc of the process: glibc's, or another one through LD_PRELOAD.
class MallocAllocator final : public ChunkAllocator {
 public:
  void AllocateChunk(size_t chunk_index, uint64_t size_bytes) override {
    chunks_[chunk_index].assign(size_bytes, 1);
  }
  void FreeChunk(size_t chunk_index) override { chunks_[chunk_index] = std::vector<char>(); }
  void ReleaseMemory() override { malloc_trim(0); }
  uint64_t GetResidentBytes() const override { return ReadResidentBytes() - initial_bytes_; }

 private:
  std::vector<std::vector<char>> chunks_{kMaxLiveChunkCount};
  const uint64_t initial_bytes_ = ReadResidentBytes();
};

// The allocator of the product.
class ExtentAllocator final : public ChunkAllocator {
 public:
  void AllocateChunk(size_t chunk_index, uint64_t size_bytes) override {
    chunks_[chunk_index] = pool_->RetainBuffer(*pool_->AllocateBuffer(size_bytes));
    chunk_count_ = std::max(chunk_count_, chunk_index + 1);
  }
  void FreeChunk(size_t chunk_index) override {
    pool_->FreeChunk(chunks_[chunk_index]);
    chunks_[chunk_index].extents.clear();
  }
  void ReleaseMemory() override {
    pool_->DecayAllocationRate();
    while (pool_->ReleaseEmptyRegions()) continue;
    if (!pool_->StartCompaction()) return;
    while (pool_->ContinueRegionUpdate()) continue;
    for (ChunkAllocation& chunk : std::span(chunks_).first(chunk_count_)) {
      const auto store_location = [&](const ChunkAllocation& target) {
        chunk = target;
        return true;
      };
      while (pool_->RelocateChunk(ChunkAllocation(chunk), store_location)) continue;
    }
    pool_->FinishCompaction();
    while (pool_->ContinueRegionUpdate()) continue;
  }
  // A node packs the extent lists into rows.
  uint64_t GetResidentBytes() const override {
    uint64_t size = pool_->GetUsage().committed_bytes;
    for (const ChunkAllocation& chunk : chunks_) size += chunk.extents.size() * sizeof(Extent);
    return size;
  }
  uint64_t GetSegmentCount(size_t chunk_index) const override {
    return chunks_[chunk_index].extents.size();
  }
  uint64_t GetCopiedBytes() const override { return pool_->GetUsage().relocated_bytes; }

 private:
  std::shared_ptr<MemoryPool> pool_ = std::make_shared<MemoryPool>(16 * kGiB);
  std::vector<ChunkAllocation> chunks_{kMaxLiveChunkCount};
  size_t chunk_count_ = 0;
};

}  // namespace

std::unique_ptr<ChunkAllocator> CreateAllocator(std::string_view name) {
  if (name == "slabs" || name == "fitted-slabs") {
    return std::make_unique<SlabAllocator>(name != "slabs");
  }
  if (name.starts_with("pages-")) {
    const Result<uint64_t> page_bytes = ParseSize(name.substr(name.find('-') + 1));
    if (page_bytes.IsOk() && *page_bytes > 0) return std::make_unique<PageAllocator>(*page_bytes);
  }
  if (name == "malloc") return std::make_unique<MallocAllocator>();
  if (name == "extents") return std::make_unique<ExtentAllocator>();
  return nullptr;
}

}  // namespace stripecache
