// The methods that list where a store's rows and chunks are, and that rebuild a store from the
// list.

#include "node/store/inventory_writer.h"
#include "node/store/object_store.h"
#include "protocol/record_checksum.h"

namespace stripecache {
namespace {

bool HasSize(const ChunkAllocation& chunk, uint64_t size_bytes) {
  return chunk.GetSize() == size_bytes && chunk.block_checksums.size() == GetBlockCount(size_bytes);
}

bool IsValidEntry(std::string_view key, const Entry& entry) {
  const EntryHeader& header = entry.header;
  return header.kind <= RecordKind::kNoRecord &&
         (header.kind == RecordKind::kNoRecord ||
          MatchesWriterChecksum(
              key, {header.version, header.kind, header.stripe, {}, entry.extension})) &&
         (!header.HasStripe() || ValidateStripe(header.stripe).IsOk()) &&
         (!header.chunk_index || HasSize(entry.chunk, header.stripe.GetChunkSize()));
}

}  // namespace

void GroupStore::WriteInventory(const InventoryWriter& writer) const {
  for (const Version& version : {versions_.clock, versions_.fence, versions_.floor}) {
    writer.WriteVersion(version);
  }
  writer.WriteValues(discard_count_, removed_discard_count_, summary_.objects.evicted_object_count);
  const std::string_view replaced_key = replaced_key_.GetValue();
  EntryHeader replaced_header;
  rows_.VisitRowBytes([&](MutableByteSpan row) {
    writer.WriteValues(true, std::bit_cast<uint64_t>(pool_.GetRowExtent(row)));
    if (replaced_key.empty()) return;
    if (const auto [key, value] = RowTable::ParseRow(row); key == replaced_key)
      replaced_header = DecodeEntryHeader(value);
  });
  writer.WriteValues(false);
  unreferenced_chunks_.VisitEntries([&](const std::string& key, const auto& chunks) {
    chunks.VisitEntries([&](uint64_t /*number*/, const UnreferencedChunk& chunk) {
      const bool is_in_row = key == replaced_key && replaced_header.chunk_index &&
                             replaced_header.stripe.id == chunk.view.id.stripe_id;
      if (chunk.is_superseded || is_in_row) return;
      writer.WriteValues(true);
      writer.WriteList(key);
      writer.WriteVersion(chunk.view.version);
      writer.WriteValues(chunk.view.id.stripe_id, chunk.view.id.index, chunk.view.size_bytes,
                         chunk.has_lost_record);
      writer.WriteList(chunk.allocation.extents);
      writer.WriteList(chunk.allocation.block_checksums);
    });
  });
  writer.WriteValues(false);
}

bool GroupStore::AdoptInventory(ByteReader& reader, size_t& invalid_count) {
  const bool is_valid = reader.ReadFields(versions_, discard_count_, removed_discard_count_,
                                          summary_.objects.evicted_object_count);
  versions_checksum_ = StateChecksum(ComputeChecksum(versions_, discard_count_));
  totals_.max_floor = std::max(totals_.max_floor, versions_.floor);
  if (!is_valid) return false;
  for (std::optional<Extent> extent(std::in_place); extent;) {
    std::vector<Extent> extents;
    while (extent && extents.size() < PreviousMemory::kMaxRangeCount) {
      if (!reader.ReadFields(extent)) return false;
      if (extent) extents.push_back(*extent);
    }
    invalid_count += extents.size();
    for (const MutableByteSpan row : pool_.ClaimRows(std::move(extents))) {
      invalid_count -= AdoptRow(row);
    }
  }
  for (std::optional<std::string> key; reader.ReadFields(key);) {
    if (!key) return true;
    UnreferencedChunk chunk;
    std::vector<Extent> extents;
    if (!reader.ReadFields(chunk.view.version, chunk.view.id, chunk.view.size_bytes,
                           chunk.has_lost_record, extents, chunk.allocation.block_checksums)) {
      break;
    }
    chunk.allocation.extents.assign(extents.begin(), extents.end());
    if (ValidateKey(*key).IsOk() && chunk.view.id.index < kMaxChunkCount &&
        HasSize(chunk.allocation, chunk.view.size_bytes) && pool_.ClaimChunk(chunk.allocation)) {
      AddUnreferencedChunk(*key, std::move(chunk));
    } else {
      ++invalid_count;
    }
  }
  return false;
}

bool GroupStore::AdoptRow(MutableByteSpan row) {
  const auto [key, value] = RowTable::ParseRow(row);
  const std::optional<Entry> entry = ParseEntry(value);
  // A corrupt count must not become the group's at a later discard, which would revive the record.
  const auto is_past_count = [this](uint8_t count) {
    return static_cast<uint8_t>(discard_count_ - count) <=
           static_cast<uint8_t>(discard_count_ - removed_discard_count_);
  };
  if (!ValidateKey(key).IsOk() || !entry || !IsValidEntry(key, *entry) ||
      (entry->header.kind != RecordKind::kNoRecord &&
       !is_past_count(entry->header.discard_count)) ||
      !rows_.AdoptRow(row)) {
    pool_.ResizeRow(row, 0);
    return false;
  }
  if (!pool_.ClaimChunk(entry->chunk)) {
    rows_.EraseRow(key);
    return false;
  }
  CountChange(key, nullptr, &entry->header);
  return true;
}

void GroupStore::FreeLostChunks() {
  std::vector<std::pair<std::string, ChunkId>> lost_chunks;
  rows_.VisitRows("", [&](std::string_view key, std::string_view row) {
    if (pool_.IsLost(DecodeChunkExtents(row))) {
      const EntryHeader header = DecodeEntryHeader(row);
      lost_chunks.emplace_back(key, ChunkId{header.stripe.id, *header.chunk_index});
    }
    return true;
  });
  for (const auto& [key, chunks] : unreferenced_chunks_) {
    for (const auto& [number, chunk] : chunks) {
      if (pool_.IsLost(chunk.allocation)) lost_chunks.emplace_back(key, chunk.view.id);
    }
  }
  for (const auto& [key, id] : lost_chunks) FreeChunk(key, id);
}

void InventoryWriter::WriteRegions(const MemoryPool& pool) const {
  for (const Arena* arena : pool.GetArenas()) {
    const ArenaLayout layout = arena->GetLayout();
    WriteValues(layout.base_address, static_cast<uint32_t>(layout.region_count));
    for (uint64_t index = 0; index < layout.region_count; ++index) {
      WriteValues(arena->GetState({index * layout.region_bytes, 0}));
    }
  }
}

void ObjectStore::WriteInventory(const InventoryWriter& writer) const {
  for (const Arena* arena : pool_->GetArenas()) {
    const ArenaLayout layout = arena->GetLayout();
    writer.WriteValues(layout.base_address, layout.region_bytes, layout.region_count);
  }
  writer.WriteValues(chunks_.GetTurnovers(), chunks_.GetSentBytes(), totals_.modification_count);
  groups_.VisitGroups([&](GroupIndex group, const GroupStore& store) {
    writer.WriteValues(true, group);
    store.WriteInventory(writer);
  });
  writer.WriteValues(false);
  losses_.WriteInventory(writer);
}

bool ObjectStore::MatchesChecksums(const VoterChecksums& expected) const {
  const GroupStore* store = groups_.FindGroup(expected.group);
  if (store == nullptr || !expected.checksums) return store == nullptr && !expected.checksums;
  const GroupChecksums actual = store->GetChecksums();
  return expected.checksums->rows.Matches(actual.rows) &&
         expected.checksums->versions.Matches(actual.versions);
}

bool ObjectStore::AdoptInventory(ByteReader& reader, std::span<const RegionSource> sources) {
  PoolLayout layout;
  size_t invalid_count = 0;
  double turnovers = 0;
  uint64_t sent_bytes = 0;
  bool is_valid = reader.ReadFields(layout, turnovers, sent_bytes, totals_.modification_count) &&
                  pool_->StartAdoption(layout, sources);
  chunks_.RestoreCounters(turnovers, sent_bytes);
  for (std::optional<GroupIndex> group; is_valid;) {
    is_valid = reader.ReadFields(group);
    if (!is_valid || !group) break;
    const size_t previous_invalid_count = invalid_count;
    is_valid = groups_.FindGroup(*group) == nullptr &&
               groups_.GetOrCreateGroup(*group).AdoptInventory(reader, invalid_count);
    if (invalid_count > previous_invalid_count) chunks_.RecordChunkLoss(*group);
    memory_.GetCompactor().ScheduleRecordRemoval(*group);
  }
  is_valid = is_valid && losses_.AdoptInventory(reader);
  pool_->FinishAdoption();
  return is_valid && invalid_count == 0 && !pool_->DetectLostRegions();
}

}  // namespace stripecache
