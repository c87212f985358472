// A node's records and chunks, and the clock, fence and floor of each of its groups.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "net/environment.h"
#include "node/store/group_store.h"
#include "node/store/memory_budget.h"
#include "protocol/record.h"
#include "protocol/storage_messages.h"
#include "storage/chunk_buffer.h"

namespace stripecache {

struct NodeOptions;

struct GroupVersions {
  Version clock;
  Version fence;
  Version floor;

  STRIPECACHE_FIELDS(clock, fence, floor)
  bool operator==(const GroupVersions&) const = default;
};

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

// A position in the sequence of all keys of all groups.
struct ScanCursor {
  GroupIndex group = 0;
  std::string start_after;
};

// How the store consults the eviction service.
struct EvictionHooks {
  // Returns EntryHeader::observes_reads.
  std::function<bool(GroupIndex, std::string_view key)> observes_reads;
  // Runs after an allocation that leaves GetDeficit() positive. Must not change the store.
  std::function<void()> on_deficit;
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
  // Discards the records and zeroes the versions. The chunks stay, as pending ones.
  void DiscardRecords(GroupIndex group);
  // Discards the records, the versions and the chunks.
  void DropGroup(GroupIndex group);

  // Returns the stored record, as a kExpired tombstone if its time to live has ended, or
  // kNoRecord at the floor.
  Record GetRecord(GroupIndex group, std::string_view key);
  // Stores `record` unless the stored version is at least as high. Ignores the fence. Fails with
  // kFenced if the key has no record and the version is at most the floor, so a state transfer
  // merges the records before it raises the floor. Fails with kInvalidArgument for an invalid key
  // or record, and with kOverloaded if memory is exhausted.
  Status MergeRecord(GroupIndex group, std::string_view key, const Record& record);
  // Removes the key's record if it is a tombstone of exactly `version`, at most the floor.
  void DropTombstone(GroupIndex group, std::string_view key, const Version& version);

  // Returns memory for a chunk, which counts toward the limit until it is released. The caller
  // fills the segments and sets block_checksums; a hot replica just keeps the pointer. Fails with
  // kOverloaded, after which eviction makes room, or with kInvalidArgument if it can never fit.
  Result<std::shared_ptr<ChunkBuffer>> AllocateChunk(uint64_t size_bytes);
  // Stores a filled buffer. Ignores the fence and the floor. Succeeds without effect if the chunk
  // is stored. Fails with kConflict if another index of its stripe is, or with kOverloaded.
  Status InsertChunk(GroupIndex group, std::string_view key, const Version& version, ChunkId id,
                     const std::shared_ptr<ChunkBuffer>& buffer);
  // Fails with kConflict if another index of the stripe is stored.
  Result<bool> HasChunk(GroupIndex group, std::string_view key, ChunkId id) const;
  // Returns the key's chunks, pending and superseded ones included.
  std::vector<ChunkInfo> GetChunks(GroupIndex group, std::string_view key) const;
  // Returns null if the chunk is not stored.
  std::shared_ptr<const ChunkBuffer> PinChunk(GroupIndex group, std::string_view key, ChunkId id);
  // Frees the chunk at once, if it is stored.
  void FreeChunk(GroupIndex group, std::string_view key, ChunkId id);
  // `version` is on a quorum: frees the key's chunks of lower versions after the grace period.
  void FreeSupersededChunks(GroupIndex group, std::string_view key, const Version& version);

  // Yields memory if the rest of the process has grown.
  void MeasureProcess();
  // Adds to NodeStatistics::sent_bytes. Call it for each reply that carries chunk bytes.
  void CountSentBytes(uint64_t size_bytes) { sent_bytes_ += size_bytes; }
  uint64_t GetSentBytes() const { return sent_bytes_; }
  // Returns the size of all stored chunks. The time is linear in the number of groups.
  uint64_t GetChunkBytes() const;
  // Returns the fields of NodeStatistics that describe memory, chunks and records.
  NodeStatistics GetStatistics() const;
  // Returns the largest k+m among the stored records, or 0.
  int GetMaxStripeChunkCount() const;

  MemoryBudget& GetBudget() { return budget_; }
  // The upload counts as in progress as long as the returned pointer exists.
  std::shared_ptr<const void> RegisterUpload(GroupIndex group, const Version& version);
  std::optional<Version> GetOldestUploadVersion(GroupIndex group) const;
  // Fails with kOverloaded if the key has no record and the group has too many tombstones.
  Status AdmitWrite(GroupIndex group, std::string_view key) const;

  // The remaining methods serve eviction.
  void SetEvictionHooks(EvictionHooks hooks) { hooks_ = std::move(hooks); }
  // Reports a get of a key whose gets all reach this node.
  void RecordRead(GroupIndex group, std::string_view key);
  uint64_t GetDeficit() const { return budget_.GetDeficit(); }
  bool HasExpiringRecords() const { return expiring_record_count_ > 0; }
  bool IsExpired(const EntryHeader& header) const;
  bool IsPinned(const Entry& entry) const { return storage_.pool->IsPinned(entry.chunk); }
  const EvictionPolicy& GetPolicy() const { return policy_; }
  std::optional<Entry> FindEntry(GroupIndex group, std::string_view key) const;
  // Visits the records after `cursor`, each at most once, and advances it. Wraps around at the end.
  // Stops when `visit` returns false. `visit` must not change the store.
  void ScanRecords(
      ScanCursor& cursor,
      absl::FunctionRef<bool(GroupIndex, std::string_view, const EntryHeader&)> visit) const;

 private:
  struct Group : GroupStore {
    using GroupStore::GroupStore;
    GroupVersions versions;
  };
  struct SupersededChunk {
    TimePoint deadline;
    GroupIndex group = 0;
    std::string key;
    ChunkId id;
  };
  using Upload = std::pair<GroupIndex, Version>;

  const Group* FindGroup(GroupIndex group) const;
  Group* FindGroup(GroupIndex group);
  Group& GetOrCreateGroup(GroupIndex group);
  Record ConvertToRecord(Entry entry) const;
  uint32_t GetTimeSeconds() const;
  void CountEntry(std::string_view key, const EntryHeader& header, bool is_added);
  void UpdatePolicy();
  void FreeChunksAfterGrace();
  void FreeOldestSupersededChunk();
  // If memory is short, ends grace periods and starts eviction and compaction.
  void ReclaimMemory();
  void HandleTick();
  void ScheduleCompaction();
  void ContinueCompaction();

  Environment& environment_;
  const NodeOptions& options_;
  SharedStorage storage_;
  MemoryBudget budget_;
  EvictionPolicy policy_;
  ScanCursor policy_cursor_;
  EvictionHooks hooks_;
  absl::btree_map<GroupIndex, std::unique_ptr<Group>> groups_;
  std::deque<SupersededChunk> superseded_chunks_;
  std::vector<std::weak_ptr<const Upload>> uploads_;
  std::array<uint64_t, kMaxChunkCount + 1> record_counts_by_chunk_count_{};
  uint64_t record_count_ = 0;
  uint64_t expiring_record_count_ = 0;
  uint64_t tombstone_count_ = 0;
  uint64_t tombstone_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
  std::optional<ScanCursor> compaction_cursor_;
  std::optional<Handle> compaction_timer_;
  Handle tick_timer_;
};

}  // namespace stripecache
