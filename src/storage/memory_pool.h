// The memory of a node's chunks and rows, under one limit.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "storage/arena.h"
#include "storage/chunk_buffer.h"
#include "storage/undo_log.h"

namespace stripecache {

// Chunks of at least this size have pages of their own, so they can be sent without a copy.
inline constexpr uint64_t kMinLargeChunkBytes = 128 * kKiB;

// The location and checksums of a stored chunk. Its holder must pass it to FreeChunk once.
struct ChunkAllocation {
  ExtentList extents;
  std::vector<uint64_t> block_checksums;

  uint64_t GetSize() const;
};

struct MemoryUsage {
  uint64_t committed_bytes = 0;  // Of regions and row copies.
  uint64_t absent_bytes = 0;     // Committed, but still in the memory of the previous process.
  uint64_t allocated_bytes = 0;
  uint64_t fragment_bytes = 0;  // Of holes that are too small for most rows and chunks.
  // Of buffers that are not stored chunks: uploads, hot replicas, and freed chunks still pinned.
  uint64_t buffer_bytes = 0;
  uint64_t row_bytes = 0;
  uint64_t relocated_bytes = 0;  // Copied by compaction since the start.

  uint64_t GetOccupiedBytes() const { return allocated_bytes + fragment_bytes; }
};

using PoolLayout = std::array<ArenaLayout, 2>;  // The small tier and the large one.

// Keeps large chunks in an arena of huge pages, and packs small chunks and rows into a second one.
// Must be owned by a std::shared_ptr, which each buffer shares. Only the release of a buffer may
// happen on another thread.
class MemoryPool : public std::enable_shared_from_this<MemoryPool> {
 public:
  explicit MemoryPool(uint64_t capacity_bytes);

  // Chunks may commit memory up to `limit_bytes`. Rows and compaction may exceed it by
  // kReserveBytes, so that a full node can still record evictions.
  void SetLimit(uint64_t limit_bytes) { limit_bytes_ = limit_bytes; }
  static constexpr uint64_t kReserveBytes = 512 * kKiB;
  MemoryUsage GetUsage() const;
  // Returns how much free memory the next allocations need, in view of the recent ones.
  uint64_t GetRequiredFreeBytes() const;
  // Whether one tier holds free memory that the other tier or the rest of the process needs.
  bool IsCompactionUrgent() const;

  // Returns null at the limit.
  std::shared_ptr<ChunkBuffer> AllocateBuffer(uint64_t size_bytes);
  // Makes the memory of a buffer from AllocateBuffer outlive that buffer.
  ChunkAllocation RetainBuffer(const ChunkBuffer& buffer);
  std::shared_ptr<const ChunkBuffer> PinChunk(const ChunkAllocation& chunk);
  bool IsPinned(const ChunkAllocation& chunk);
  // The memory is reused once no buffer pins it.
  void FreeChunk(const ChunkAllocation& chunk);

  // Returns `size` contiguous bytes that replace `row`. An empty `row` is allocated, which fails at
  // the limit. Any other must have at least `size` bytes, and keeps its location in the arena.
  std::optional<MutableByteSpan> ResizeRow(MutableByteSpan row, uint64_t size);

  // Free memory is kept for reuse in proportion to recent allocations. Each call halves that share.
  void DecayAllocationRate();
  // Limits that free memory to `size_bytes` in each tier.
  void SetMaxRetainedBytes(uint64_t size_bytes) { max_retained_bytes_ = size_bytes; }
  // Commits the regions that the next allocations are likely to need, and returns a few that are
  // not resident yet. Any thread may pass them to PopulatePages, after which the caller calls
  // FinishPopulation.
  std::vector<MutableByteSpan> StartPopulation();
  void FinishPopulation();
  // If not, all committed memory is resident.
  bool HasUnpopulatedRegions() const;
  // See Arena::RetryHugePageSplits.
  void RetryHugePageSplits();
  // Returns a bounded amount of surplus empty regions to the operating system, and whether any.
  bool ReleaseEmptyRegions();
  // Returns whether holes waste enough memory to need a compaction. If so, the caller passes every
  // chunk and row to RelocateChunk and RelocateRow, at any pace, and then calls FinishCompaction.
  bool StartCompaction();
  // After StartCompaction and after FinishCompaction, call this until it returns false. Each call
  // does a bounded part of their work.
  bool ContinueRegionUpdate();
  // Whether the compaction still has to move rows and small chunks, or large chunks.
  bool IsCompactingSmallTier() const;
  bool IsCompactingLargeTier() const;
  // A pinned chunk does not need relocation, because it cannot move.
  bool NeedsRelocation(const ChunkAllocation& chunk);
  // `row` is any part of a row.
  bool NeedsRelocation(ByteSpan row) const;
  // Copies at most a few MiB of `source`, and passes the new location to `store_location`, which
  // may resize rows. Returns whether the chunk moved; it does not if the callback returns false.
  bool RelocateChunk(const ChunkAllocation& source,
                     absl::FunctionRef<bool(const ChunkAllocation&)> store_location);
  // Passes a copy of `row` to `store_location`, and then frees `row`. Returns whether it moved.
  bool RelocateRow(MutableByteSpan row, absl::FunctionRef<void(MutableByteSpan)> store_location);
  void FinishCompaction();

  // These four take no lock, so they work after the pool's threads have been killed.
  UndoLog& GetUndoLog() { return undo_log_; }  // For all state of the pool's node.
  std::array<const Arena*, 2> GetArenas() const { return {&small_.arena, &large_.arena}; }
  Extent GetRowExtent(ByteSpan row) const;
  // Frees the pages of the region at `address`, which the next process has copied or does not need.
  void SurrenderRegion(uint64_t address);

  // See Arena::StartAdoption. `sources` start with the newest. A failed claim has no effect.
  [[nodiscard]] bool StartAdoption(const PoolLayout& layout, std::span<const RegionSource> sources);
  // Returns the rows of the valid `extents`, which are at most PreviousMemory::kMaxRangeCount.
  // While rows are a small part of the memory, these are read-only copies on the heap, so that the
  // chunks in their regions can stay absent. Every method that takes a row accepts a copy.
  std::vector<MutableByteSpan> ClaimRows(std::vector<Extent> extents);
  [[nodiscard]] bool ClaimChunk(const ChunkAllocation& chunk);
  void FinishAdoption();
  // Loads at most 2 MiB of absent regions, and returns whether there were any.
  bool LoadNextRegions();
  // Returns what replaces `row`: the original of a copy, unless its region is absent.
  MutableByteSpan RestoreRow(MutableByteSpan row);
  // Returns whether a source has failed before its regions were loaded. If so, the caller restores
  // every row, frees each chunk that IsLost, and calls ReuseLostRegions.
  bool DetectLostRegions();
  bool IsLost(const ChunkAllocation& chunk);
  void ReuseLostRegions();

 private:
  struct Tier {
    Arena arena;
    uint64_t min_extent_bytes;
    uint64_t recently_allocated_bytes = 0;
    uint64_t largest_recent_bytes = 0;
    uint64_t committed_bytes_at_compaction = 0;
  };
  // Exists while a buffer refers to the chunk, or while the kernel may.
  struct References {
    uint32_t buffer_count = 0;
    bool is_stored = true;
    std::shared_ptr<std::atomic<uint32_t>> zero_copy_count;
  };

  bool IsRowCopy(ByteSpan row) const { return !row.empty() && !small_.arena.Contains(row.data()); }

  // All require `mutex_`, except ReleaseBuffer.
  Tier& GetTier(uint64_t chunk_size_bytes) {
    return chunk_size_bytes >= kMinLargeChunkBytes ? large_ : small_;
  }
  const std::byte* GetAddress(const ChunkAllocation& chunk);
  ChunkAllocation GetAllocation(const ChunkBuffer& buffer);
  // The committed size that `tier` needs for its contents and its next allocations.
  uint64_t GetClaimedBytes(const Tier& tier) const;
  // What `tier` can and must release to satisfy the limit and the other tier's claim.
  uint64_t GetExcessBytes(const Tier& tier) const;
  // The free memory that `tier` keeps for the next writes.
  uint64_t GetSlackBytes(const Tier& tier) const;
  uint64_t GetRetainedFreeBytes(const Tier& tier) const;
  std::optional<ExtentList> AllocateExtents(Tier& tier, uint64_t size, uint64_t min_extent_bytes,
                                            uint64_t limit_bytes);
  std::optional<ExtentList> AllocateScattered(Tier& tier, uint64_t size, uint64_t limit_bytes);
  std::shared_ptr<ChunkBuffer> CreateBuffer(const ChunkAllocation& chunk);
  void ReleaseBuffer(const ChunkBuffer& buffer);
  void FreeIfUnreferenced(const ChunkAllocation& chunk);
  void FreeRow(ByteSpan row);
  std::vector<MutableByteSpan> CopyRows(std::span<const Extent> extents, uint64_t copy_bytes);
  void FreeUnusedRowCopies();

  uint64_t limit_bytes_;
  uint64_t max_retained_bytes_ = UINT64_MAX;
  UndoLog undo_log_;
  mutable std::mutex mutex_;  // Guards the members below.
  Tier small_;
  Tier large_;
  absl::flat_hash_map<const std::byte*, References> references_;  // By the chunk's first byte.
  uint64_t buffer_bytes_ = 0;
  uint64_t row_bytes_ = 0;
  uint64_t relocated_bytes_ = 0;
  std::vector<std::vector<std::byte>> row_copies_;  // Each row follows the Extent of its original.
  uint64_t row_copy_bytes_ = 0;
  size_t row_copy_count_ = 0;  // Of the copies in use.
};

}  // namespace stripecache
