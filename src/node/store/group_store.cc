#include "node/store/group_store.h"

#include <xxhash.h>

#include <algorithm>
#include <tuple>
#include <utility>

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

}  // namespace

std::optional<Entry> GroupStore::FindEntry(std::string_view key) const {
  const std::optional<std::string_view> value = rows_.FindValue(key);
  if (!value) return {};
  return DecodeEntry(*value);
}

bool GroupStore::ReplaceEntry(std::string_view key, std::optional<Entry> previous,
                              const EntryHeader& header, std::string extension) {
  Entry entry{header, std::move(extension)};
  const UnreferencedChunk* pending = FindUnreferencedChunk(key, header.stripe.id);
  const bool has_chunk =
      pending != nullptr && !pending->is_superseded && IsNamedBy(pending->view, header);
  if (has_chunk) {
    entry.header.chunk_index = pending->view.id.index;
    entry.chunk = pending->allocation;
  }
  if (!WriteEntry(key, previous ? &previous->header : nullptr, entry)) return false;
  if (has_chunk) RemoveUnreferencedChunk(key, *pending);
  if (previous) {
    if (previous->header.kind == RecordKind::kValue && header.kind == RecordKind::kEvicted) {
      ++summary_.objects.evicted_object_count;
    }
    DetachChunk(key, *std::move(previous));
  }
  return true;
}

void GroupStore::UpdateHistory(std::string_view key, Entry& entry, AccessHistory history,
                               uint32_t access_time_seconds) {
  entry.header.observes_reads = true;
  entry.header.history = history;
  entry.header.access_time_seconds = access_time_seconds;
  // Fails only for a row that had no history, which then remains without one.
  std::ignore = rows_.PutRow(key, EncodeEntry(entry));
}

void GroupStore::EraseEntry(std::string_view key, Entry entry) {
  CountEntry(key, entry.header, false);
  rows_.EraseRow(key);
  DetachChunk(key, std::move(entry), /*has_lost_record=*/true);
}

ChunkViewList GroupStore::GetChunks(std::string_view key) const {
  ChunkViewList chunks;
  if (const std::optional<std::string_view> value = rows_.FindValue(key)) {
    const auto header = DecodeEntryHeader(*value);
    if (header.chunk_index) chunks.push_back(GetChunkView(header));
  }
  if (const auto found = unreferenced_chunks_.find(key); found != unreferenced_chunks_.end()) {
    for (const UnreferencedChunk& chunk : found->second) chunks.push_back(chunk.view);
  }
  return chunks;
}

bool GroupStore::AddChunk(std::string_view key, const Version& version, ChunkId id,
                          const ChunkBuffer& buffer) {
  const ChunkView view{version, id, GetTotalSize(buffer.segments)};
  ChunkAllocation allocation = shared_.pool->RetainBuffer(buffer);
  std::optional<Entry> entry = FindEntry(key);
  if (!entry || !IsNamedBy(view, entry->header)) {
    AddUnreferencedChunk(key, {view, std::move(allocation)});
    return true;
  }
  const EntryHeader previous = entry->header;
  entry->header.chunk_index = id.index;
  entry->chunk = std::move(allocation);
  if (WriteEntry(key, &previous, *entry)) return true;
  shared_.pool->FreeChunk(entry->chunk);
  return false;
}

std::shared_ptr<const ChunkBuffer> GroupStore::PinChunk(std::string_view key, ChunkId id) const {
  if (const std::optional<Entry> entry = FindEntry(key); HoldsChunk(entry, id)) {
    return shared_.pool->PinChunk(entry->chunk);
  }
  const UnreferencedChunk* chunk = FindUnreferencedChunk(key, id.stripe_id);
  if (chunk == nullptr || chunk->view.id != id) return nullptr;
  return shared_.pool->PinChunk(chunk->allocation);
}

void GroupStore::FreeChunk(std::string_view key, ChunkId id) {
  if (std::optional<Entry> entry = FindEntry(key); HoldsChunk(entry, id)) {
    RemoveChunkFromRow(key, *std::move(entry));
  }
  const UnreferencedChunk* chunk = FindUnreferencedChunk(key, id.stripe_id);
  if (chunk == nullptr || chunk->view.id != id) return;
  shared_.pool->FreeChunk(chunk->allocation);
  RemoveUnreferencedChunk(key, *chunk);
}

std::vector<ChunkId> GroupStore::MarkSuperseded(std::string_view key, const Version& version) {
  // The notice can overtake its commit.
  if (std::optional<Entry> entry = FindEntry(key);
      entry && entry->header.chunk_index && entry->header.version < version) {
    RemoveChunkFromRow(key, *std::move(entry));
  }
  std::vector<ChunkId> ids;
  const auto found = unreferenced_chunks_.find(key);
  if (found == unreferenced_chunks_.end()) return ids;
  for (UnreferencedChunk& chunk : found->second) {
    if (chunk.view.version < version && !chunk.is_superseded) {
      CountUnreferencedChunk(chunk, false);
      chunk.is_superseded = true;
      chunk.has_lost_record = false;
      CountUnreferencedChunk(chunk, true);
      ids.push_back(chunk.view.id);
    }
  }
  return ids;
}

void GroupStore::LimitSupersededChunks(std::string_view key, size_t max_count) {
  const auto found = unreferenced_chunks_.find(key);
  if (found == unreferenced_chunks_.end()) return;
  std::vector<ChunkId> ids;
  for (const UnreferencedChunk& chunk : found->second) {
    if (found->second.size() - ids.size() <= max_count) break;
    if (chunk.is_superseded) ids.push_back(chunk.view.id);
  }
  for (const ChunkId id : ids) FreeChunk(key, id);
}

void GroupStore::VisitHeaders(
    std::string_view start_after,
    absl::FunctionRef<bool(std::string_view, const EntryHeader&)> visit) const {
  rows_.VisitRows(start_after, [&](std::string_view key, std::string_view value) {
    return visit(key, DecodeEntryHeader(value));
  });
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
      for (const UnreferencedChunk& chunk : unreferenced->second) chunks.push_back(chunk.view);
      ++unreferenced;
    }
    should_continue = visit({key, header.kind, header.version, header.stripe, chunks});
  };
  VisitHeaders(start_after, [&](std::string_view key, const EntryHeader& header) {
    while (should_continue && unreferenced != end && unreferenced->first < key) {
      visit_key(unreferenced->first, {});
    }
    if (should_continue) visit_key(key, header);
    return should_continue;
  });
  while (should_continue && unreferenced != end) visit_key(unreferenced->first, {});
}

void GroupStore::EraseEntries(bool keep_chunks) {
  while (rows_.size() > 0) {
    std::string first_key;
    rows_.VisitRows({}, [&](std::string_view key, std::string_view) {
      first_key = key;
      return false;
    });
    EraseEntry(first_key, *FindEntry(first_key));
    if (!keep_chunks) FreeUnreferencedChunks();
  }
  if (!keep_chunks) FreeUnreferencedChunks();
}

std::optional<std::string> GroupStore::RelocateEntries(const std::string& start_after,
                                                       uint64_t& budget_bytes) {
  constexpr uint64_t kRowCostBytes = 2 * kKiB;  // Decoding a row takes as long as this copy.
  MemoryPool& pool = *shared_.pool;
  std::vector<std::string> keys;  // Those whose chunks must move.
  std::string last_key = start_after;
  rows_.VisitRows(start_after, [&](std::string_view key, std::string_view value) {
    uint64_t cost_bytes = kRowCostBytes;
    if (const auto entry = DecodeEntry(value); pool.NeedsRelocation(entry.chunk)) {
      keys.emplace_back(key);
      cost_bytes += entry.chunk.GetSize();
    }
    last_key = key;
    budget_bytes = SubtractSaturating(budget_bytes, cost_bytes);
    return budget_bytes > 0;
  });

  for (const std::string& key : keys) {
    Entry entry = *FindEntry(key);
    const ChunkAllocation source = entry.chunk;
    const bool has_moved = pool.RelocateChunk(source, [&](const ChunkAllocation& target) {
      entry.chunk = target;
      return rows_.PutRow(key, EncodeEntry(entry));
    });
    if (has_moved && pool.NeedsRelocation(entry.chunk)) return start_after;
  }
  rows_.RelocateRows(start_after, last_key);
  return budget_bytes > 0 ? std::nullopt : std::optional(last_key);
}

bool GroupStore::WriteEntry(std::string_view key, const EntryHeader* previous, const Entry& entry) {
  if (!rows_.PutRow(key, EncodeEntry(entry))) return false;
  if (previous != nullptr) CountEntry(key, *previous, false);
  CountEntry(key, entry.header, true);
  return true;
}

void GroupStore::CountEntry(std::string_view key, const EntryHeader& header, bool is_added) {
  if (header.kind == RecordKind::kValue) {
    const Stripe& stripe = header.stripe;
    AdjustCount(summary_.objects.object_count, 1, is_added);
    AdjustCount(summary_.objects.logical_bytes, stripe.size_bytes, is_added);
    AdjustCount(summary_.objects.coded_bytes, stripe.GetChunkSize() * stripe.GetChunkCount(),
                is_added);
  } else {
    AdjustCount(summary_.tombstone_count, 1, is_added);
  }
  if (header.chunk_index) {
    AdjustCount(summary_.chunk_count, 1, is_added);
    AdjustCount(summary_.chunk_bytes, header.stripe.GetChunkSize(), is_added);
  }
  const std::string version = Serialize(header.version);
  summary_.record_digest ^=
      XXH3_64bits_withSeed(version.data(), version.size(), XXH3_64bits(key.data(), key.size()));
  summary_.modification_count = ++shared_.modification_count;
  shared_.on_entry_change(key, header, is_added);
}

void GroupStore::CountUnreferencedChunk(const UnreferencedChunk& chunk, bool is_added) {
  const uint64_t size_bytes = chunk.view.size_bytes;
  AdjustCount(summary_.chunk_count, 1, is_added);
  AdjustCount(summary_.chunk_bytes, size_bytes, is_added);
  AdjustCount(summary_.unreferenced_chunk_count, 1, is_added);
  AdjustCount(shared_.unreferenced_chunk_bytes, size_bytes, is_added);
  if (chunk.has_lost_record) AdjustCount(shared_.source_chunk_bytes, size_bytes, is_added);
  if (chunk.is_superseded) AdjustCount(shared_.superseded_chunk_bytes, size_bytes, is_added);
  summary_.modification_count = ++shared_.modification_count;
}

void GroupStore::RemoveChunkFromRow(std::string_view key, Entry entry) {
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
  unreferenced_chunks_[std::string(key)].push_back(std::move(chunk));
}

const GroupStore::UnreferencedChunk* GroupStore::FindUnreferencedChunk(std::string_view key,
                                                                       StripeId stripe_id) const {
  const auto found = unreferenced_chunks_.find(key);
  if (found == unreferenced_chunks_.end()) return nullptr;
  for (const UnreferencedChunk& chunk : found->second) {
    if (chunk.view.id.stripe_id == stripe_id) return &chunk;
  }
  return nullptr;
}

void GroupStore::RemoveUnreferencedChunk(std::string_view key, const UnreferencedChunk& chunk) {
  CountUnreferencedChunk(chunk, false);
  const auto found = unreferenced_chunks_.find(key);
  std::vector<UnreferencedChunk>& chunks = found->second;
  chunks.erase(chunks.begin() + (&chunk - chunks.data()));
  if (chunks.empty()) unreferenced_chunks_.erase(found);
}

void GroupStore::FreeUnreferencedChunks() {
  for (const auto& [key, chunks] : std::exchange(unreferenced_chunks_, {})) {
    for (const UnreferencedChunk& chunk : chunks) {
      CountUnreferencedChunk(chunk, false);
      shared_.pool->FreeChunk(chunk.allocation);
    }
  }
}

}  // namespace stripecache
