// The records and chunks that a node stores for one group.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "node/store/entry.h"
#include "node/store/range_index.h"
#include "node/store/store_totals.h"
#include "node/store/work_budget.h"
#include "placement/key_placement.h"
#include "protocol/record.h"
#include "protocol/storage_messages.h"
#include "storage/crash_safe_map.h"
#include "storage/memory_pool.h"
#include "storage/row_table.h"

namespace stripecache {

class InventoryWriter;

struct GroupVersions {
  Version clock;
  Version fence;
  Version floor;

  STRIPECACHE_FIELDS(clock, fence, floor)
  bool operator==(const GroupVersions&) const = default;
};

// Covers everything on which a member's votes in a group depend.
struct GroupChecksums {
  StateChecksum rows;
  StateChecksum versions;  // Includes the count that tells which rows have a record.

  STRIPECACHE_FIELDS(rows, versions)
};

// Maintained incrementally, so reading it is free.
struct GroupSummary {
  ObjectTotals objects;
  uint64_t tombstone_count = 0;
  uint64_t chunk_count = 0;
  uint64_t chunk_bytes = 0;
  // Pending and superseded chunks: those that this node's record of their key does not name.
  uint64_t unreferenced_chunk_count = 0;
  uint64_t unreferenced_chunk_bytes = 0;
  // Equal on two members if they store the same keys at the same versions.
  uint64_t record_digest = 0;
  // Changes whenever a record or the set of chunks does.
  uint64_t modification_count = 0;
};

struct ChunkView {
  Version version;
  ChunkId id;
  uint64_t size_bytes = 0;
};

using ChunkViewList = absl::InlinedVector<ChunkView, 4>;

struct EntryView {
  std::string_view key;
  RecordKind kind = RecordKind::kNoRecord;  // kNoRecord if the key has only pending chunks.
  Version version;
  Stripe stripe;
  std::span<const ChunkView> chunks;
};

// Valid until the store changes.
struct RecordView {
  std::string_view key;
  EntryHeader header;
  std::string_view row;  // For DecodeEntry.
};

using RangeFilter = absl::FunctionRef<bool(const RangeSummary&)>;

// A record and the chunk that it names share one row, which the chunk keeps if the record is
// discarded. Other chunks are transient, and are listed on the heap. This class applies no rule of
// the protocol.
class GroupStore {
 public:
  GroupStore(MemoryPool& pool, StoreTotals& totals) : pool_(pool), totals_(totals), rows_(pool) {}

  const GroupSummary& GetSummary() const { return summary_; }
  const RangeIndex& GetRanges() const { return ranges_; }
  void RefreshRange(size_t range_index) { ranges_.RefreshRange(range_index); }
  // Aborts the process after a bit error in them, as RowTable does for a row.
  const GroupVersions& GetVersions() const;
  void RaiseVersions(const GroupVersions& versions);
  GroupChecksums GetChecksums() const { return {rows_.GetChecksum(), versions_checksum_}; }
  // Reads every row. Does not allocate.
  bool MatchesChecksums() const;

  // Returns nothing if the key has no record.
  std::optional<Entry> FindEntry(std::string_view key) const;
  // Replaces `previous`, the result of FindEntry. Its chunk becomes unreferenced, and a pending
  // chunk of header.stripe referenced. Returns false, without effect, if memory is exhausted.
  [[nodiscard]] bool ReplaceEntry(std::string_view key, std::optional<Entry> previous,
                                  const EntryHeader& header, std::string extension);
  // Updates `entry`, the result of FindEntry.
  void UpdateHistory(std::string_view key, Entry& entry, AccessHistory history,
                     uint32_t access_time_seconds);
  // The entry's chunk becomes unreferenced.
  void EraseEntry(std::string_view key, Entry entry);

  ChunkViewList GetChunks(std::string_view key) const;
  // Requires that no chunk of the stripe is stored. Returns false if memory is exhausted.
  [[nodiscard]] bool AddChunk(std::string_view key, const Version& version, ChunkId id,
                              const ChunkBuffer& buffer);
  std::shared_ptr<const ChunkBuffer> PinChunk(std::string_view key, ChunkId id) const;
  void FreeChunk(std::string_view key, ChunkId id);
  // Returns the chunks below `version` that no earlier call returned.
  ChunkViewList MarkSuperseded(std::string_view key, const Version& version);
  // Frees the key's oldest superseded chunks while it has more than `max_count` unreferenced ones.
  void LimitSupersededChunks(std::string_view key, size_t max_count);

  // Visits the keys above `start_after` in order while `visit` returns true. `visit` must not
  // change the group.
  void VisitEntries(std::string_view start_after,
                    absl::FunctionRef<bool(const EntryView&)> visit) const;
  // The same, but may skip each key that has a value up to `version` and no unreferenced chunk.
  void VisitChangedEntries(std::string_view start_after, const Version& version,
                           absl::FunctionRef<bool(const EntryView&)> visit) const;
  // Returns the result of `visit`.
  bool VisitEntry(std::string_view key, absl::FunctionRef<bool(const EntryView&)> visit) const;
  void VisitRecords(size_t range_index, absl::FunctionRef<void(const RecordView&)> visit) const;
  // The same for the keys of the range above `start_after`, while `visit` returns true.
  void VisitRecords(size_t range_index, std::string_view start_after,
                    absl::FunctionRef<bool(const RecordView&)> visit) const;

  // See ObjectStore::ListMisplacedKeys.
  std::optional<std::vector<std::string>> ListMisplacedKeys(SlotNumber slot);

  // Discards the records and the versions in constant time. The chunks become unreferenced.
  void DiscardRecords();

  // Each of these works until `budget` is exhausted, and returns whether it has finished.

  // Frees the rows that DiscardRecords has made unnecessary.
  bool RemoveDiscardedRecords(WorkBudget& budget);
  // Frees all rows and chunks.
  bool FreeContents(WorkBudget& budget);
  // Moves the rows and chunks of a range out of the regions that the pool is compacting.
  bool RelocateRange(size_t range_index, WorkBudget& budget);

  // See ObjectStore. AdoptInventory fails if `reader` is malformed, and counts what it skips.
  void WriteInventory(const InventoryWriter& writer) const;
  [[nodiscard]] bool AdoptInventory(ByteReader& reader, size_t& invalid_count);
  // See MemoryPool::RestoreRow.
  void RestoreRows() { rows_.RestoreRows(); }
  // See MemoryPool::DetectLostRegions.
  void FreeLostChunks();

 private:
  struct UnreferencedChunk {
    ChunkView view;
    ChunkAllocation allocation;
    bool has_lost_record = false;
    bool is_superseded = false;
  };

  static uint64_t ComputeChecksum(const GroupVersions& versions, uint8_t discard_count);
  bool MatchesVersionsChecksum() const;
  void SetVersions(const GroupVersions& versions, uint8_t discard_count);
  bool HasRecord(const EntryHeader& header) const {
    return header.kind != RecordKind::kNoRecord && header.discard_count == discard_count_;
  }
  bool HasRowsWithoutRecord() const {
    return rows_.size() > summary_.objects.object_count + summary_.tombstone_count;
  }
  // Returns true for every value while `slot_` is unknown.
  bool IsMisplaced(std::string_view key, const EntryHeader& header) const;
  bool AdoptRow(MutableByteSpan row);
  // Unlike FindEntry, also returns a row whose record was discarded.
  std::optional<Entry> FindRow(std::string_view key) const;
  // Returns the first key above `start_after` that has a row, or an empty string.
  std::string FindNextKey(std::string_view start_after) const;
  [[nodiscard]] bool WriteEntry(std::string_view key, const EntryHeader* previous,
                                const Entry& entry);
  void CountChange(std::string_view key, const EntryHeader* previous, const EntryHeader* current);
  void CountRow(std::string_view key, const EntryHeader& header, bool is_added);
  void CountChunk(uint64_t size_bytes, bool is_referenced, bool is_added);
  void CountUnreferencedChunk(const UnreferencedChunk& chunk, bool is_added);
  // Both make the chunk of `entry` unreferenced: the first while its row exists, the second after.
  void RemoveChunkFromRow(std::string_view key, Entry entry);
  void DetachChunk(std::string_view key, Entry entry, bool has_lost_record = false);
  void AddUnreferencedChunk(std::string_view key, UnreferencedChunk chunk);
  const UnreferencedChunk* FindUnreferencedChunk(std::string_view key, StripeId stripe_id) const;
  // Removes the chunk from the list, without freeing its memory.
  void RemoveUnreferencedChunk(std::string_view key, const UnreferencedChunk& chunk);

  MemoryPool& pool_;
  StoreTotals& totals_;
  GroupVersions versions_;
  GroupSummary summary_;
  RowTable rows_;
  RangeIndex ranges_{rows_};
  std::optional<SlotNumber> slot_;  // Of the last ListMisplacedKeys.
  uint8_t discard_count_ = 0;
  StateChecksum versions_checksum_{ComputeChecksum(versions_, discard_count_)};
  // The `discard_count_` at which RemoveDiscardedRecords last finished, and its position since.
  uint8_t removed_discard_count_ = 0;
  std::string last_removed_key_;
  // The chunks of a key are numbered in the order of their arrival.
  CrashSafeMap<std::string, CrashSafeMap<uint64_t, UnreferencedChunk>> unreferenced_chunks_;
  // Set during ReplaceEntry, when a chunk of the key's row may also be in `unreferenced_chunks_`.
  CrashSafeValue<std::string_view> replaced_key_;
};

}  // namespace stripecache
