#include "node/store/group_store.h"

#include <absl/cleanup/cleanup.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <utility>

#include "node/store/inventory_writer.h"
#include "placement/zone_limits.h"

namespace stripecache {
namespace {

ChunkView GetChunkView(const EntryHeader& header) {
  return {header.version, {header.stripe.id, *header.chunk_index}, header.stripe.GetChunkSize()};
}

bool IsNamedBy(const ChunkView& chunk, const EntryHeader& header) {
  return header.kind == RecordKind::kValue && header.version == chunk.version &&
         header.stripe.id == chunk.id.stripe_id && header.stripe.GetChunkSize() == chunk.size_bytes;
}

bool HoldsChunk(const std::optional<Entry>& entry, ChunkId id) {
  return entry && entry->header.chunk_index == id.index && entry->header.stripe.id == id.stripe_id;
}

void CountRecord(StoreTotals& totals, std::string_view key, const EntryHeader& header,
                 bool is_added) {
  AdjustCount(totals.record_count, 1, is_added);
  if (header.kind != RecordKind::kValue) {
    AdjustCount(totals.tombstone_count, 1, is_added);
    AdjustCount(totals.tombstone_key_bytes, key.size(), is_added);
    return;
  }
  AdjustCount(totals.value_counts_by_chunk_count[header.stripe.GetChunkCount()], 1, is_added);
  if (header.expiry) AdjustCount(totals.expiring_record_count, 1, is_added);
  SizeClassTotals& size_class = totals.size_classes[GetSizeClass(header.stripe.GetChunkSize())];
  AdjustCount(size_class.value_count, 1, is_added);
  AdjustCount(size_class.holder_bytes, GetHolderBytes(header.stripe), is_added);
}

}  // namespace

const GroupVersions& GroupStore::GetVersions() const {
  CHECK(MatchesVersionsChecksum(),
        "a clock, fence or floor does not match its checksum; the machine's memory may be faulty");
  return versions_;
}

void GroupStore::RaiseVersions(const GroupVersions& versions) {
  const GroupVersions& current = GetVersions();
  const GroupVersions raised{std::max(current.clock, versions.clock),
                             std::max(current.fence, versions.fence),
                             std::max(current.floor, versions.floor)};
  if (raised != current) SetVersions(raised, discard_count_);
}

uint64_t GroupStore::ComputeChecksum(const GroupVersions& versions, uint8_t discard_count) {
  std::array<std::byte, sizeof versions> bytes{};
  std::byte* end = bytes.data();
  const auto append_bytes = [&](ByteSpan field) { end = std::ranges::copy(field, end).out; };
  for (const Version& version : {versions.clock, versions.fence, versions.floor}) {
    InventoryWriter(append_bytes).WriteVersion(version);
  }
  return XXH3_64bits_withSeed(bytes.data(), end - bytes.data(), discard_count);
}

bool GroupStore::MatchesChecksums() const {
  return rows_.MatchesChecksum() && MatchesVersionsChecksum();
}

bool GroupStore::MatchesVersionsChecksum() const {
  return versions_checksum_.Matches(StateChecksum(ComputeChecksum(versions_, discard_count_)));
}

void GroupStore::SetVersions(const GroupVersions& versions, uint8_t discard_count) {
  totals_.max_floor = std::max(totals_.max_floor, versions.floor);
  const auto assign_fields = [&] {
    versions_ = versions;
    discard_count_ = discard_count;
  };
  versions_checksum_.ApplyUpdate(ComputeChecksum(versions, discard_count), [&] {
    pool_.GetUndoLog().ApplyUpdate({GetObjectBytes(versions_), GetObjectBytes(discard_count_)},
                                   assign_fields);
  });
}

std::optional<Entry> GroupStore::FindEntry(std::string_view key) const {
  std::optional<Entry> entry = FindRow(key);
  if (entry && !HasRecord(entry->header)) entry.reset();
  return entry;
}

bool GroupStore::ReplaceEntry(std::string_view key, std::optional<Entry> previous,
                              const EntryHeader& header, std::string extension) {
  if (!previous && HasRowsWithoutRecord()) {
    previous = FindRow(key);
  }
  Entry entry{header, std::move(extension)};
  entry.header.discard_count = discard_count_;
  entry.header.uncompressed_bytes = ParseRecordExtension(entry.extension).uncompressed_bytes;
  if (previous && previous->header.chunk_index &&
      IsNamedBy(GetChunkView(previous->header), header)) {
    // The record was discarded, and returns to its chunk.
    entry.header.chunk_index = previous->header.chunk_index;
    entry.header.history = previous->header.history;
    entry.chunk = std::move(previous->chunk);
    return WriteEntry(key, &previous->header, entry);
  }
  const UnreferencedChunk* pending = FindUnreferencedChunk(key, header.stripe.id);
  const bool has_chunk =
      pending != nullptr && !pending->is_superseded && IsNamedBy(pending->view, header);
  if (has_chunk) {
    entry.header.chunk_index = pending->view.id.index;
    entry.chunk = pending->allocation;
  }
  replaced_key_.SetValue(key);
  const absl::Cleanup reset_key = [this] { replaced_key_.SetValue({}); };
  const std::optional<EntryHeader> previous_header =
      previous ? std::optional(previous->header) : std::nullopt;
  // A crash must not lose the previous chunk, because no quorum may have the new record yet.
  if (previous) DetachChunk(key, *std::move(previous));
  if (!WriteEntry(key, previous_header ? &*previous_header : nullptr, entry)) {
    if (previous_header && previous_header->chunk_index)
      RemoveUnreferencedChunk(key, *FindUnreferencedChunk(key, previous_header->stripe.id));
    return false;
  }
  if (has_chunk) RemoveUnreferencedChunk(key, *pending);
  if (previous_header && HasRecord(*previous_header) &&
      previous_header->kind == RecordKind::kValue && header.kind == RecordKind::kEvicted) {
    ++summary_.objects.evicted_object_count;
  }
  return true;
}

void GroupStore::UpdateHistory(std::string_view key, Entry& entry, AccessHistory history,
                               uint32_t access_time_seconds) {
  entry.header.history = history;
  entry.header.access_time_seconds = access_time_seconds;
  const bool is_written = rows_.PutRow(key, EncodeEntry(entry));
  CHECK(is_written);  // The row keeps its size.
}

void GroupStore::EraseEntry(std::string_view key, Entry entry) {
  rows_.EraseRow(key);
  CountChange(key, &entry.header, nullptr);
  DetachChunk(key, std::move(entry), /*has_lost_record=*/true);
}

ChunkViewList GroupStore::GetChunks(std::string_view key) const {
  ChunkViewList chunks;
  if (const std::optional<std::string_view> value = rows_.FindValue(key)) {
    const auto header = DecodeEntryHeader(*value);
    if (header.chunk_index) chunks.push_back(GetChunkView(header));
  }
  if (const auto found = unreferenced_chunks_.find(key); found != unreferenced_chunks_.end()) {
    for (const auto& [number, chunk] : found->second) chunks.push_back(chunk.view);
  }
  return chunks;
}

bool GroupStore::AddChunk(std::string_view key, const Version& version, ChunkId id,
                          const ChunkBuffer& buffer) {
  const ChunkView view{version, id, GetTotalSize(buffer.segments)};
  ChunkAllocation allocation = pool_.RetainBuffer(buffer);
  std::optional<Entry> entry = FindEntry(key);
  if (!entry || !IsNamedBy(view, entry->header)) {
    AddUnreferencedChunk(key, {view, std::move(allocation)});
    return true;
  }
  const EntryHeader previous = entry->header;
  entry->header.chunk_index = id.index;
  entry->chunk = std::move(allocation);
  if (WriteEntry(key, &previous, *entry)) return true;
  pool_.FreeChunk(entry->chunk);
  return false;
}

std::shared_ptr<const ChunkBuffer> GroupStore::PinChunk(std::string_view key, ChunkId id) const {
  if (const std::optional<Entry> entry = FindRow(key); HoldsChunk(entry, id)) {
    return pool_.PinChunk(entry->chunk);
  }
  const UnreferencedChunk* chunk = FindUnreferencedChunk(key, id.stripe_id);
  if (chunk == nullptr || chunk->view.id != id) return nullptr;
  return pool_.PinChunk(chunk->allocation);
}

void GroupStore::FreeChunk(std::string_view key, ChunkId id) {
  if (std::optional<Entry> entry = FindRow(key); HoldsChunk(entry, id)) {
    RemoveChunkFromRow(key, *std::move(entry));
  }
  const UnreferencedChunk* chunk = FindUnreferencedChunk(key, id.stripe_id);
  if (chunk == nullptr || chunk->view.id != id) return;
  pool_.FreeChunk(chunk->allocation);
  RemoveUnreferencedChunk(key, *chunk);
}

ChunkViewList GroupStore::MarkSuperseded(std::string_view key, const Version& version) {
  // The notice can overtake its commit.
  if (std::optional<Entry> entry = FindRow(key);
      entry && entry->header.chunk_index && entry->header.version < version) {
    RemoveChunkFromRow(key, *std::move(entry));
  }
  ChunkViewList marked;
  const auto found = unreferenced_chunks_.find(key);
  if (found == unreferenced_chunks_.end()) return marked;
  for (auto& [number, chunk] : found->second) {
    if (chunk.view.version < version && !chunk.is_superseded) {
      CountUnreferencedChunk(chunk, false);
      chunk.is_superseded = true;
      chunk.has_lost_record = false;
      CountUnreferencedChunk(chunk, true);
      marked.push_back(chunk.view);
    }
  }
  return marked;
}

void GroupStore::LimitSupersededChunks(std::string_view key, size_t max_count) {
  const auto found = unreferenced_chunks_.find(key);
  if (found == unreferenced_chunks_.end()) return;
  std::vector<ChunkId> ids;
  for (const auto& [number, chunk] : found->second) {
    if (found->second.size() - ids.size() <= max_count) break;
    if (chunk.is_superseded) ids.push_back(chunk.view.id);
  }
  for (const ChunkId id : ids) FreeChunk(key, id);
}

void GroupStore::VisitEntries(std::string_view start_after,
                              absl::FunctionRef<bool(const EntryView&)> visit) const {
  auto unreferenced = unreferenced_chunks_.upper_bound(start_after);
  const auto end = unreferenced_chunks_.end();
  bool should_continue = true;
  const auto visit_key = [&](std::string_view key, const EntryHeader& header) {
    ChunkViewList chunks;
    if (header.chunk_index) chunks.push_back(GetChunkView(header));
    if (unreferenced != end && unreferenced->first == key) {
      for (const auto& [number, chunk] : unreferenced->second) chunks.push_back(chunk.view);
      ++unreferenced;
    }
    should_continue = HasRecord(header)
                          ? visit({key, header.kind, header.version, header.stripe, chunks})
                          : visit({.key = key, .chunks = chunks});
  };
  rows_.VisitRows(start_after, [&](std::string_view key, std::string_view row) {
    while (should_continue && unreferenced != end && unreferenced->first < key) {
      visit_key(unreferenced->first, {});
    }
    if (should_continue) visit_key(key, DecodeEntryHeader(row));
    return should_continue;
  });
  while (should_continue && unreferenced != end) visit_key(unreferenced->first, {});
}

void GroupStore::VisitChangedEntries(std::string_view start_after, const Version& version,
                                     absl::FunctionRef<bool(const EntryView&)> visit) const {
  if (rows_.size() == 0 || HasRowsWithoutRecord()) return VisitEntries(start_after, visit);
  bool should_continue = true;
  auto unreferenced = unreferenced_chunks_.upper_bound(start_after);
  for (size_t index = ranges_.FindRangeAfter(start_after);
       should_continue && index < ranges_.size(); ++index) {
    const RangeSummary& range = ranges_[index];
    const auto is_in_range = [&](std::string_view key) {
      return index + 1 == ranges_.size() || key <= ranges_[index + 1].start_after;
    };
    const auto has_unreferenced_chunk = [&] {
      return unreferenced != unreferenced_chunks_.end() && is_in_range(unreferenced->first);
    };
    if (range.highest_version <= version && range.tombstone_count == 0 && !has_unreferenced_chunk())
      continue;
    VisitEntries(std::max<std::string_view>(start_after, range.start_after),
                 [&](const EntryView& entry) {
                   if (!is_in_range(entry.key)) return false;
                   should_continue = visit(entry);
                   return should_continue;
                 });
    while (should_continue && has_unreferenced_chunk()) ++unreferenced;
  }
}

bool GroupStore::VisitEntry(std::string_view key,
                            absl::FunctionRef<bool(const EntryView&)> visit) const {
  const EntryHeader header = FindEntry(key).value_or(Entry()).header;
  return visit({key, header.kind, header.version, header.stripe, GetChunks(key)});
}

void GroupStore::VisitRecords(size_t range_index,
                              absl::FunctionRef<void(const RecordView&)> visit) const {
  ranges_.VisitRows(range_index, [&](std::string_view key, std::string_view row) {
    const RecordView record{key, DecodeEntryHeader(row), row};
    if (HasRecord(record.header)) visit(record);
  });
}

void GroupStore::VisitRecords(size_t range_index, std::string_view start_after,
                              absl::FunctionRef<bool(const RecordView&)> visit) const {
  const bool is_last = range_index + 1 == ranges_.size();
  rows_.VisitRows(std::max<std::string_view>(start_after, ranges_[range_index].start_after),
                  [&](std::string_view key, std::string_view row) {
                    if (!is_last && key > ranges_[range_index + 1].start_after) return false;
                    const RecordView record{key, DecodeEntryHeader(row), row};
                    return !HasRecord(record.header) || visit(record);
                  });
}

std::optional<std::vector<std::string>> GroupStore::ListMisplacedKeys(SlotNumber slot) {
  constexpr size_t kMaxKeyCount = 128;
  if (std::exchange(slot_, slot) != slot) {
    for (size_t index = 0; index < ranges_.size(); ++index) ranges_.MarkMisplaced(index, true);
  }
  std::vector<std::string> keys;
  WorkBudget budget;
  for (size_t index = 0; index < ranges_.size(); ++index) {
    if (!ranges_[index].may_have_misplaced_chunk) continue;
    if (budget.IsExhausted() || keys.size() > kMaxKeyCount) return {};
    budget.AddCost(kRowVisitCost, ranges_[index].row_count);
    const size_t previous_count = keys.size();
    VisitRecords(index, [&](const RecordView& record) {
      if (IsMisplaced(record.key, record.header)) keys.emplace_back(record.key);
    });
    ranges_.MarkMisplaced(index, keys.size() > previous_count);
  }
  return keys;
}

void GroupStore::DiscardRecords() {
  // The count must not wrap around to that of a discarded record.
  while (static_cast<uint8_t>(discard_count_ + 1) == removed_discard_count_) {
    WorkBudget budget;
    RemoveDiscardedRecords(budget);
  }
  SetVersions({}, discard_count_ + 1);
  last_removed_key_.clear();
  summary_ = {.objects = {.evicted_object_count = summary_.objects.evicted_object_count},
              .chunk_count = summary_.chunk_count,
              .chunk_bytes = summary_.chunk_bytes,
              .unreferenced_chunk_count = summary_.chunk_count,
              .unreferenced_chunk_bytes = summary_.chunk_bytes,
              .modification_count = ++totals_.modification_count};
}

bool GroupStore::RemoveDiscardedRecords(WorkBudget& budget) {
  while (removed_discard_count_ != discard_count_) {
    if (budget.IsExhausted()) return false;
    budget.AddCost(kRowWriteCost);
    last_removed_key_ = FindNextKey(last_removed_key_);
    if (last_removed_key_.empty()) break;
    Entry entry = *FindRow(last_removed_key_);
    const EntryHeader previous = entry.header;
    if (HasRecord(previous)) continue;
    if (previous.chunk_index) {
      // A shorter row would leave a hole whose description takes as much memory as it saves.
      entry.header.kind = RecordKind::kNoRecord;
      const bool is_written = WriteEntry(last_removed_key_, &previous, entry);
      CHECK(is_written);
    } else {
      EraseEntry(last_removed_key_, std::move(entry));
    }
  }
  removed_discard_count_ = discard_count_;
  return true;
}

bool GroupStore::FreeContents(WorkBudget& budget) {
  while (!budget.IsExhausted()) {
    if (!unreferenced_chunks_.empty()) {
      const std::string key = unreferenced_chunks_.begin()->first;
      const UnreferencedChunk& chunk =
          std::prev(unreferenced_chunks_.begin()->second.end())->second;
      budget.AddCost(GetChunkReleaseCost(chunk.view.size_bytes));
      pool_.FreeChunk(chunk.allocation);
      RemoveUnreferencedChunk(key, chunk);
    } else if (rows_.size() > 0) {
      budget.AddCost(kRowWriteCost);
      // The last range is the cheapest to remove.
      const std::string key = FindNextKey(ranges_[ranges_.size() - 1].start_after);
      EraseEntry(key, *FindRow(key));
    } else {
      return true;
    }
  }
  return false;
}

bool GroupStore::RelocateRange(size_t range_index, WorkBudget& budget) {
  std::vector<std::string> row_keys;
  std::vector<std::string> chunk_keys;
  ranges_.VisitRows(range_index, [&](std::string_view key, std::string_view row) {
    if (pool_.NeedsRelocation(AsBytes(row))) row_keys.emplace_back(key);
    if (pool_.NeedsRelocation(DecodeChunkExtents(row))) chunk_keys.emplace_back(key);
  });
  // The last moves of a compaction each release a region.
  auto add_move_cost = [&, previous = pool_.GetUsage()]() mutable {
    const MemoryUsage usage = pool_.GetUsage();
    budget.AddCost(kByteCopyCost, usage.relocated_bytes - previous.relocated_bytes);
    budget.AddCost(
        GetChunkReleaseCost(SubtractSaturating(previous.committed_bytes, usage.committed_bytes)));
    previous = usage;
  };
  for (const std::string& key : chunk_keys) {
    Entry entry = *FindRow(key);
    const auto store_location = [&](const ChunkAllocation& target) {
      entry.chunk = target;
      return rows_.PutRow(key, EncodeEntry(entry));
    };
    while (pool_.RelocateChunk(ChunkAllocation(entry.chunk), store_location)) {
      add_move_cost();
      if (budget.IsExhausted()) return false;
    }
    budget.AddCost(kRowWriteCost);
  }
  for (const std::string& key : row_keys) {
    const bool has_moved = rows_.RelocateRow(key);
    add_move_cost();
    // The next step starts the range again, so only a move may end this one.
    if (has_moved && budget.IsExhausted()) return false;
  }
  return true;
}

bool GroupStore::IsMisplaced(std::string_view key, const EntryHeader& header) const {
  if (header.kind != RecordKind::kValue) return false;
  if (!slot_) return true;
  // A stripe from before the zones were enabled may exceed their limit even in position.
  if (slot_->zones.IsEnabled() &&
      std::cmp_greater(header.stripe.GetChunkCount(),
                       CountMaxChunks(slot_->zones, MakeSlotMask(slot_->slot_count)))) {
    return true;
  }
  const auto position = static_cast<uint8_t>(GetPermutedPosition(key, *slot_));
  return header.chunk_index ? header.chunk_index != position
                            : position < header.stripe.GetChunkCount();
}

std::optional<Entry> GroupStore::FindRow(std::string_view key) const {
  const std::optional<std::string_view> value = rows_.FindValue(key);
  if (!value) return {};
  return DecodeEntry(*value);
}

std::string GroupStore::FindNextKey(std::string_view start_after) const {
  std::string next_key;
  rows_.VisitRows(start_after, [&](std::string_view key, std::string_view) {
    next_key = key;
    return false;
  });
  return next_key;
}

bool GroupStore::WriteEntry(std::string_view key, const EntryHeader* previous, const Entry& entry) {
  if (!rows_.PutRow(key, EncodeEntry(entry))) return false;
  CountChange(key, previous, &entry.header);
  return true;
}

void GroupStore::CountChange(std::string_view key, const EntryHeader* previous,
                             const EntryHeader* current) {
  if (previous != nullptr) CountRow(key, *previous, false);
  if (current != nullptr) CountRow(key, *current, true);
  if (previous == nullptr) totals_.directory_filter.AddKey(key);
  summary_.modification_count = ++totals_.modification_count;
  ranges_.RecordChange(key, previous, current, current != nullptr && IsMisplaced(key, *current));
}

void GroupStore::CountRow(std::string_view key, const EntryHeader& header, bool is_added) {
  const Stripe& stripe = header.stripe;
  if (header.chunk_index) CountChunk(stripe.GetChunkSize(), HasRecord(header), is_added);
  if (header.kind != RecordKind::kNoRecord) CountRecord(totals_, key, header, is_added);
  if (!HasRecord(header)) return;
  if (header.kind == RecordKind::kValue) {
    AdjustCount(summary_.objects.object_count, 1, is_added);
    AdjustCount(summary_.objects.logical_bytes,
                header.uncompressed_bytes != 0 ? header.uncompressed_bytes : stripe.size_bytes,
                is_added);
    AdjustCount(summary_.objects.stored_bytes, stripe.size_bytes, is_added);
    AdjustCount(summary_.objects.coded_bytes, stripe.GetChunkSize() * stripe.GetChunkCount(),
                is_added);
  } else {
    AdjustCount(summary_.tombstone_count, 1, is_added);
  }
  const std::string version = Serialize(header.version);
  summary_.record_digest ^=
      XXH3_64bits_withSeed(version.data(), version.size(), XXH3_64bits(key.data(), key.size()));
}

void GroupStore::CountChunk(uint64_t size_bytes, bool is_referenced, bool is_added) {
  AdjustCount(summary_.chunk_count, 1, is_added);
  AdjustCount(summary_.chunk_bytes, size_bytes, is_added);
  AdjustCount(totals_.chunk_bytes, size_bytes, is_added);
  if (is_referenced) return;
  AdjustCount(summary_.unreferenced_chunk_count, 1, is_added);
  AdjustCount(summary_.unreferenced_chunk_bytes, size_bytes, is_added);
}

void GroupStore::CountUnreferencedChunk(const UnreferencedChunk& chunk, bool is_added) {
  const uint64_t size_bytes = chunk.view.size_bytes;
  CountChunk(size_bytes, /*is_referenced=*/false, is_added);
  if (chunk.is_superseded) {
    AdjustCount(totals_.superseded_chunk_bytes, size_bytes, is_added);
  } else if (!chunk.has_lost_record) {
    AdjustCount(totals_.pending_chunk_bytes, size_bytes, is_added);
  }
  summary_.modification_count = ++totals_.modification_count;
}

void GroupStore::RemoveChunkFromRow(std::string_view key, Entry entry) {
  if (!HasRecord(entry.header)) return EraseEntry(key, std::move(entry));
  Entry remainder{entry.header, entry.extension};
  remainder.header.chunk_index.reset();
  const bool is_written = WriteEntry(key, &entry.header, remainder);
  CHECK(is_written);  // The row shrinks.
  DetachChunk(key, std::move(entry));
}

void GroupStore::DetachChunk(std::string_view key, Entry entry, bool has_lost_record) {
  if (entry.header.chunk_index) {
    AddUnreferencedChunk(key,
                         {GetChunkView(entry.header), std::move(entry.chunk), has_lost_record});
  }
}

void GroupStore::AddUnreferencedChunk(std::string_view key, UnreferencedChunk chunk) {
  CountUnreferencedChunk(chunk, true);
  auto& chunks = unreferenced_chunks_.try_emplace(std::string(key)).first->second;
  chunks.try_emplace(chunks.empty() ? 0 : std::prev(chunks.end())->first + 1, std::move(chunk));
}

const GroupStore::UnreferencedChunk* GroupStore::FindUnreferencedChunk(std::string_view key,
                                                                       StripeId stripe_id) const {
  const auto found = unreferenced_chunks_.find(key);
  if (found == unreferenced_chunks_.end()) return nullptr;
  for (const auto& [number, chunk] : found->second) {
    if (chunk.view.id.stripe_id == stripe_id) return &chunk;
  }
  return nullptr;
}

void GroupStore::RemoveUnreferencedChunk(std::string_view key, const UnreferencedChunk& chunk) {
  CountUnreferencedChunk(chunk, false);
  const auto found = unreferenced_chunks_.find(key);
  auto& chunks = found->second;
  chunks.erase(std::find_if(chunks.begin(), chunks.end(),
                            [&](const auto& entry) { return &entry.second == &chunk; }));
  if (chunks.empty()) unreferenced_chunks_.erase(found);
}

}  // namespace stripecache
