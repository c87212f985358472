// The records and chunks that a node stores for one group.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "node/store/entry.h"
#include "protocol/record.h"
#include "protocol/storage_messages.h"
#include "storage/memory_pool.h"
#include "storage/row_table.h"

namespace stripecache {

// Maintained incrementally, so reading it is free.
struct GroupSummary {
  ObjectTotals objects;
  uint64_t tombstone_count = 0;
  uint64_t chunk_count = 0;
  uint64_t chunk_bytes = 0;
  // Pending and superseded chunks: those that this node's record of their key does not name.
  uint64_t unreferenced_chunk_count = 0;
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

inline void AdjustCount(uint64_t& count, uint64_t amount, bool is_added) {
  count = is_added ? count + amount : count - amount;
}

// What the groups of a node share.
struct SharedStorage {
  std::shared_ptr<MemoryPool> pool;
  // Called with is_added = false before an entry is replaced or removed, and with true afterwards.
  std::function<void(std::string_view key, const EntryHeader&, bool is_added)> on_entry_change;
  uint64_t unreferenced_chunk_bytes = 0;
  uint64_t superseded_chunk_bytes = 0;  // Those of them that MarkSuperseded has returned.
  uint64_t source_chunk_bytes = 0;      // Those that are not superseded, but lost their record.
  uint64_t modification_count = 0;
};

// A record and the chunk that it names share one row. Other chunks are transient, and are listed on
// the heap. This class applies no rule of the protocol.
class GroupStore {
 public:
  explicit GroupStore(SharedStorage& shared) : shared_(shared), rows_(*shared.pool) {}

  const GroupSummary& GetSummary() const { return summary_; }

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
  std::vector<ChunkId> MarkSuperseded(std::string_view key, const Version& version);
  // Frees the key's oldest superseded chunks while it has more than `max_count` unreferenced ones.
  void LimitSupersededChunks(std::string_view key, size_t max_count);

  // Both visit the keys above `start_after` in order while `visit` returns true. The first omits
  // keys without a record. `visit` must not change the group.
  void VisitHeaders(std::string_view start_after,
                    absl::FunctionRef<bool(std::string_view, const EntryHeader&)> visit) const;
  void VisitEntries(std::string_view start_after,
                    absl::FunctionRef<bool(const EntryView&)> visit) const;

  // Erases every entry. The chunks become unreferenced, or are all freed.
  void EraseEntries(bool keep_chunks);

  // Does a step of a compaction, and subtracts its cost from `budget_bytes`. Returns the next
  // `start_after`, or nothing at the end.
  std::optional<std::string> RelocateEntries(const std::string& start_after,
                                             uint64_t& budget_bytes);

 private:
  struct UnreferencedChunk {
    ChunkView view;
    ChunkAllocation allocation;
    bool has_lost_record = false;  // As the chunks of a chunk source have.
    bool is_superseded = false;
  };

  [[nodiscard]] bool WriteEntry(std::string_view key, const EntryHeader* previous,
                                const Entry& entry);
  void CountEntry(std::string_view key, const EntryHeader& header, bool is_added);
  void CountUnreferencedChunk(const UnreferencedChunk& chunk, bool is_added);
  // Both make the chunk of `entry` unreferenced: the first while its row exists, the second after.
  void RemoveChunkFromRow(std::string_view key, Entry entry);
  void DetachChunk(std::string_view key, Entry entry, bool has_lost_record = false);
  void AddUnreferencedChunk(std::string_view key, UnreferencedChunk chunk);
  const UnreferencedChunk* FindUnreferencedChunk(std::string_view key, StripeId stripe_id) const;
  // Removes the chunk from the list, without freeing its memory.
  void RemoveUnreferencedChunk(std::string_view key, const UnreferencedChunk& chunk);
  void FreeUnreferencedChunks();

  SharedStorage& shared_;
  GroupSummary summary_;
  RowTable rows_;
  absl::btree_map<std::string, std::vector<UnreferencedChunk>, std::less<>> unreferenced_chunks_;
};

}  // namespace stripecache
