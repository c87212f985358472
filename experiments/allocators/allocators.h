// The chunk allocators that were compared, behind one interface.
#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

namespace stripecache {

// Chunks are named by a small integer that the caller chooses and reuses.
class ChunkAllocator {
 public:
  virtual ~ChunkAllocator() = default;
  // Returns k for a value whose default is `data_chunk_count`.
  virtual int FitDataChunkCount(uint64_t /*value_bytes*/, int data_chunk_count) const {
    return data_chunk_count;
  }
  virtual void AllocateChunk(size_t chunk_index, uint64_t size_bytes) = 0;
  virtual void FreeChunk(size_t chunk_index) = 0;
  // Does the allocator's periodic work of returning memory to the operating system.
  virtual void ReleaseMemory() {}
  // Metadata included.
  virtual uint64_t GetResidentBytes() const = 0;
  virtual uint64_t GetSegmentCount(size_t /*chunk_index*/) const { return 1; }
  virtual uint64_t GetCopiedBytes() const { return 0; }
};

inline constexpr size_t kMaxLiveChunkCount = 400'000;

// `name` is "slabs", "fitted-slabs", "malloc", "pages-SIZE" or "extents". Returns null otherwise.
std::unique_ptr<ChunkAllocator> CreateAllocator(std::string_view name);

}  // namespace stripecache
