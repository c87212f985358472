// A node's records and chunks, and the clock, fence and floor of each of its groups.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "net/environment.h"
#include "node/store/compactor.h"
#include "node/store/grace_queue.h"
#include "node/store/group_store_map.h"
#include "node/store/loss_table.h"
#include "node/store/memory_budget.h"
#include "node/store/prefaulter.h"
#include "protocol/record.h"
#include "protocol/storage_messages.h"
#include "storage/chunk_buffer.h"

namespace stripecache {

struct NodeOptions;

struct ChunkInfo {
  std::string key;
  Version version;
  ChunkId id;
  uint64_t size_bytes = 0;

  STRIPECACHE_FIELDS(key, version, id, size_bytes)
};

// Everything that a node stores for a range of keys, sorted by key.
struct GroupPage {
  std::vector<KeyedRecord> records;
  std::vector<ChunkInfo> chunks;
  // The `start_after` of the next page. Empty if this page reaches the end of the group.
  std::string last_key;

  STRIPECACHE_FIELDS(records, chunks, last_key)
};

struct VoterChecksums {
  GroupIndex group = 0;
  std::optional<GroupChecksums> checksums;  // Absent if the group was never written.

  STRIPECACHE_FIELDS(group, checksums)
};

// Returns the range of `buffer` as a payload that pins it and allows a zero-copy send.
Payload MakePayload(std::shared_ptr<const ChunkBuffer> buffer, uint64_t offset = 0,
                    uint64_t size = UINT64_MAX);

// Returns the tombstone that ends the value of `version` without overriding any later write.
inline Record MakeEvictionRecord(Version version, RecordKind kind) {
  version.is_evicted = true;
  return {.version = version, .kind = kind};
}

inline bool IsStoredAtOrAbove(const Record& record, const Version& version) {
  return record.kind != RecordKind::kNoRecord && record.version >= version;
}

// Knows nothing of membership: a group that was never written is empty, with zero versions.
class ObjectStore {
 public:
  ObjectStore(Environment& environment, const NodeOptions& options);
  ObjectStore(const ObjectStore&) = delete;
  ObjectStore& operator=(const ObjectStore&) = delete;

  GroupVersions GetVersions(GroupIndex group) const;
  // Raises each of the three to at least the given one. Raising the floor drops nothing.
  void RaiseVersions(GroupIndex group, const GroupVersions& versions);
  GroupSummary GetSummary(GroupIndex group) const;
  // Covers at most `max_key_count` keys that are greater than `start_after`.
  GroupPage ReadPage(GroupIndex group, std::string_view start_after, size_t max_key_count);
  // Visits the keys above `start_after` in order, without allocating, while `visit` returns true.
  // `visit` must not change the store. An expired value appears as a value until it is replaced.
  void VisitEntries(GroupIndex group, std::string_view start_after,
                    absl::FunctionRef<bool(const EntryView&)> visit) const;
  // Returns the values of which the node does not hold exactly the chunk that belongs in `slot`.
  // Returns nothing if there are many, or if finding them takes several calls.
  std::optional<std::vector<std::string>> ListMisplacedKeys(GroupIndex group, SlotNumber slot) {
    GroupStore* state = groups_.FindGroup(group);
    return state != nullptr ? state->ListMisplacedKeys(slot) : std::vector<std::string>();
  }
  // Discards the records and zeroes the versions. The chunks stay, and a record that is merged
  // later references its chunk again. Like DropGroup, takes constant time and frees memory
  // afterwards.
  // With `keeps_names`, for a reset, each takes linear time and moves the keys to the LossTable.
  void DiscardRecords(GroupIndex group, bool keeps_names = false);
  // Discards the records, the versions and the chunks.
  void DropGroup(GroupIndex group, bool keeps_names = false);

  // Returns the stored record, as a kExpired tombstone if its time to live has ended, or
  // kNoRecord at the floor.
  Record GetRecord(GroupIndex group, std::string_view key);
  // Stores `record` unless the stored version is at least as high. Ignores the fence. Fails with
  // kFenced if the key has no record and the version is at most the floor, so a state transfer
  // merges the records before it raises the floor. Fails with kInvalidArgument for an invalid key
  // or record, and with kOverloaded if memory is exhausted.
  Status MergeRecord(GroupIndex group, std::string_view key, const Record& record);
  // Removes the key's record if it is a tombstone of exactly `version`, at most the floor. Unless
  // it is that of a delete, the key moves to the LossTable until it has a record again.
  void DropTombstone(GroupIndex group, std::string_view key, const Version& version);

  const LossTable& GetLosses() const { return losses_; }
  // Adds another member's losses, except the keys that have a record here.
  void MergeLosses(GroupIndex group, const LossPage& page);
  // Records that the group starts a new generation without the keys that it had at `time`.
  void RecordReset(GroupIndex group, Duration time) { losses_.AddReset(group, time); }
  // Records that every key with `prefix` is being deleted, including those without a known name.
  void RecordPrefixDelete(std::string_view prefix) { losses_.GetMarkers().RemovePrefix(prefix); }
  // Removes the lost keys with `prefix` from the LossTable, once a prefix delete has listed them.
  void RemoveLostKeys(GroupIndex group, std::string_view prefix) {
    losses_.RemoveKeys(group, prefix);
  }

  // Returns memory for a chunk, which counts toward the limit until it is released. The caller
  // fills the segments and sets block_checksums; a hot replica just keeps the pointer. Fails with
  // kOverloaded, after which eviction makes room, or with kInvalidArgument if it can never fit.
  Result<std::shared_ptr<ChunkBuffer>> AllocateChunk(uint64_t size_bytes,
                                                     EvictionCause cause = EvictionCause::kWrites);
  // Like AllocateChunk, but causes no eviction, and returns null if the chunk does not fit.
  std::shared_ptr<ChunkBuffer> AllocateFreeChunk(uint64_t size_bytes);
  // Stores a filled buffer. Ignores the fence and the floor. Succeeds without effect if the chunk
  // is stored. Fails with kConflict if another index of its stripe is, or with kOverloaded.
  // A chunk with `is_restored` is no new data, so it adds nothing to GetTurnovers.
  Status InsertChunk(GroupIndex group, std::string_view key, const Version& version, ChunkId id,
                     const std::shared_ptr<ChunkBuffer>& buffer, bool is_restored = false);
  // Fails with kConflict if another index of the stripe is stored.
  Result<bool> HasChunk(GroupIndex group, std::string_view key, ChunkId id) const;
  // Returns the key's chunks, pending and superseded ones included.
  std::vector<ChunkInfo> GetChunks(GroupIndex group, std::string_view key) const;
  // Returns null if the chunk is not stored.
  std::shared_ptr<const ChunkBuffer> PinChunk(GroupIndex group, std::string_view key, ChunkId id);
  // Frees the chunk at once, if it is stored.
  void FreeChunk(GroupIndex group, std::string_view key, ChunkId id);
  // Like FreeChunk, for a corrupt chunk, which the group may still count.
  void FreeDamagedChunk(GroupIndex group, std::string_view key, ChunkId id);
  // Records that chunks of `group` were freed without the group's knowledge.
  void RecordChunkLoss(GroupIndex group);
  // `version` is on a quorum: frees the key's chunks of lower versions after the grace period.
  void FreeSupersededChunks(GroupIndex group, std::string_view key, const Version& version);

  // Yields memory if the rest of the process has grown.
  void MeasureProcess();
  // Adds to NodeStatistics::sent_bytes. Call it for each reply that carries chunk bytes.
  void CountSentBytes(uint64_t size_bytes) { sent_bytes_ += size_bytes; }
  uint64_t GetSentBytes() const { return sent_bytes_; }
  // Returns the fields of NodeStatistics that describe memory, chunks and records.
  NodeStatistics GetStatistics() const;
  // Returns the largest k+m among the stored records, or 0.
  int GetMaxStripeChunkCount() const;

  MemoryBudget& GetBudget() { return budget_; }
  const MemoryBudget& GetBudget() const { return budget_; }
  // Fails with kOverloaded if the key has no record and the group has too many tombstones.
  Status AdmitWrite(GroupIndex group, std::string_view key) const;

  // Lists the versions, and the locations of the rows and chunks. Neither allocates nor locks.
  void WriteInventory(const InventoryWriter& writer) const;
  // Fills an empty store from such a list, which may be corrupt. Returns whether all was valid.
  [[nodiscard]] bool AdoptInventory(ByteReader& reader, std::span<const RegionSource> sources);
  // Whether AdoptInventory has restored the group as it was before or after its last update.
  bool MatchesChecksums(const VoterChecksums& expected) const;
  const std::shared_ptr<MemoryPool>& GetPool() const { return pool_; }

  // The remaining methods serve eviction and maintenance.

  // `listener` runs after a change that leaves GetDeficit() positive. It must not change the store.
  void SetDeficitListener(std::function<void()> listener) { on_deficit_ = std::move(listener); }
  // `listener` runs before an eviction tombstone replaces a value. It must not change any record.
  void SetEvictionListener(std::function<void()> listener) { on_eviction_ = std::move(listener); }
  // `listener` runs whenever the result of TakeGroupsWithChunkLoss stops being empty, and at once
  // if it is not. It must not change the store.
  void SetChunkLossListener(std::function<void()> listener);
  std::set<GroupIndex> TakeGroupsWithChunkLoss() {
    return std::exchange(groups_with_chunk_loss_, {});
  }
  // Returns the bytes to evict so that the next uploads find free memory.
  uint64_t GetDeficit() const;
  const StoreTotals& GetTotals() const { return totals_; }
  GroupStoreMap& GetGroups() { return groups_; }
  const GroupStoreMap& GetGroups() const { return groups_; }
  // Returns the bytes that the node has stored since its start, divided by its memory.
  double GetTurnovers() const { return turnovers_; }
  bool IsExpired(const EntryHeader& header) const;
  bool IsPinned(const Entry& entry) const { return pool_->IsPinned(entry.chunk); }
  std::optional<Entry> FindEntry(GroupIndex group, std::string_view key) const;
  // Updates `entry`, a value that FindEntry has returned, and its access time.
  void UpdateHistory(GroupIndex group, std::string_view key, Entry& entry, AccessHistory history);

 private:
  // Ends grace periods if that makes room.
  std::shared_ptr<ChunkBuffer> AllocateBuffer(uint64_t size_bytes);
  Record ConvertToRecord(Entry entry) const;
  uint32_t GetTimeSeconds() const;
  Duration GetWallTime() const { return environment_.GetWallTime().time_since_epoch(); }
  void ShrinkLossTable();
  void ConvertKeysToLosses(GroupIndex group);
  // If memory is short, ends grace periods and starts eviction and compaction.
  void ReclaimMemory();
  void HandleTick();

  Environment& environment_;
  const NodeOptions& options_;
  const std::shared_ptr<MemoryPool> pool_;
  StoreTotals totals_;
  GroupStoreMap groups_{*pool_, totals_};
  MemoryBudget budget_{options_, *pool_, totals_};
  Compactor compactor_{environment_, *pool_, groups_, budget_, totals_};
  Prefaulter prefaulter_{environment_, *pool_, budget_};
  GraceQueue grace_queue_;
  LossTable losses_;
  std::function<void()> on_deficit_;
  std::function<void()> on_eviction_;
  std::function<void()> on_chunk_loss_;
  std::set<GroupIndex> groups_with_chunk_loss_;
  double turnovers_ = 0;
  uint64_t sent_bytes_ = 0;
  Handle tick_timer_;
};

}  // namespace stripecache
