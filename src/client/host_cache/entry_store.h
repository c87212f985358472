// Allocates, pins, evicts and expires the entries of the host cache.
#pragma once

#include <optional>

#include "client/host_cache/host_memory.h"
#include "client/host_cache/piece_layout.h"

namespace stripecache {

// An entry whose memory is not reused while a copy of `mapping.owner` exists. A present piece never
// changes: several gets may write it, but only with verified bytes.
struct PinnedEntry {
  UnitHeader& GetHeader() const { return headers.front(); }
  std::atomic<uint64_t>& GetChecksum(size_t piece_index) const {
    return headers[piece_index / kPiecesPerUnit].checksums[piece_index % kPiecesPerUnit];
  }
  bool IsComplete() const { return GetHeader().completion_time.load() != TimePoint(); }

  uint64_t id = 0;
  std::span<UnitHeader> headers;
  Buffer mapping;
};

// An entry is a run of units. Its id holds their position, and is stored for each of them, so
// reusing any unit ends the entry. Thread-safe.
class EntryStore {
 public:
  struct Extent {
    uint64_t first = 0;
    uint64_t count = 0;

    uint64_t GetEnd() const { return first + count; }
  };

  // This process creates entries only in the first `limit_bytes`. `memory` must outlive the store.
  EntryStore(HostMemory& memory, uint64_t limit_bytes);

  // Returns false for a value that would gain too little, or would displace too much.
  bool IsCacheable(const Record& record) const;
  // Both are only hints, since the entry is not pinned.
  bool HasEntry(uint64_t id) const;
  bool HasCompleteEntry(uint64_t id) const;

  // Returns the id of a new entry without pieces, or 0 if there is no room. `random` makes it
  // unique.
  uint64_t CreateEntry(const EntryName& name, const PieceLayout& layout, TimePoint now,
                       TimePoint expiry_time, uint64_t random);
  // Returns nothing unless entry `id` exists, has `name` and can be mapped.
  std::optional<PinnedEntry> PinEntry(uint64_t id, const EntryName& name, const PieceLayout& layout,
                                      HostMemory::Access access);
  // Returns the runs of pages of `entry` that CommitPages has yet to allocate.
  std::vector<Extent> ListAbsentPages(const PinnedEntry& entry) const;
  bool CommitPages(Extent pages);
  // Allocates the first `page_count` free pages, so that the next entries need not wait for theirs.
  void CommitSparePages(uint64_t page_count);

  // Frees the entry unless it is pinned.
  void RemoveEntry(uint64_t id);
  // Keeps later gets from pinning the entry.
  static void InvalidateEntry(const PinnedEntry& entry);
  // Removes the entries that do not expire between `now` and `max_expiry_time`, and returns all
  // free pages but the first `spare_page_count` to the system.
  void RemoveExpiredEntries(TimePoint now, TimePoint max_expiry_time, uint64_t spare_page_count);

 private:
  // Returns an empty extent if `id` is out of range.
  Extent GetExtent(uint64_t id) const;
  uint64_t CountUnits(const PieceLayout& layout) const;
  // Returns the unit after the entry that has unit `index`.
  uint64_t SkipEntry(uint64_t index) const;
  bool RunExclusively(Extent extent, absl::FunctionRef<void()> function);
  void ClearUnits(uint64_t id);
  bool HasRoom(Extent extent);
  bool IsPageFree(uint64_t page) const;
  void AddAbsentPage(std::vector<Extent>& runs, uint64_t page) const;
  void RaiseEndUnitIndex(uint64_t end_index);
  // Each calls `claim_units` for runs of `unit_count` units until it returns true.
  bool ClaimFreeUnits(uint64_t unit_count, absl::FunctionRef<bool(Extent)> claim_units);
  bool ClaimColdUnits(uint64_t unit_count, absl::FunctionRef<bool(Extent)> claim_units);

  HostMemory& memory_;
  const HostMemory::Layout& layout_;
  const uint64_t unit_limit_;
};

}  // namespace stripecache
