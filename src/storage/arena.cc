#include "storage/arena.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

namespace stripecache {
namespace {

bool AdviseKernel(MutableByteSpan bytes, int advice) {
  return madvise(bytes.data(), bytes.size(), advice) == 0;
}

void DiscardPages(MutableByteSpan bytes) {
  CHECK(AdviseKernel(bytes, MADV_DONTNEED), "{}", MakeSystemError("madvise").GetMessage());
}

// Populating at once keeps the committed size equal to the resident size.
void PopulatePages(MutableByteSpan bytes) {
  const size_t page_bytes = getpagesize();
  for (size_t offset = 0; offset < bytes.size(); offset += page_bytes) bytes[offset] = {};
}

}  // namespace

Arena::Arena(uint64_t capacity_bytes, uint64_t region_bytes, uint64_t alignment)
    : region_bytes_(region_bytes),
      alignment_(alignment),
      capacity_bytes_(std::min(capacity_bytes, Extent::kMaxOffset) / region_bytes * region_bytes),
      mapping_(mmap(nullptr, capacity_bytes_ + region_bytes, PROT_READ | PROT_WRITE,
                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)) {
  CHECK(mapping_ != MAP_FAILED, "{} bytes: {}", capacity_bytes_,
        MakeSystemError("mmap").GetMessage());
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
  if (region.is_evacuating && region.allocated_bytes == 0) {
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
  DiscardPages(pages);
  PopulatePages(pages);
}

void Arena::ReleaseEmptyRegions(uint64_t max_free_bytes) {
  while (GetFreeBytes() > max_free_bytes) {
    const std::optional<Extent> region = FindHole(region_bytes_, region_bytes_);
    if (!region) return;
    RemoveHole(*region);
    ReleaseRegion(*region);
  }
}

bool Arena::StartEvacuation(uint64_t min_free_bytes) {
  if (GetFreeBytes() < min_free_bytes + region_bytes_) return false;
  std::vector<std::pair<uint32_t, size_t>> candidates;  // Allocated bytes and region index.
  for (size_t index = 0; index < regions_.size(); ++index) {
    const uint32_t allocated_bytes = regions_[index].allocated_bytes;
    if (allocated_bytes > 0 && allocated_bytes < region_bytes_) {
      candidates.emplace_back(allocated_bytes, index);
    }
  }
  const size_t count =
      std::min<size_t>(candidates.size(), (GetFreeBytes() - min_free_bytes) / region_bytes_);
  std::nth_element(candidates.begin(), candidates.begin() + static_cast<ptrdiff_t>(count),
                   candidates.end());
  for (const auto& [allocated_bytes, index] : std::span(candidates).first(count)) {
    regions_[index].is_evacuating = true;
    const auto end = holes_.lower_bound({(index + 1) * region_bytes_, 0});
    for (auto hole = holes_.lower_bound({index * region_bytes_, 0}); hole != end; ++hole) {
      usable_holes_.erase(*hole);
    }
  }
  return count > 0;
}

void Arena::FinishEvacuation() {
  for (size_t index = 0; index < regions_.size(); ++index) {
    if (std::exchange(regions_[index].is_evacuating, false)) {
      usable_holes_.insert(holes_.lower_bound({index * region_bytes_, 0}),
                           holes_.lower_bound({(index + 1) * region_bytes_, 0}));
    }
  }
}

std::optional<Extent> Arena::FindHole(uint64_t size, uint64_t min_extent_bytes) const {
  if (usable_holes_.empty()) return {};
  const uint64_t largest_size = usable_holes_.rbegin()->GetSize();
  if (largest_size < std::min(size, min_extent_bytes)) return {};
  return *usable_holes_.lower_bound({0, std::min(size, largest_size)});
}

void Arena::AddHole(Extent hole) {
  holes_.insert(hole);
  if (!IsEvacuating(hole)) usable_holes_.insert(hole);
}

void Arena::RemoveHole(Extent hole) {
  holes_.erase(hole);
  usable_holes_.erase(hole);
}

void Arena::CommitRegion() {
  if (released_regions_.empty()) {
    released_regions_.emplace_back(regions_.size() * region_bytes_, region_bytes_);
    regions_.emplace_back();
  }
  const Extent region = released_regions_.back();
  PopulatePages(GetBytes(region));
  released_regions_.pop_back();
  committed_bytes_ += region_bytes_;
  AddHole(region);
}

void Arena::ReleaseRegion(Extent region) {
  DiscardPages(GetBytes(region));
  GetRegion(region).is_evacuating = false;
  released_regions_.push_back(region);
  committed_bytes_ -= region_bytes_;
}

}  // namespace stripecache
