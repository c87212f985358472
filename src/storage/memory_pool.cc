#include "storage/memory_pool.h"

#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstring>

namespace stripecache {
namespace {

// journal/allocator.md has the measurements behind these values.
constexpr uint64_t kMaxSmallRegionBytes = 256 * kKiB;
constexpr uint64_t kSmallAlignment = 4;
constexpr uint64_t kMinSmallExtentBytes = 512;
// A full pool splits a small chunk into extents of this size rather than reject it.
constexpr uint64_t kMinUsableHoleBytes = 128;
constexpr uint64_t kMinLargeExtentBytes = 16 * kKiB;
// Keeps the row of the largest chunk smaller than a region.
constexpr uint64_t kMaxExtentCount = 4096;

uint64_t GetPageBytes() { return getpagesize(); }

// Returns `preferred_bytes` unless that exceeds `max_bytes`, as it does only in a very small pool.
uint64_t ChooseRegionBytes(uint64_t max_bytes, uint64_t preferred_bytes) {
  return std::max(GetPageBytes(), std::min(std::bit_floor(max_bytes), preferred_bytes));
}

// Even an idle arena has up to one region of free memory, which must stay a small part of the node.
// See journal/bugs/partly-used-huge-page.md.
uint64_t ChooseLargeRegionBytes(uint64_t capacity_bytes) {
  const bool uses_huge_pages = capacity_bytes >= 64 * kHugePageBytes;
  return ChooseRegionBytes(capacity_bytes / 16, uses_huge_pages ? kHugePageBytes : 512 * kKiB);
}

bool IsReferencedByKernel(const std::shared_ptr<std::atomic<uint32_t>>& zero_copy_count) {
  return zero_copy_count != nullptr && *zero_copy_count > 0;
}

void FreeExtents(Arena& arena, const ExtentList& extents, bool is_referenced_by_kernel) {
  for (const Extent extent : extents) {
    if (is_referenced_by_kernel) arena.ReplacePages(extent);
    arena.Free(extent);
  }
}

}  // namespace

uint64_t ChunkAllocation::GetSize() const {
  uint64_t size = 0;
  for (const Extent extent : extents) size += extent.GetSize();
  return size;
}

MemoryPool::MemoryPool(uint64_t capacity_bytes)
    : limit_bytes_(capacity_bytes),
      small_{{capacity_bytes + kReserveBytes,
              ChooseRegionBytes(capacity_bytes / 128, kMaxSmallRegionBytes), kSmallAlignment,
              kMinUsableHoleBytes},
             kMinSmallExtentBytes},
      large_{{capacity_bytes, ChooseLargeRegionBytes(capacity_bytes), GetPageBytes()},
             ChooseRegionBytes(capacity_bytes / 16, kMinLargeExtentBytes)} {}

MemoryUsage MemoryPool::GetUsage() const {
  const std::lock_guard lock(mutex_);
  return {.committed_bytes =
              small_.arena.GetCommittedBytes() + large_.arena.GetCommittedBytes() + row_copy_bytes_,
          .absent_bytes = small_.arena.GetAbsentBytes() + large_.arena.GetAbsentBytes(),
          .allocated_bytes = small_.arena.GetAllocatedBytes() + large_.arena.GetAllocatedBytes(),
          .fragment_bytes = small_.arena.GetFragmentBytes(),
          .buffer_bytes = buffer_bytes_,
          .row_bytes = row_bytes_,
          .relocated_bytes = relocated_bytes_};
}

uint64_t MemoryPool::GetRequiredFreeBytes() const {
  const std::lock_guard lock(mutex_);
  uint64_t size = 0;
  for (const Tier* tier : {&small_, &large_}) {
    // A tier cannot use the last fraction of a region below the limit.
    if (tier->largest_recent_bytes > 0)
      size += tier->largest_recent_bytes + tier->arena.GetRegionBytes();
  }
  return size;
}

bool MemoryPool::IsCompactionUrgent() const {
  const std::lock_guard lock(mutex_);
  return GetExcessBytes(small_) > 0 || GetExcessBytes(large_) > 0;
}

std::shared_ptr<ChunkBuffer> MemoryPool::AllocateBuffer(uint64_t size_bytes) {
  if (size_bytes == 0) return std::make_shared<ChunkBuffer>();
  const std::lock_guard lock(mutex_);
  Tier& tier = GetTier(size_bytes);
  tier.largest_recent_bytes = std::max(tier.largest_recent_bytes, size_bytes);
  if (small_.arena.GetAllocatedBytes() + large_.arena.GetAllocatedBytes() + size_bytes >
      limit_bytes_)
    return nullptr;
  std::optional<ExtentList> extents = AllocateScattered(tier, size_bytes, limit_bytes_);
  if (!extents) return nullptr;
  const ChunkAllocation chunk{*std::move(extents)};
  references_[GetAddress(chunk)].is_stored = false;
  buffer_bytes_ += size_bytes;
  tier.recently_allocated_bytes += size_bytes;
  // Room for a very large chunk is kept only while it waits to be retried.
  if (size_bytes == tier.largest_recent_bytes)
    tier.largest_recent_bytes = std::min(size_bytes, limit_bytes_ / 8);
  return CreateBuffer(chunk);
}

ChunkAllocation MemoryPool::RetainBuffer(const ChunkBuffer& buffer) {
  if (buffer.segments.empty()) return {};
  const std::lock_guard lock(mutex_);
  ChunkAllocation chunk = GetAllocation(buffer);
  chunk.block_checksums = buffer.block_checksums;
  const bool was_stored = std::exchange(references_[GetAddress(chunk)].is_stored, true);
  CHECK(!was_stored);
  buffer_bytes_ -= chunk.GetSize();
  return chunk;
}

std::shared_ptr<const ChunkBuffer> MemoryPool::PinChunk(const ChunkAllocation& chunk) {
  if (chunk.extents.empty()) return std::make_shared<ChunkBuffer>();
  const std::lock_guard lock(mutex_);
  return CreateBuffer(chunk);
}

bool MemoryPool::IsPinned(const ChunkAllocation& chunk) {
  if (chunk.extents.empty()) return false;
  const std::lock_guard lock(mutex_);
  const auto references = references_.find(GetAddress(chunk));
  return references != references_.end() && references->second.buffer_count > 0;
}

void MemoryPool::FreeChunk(const ChunkAllocation& chunk) {
  if (chunk.extents.empty()) return;
  const std::lock_guard lock(mutex_);
  references_[GetAddress(chunk)].is_stored = false;
  buffer_bytes_ += chunk.GetSize();
  FreeIfUnreferenced(chunk);
}

std::optional<MutableByteSpan> MemoryPool::ResizeRow(MutableByteSpan row, uint64_t size) {
  if (size == row.size() && !IsRowCopy(row)) return row;
  const std::lock_guard lock(mutex_);
  Arena& arena = small_.arena;
  if (size > arena.GetRegionBytes()) return {};
  if (size <= row.size()) {
    const Extent extent = GetRowExtent(row);
    if (size > 0) arena.LoadRegion(extent);
    row_copy_count_ -= IsRowCopy(row);
    row_bytes_ -= row.size() - size;
    return arena.GetBytes(arena.Shrink(extent, size));
  }
  CHECK(row.empty());
  small_.largest_recent_bytes = std::max(small_.largest_recent_bytes, size);
  const auto extents = AllocateExtents(small_, size, size, limit_bytes_ + kReserveBytes);
  if (!extents) return {};
  row_bytes_ += size;
  return arena.GetBytes(extents->front());
}

void MemoryPool::DecayAllocationRate() {
  const std::lock_guard lock(mutex_);
  for (Tier* tier : {&small_, &large_}) {
    tier->recently_allocated_bytes /= 2;
    uint64_t& largest_bytes = tier->largest_recent_bytes;
    largest_bytes = largest_bytes > limit_bytes_ / 8 ? largest_bytes / 2 : largest_bytes * 7 / 8;
  }
}

std::vector<MutableByteSpan> MemoryPool::StartPopulation() {
  constexpr size_t kMaxRegionCount = 2;
  constexpr uint64_t kMaxFreeBytes = 128 * kMiB;
  const std::lock_guard lock(mutex_);
  for (Tier* tier : {&small_, &large_}) {
    Arena& arena = tier->arena;
    const Tier& other = tier == &small_ ? large_ : small_;
    const uint64_t other_bytes = std::max(GetClaimedBytes(other), other.arena.GetCommittedBytes());
    for (size_t count = 0;
         count < kMaxRegionCount &&
         arena.GetFreeBytes() + arena.GetRegionBytes() <=
             std::min(GetSlackBytes(*tier) / 2, kMaxFreeBytes) &&
         arena.GetCommittedBytes() + arena.GetRegionBytes() + other_bytes <= limit_bytes_;
         ++count) {
      arena.CommitUnpopulatedRegion();
    }
  }
  return (large_.arena.HasUnpopulatedRegions() ? large_ : small_)
      .arena.StartPopulation(kMaxRegionCount);
}

void MemoryPool::FinishPopulation() {
  const std::lock_guard lock(mutex_);
  for (Tier* tier : {&small_, &large_}) tier->arena.FinishPopulation();
}

bool MemoryPool::HasUnpopulatedRegions() const {
  const std::lock_guard lock(mutex_);
  return small_.arena.HasUnpopulatedRegions() || large_.arena.HasUnpopulatedRegions();
}

void MemoryPool::RetryHugePageSplits() {
  const std::lock_guard lock(mutex_);
  large_.arena.RetryHugePageSplits();
}

bool MemoryPool::ReleaseEmptyRegions() {
  constexpr uint64_t kMaxRegionCount = 8;
  const std::lock_guard lock(mutex_);
  FreeUnusedRowCopies();
  bool has_released = false;
  for (Tier* tier : {&small_, &large_}) {
    Arena& arena = tier->arena;
    const uint64_t free_bytes = arena.GetFreeBytes();
    const uint64_t step_bytes = std::min(free_bytes, kMaxRegionCount * arena.GetRegionBytes());
    arena.ReleaseEmptyRegions(std::max(GetRetainedFreeBytes(*tier), free_bytes - step_bytes));
    has_released |= arena.GetFreeBytes() < free_bytes;
  }
  return has_released;
}

bool MemoryPool::StartCompaction() {
  const std::lock_guard lock(mutex_);
  bool has_started = false;
  for (Tier* tier : {&small_, &large_}) {
    Arena& arena = tier->arena;
    const uint64_t retained_bytes = GetRetainedFreeBytes(*tier);
    // The hysteresis makes each scan of the index release a useful amount. It is larger after a
    // compaction that released nothing, because the free memory is then in holes too small to use.
    const bool was_futile = arena.GetCommittedBytes() == tier->committed_bytes_at_compaction;
    const uint64_t hysteresis_bytes =
        retained_bytes / 4 + (was_futile ? 2 * arena.GetRegionBytes() : 0);
    if ((GetExcessBytes(*tier) > 0 || arena.GetFreeBytes() > retained_bytes + hysteresis_bytes) &&
        arena.StartEvacuation(retained_bytes)) {
      tier->committed_bytes_at_compaction = arena.GetCommittedBytes();
      has_started = true;
    }
  }
  return has_started;
}

bool MemoryPool::ContinueRegionUpdate() {
  const std::lock_guard lock(mutex_);
  return small_.arena.ContinueRegionUpdate() || large_.arena.ContinueRegionUpdate();
}

bool MemoryPool::IsCompactingSmallTier() const {
  const std::lock_guard lock(mutex_);
  return small_.arena.HasEvacuatingRegions();
}

bool MemoryPool::IsCompactingLargeTier() const {
  const std::lock_guard lock(mutex_);
  return large_.arena.HasEvacuatingRegions();
}

bool MemoryPool::NeedsRelocation(ByteSpan row) const {
  const std::lock_guard lock(mutex_);
  // Only a whole copy identifies its original, so RelocateRow decides.
  if (IsRowCopy(row)) return small_.arena.HasEvacuatingRegions();
  return small_.arena.IsEvacuating(small_.arena.GetExtent(row));
}

bool MemoryPool::NeedsRelocation(const ChunkAllocation& chunk) {
  std::unique_lock lock(mutex_);
  const Arena& arena = GetTier(chunk.GetSize()).arena;
  const bool is_evacuating = std::any_of(chunk.extents.begin(), chunk.extents.end(),
                                         [&](Extent extent) { return arena.IsEvacuating(extent); });
  lock.unlock();
  return is_evacuating && !IsPinned(chunk);
}

bool MemoryPool::RelocateChunk(const ChunkAllocation& source,
                               absl::FunctionRef<bool(const ChunkAllocation&)> store_location) {
  if (!NeedsRelocation(source)) return false;
  std::unique_lock lock(mutex_);
  Tier& tier = GetTier(source.GetSize());
  Arena& arena = tier.arena;
  const bool may_split = source.extents.size() < 2 * kMaxExtentCount;
  ChunkAllocation target{.block_checksums = source.block_checksums};
  ChunkAllocation originals;
  ExtentList copies;
  for (const Extent original : source.extents) {
    std::optional<ExtentList> pieces;
    if (arena.IsEvacuating(original) && originals.GetSize() < kMiB) {
      const uint64_t size = original.GetSize();
      const uint64_t limit_bytes = limit_bytes_ + kReserveBytes;
      pieces = may_split ? AllocateScattered(tier, size, limit_bytes)
                         : AllocateExtents(tier, size, size, limit_bytes);
    }
    if (!pieces) {
      target.extents.push_back(original);
      continue;
    }
    originals.extents.push_back(original);
    arena.LoadRegion(original);
    const std::byte* bytes = arena.GetBytes(original).data();
    for (const Extent piece : *pieces) {
      std::memcpy(arena.GetBytes(piece).data(), bytes, piece.GetSize());
      bytes += piece.GetSize();
      target.extents.push_back(piece);
      copies.push_back(piece);
    }
  }
  if (copies.empty()) return false;

  lock.unlock();
  const bool is_stored = !IsLost(source) && store_location(target);
  lock.lock();
  if (!is_stored) {
    for (const Extent copy : copies) arena.Free(copy);
    return false;
  }
  auto references = references_.extract(GetAddress(source));
  const bool is_referenced_by_kernel =
      !references.empty() && IsReferencedByKernel(references.mapped().zero_copy_count);
  // The kernel may also refer to the extents that stay.
  if (is_referenced_by_kernel) references_[GetAddress(target)] = references.mapped();
  FreeExtents(arena, originals.extents, is_referenced_by_kernel);
  relocated_bytes_ += originals.GetSize();
  return true;
}

bool MemoryPool::RelocateRow(MutableByteSpan row,
                             absl::FunctionRef<void(MutableByteSpan)> store_location) {
  const std::lock_guard lock(mutex_);
  Arena& arena = small_.arena;
  if (!arena.IsEvacuating(GetRowExtent(row))) return false;
  const auto extents =
      AllocateExtents(small_, row.size(), row.size(), limit_bytes_ + kReserveBytes);
  if (!extents) return false;
  const MutableByteSpan target = arena.GetBytes(extents->front());
  std::memcpy(target.data(), row.data(), row.size());
  store_location(target);
  FreeRow(row);
  relocated_bytes_ += row.size();
  return true;
}

void MemoryPool::FinishCompaction() {
  const std::lock_guard lock(mutex_);
  for (Tier* tier : {&small_, &large_}) tier->arena.FinishEvacuation();
}

void MemoryPool::FreeRow(ByteSpan row) {
  row_copy_count_ -= IsRowCopy(row);
  small_.arena.Free(GetRowExtent(row));
}

const std::byte* MemoryPool::GetAddress(const ChunkAllocation& chunk) {
  return GetTier(chunk.GetSize()).arena.GetBytes(chunk.extents.front()).data();
}

ChunkAllocation MemoryPool::GetAllocation(const ChunkBuffer& buffer) {
  const Arena& arena = GetTier(GetTotalSize(buffer.segments)).arena;
  ChunkAllocation chunk;
  chunk.extents.reserve(buffer.segments.size());
  for (const ByteSpan segment : buffer.segments) chunk.extents.push_back(arena.GetExtent(segment));
  return chunk;
}

uint64_t MemoryPool::GetClaimedBytes(const Tier& tier) const {
  const Arena& arena = tier.arena;
  uint64_t free_bytes =
      tier.largest_recent_bytes > 0 ? tier.largest_recent_bytes + limit_bytes_ / 512 : 0;
  if (&tier == &large_) {
    // Half of what eviction keeps free stays out of the small tier's holes, which only a compaction
    // could turn into room for a large chunk.
    const uint64_t region_count = limit_bytes_ / 256 / arena.GetRegionBytes();
    free_bytes = std::max(free_bytes, region_count * arena.GetRegionBytes());
  }
  return RoundUp(arena.GetAllocatedBytes() + arena.GetFragmentBytes() + free_bytes,
                 arena.GetRegionBytes());
}

uint64_t MemoryPool::GetExcessBytes(const Tier& tier) const {
  const Tier& other = &tier == &small_ ? large_ : small_;
  const uint64_t other_bytes = std::max(GetClaimedBytes(other), other.arena.GetCommittedBytes());
  const uint64_t allowed_bytes =
      std::max(GetClaimedBytes(tier), SubtractSaturating(limit_bytes_, other_bytes));
  return RoundUp(SubtractSaturating(tier.arena.GetCommittedBytes(), allowed_bytes),
                 tier.arena.GetRegionBytes());
}

// Holes that uploads will soon fill are not worth a compaction: 0.25% stay, and up to 2% more under
// writes.
uint64_t MemoryPool::GetSlackBytes(const Tier& tier) const {
  const uint64_t allocated_bytes = tier.arena.GetAllocatedBytes();
  return allocated_bytes / 400 +
         std::min({tier.recently_allocated_bytes, allocated_bytes / 50, max_retained_bytes_});
}

uint64_t MemoryPool::GetRetainedFreeBytes(const Tier& tier) const {
  // What a compaction cannot fit into fragments needs new regions, for which a full pool has no
  // room.
  const uint64_t room_bytes =
      SubtractSaturating(limit_bytes_, GetClaimedBytes(small_) + GetClaimedBytes(large_));
  return std::min(
      SubtractSaturating(tier.arena.GetFragmentBytes(), room_bytes / 4) + GetSlackBytes(tier),
      tier.arena.GetFreeBytes() - GetExcessBytes(tier));
}

std::optional<ExtentList> MemoryPool::AllocateExtents(Tier& tier, uint64_t size,
                                                      uint64_t min_extent_bytes,
                                                      uint64_t limit_bytes) {
  Arena& other = &tier == &small_ ? large_.arena : small_.arena;
  // Large chunks leave room for the rows that will name them.
  const uint64_t claimed_bytes = &tier == &large_ ? GetClaimedBytes(small_) : 0;
  const auto allocate = [&] {
    return tier.arena.Allocate(
        size, min_extent_bytes,
        SubtractSaturating(limit_bytes, std::max(claimed_bytes, other.GetCommittedBytes())));
  };
  if (std::optional<ExtentList> extents = allocate()) return extents;
  // Compaction releases the other empty regions, a few at a time.
  other.ReleaseEmptyRegions(SubtractSaturating(
      other.GetFreeBytes(), RoundUp(size, tier.arena.GetRegionBytes()) + kReserveBytes));
  return allocate();
}

std::optional<ExtentList> MemoryPool::AllocateScattered(Tier& tier, uint64_t size,
                                                        uint64_t limit_bytes) {
  const uint64_t min_extent_bytes = std::max(tier.min_extent_bytes, size / kMaxExtentCount);
  if (&tier == &large_) return AllocateExtents(tier, size, min_extent_bytes, limit_bytes);
  // A small chunk fills shorter holes before it takes what the large tier claims.
  std::optional<ExtentList> extents = tier.arena.Allocate(
      size, min_extent_bytes,
      SubtractSaturating(limit_bytes,
                         std::max(GetClaimedBytes(large_), large_.arena.GetCommittedBytes())));
  if (extents) return extents;
  // The row that lists the extents must itself fit into one of the remaining holes.
  constexpr uint64_t kMaxShortExtentCount = 16;
  return AllocateExtents(tier, size, std::max(kMinUsableHoleBytes, size / kMaxShortExtentCount),
                         limit_bytes);
}

std::shared_ptr<ChunkBuffer> MemoryPool::CreateBuffer(const ChunkAllocation& chunk) {
  struct PinningBuffer : ChunkBuffer {
    std::shared_ptr<MemoryPool> pool;
    ~PinningBuffer() { pool->ReleaseBuffer(*this); }
  };
  Tier& tier = GetTier(chunk.GetSize());
  for (const Extent extent : chunk.extents) tier.arena.LoadRegion(extent);
  References& references = references_[GetAddress(chunk)];
  ++references.buffer_count;
  if (&tier == &large_ && !references.zero_copy_count) {
    references.zero_copy_count = std::make_shared<std::atomic<uint32_t>>(0);
  }
  auto buffer = std::make_shared<PinningBuffer>();
  buffer->pool = shared_from_this();
  buffer->segments.reserve(chunk.extents.size());
  for (const Extent extent : chunk.extents) buffer->segments.push_back(tier.arena.GetBytes(extent));
  buffer->block_checksums = chunk.block_checksums;
  buffer->zero_copy_reference_count = references.zero_copy_count;
  return buffer;
}

void MemoryPool::ReleaseBuffer(const ChunkBuffer& buffer) {
  const std::lock_guard lock(mutex_);
  const ChunkAllocation chunk = GetAllocation(buffer);
  --references_[GetAddress(chunk)].buffer_count;
  FreeIfUnreferenced(chunk);
}

void MemoryPool::FreeIfUnreferenced(const ChunkAllocation& chunk) {
  const auto position = references_.find(GetAddress(chunk));
  const References& references = position->second;
  if (references.buffer_count > 0) return;
  const bool is_referenced_by_kernel = IsReferencedByKernel(references.zero_copy_count);
  if (references.is_stored && is_referenced_by_kernel) return;
  if (!references.is_stored) {
    FreeExtents(GetTier(chunk.GetSize()).arena, chunk.extents, is_referenced_by_kernel);
    buffer_bytes_ -= chunk.GetSize();
  }
  references_.erase(position);
}

}  // namespace stripecache
