#include "client/host_cache/entry_store.h"

#include <algorithm>

namespace stripecache {
namespace {

// An id is 32 random bits, the number of units and the index of the first.
constexpr uint64_t kMaxEntryUnitCount = (uint64_t{1} << 32) / kMaxUnitCount;
// Each attempt takes a few system calls, and fails if a result still maps the memory.
constexpr int kMaxAttemptCount = 32;

// Each call to HostMemory::CommitPages waits for a kernel thread on every busy core. Longer runs
// would leave the clearing of the pages to too few workers.
constexpr uint64_t kMaxCommittedPageCount = 4;

// An entry that fills a page starts at one, so that it is mapped in huge pages.
uint64_t AlignUnitIndex(uint64_t index, uint64_t unit_count) {
  const uint64_t alignment = unit_count >= kUnitsPerPage ? kUnitsPerPage : 1;
  return (index + alignment - 1) / alignment * alignment;
}

}  // namespace

EntryStore::EntryStore(HostMemory& memory, uint64_t limit_bytes)
    : memory_(memory),
      layout_(memory.GetLayout()),
      unit_limit_(std::min<uint64_t>(limit_bytes / layout_.unit_bytes, layout_.entry_ids.size()) /
                  kUnitsPerPage * kUnitsPerPage) {}

EntryStore::Extent EntryStore::GetExtent(uint64_t id) const {
  const Extent extent{id % kMaxUnitCount, id / kMaxUnitCount % kMaxEntryUnitCount};
  return extent.GetEnd() <= layout_.entry_ids.size() ? extent : Extent();
}

uint64_t EntryStore::CountUnits(const PieceLayout& layout) const {
  return std::max((layout.GetValueBytes() + layout_.unit_bytes - 1) / layout_.unit_bytes,
                  (layout.GetPieceCount() + kPiecesPerUnit - 1) / kPiecesPerUnit);
}

uint64_t EntryStore::SkipEntry(uint64_t index) const {
  return std::max(index + 1, GetExtent(layout_.entry_ids[index]).GetEnd());
}

bool EntryStore::IsCacheable(const Record& record) const {
  return GetValueSize(record) > layout_.unit_bytes &&
         CountUnits(PieceLayout(record)) <= std::min(unit_limit_, kMaxEntryUnitCount - 1);
}

bool EntryStore::HasEntry(uint64_t id) const {
  const Extent extent = GetExtent(id);
  return extent.count > 0 && layout_.entry_ids[extent.first] == id &&
         layout_.headers[extent.first].name.front() != 0;
}

bool EntryStore::HasCompleteEntry(uint64_t id) const {
  return HasEntry(id) && layout_.headers[GetExtent(id).first].completion_time.load() != TimePoint();
}

bool EntryStore::RunExclusively(Extent extent, absl::FunctionRef<void()> function) {
  return extent.count > 0 && memory_.RunExclusively(extent.first * layout_.unit_bytes,
                                                    extent.count * layout_.unit_bytes, function);
}

void EntryStore::ClearUnits(uint64_t id) {
  const Extent extent = GetExtent(id);
  for (std::atomic<uint64_t>& unit_id : layout_.entry_ids.subspan(extent.first, extent.count)) {
    uint64_t expected_id = id;
    unit_id.compare_exchange_strong(expected_id, 0);
  }
}

bool EntryStore::HasRoom(Extent extent) {
  uint64_t page_count = 0;
  for (uint64_t page = extent.first / kUnitsPerPage; page * kUnitsPerPage < extent.GetEnd(); ++page)
    page_count += layout_.page_states[page] == PageState::kCommitted ? 0 : 1;
  return page_count == 0 || memory_.HasRoom(page_count * kUnitsPerPage * layout_.unit_bytes);
}

// The lowest units come first, because their pages are the likeliest to be allocated.
bool EntryStore::ClaimFreeUnits(uint64_t unit_count, absl::FunctionRef<bool(Extent)> claim_units) {
  int attempt_count = 0;
  for (uint64_t first = 0, end = 0; first + unit_count <= unit_limit_;) {
    if (layout_.entry_ids[end] != 0) {
      first = end = AlignUnitIndex(SkipEntry(end), unit_count);
    } else if (++end == first + unit_count) {
      if (claim_units({first, unit_count})) return true;
      if (++attempt_count == kMaxAttemptCount) break;
      first = end = AlignUnitIndex(end, unit_count);
    }
  }
  return false;
}

// The CLOCK algorithm: an entry that was read since the previous pass stays for another one.
bool EntryStore::ClaimColdUnits(uint64_t unit_count, absl::FunctionRef<bool(Extent)> claim_units) {
  uint64_t first = std::min(layout_.tables.clock_hand.load(), unit_limit_);
  bool is_claimed = false;
  for (int attempt_count = 0, pass_count = 0;
       !is_claimed && attempt_count < kMaxAttemptCount && pass_count < 3;) {
    first = AlignUnitIndex(first, unit_count);
    if (first + unit_count > unit_limit_) {
      first = 0;
      ++pass_count;
    }
    uint64_t index = first;
    bool is_referenced = false;
    for (; index < first + unit_count && !is_referenced; index = SkipEntry(index)) {
      const Extent extent = GetExtent(layout_.entry_ids[index]);
      is_referenced =
          extent.count > 0 && layout_.headers[extent.first].is_referenced.exchange(0) != 0;
    }
    if (!is_referenced) {
      ++attempt_count;
      is_claimed = claim_units({first, unit_count});
    }
    first = is_claimed ? first + unit_count : is_referenced ? index : SkipEntry(first);
  }
  layout_.tables.clock_hand = first;
  return is_claimed;
}

uint64_t EntryStore::CreateEntry(const EntryName& name, const PieceLayout& layout, TimePoint now,
                                 TimePoint expiry_time, uint64_t random) {
  uint64_t id = 0;
  const auto claim_units = [&](Extent extent, bool may_evict) {
    const auto unit_ids = layout_.entry_ids.subspan(extent.first, extent.count);
    if (!HasRoom(extent)) return true;  // Ends the search.
    RunExclusively(extent, [&] {
      if (!may_evict && std::ranges::any_of(unit_ids, [](uint64_t other) { return other != 0; }))
        return;
      RaiseEndUnitIndex(extent.GetEnd());
      for (uint64_t index = extent.first; index < extent.GetEnd(); ++index) {
        ClearUnits(layout_.entry_ids[index]);
        // The load comes first, because a write fault would change the memory's stamp.
        for (std::atomic<uint64_t>& checksum : layout_.headers[index].checksums) {
          if (checksum != 0) checksum = 0;
        }
      }
      UnitHeader& header = layout_.headers[extent.first];
      std::ranges::copy(name, header.name.begin());
      header.expiry_time = expiry_time;
      header.completion_time = TimePoint();
      header.verification_time = now;
      header.verified_stamp = memory_.GetChangeStamp();
      header.present_piece_count = 0;
      header.is_referenced = 0;
      id = random << 32 | (extent.count * kMaxUnitCount + extent.first);
      for (std::atomic<uint64_t>& unit_id : unit_ids) unit_id = id;
    });
    return id != 0;
  };
  const uint64_t unit_count = CountUnits(layout);
  if (!ClaimFreeUnits(unit_count, [&](Extent extent) { return claim_units(extent, false); }))
    ClaimColdUnits(unit_count, [&](Extent extent) { return claim_units(extent, true); });
  return id;
}

std::optional<PinnedEntry> EntryStore::PinEntry(uint64_t id, const EntryName& name,
                                                const PieceLayout& layout,
                                                HostMemory::Access access) {
  const Extent extent = GetExtent(id);
  if (!HasEntry(id) || extent.count != CountUnits(layout)) return std::nullopt;
  Result<Buffer> mapping = memory_.MapRange(extent.first * layout_.unit_bytes,
                                            extent.count * layout_.unit_bytes, access);
  if (!mapping.IsOk()) return std::nullopt;
  mapping->bytes = mapping->bytes.first(layout.GetValueBytes());
  PinnedEntry entry{id, layout_.headers.subspan(extent.first, extent.count), *std::move(mapping)};
  // Only now, under the lock, can the units not pass to another entry.
  const bool is_valid = std::ranges::all_of(layout_.entry_ids.subspan(extent.first, extent.count),
                                            [id](uint64_t unit_id) { return unit_id == id; }) &&
                        std::equal(name.begin(), name.end(), entry.GetHeader().name.begin());
  return is_valid ? std::optional(std::move(entry)) : std::nullopt;
}

void EntryStore::RaiseEndUnitIndex(uint64_t end_index) {
  std::atomic<uint64_t>& end = layout_.tables.end_unit_index;
  for (uint64_t old_end = end; old_end < end_index;) end.compare_exchange_weak(old_end, end_index);
}

bool EntryStore::IsPageFree(uint64_t page) const {
  return std::ranges::all_of(layout_.entry_ids.subspan(page * kUnitsPerPage, kUnitsPerPage),
                             [](uint64_t id) { return id == 0; });
}

void EntryStore::AddAbsentPage(std::vector<Extent>& runs, uint64_t page) const {
  if (layout_.page_states[page] == PageState::kCommitted) return;
  if (runs.empty() || runs.back().GetEnd() != page || runs.back().count == kMaxCommittedPageCount)
    runs.push_back({page, 0});
  ++runs.back().count;
}

std::vector<EntryStore::Extent> EntryStore::ListAbsentPages(const PinnedEntry& entry) const {
  std::vector<Extent> runs;
  const Extent extent = GetExtent(entry.id);
  for (uint64_t page = extent.first / kUnitsPerPage; page * kUnitsPerPage < extent.GetEnd(); ++page)
    AddAbsentPage(runs, page);
  return runs;
}

bool EntryStore::CommitPages(Extent pages) {
  const uint64_t page_bytes = kUnitsPerPage * layout_.unit_bytes;
  const auto states = layout_.page_states.subspan(pages.first, pages.count);
  // This mark comes first, so that the pages are freed even if the process is killed in between.
  for (std::atomic<PageState>& state : states) state = PageState::kPartial;
  if (!memory_.CommitPages(pages.first * page_bytes, pages.count * page_bytes)) return false;
  for (std::atomic<PageState>& state : states) state = PageState::kCommitted;
  return true;
}

void EntryStore::CommitSparePages(uint64_t page_count) {
  std::vector<Extent> runs;
  for (uint64_t page = 0; page < unit_limit_ / kUnitsPerPage && page_count > 0; ++page) {
    if (!IsPageFree(page)) continue;
    AddAbsentPage(runs, page);
    --page_count;
  }
  for (const Extent& pages : runs) {
    const Extent units{pages.first * kUnitsPerPage, pages.count * kUnitsPerPage};
    RaiseEndUnitIndex(units.GetEnd());
    if (!HasRoom(units) || !CommitPages(pages)) return;
  }
}

void EntryStore::RemoveEntry(uint64_t id) {
  const Extent extent = GetExtent(id);
  if (extent.count > 0 && layout_.entry_ids[extent.first] == id)
    RunExclusively(extent, [&] { ClearUnits(id); });
}

void EntryStore::InvalidateEntry(const PinnedEntry& entry) {
  entry.GetHeader().name.front() = 0;
  entry.GetHeader().expiry_time = TimePoint();
}

void EntryStore::RemoveExpiredEntries(TimePoint now, TimePoint max_expiry_time,
                                      uint64_t spare_page_count) {
  const uint64_t end = std::min(layout_.tables.end_unit_index.load(), layout_.entry_ids.size());
  for (uint64_t index = 0; index < end; ++index) {
    const uint64_t id = layout_.entry_ids[index];
    if (id == 0) continue;
    const Extent extent = GetExtent(id);
    const TimePoint expiry_time = layout_.headers[extent.first].expiry_time;
    if (index < extent.first || index >= extent.GetEnd() || layout_.entry_ids[extent.first] != id) {
      // A process was killed while it changed the units, or is changing them now.
      RunExclusively({index, 1}, [&] {
        if (uint64_t expected_id = id; !HasEntry(id))
          layout_.entry_ids[index].compare_exchange_strong(expected_id, 0);
      });
    } else if (index == extent.first && (expiry_time <= now || expiry_time > max_expiry_time)) {
      RemoveEntry(id);
    }
  }
  for (uint64_t first = 0; first < end; first += kUnitsPerPage) {
    const auto is_free = [&] { return IsPageFree(first / kUnitsPerPage); };
    std::atomic<PageState>& state = layout_.page_states[first / kUnitsPerPage];
    if (state == PageState::kAbsent || !is_free()) continue;
    if (spare_page_count > 0) {
      --spare_page_count;
      continue;
    }
    RunExclusively({first, kUnitsPerPage}, [&] {
      if (!is_free()) return;
      state = PageState::kPartial;
      memory_.DiscardPage(first * layout_.unit_bytes);
      state = PageState::kAbsent;
    });
  }
}

}  // namespace stripecache
