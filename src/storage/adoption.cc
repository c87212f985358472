// The methods by which an arena and a pool take over the allocations of a previous process.

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "storage/memory_pool.h"

namespace stripecache {
namespace {

// Row copies may take this fraction of the adopted memory.
constexpr uint64_t kRowCopyDivisor = 64;

}  // namespace

ArenaLayout Arena::GetLayout() const {
  return {reinterpret_cast<uintptr_t>(base_), region_bytes_, regions_.size()};
}

void Arena::SurrenderRegion(uint64_t address) {
  const uint64_t index = (address - reinterpret_cast<uintptr_t>(base_)) / region_bytes_;
  if (index >= regions_.size()) return;
  regions_[index].state = RegionState::kReleased;
  madvise(base_ + index * region_bytes_, region_bytes_, MADV_DONTNEED);
}

bool Arena::StartAdoption(const ArenaLayout& layout, uint64_t min_capacity_bytes) {
  CHECK(regions_.empty());
  if (!std::has_single_bit(layout.region_bytes) || layout.region_bytes % getpagesize() != 0 ||
      layout.region_bytes > kHugePageBytes ||
      layout.region_count > Extent::kMaxOffset / layout.region_bytes) {
    return false;
  }
  ReserveAddresses(
      std::max({capacity_bytes_, min_capacity_bytes, layout.region_count * layout.region_bytes}),
      layout.region_bytes);
  regions_.resize(layout.region_count, {.is_evacuating = true});
  evacuating_region_count_ = regions_.size();
  committed_bytes_ = regions_.size() * region_bytes_;
  for (size_t index = 0; index < regions_.size(); ++index) {
    unclaimed_extents_.push_back({Extent(index * region_bytes_, region_bytes_)});
  }
  return true;
}

void Arena::AddSource(const std::shared_ptr<PreviousMemory>& memory, const RegionList& list) {
  if (sources_.size() > UINT8_MAX) return;
  Source source{memory, list.base_address};
  for (size_t index = 0; index < list.states.size(); ++index) {
    const bool is_newest =
        index < regions_.size() && regions_[index].state == RegionState::kReleased;
    if (list.states[index] == RegionState::kLost && is_newest) {
      regions_[index].state = RegionState::kLost;
    }
    if (list.states[index] != RegionState::kPresent) continue;
    if (is_newest) {
      regions_[index].state = RegionState::kAbsent;
      regions_[index].source_index = static_cast<uint8_t>(sources_.size());
      ++source.region_count;
    } else {
      memory->FreeRegion({list.base_address + index * region_bytes_, region_bytes_});
    }
  }
  absent_region_count_ += source.region_count;
  if (source.region_count > 0) sources_.push_back(std::move(source));
}

bool Arena::ClaimExtent(Extent extent) {
  const uint64_t start = extent.GetOffset();
  const uint64_t end = RoundUp(extent.GetEnd(), alignment_);
  const size_t index = start / region_bytes_;
  if (start == end || start % alignment_ != 0 || index >= unclaimed_extents_.size()) return false;
  Region& region = regions_[index];
  if (region.state != RegionState::kAbsent && region.state != RegionState::kPresent) return false;
  std::vector<Extent>& holes = unclaimed_extents_[index];
  auto position = std::ranges::upper_bound(holes, Extent(start, region_bytes_));
  if (position == holes.begin()) return false;
  const Extent hole = *--position;
  if (hole.GetEnd() < end) return false;
  const Extent before(hole.GetOffset(), start - hole.GetOffset());
  if (end < hole.GetEnd()) {
    *position = {end, hole.GetEnd() - end};
    if (before.GetSize() > 0) holes.insert(position, before);
  } else if (before.GetSize() > 0) {
    *position = before;
  } else {
    holes.erase(position);
  }
  region.allocated_bytes += end - start;
  allocated_bytes_ += end - start;
  return true;
}

void Arena::UnclaimExtent(Extent extent) {
  std::vector<Extent>& holes = unclaimed_extents_[extent.GetOffset() / region_bytes_];
  uint64_t start = extent.GetOffset();
  uint64_t end = extent.GetEnd();
  auto first = std::ranges::lower_bound(holes, extent);
  auto last = first;
  if (first != holes.begin() && std::prev(first)->GetEnd() == start) start = (--first)->GetOffset();
  if (last != holes.end() && last->GetOffset() == end) end = (last++)->GetEnd();
  holes.insert(holes.erase(first, last), Extent(start, end - start));
}

void Arena::FinishAdoption() {
  const std::vector<std::vector<Extent>> holes = std::exchange(unclaimed_extents_, {});
  for (size_t index = 0; index < holes.size(); ++index) {
    if (regions_[index].allocated_bytes == 0) {
      ReleaseRegion({index * region_bytes_, region_bytes_});
      continue;
    }
    SetEvacuating(index, false);
    for (const Extent hole : holes[index]) AddHole(hole);
  }
}

void Arena::LoadAbsentRegion(Extent extent) {
  if (GetState(extent) != RegionState::kAbsent) return;
  const Extent region(extent.GetOffset() / region_bytes_ * region_bytes_, region_bytes_);
  const size_t source_index = GetRegion(region).source_index;
  const Source& source = sources_[source_index];
  const AddressRange range{source.base_address + region.GetOffset(), region_bytes_};
  if (source.memory->ReadBytes({&range, 1}, GetBytes(region))) {
    SetState(region, RegionState::kPresent);
  } else {
    RemoveFailedSource(source_index);
  }
}

// The smallest source is first, because each one also retains the heap of its process.
bool Arena::LoadNextRegion() {
  if (absent_region_count_ == 0) return false;
  const auto source = std::ranges::min_element(sources_, {}, [](const Source& candidate) {
    return candidate.region_count > 0 ? candidate.region_count : SIZE_MAX;
  });
  size_t& index = source->next_index;
  while (regions_[index].state != RegionState::kAbsent ||
         regions_[index].source_index != source - sources_.begin()) {
    ++index;
  }
  LoadAbsentRegion({index * region_bytes_, 0});
  return true;
}

size_t Arena::GetSourceCount() const {
  return sources_.size() - std::ranges::count(sources_, size_t{0}, &Source::region_count);
}

// The state changes before the source frees its copy, so a crash never leaves the region nowhere.
void Arena::SetState(Extent region, RegionState state) {
  if (std::exchange(GetRegion(region).state, state) != RegionState::kAbsent) return;
  Source& source = sources_[GetRegion(region).source_index];
  source.memory->FreeRegion({source.base_address + region.GetOffset(), region_bytes_});
  --absent_region_count_;
  if (--source.region_count == 0) source = {};
}

void Arena::RemoveFailedSource(size_t source_index) {
  for (Region& region : regions_) {
    if (region.state == RegionState::kAbsent && region.source_index == source_index) {
      region.state = RegionState::kLost;
    }
  }
  absent_region_count_ -= std::exchange(sources_[source_index], {}).region_count;
  has_lost_regions_ = true;
}

bool Arena::DetectLostRegions() {
  for (size_t index = 0; index < sources_.size(); ++index) {
    if (sources_[index].memory && sources_[index].memory->HasFailed()) RemoveFailedSource(index);
  }
  return has_lost_regions_;
}

void Arena::ReuseLostRegions() {
  has_lost_regions_ = false;
  for (Region& region : regions_) {
    if (region.state == RegionState::kLost) region.state = RegionState::kPresent;
  }
}

void MemoryPool::SurrenderRegion(uint64_t address) {
  for (Tier* tier : {&small_, &large_}) tier->arena.SurrenderRegion(address);
}

Extent MemoryPool::GetRowExtent(ByteSpan row) const {
  if (!IsRowCopy(row)) return small_.arena.GetExtent(row);
  Extent extent;
  std::memcpy(&extent, row.data() - sizeof extent, sizeof extent);
  return extent;
}

bool MemoryPool::StartAdoption(const PoolLayout& layout, std::span<const RegionSource> sources) {
  const std::lock_guard lock(mutex_);
  // During an overcommit, either arena can grow to the inherited size of both, plus the headroom.
  uint64_t inherited_bytes = 0;
  for (const ArenaLayout& arena : layout)
    inherited_bytes += arena.region_count * arena.region_bytes;
  const bool may_overcommit =
      inherited_bytes > limit_bytes_ && inherited_bytes <= Extent::kMaxOffset;
  const uint64_t min_capacity_bytes = may_overcommit ? inherited_bytes + limit_bytes_ / 4 : 0;
  for (size_t index = 0; index < layout.size(); ++index) {
    Arena& arena = index == 0 ? small_.arena : large_.arena;
    if (!arena.StartAdoption(layout[index], min_capacity_bytes)) return false;
    for (const RegionSource& source : sources) {
      arena.AddSource(source.memory, source.regions[index]);
    }
  }
  return true;
}

std::vector<MutableByteSpan> MemoryPool::ClaimRows(std::vector<Extent> extents) {
  const std::lock_guard lock(mutex_);
  Arena& arena = small_.arena;
  std::erase_if(extents, [&](Extent extent) { return !arena.ClaimExtent(extent); });
  uint64_t copy_bytes = 0;
  for (const Extent extent : extents) {
    row_bytes_ += extent.GetSize();
    copy_bytes += sizeof extent + extent.GetSize();
  }
  if (row_copy_bytes_ + copy_bytes <=
      (arena.GetAbsentBytes() + large_.arena.GetAbsentBytes()) / kRowCopyDivisor) {
    return CopyRows(extents, copy_bytes);
  }
  std::vector<MutableByteSpan> rows;
  for (const Extent extent : extents) {
    arena.LoadRegion(extent);
    rows.push_back(arena.GetBytes(extent));
  }
  return rows;
}

std::vector<MutableByteSpan> MemoryPool::CopyRows(std::span<const Extent> extents,
                                                  uint64_t copy_bytes) {
  row_copy_bytes_ += copy_bytes;
  row_copy_count_ += extents.size();
  MutableByteSpan remaining = row_copies_.emplace_back(copy_bytes);
  std::vector<MutableByteSpan> rows;
  for (const Extent extent : extents) {
    std::memcpy(remaining.data(), &extent, sizeof extent);
    rows.push_back(remaining.subspan(sizeof extent, extent.GetSize()));
    remaining = remaining.subspan(sizeof extent + extent.GetSize());
  }
  small_.arena.CopyExtents(extents, rows);
  return rows;
}

void Arena::CopyExtents(std::span<const Extent> extents, std::span<const MutableByteSpan> copies) {
  struct Batch {
    std::vector<AddressRange> ranges;
    std::vector<MutableByteSpan> copies;
    uint64_t size_bytes = 0;
  };
  std::vector<Batch> batches(sources_.size());
  for (size_t index = 0; index < extents.size(); ++index) {
    const Extent extent = extents[index];
    if (GetState(extent) != RegionState::kAbsent) {
      std::ranges::copy(GetBytes(extent), copies[index].begin());
      continue;
    }
    const size_t source_index = GetRegion(extent).source_index;
    Batch& batch = batches[source_index];
    batch.ranges.push_back(
        {sources_[source_index].base_address + extent.GetOffset(), extent.GetSize()});
    batch.copies.push_back(copies[index]);
    batch.size_bytes += extent.GetSize();
  }
  for (size_t source_index = 0; source_index < batches.size(); ++source_index) {
    const Batch& batch = batches[source_index];
    if (batch.ranges.empty()) continue;
    std::vector<std::byte> bytes(batch.size_bytes);
    if (!sources_[source_index].memory->ReadBytes(batch.ranges, bytes)) {
      RemoveFailedSource(source_index);
      continue;
    }
    const std::byte* next_byte = bytes.data();
    for (const MutableByteSpan copy : batch.copies) {
      std::memcpy(copy.data(), next_byte, copy.size());
      next_byte += copy.size();
    }
  }
}

MutableByteSpan MemoryPool::RestoreRow(MutableByteSpan row) {
  if (!IsRowCopy(row)) return row;
  const std::lock_guard lock(mutex_);
  const Extent extent = GetRowExtent(row);
  if (small_.arena.GetState(extent) == RegionState::kAbsent) return row;
  const MutableByteSpan original = small_.arena.GetBytes(extent);
  // The region may be lost, and the row's checksum is that of the copy.
  std::ranges::copy(row, original.begin());
  --row_copy_count_;
  return original;
}

void MemoryPool::FreeUnusedRowCopies() {
  if (row_copy_count_ > 0 || row_copies_.empty()) return;
  row_copies_.clear();
  row_copy_bytes_ = 0;
  malloc_trim(0);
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
  // Limits the keepers that a series of crashes accumulates.
  constexpr size_t kMaxSourceCount = 8;
  const std::lock_guard lock(mutex_);
  for (Tier* tier : {&small_, &large_}) {
    tier->arena.FinishAdoption();
    while (tier->arena.GetSourceCount() > kMaxSourceCount) tier->arena.LoadNextRegion();
  }
}

bool MemoryPool::LoadNextRegions() {
  const std::lock_guard lock(mutex_);
  uint64_t loaded_bytes = 0;
  for (Arena* arena : {&small_.arena, &large_.arena}) {
    while (loaded_bytes < kMiB && arena->LoadNextRegion()) loaded_bytes += arena->GetRegionBytes();
  }
  return loaded_bytes > 0;
}

bool MemoryPool::DetectLostRegions() {
  const std::lock_guard lock(mutex_);
  const bool has_small_regions = small_.arena.DetectLostRegions();
  return large_.arena.DetectLostRegions() || has_small_regions;
}

bool MemoryPool::IsLost(const ChunkAllocation& chunk) {
  const std::lock_guard lock(mutex_);
  const Arena& arena = GetTier(chunk.GetSize()).arena;
  return std::ranges::any_of(
      chunk.extents, [&](Extent extent) { return arena.GetState(extent) == RegionState::kLost; });
}

void MemoryPool::ReuseLostRegions() {
  const std::lock_guard lock(mutex_);
  for (Tier* tier : {&small_, &large_}) tier->arena.ReuseLostRegions();
}

}  // namespace stripecache
