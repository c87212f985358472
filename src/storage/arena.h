// An allocator of extents without size classes, which commits and releases memory by region.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "common/bytes.h"
#include "common/serialization.h"
#include "storage/previous_memory.h"

namespace stripecache {

inline uint64_t RoundUp(uint64_t value, uint64_t multiple) {
  return (value + multiple - 1) / multiple * multiple;
}

inline uint64_t SubtractSaturating(uint64_t left, uint64_t right) {
  return left > right ? left - right : 0;
}

// Makes `bytes` resident without changing them, even if another thread is writing them.
void PopulatePages(MutableByteSpan bytes);

// A byte range inside one region of an arena. Extents order by offset.
class Extent {
 public:
  static constexpr int kSizeBitCount = 22;
  static constexpr uint64_t kMaxOffset = UINT64_MAX >> kSizeBitCount;

  Extent() = default;
  Extent(uint64_t offset, uint64_t size) : bits_(offset << kSizeBitCount | size) {}

  uint64_t GetOffset() const { return bits_ >> kSizeBitCount; }
  uint64_t GetSize() const { return bits_ & ((uint64_t{1} << kSizeBitCount) - 1); }
  uint64_t GetEnd() const { return GetOffset() + GetSize(); }

  STRIPECACHE_FIELDS(bits_)
  auto operator<=>(const Extent&) const = default;

 private:
  uint64_t bits_ = 0;
};

using ExtentList = absl::InlinedVector<Extent, 4>;

struct ArenaLayout {
  uint64_t base_address = 0;
  uint64_t region_bytes = 0;
  uint64_t region_count = 0;

  STRIPECACHE_FIELDS(base_address, region_bytes, region_count)
};

// An allocation fills the holes that earlier frees left, in several extents if necessary. To return
// holes to the operating system, the owner evacuates the emptiest regions: it moves their extents
// elsewhere, and each is released when it becomes empty. Not thread-safe.
class Arena {
 public:
  // Reserves address space for `capacity_bytes`. `region_bytes` is a multiple of the page size and
  // of `alignment`, and at most kHugePageBytes; regions of exactly that size use huge pages.
  // Holes below `min_usable_bytes` are fragments, which few allocations fit.
  Arena(uint64_t capacity_bytes, uint64_t region_bytes, uint64_t alignment,
        uint64_t min_usable_bytes = 0);
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;
  ~Arena();

  // Returns extents whose sizes sum to `size`. All but the last have at least `min_extent_bytes`,
  // which is at most the region size. Fails if GetCommittedBytes() would have to grow beyond
  // `max_committed_bytes`.
  std::optional<ExtentList> Allocate(uint64_t size, uint64_t min_extent_bytes,
                                     uint64_t max_committed_bytes);
  void Free(Extent extent);
  // Frees all but the first `size` bytes, and returns the rest.
  Extent Shrink(Extent extent, uint64_t size);
  // Maps new pages at a page-aligned extent. References that the kernel holds keep the old ones.
  void ReplacePages(Extent extent);
  // The old pages of ReplacePages are freed only if their huge page can be split, which fails while
  // any part of it is being sent. Retries a bounded number of splits. Call it once a second.
  void RetryHugePageSplits();

  MutableByteSpan GetBytes(Extent extent) const {
    return {base_ + extent.GetOffset(), extent.GetSize()};
  }
  Extent GetExtent(ByteSpan bytes) const { return Extent(bytes.data() - base_, bytes.size()); }
  bool Contains(const std::byte* address) const {
    return reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(base_) <
           capacity_bytes_;
  }

  // Commits an empty region without populating it, as Allocate does for huge pages. Requires: the
  // capacity allows it.
  void CommitUnpopulatedRegion();
  // Returns up to `max_count` such regions, for PopulatePages. None of them is released before
  // FinishPopulation, but allocations may use them.
  std::vector<MutableByteSpan> StartPopulation(size_t max_count);
  void FinishPopulation();
  bool HasUnpopulatedRegions() const { return !unpopulated_regions_.empty(); }

  // Releases empty regions while more than `max_free_bytes` are free.
  void ReleaseEmptyRegions(uint64_t max_free_bytes);
  // Stops allocating from the emptiest regions, as many as leave `min_free_bytes` free once they
  // are released. Returns whether there are any.
  bool StartEvacuation(uint64_t min_free_bytes);
  bool IsEvacuating(Extent extent) const { return GetRegion(extent).is_evacuating; }
  bool HasEvacuatingRegions() const { return evacuating_region_count_ > 0; }
  // Makes the regions that are still not empty available again.
  void FinishEvacuation();
  // StartEvacuation and FinishEvacuation cover a bounded number of holes, as does each call of this
  // method, which continues them. Returns false if nothing remained.
  bool ContinueRegionUpdate();

  ArenaLayout GetLayout() const;
  RegionState GetState(Extent extent) const { return GetRegion(extent).state; }
  // See MemoryPool::SurrenderRegion. Ignores an `address` outside the arena.
  void SurrenderRegion(uint64_t address);

  // A new arena takes over the extents of a previous process, at the same offsets: StartAdoption,
  // AddSource from the newest process to the oldest, ClaimExtent for each extent, and
  // FinishAdoption. ClaimExtent fails if the extent is invalid or no source has its region.
  [[nodiscard]] bool StartAdoption(const ArenaLayout& layout, uint64_t min_capacity_bytes = 0);
  void AddSource(const std::shared_ptr<PreviousMemory>& memory, const RegionList& list);
  [[nodiscard]] bool ClaimExtent(Extent extent);
  void FinishAdoption();
  // Copies at most PreviousMemory::kMaxRangeCount claimed extents without loading their regions.
  void CopyExtents(std::span<const Extent> extents, std::span<const MutableByteSpan> copies);
  // An adopted region counts as committed, but is absent until it is loaded. Call this before using
  // the bytes of a claimed extent.
  void LoadRegion(Extent extent) {
    if (absent_region_count_ > 0) LoadAbsentRegion(extent);
  }
  // Returns false if no region is absent.
  bool LoadNextRegion();
  uint64_t GetAbsentBytes() const { return absent_region_count_ * region_bytes_; }
  // Counts the sources that still have an absent region.
  size_t GetSourceCount() const;
  // See the methods of MemoryPool that have these names.
  bool DetectLostRegions();
  void ReuseLostRegions();

  uint64_t GetRegionBytes() const { return region_bytes_; }
  uint64_t GetCommittedBytes() const { return committed_bytes_; }
  uint64_t GetAllocatedBytes() const { return allocated_bytes_; }  // With alignment padding.
  uint64_t GetFragmentBytes() const { return fragment_bytes_; }
  uint64_t GetFreeBytes() const { return committed_bytes_ - allocated_bytes_; }

 private:
  struct Region {
    uint32_t allocated_bytes = 0;
    bool is_evacuating = false;
    RegionState state = RegionState::kReleased;
    uint8_t source_index = 0;       // In `sources_`, while the region is absent.
    uint8_t split_retry_count = 0;  // Positive while the region is in `regions_to_split_`.
  };
  struct Source {
    std::shared_ptr<PreviousMemory> memory;  // Null once `region_count` is 0.
    uint64_t base_address = 0;
    size_t region_count = 0;
    size_t next_index = 0;  // None of its regions has a lower index.
  };
  // A pass over the regions that starts or finishes an evacuation.
  struct RegionUpdate {
    size_t remaining_count = 0;
    uint32_t max_allocated_bytes = 0;  // Of the regions to evacuate. 0 finishes the evacuation.
    size_t next_index = 0;
  };
  struct OrderBySize {
    bool operator()(Extent left, Extent right) const {
      return std::pair(left.GetSize(), left) < std::pair(right.GetSize(), right);
    }
  };

  const Region& GetRegion(Extent extent) const {
    return regions_[extent.GetOffset() / region_bytes_];
  }
  Region& GetRegion(Extent extent) { return regions_[extent.GetOffset() / region_bytes_]; }
  // Returns the smallest hole of at least `size`, else the largest of at least `min_extent_bytes`.
  std::optional<Extent> FindHole(uint64_t size, uint64_t min_extent_bytes) const;
  void AddHole(Extent hole);
  void RemoveHole(Extent hole);
  // Returns the number of the region's holes.
  size_t SetEvacuating(size_t region_index, bool is_evacuating);
  // Counts a region as committed, and returns it.
  Extent TakeRegion();
  void CommitRegion();
  bool IsPopulating(Extent region) const;
  void ReleaseRegion(Extent region);
  // Replaces the mapping, which must be unused.
  void ReserveAddresses(uint64_t capacity_bytes, uint64_t region_bytes);
  // Reverses the effect of ClaimExtent on `unclaimed_extents_`. `extent` includes its padding.
  void UnclaimExtent(Extent extent);
  void LoadAbsentRegion(Extent extent);
  // If `region` was absent, also frees it in its source.
  void SetState(Extent region, RegionState state);
  void RemoveFailedSource(size_t source_index);

  uint64_t region_bytes_ = 0;
  const uint64_t alignment_;
  const uint64_t min_usable_bytes_;
  uint64_t capacity_bytes_ = 0;
  void* mapping_ = nullptr;
  std::byte* base_ = nullptr;
  uint64_t committed_bytes_ = 0;
  uint64_t allocated_bytes_ = 0;
  uint64_t fragment_bytes_ = 0;
  std::vector<Region> regions_;
  std::vector<Extent> released_regions_;
  std::deque<Extent> unpopulated_regions_;
  size_t populating_count_ = 0;  // The first of them, which StartPopulation has returned.
  std::deque<size_t> regions_to_split_;
  std::optional<RegionUpdate> region_update_;
  size_t evacuating_region_count_ = 0;
  absl::btree_set<Extent> holes_;
  absl::btree_set<Extent, OrderBySize> usable_holes_;  // Those outside evacuating regions.

  // During an adoption, the sorted holes of each adopted region, which `holes_` lacks until its
  // end. Claims arrive in random order, so one tree for all would double the pause of a reload.
  std::vector<std::vector<Extent>> unclaimed_extents_;
  bool has_lost_regions_ = false;
  std::vector<Source> sources_;
  size_t absent_region_count_ = 0;
};

}  // namespace stripecache
