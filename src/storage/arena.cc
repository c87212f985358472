#include "storage/arena.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

namespace stripecache {
namespace {

// Outlasts the timeout of a stalled connection.
constexpr uint8_t kSplitRetryCount = 16;

bool AdviseKernel(MutableByteSpan bytes, int advice) {
  return madvise(bytes.data(), bytes.size(), advice) == 0;
}

void DiscardPages(MutableByteSpan bytes) {
  CHECK(AdviseKernel(bytes, MADV_DONTNEED), "{}", MakeSystemError("madvise").GetMessage());
}

// A huge page keeps all of its memory while any part of it is mapped, although the resident size
// counts only that part. MADV_COLD splits each huge page of which `bytes` maps only a part.
void SplitHugePages(MutableByteSpan bytes) { AdviseKernel(bytes, MADV_COLD); }

}  // namespace

// The exchange never changes a byte, so its race with a plain store loses nothing.
[[gnu::no_sanitize("thread")]] void PopulatePages(MutableByteSpan bytes) {
  const size_t page_bytes = getpagesize();
  for (size_t offset = 0; offset < bytes.size(); offset += page_bytes) {
    __sync_bool_compare_and_swap(reinterpret_cast<volatile uint8_t*>(&bytes[offset]), 0, 0);
  }
}

Arena::Arena(uint64_t capacity_bytes, uint64_t region_bytes, uint64_t alignment,
             uint64_t min_usable_bytes)
    : alignment_(alignment), min_usable_bytes_(min_usable_bytes) {
  ReserveAddresses(capacity_bytes, region_bytes);
}

void Arena::ReserveAddresses(uint64_t capacity_bytes, uint64_t region_bytes) {
  if (mapping_ != nullptr) munmap(mapping_, capacity_bytes_ + region_bytes_);
  region_bytes_ = region_bytes;
  capacity_bytes_ = std::min(capacity_bytes, Extent::kMaxOffset) / region_bytes * region_bytes;
  mapping_ = mmap(nullptr, capacity_bytes_ + region_bytes, PROT_READ | PROT_WRITE,
                  MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  CHECK(mapping_ != MAP_FAILED, "{} bytes: {}", capacity_bytes_,
        MakeSystemError("mmap").GetMessage());
  // A keeper could not read `regions_` after a crash during its reallocation.
  regions_.reserve(capacity_bytes_ / region_bytes);
  const auto address = reinterpret_cast<uintptr_t>(mapping_);
  base_ = static_cast<std::byte*>(mapping_) + (RoundUp(address, region_bytes) - address);
  // A huge page over smaller regions would make the released ones resident.
  AdviseKernel({base_, capacity_bytes_},
               region_bytes == kHugePageBytes ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
}

Arena::~Arena() { munmap(mapping_, capacity_bytes_ + region_bytes_); }

std::optional<ExtentList> Arena::Allocate(uint64_t size, uint64_t min_extent_bytes,
                                          uint64_t max_committed_bytes) {
  max_committed_bytes = std::min(max_committed_bytes, capacity_bytes_);
  if (allocated_bytes_ + size > std::max(committed_bytes_, max_committed_bytes)) return {};
  ExtentList extents;
  while (size > 0) {
    const std::optional<Extent> hole = FindHole(size, min_extent_bytes);
    if (!hole) {
      if (committed_bytes_ + region_bytes_ <= max_committed_bytes) {
        CommitRegion();
        continue;
      }
      for (const Extent extent : extents) Free(extent);
      return {};
    }
    const Extent extent(hole->GetOffset(), std::min(size, hole->GetSize()));
    const uint64_t padded_size = RoundUp(extent.GetSize(), alignment_);
    LoadRegion(extent);
    RemoveHole(*hole);
    if (padded_size < hole->GetSize()) {
      AddHole({hole->GetOffset() + padded_size, hole->GetSize() - padded_size});
    }
    GetRegion(extent).allocated_bytes += padded_size;
    allocated_bytes_ += padded_size;
    extents.push_back(extent);
    size -= extent.GetSize();
  }
  return extents;
}

void Arena::Free(Extent extent) {
  uint64_t start = extent.GetOffset();
  uint64_t end = RoundUp(extent.GetEnd(), alignment_);
  Region& region = GetRegion(extent);
  region.allocated_bytes -= end - start;
  allocated_bytes_ -= end - start;
  if (start < unclaimed_extents_.size() * region_bytes_) return UnclaimExtent({start, end - start});

  const auto position = holes_.lower_bound({start, 0});
  const Extent next = position == holes_.end() ? Extent(capacity_bytes_, 0) : *position;
  const Extent previous = position == holes_.begin() ? Extent() : *std::prev(position);
  CHECK(previous.GetEnd() <= start && end <= next.GetOffset(), "bytes {} to {} are already free",
        start, end);
  if (previous.GetEnd() == start && start % region_bytes_ != 0) {
    RemoveHole(previous);
    start = previous.GetOffset();
  }
  if (next.GetOffset() == end && end % region_bytes_ != 0) {
    RemoveHole(next);
    end = next.GetEnd();
  }
  if (region.is_evacuating && region.allocated_bytes == 0 && !IsPopulating({start, end - start})) {
    ReleaseRegion({start, end - start});
  } else {
    AddHole({start, end - start});
  }
}

Extent Arena::Shrink(Extent extent, uint64_t size) {
  const uint64_t padded_size = RoundUp(size, alignment_);
  if (padded_size < extent.GetSize()) {
    Free({extent.GetOffset() + padded_size, extent.GetSize() - padded_size});
  }
  return {extent.GetOffset(), size};
}

void Arena::ReplacePages(Extent extent) {
  const MutableByteSpan pages =
      GetBytes({extent.GetOffset(), RoundUp(extent.GetSize(), alignment_)});
  if (region_bytes_ == kHugePageBytes && pages.size() < kHugePageBytes) {
    SplitHugePages(pages);
    if (std::exchange(GetRegion(extent).split_retry_count, kSplitRetryCount) == 0) {
      regions_to_split_.push_back(extent.GetOffset() / region_bytes_);
    }
  }
  DiscardPages(pages);
  PopulatePages(pages);
}

void Arena::RetryHugePageSplits() {
  constexpr size_t kMaxRegionCount = 16;
  for (size_t count = std::min(regions_to_split_.size(), kMaxRegionCount); count > 0; --count) {
    const size_t index = regions_to_split_.front();
    regions_to_split_.pop_front();
    SplitHugePages(GetBytes({index * region_bytes_, region_bytes_}));
    if (--regions_[index].split_retry_count > 0) regions_to_split_.push_back(index);
  }
}

void Arena::ReleaseEmptyRegions(uint64_t max_free_bytes) {
  while (GetFreeBytes() > max_free_bytes) {
    const std::optional<Extent> region = FindHole(region_bytes_, region_bytes_);
    if (!region || IsPopulating(*region)) return;
    RemoveHole(*region);
    ReleaseRegion(*region);
  }
}

bool Arena::StartEvacuation(uint64_t min_free_bytes) {
  if (GetFreeBytes() < min_free_bytes + region_bytes_) return false;
  constexpr size_t kMaxSampleCount = 4096;
  const size_t stride = 1 + regions_.size() / kMaxSampleCount;
  std::vector<uint32_t> samples;  // The allocated bytes of partly used regions.
  for (size_t index = 0; index < regions_.size(); index += stride) {
    const uint32_t allocated_bytes = regions_[index].allocated_bytes;
    if (allocated_bytes > 0 && allocated_bytes < region_bytes_) samples.push_back(allocated_bytes);
  }
  if (samples.empty()) return false;
  const size_t region_count = (GetFreeBytes() - min_free_bytes) / region_bytes_;
  const size_t rank = std::min((region_count - 1) / stride, samples.size() - 1);
  std::nth_element(samples.begin(), samples.begin() + static_cast<ptrdiff_t>(rank), samples.end());
  region_update_ = {region_count, samples[rank]};
  return ContinueRegionUpdate();
}

void Arena::FinishEvacuation() {
  region_update_ = {.remaining_count = evacuating_region_count_};
  ContinueRegionUpdate();
}

bool Arena::ContinueRegionUpdate() {
  constexpr size_t kMaxHoleCount = 2048;
  if (!region_update_) return false;
  auto& [remaining_count, max_allocated_bytes, index] = *region_update_;
  const bool is_starting = max_allocated_bytes > 0;
  for (size_t hole_count = 0; remaining_count > 0 && index < regions_.size(); ++index) {
    if (hole_count >= kMaxHoleCount) return true;
    const Region& region = regions_[index];
    if (is_starting ? region.allocated_bytes > 0 && region.allocated_bytes <= max_allocated_bytes
                    : region.is_evacuating) {
      hole_count += 1 + SetEvacuating(index, is_starting);
      --remaining_count;
    }
  }
  region_update_.reset();
  return true;
}

size_t Arena::SetEvacuating(size_t region_index, bool is_evacuating) {
  if (std::exchange(regions_[region_index].is_evacuating, is_evacuating) == is_evacuating) return 0;
  is_evacuating ? ++evacuating_region_count_ : --evacuating_region_count_;
  size_t hole_count = 0;
  const auto end = holes_.lower_bound({(region_index + 1) * region_bytes_, 0});
  for (auto hole = holes_.lower_bound({region_index * region_bytes_, 0}); hole != end; ++hole) {
    if (is_evacuating) {
      usable_holes_.erase(*hole);
    } else {
      usable_holes_.insert(*hole);
    }
    ++hole_count;
  }
  return hole_count;
}

std::optional<Extent> Arena::FindHole(uint64_t size, uint64_t min_extent_bytes) const {
  if (usable_holes_.empty()) return {};
  const uint64_t largest_size = usable_holes_.rbegin()->GetSize();
  if (largest_size < std::min(size, min_extent_bytes)) return {};
  return *usable_holes_.lower_bound({0, std::min(size, largest_size)});
}

void Arena::AddHole(Extent hole) {
  if (hole.GetSize() < min_usable_bytes_) fragment_bytes_ += hole.GetSize();
  holes_.insert(hole);
  if (!IsEvacuating(hole)) usable_holes_.insert(hole);
}

void Arena::RemoveHole(Extent hole) {
  if (hole.GetSize() < min_usable_bytes_) fragment_bytes_ -= hole.GetSize();
  holes_.erase(hole);
  if (!IsEvacuating(hole)) usable_holes_.erase(hole);
}

Extent Arena::TakeRegion() {
  if (released_regions_.empty()) {
    released_regions_.emplace_back(regions_.size() * region_bytes_, region_bytes_);
    regions_.emplace_back();
  }
  const Extent region = released_regions_.back();
  released_regions_.pop_back();
  SetState(region, RegionState::kPresent);
  committed_bytes_ += region_bytes_;
  return region;
}

void Arena::CommitRegion() {
  if (region_bytes_ == kHugePageBytes) return CommitUnpopulatedRegion();
  const Extent region = TakeRegion();
  PopulatePages(GetBytes(region));
  AddHole(region);
}

void Arena::CommitUnpopulatedRegion() {
  // The limit of an overcommitted pool exceeds capacity_bytes_.
  if (committed_bytes_ + region_bytes_ > capacity_bytes_) return;
  AddHole(unpopulated_regions_.emplace_back(TakeRegion()));
}

std::vector<MutableByteSpan> Arena::StartPopulation(size_t max_count) {
  std::vector<MutableByteSpan> regions;
  while (populating_count_ < std::min(max_count, unpopulated_regions_.size())) {
    regions.push_back(GetBytes(unpopulated_regions_[populating_count_++]));
  }
  return regions;
}

void Arena::FinishPopulation() {
  for (; populating_count_ > 0; --populating_count_) unpopulated_regions_.pop_front();
}

bool Arena::IsPopulating(Extent region) const {
  const auto end = unpopulated_regions_.begin() + static_cast<ptrdiff_t>(populating_count_);
  return std::find(unpopulated_regions_.begin(), end, region) != end;
}

void Arena::ReleaseRegion(Extent region) {
  SetState(region, RegionState::kReleased);
  std::erase(unpopulated_regions_, region);
  DiscardPages(GetBytes(region));
  if (std::exchange(GetRegion(region).is_evacuating, false)) --evacuating_region_count_;
  released_regions_.push_back(region);
  committed_bytes_ -= region_bytes_;
}

}  // namespace stripecache
