// The methods by which an arena and a pool take over the allocations of a previous process.

#include <unistd.h>

#include <bit>

#include "storage/memory_pool.h"

namespace stripecache {

ArenaLayout Arena::GetLayout() const {
  return {reinterpret_cast<uintptr_t>(base_), region_bytes_, regions_.size()};
}

bool Arena::StartAdoption(const ArenaLayout& layout, std::shared_ptr<PreviousMemory> memory) {
  CHECK(regions_.empty());
  if (!std::has_single_bit(layout.region_bytes) || layout.region_bytes % getpagesize() != 0 ||
      layout.region_bytes > kHugePageBytes ||
      layout.region_count > Extent::kMaxOffset / layout.region_bytes) {
    return false;
  }
  is_adopting_ = true;
  ReserveAddresses(std::max(capacity_bytes_, layout.region_count * layout.region_bytes),
                   layout.region_bytes);
  regions_.resize(layout.region_count, {.is_evacuating = true, .is_absent = true});
  evacuating_region_count_ = absent_region_count_ = regions_.size();
  committed_bytes_ = regions_.size() * region_bytes_;
  for (size_t index = 0; index < regions_.size(); ++index) {
    AddHole({index * region_bytes_, region_bytes_});
  }
  previous_base_address_ = layout.base_address;
  if (absent_region_count_ > 0) previous_memory_ = std::move(memory);
  return true;
}

bool Arena::ClaimExtent(Extent extent) {
  const uint64_t start = extent.GetOffset();
  const uint64_t end = RoundUp(extent.GetEnd(), alignment_);
  const auto next = holes_.upper_bound({start, region_bytes_});
  if (start == end || start % alignment_ != 0 || next == holes_.begin()) return false;
  const Extent hole = *std::prev(next);
  if (hole.GetEnd() < end) return false;
  RemoveHole(hole);
  if (hole.GetOffset() < start) AddHole({hole.GetOffset(), start - hole.GetOffset()});
  if (end < hole.GetEnd()) AddHole({end, hole.GetEnd() - end});
  GetRegion(extent).allocated_bytes += end - start;
  allocated_bytes_ += end - start;
  return true;
}

void Arena::FinishAdoption() {
  is_adopting_ = false;
  for (size_t index = 0; index < regions_.size(); ++index) {
    if (regions_[index].allocated_bytes > 0) {
      SetEvacuating(index, false);
      continue;
    }
    const Extent region(index * region_bytes_, region_bytes_);
    RemoveHole(region);
    ReleaseRegion(region);
  }
}

void Arena::LoadAbsentRegion(Extent extent) {
  if (!GetRegion(extent).is_absent) return;
  const Extent region(extent.GetOffset() / region_bytes_ * region_bytes_, region_bytes_);
  previous_memory_->MoveBytes(previous_base_address_ + region.GetOffset(), GetBytes(region));
  MarkPresent(region);
}

bool Arena::LoadNextRegion() {
  if (absent_region_count_ == 0) return false;
  while (!regions_[next_absent_index_].is_absent) ++next_absent_index_;
  LoadAbsentRegion({next_absent_index_ * region_bytes_, 0});
  return true;
}

void Arena::DiscardAbsentRegion(Extent region) {
  if (!GetRegion(region).is_absent) return;
  previous_memory_->DiscardBytes(previous_base_address_ + region.GetOffset(), region_bytes_);
  MarkPresent(region);
}

void Arena::MarkPresent(Extent region) {
  GetRegion(region).is_absent = false;
  if (--absent_region_count_ == 0) previous_memory_ = nullptr;
}

PoolLayout MemoryPool::GetLayout() const {
  return {small_.arena.GetLayout(), large_.arena.GetLayout()};
}

bool MemoryPool::StartAdoption(const PoolLayout& layout,
                               const std::shared_ptr<PreviousMemory>& memory) {
  const std::lock_guard lock(mutex_);
  return small_.arena.StartAdoption(layout[0], memory) &&
         large_.arena.StartAdoption(layout[1], memory);
}

std::optional<MutableByteSpan> MemoryPool::ClaimRow(Extent extent) {
  const std::lock_guard lock(mutex_);
  if (!small_.arena.ClaimExtent(extent)) return {};
  row_bytes_ += extent.GetSize();
  small_.arena.LoadRegion(extent);
  return small_.arena.GetBytes(extent);
}

bool MemoryPool::ClaimChunk(const ChunkAllocation& chunk) {
  const std::lock_guard lock(mutex_);
  Arena& arena = GetTier(chunk.GetSize()).arena;
  for (size_t index = 0; index < chunk.extents.size(); ++index) {
    if (arena.ClaimExtent(chunk.extents[index])) continue;
    while (index > 0) arena.Free(chunk.extents[--index]);
    return false;
  }
  return true;
}

void MemoryPool::FinishAdoption() {
  const std::lock_guard lock(mutex_);
  for (Tier* tier : {&small_, &large_}) tier->arena.FinishAdoption();
}

bool MemoryPool::LoadNextRegions() {
  const std::lock_guard lock(mutex_);
  uint64_t loaded_bytes = 0;
  for (Arena* arena : {&small_.arena, &large_.arena}) {
    while (loaded_bytes < kMiB && arena->LoadNextRegion()) loaded_bytes += arena->GetRegionBytes();
  }
  return loaded_bytes > 0;
}

}  // namespace stripecache
