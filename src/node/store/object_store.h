// A node's records, and the clock, fence and floor of each of its groups. Owns the other parts of
// the node's storage: its chunks, its memory and its losses.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "net/environment.h"
#include "node/losses/loss_tracker.h"
#include "node/store/chunk_store.h"
#include "node/store/group_store_map.h"
#include "node/store/memory_manager.h"
#include "node/store/recent_writes.h"
#include "node/store/removal_history.h"
#include "protocol/record.h"
#include "protocol/storage_messages.h"

namespace stripecache {

struct NodeOptions;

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

  ChunkStore& GetChunkStore() { return chunks_; }
  const ChunkStore& GetChunkStore() const { return chunks_; }
  MemoryManager& GetMemory() { return memory_; }
  const MemoryManager& GetMemory() const { return memory_; }
  MemoryBudget& GetBudget() { return memory_.GetBudget(); }
  const MemoryBudget& GetBudget() const { return memory_.GetBudget(); }
  LossTracker& GetLossTracker() { return losses_; }
  RemovalHistory& GetRemovalHistory() { return removals_; }
  const RecentWrites& GetRecentWrites() const { return recent_writes_; }
  const LossTable& GetLosses() const { return losses_.GetTable(); }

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
  // or record, with kCorrupt for one with a bit error, and with kOverloaded if memory is exhausted.
  Status MergeRecord(GroupIndex group, std::string_view key, const Record& record);
  // Removes the key's record if it is a tombstone of exactly `version`, at most the floor. Unless
  // it is that of a delete, the key moves to the LossTable until it has a record again.
  void DropTombstone(GroupIndex group, std::string_view key, const Version& version);

  // Returns the fields of NodeStatistics that describe memory, chunks and records.
  NodeStatistics GetStatistics() const;
  // Returns the largest k+m among the stored records, or 0.
  int GetMaxStripeChunkCount() const;

  // Fails with kOverloaded if the key has no record and the group has too many tombstones.
  Status AdmitWrite(GroupIndex group, std::string_view key) const;

  // Lists the versions, and the locations of the rows and chunks. Neither allocates nor locks.
  void WriteInventory(const InventoryWriter& writer) const;
  // Fills an empty store from such a list, which may be corrupt. Returns whether all was valid.
  [[nodiscard]] bool AdoptInventory(ByteReader& reader, std::span<const RegionSource> sources);
  // Whether AdoptInventory has restored the group as it was before or after its last update.
  bool MatchesChecksums(const VoterChecksums& expected) const;

  // The remaining methods serve eviction and maintenance.

  // `listener` runs before a tombstone of an eviction or expiry replaces a value. It must not
  // change any record.
  using RemovalListener =
      std::function<void(GroupIndex, std::string_view key, const Entry& value, RecordKind)>;
  void SetRemovalListener(RemovalListener listener) { on_removal_ = std::move(listener); }
  // `listener` runs when MergeRecord or DropTombstone adds or removes a value, but not for
  // the records that a group discards. It must not change the store.
  using ValueListener =
      std::function<void(GroupIndex, std::string_view key, const Stripe&, bool is_added)>;
  void SetValueListener(ValueListener listener) { on_value_change_ = std::move(listener); }
  const StoreTotals& GetTotals() const { return totals_; }
  DirectoryFilter& GetDirectoryFilter() { return totals_.directory_filter; }
  GroupStoreMap& GetGroups() { return groups_; }
  const GroupStoreMap& GetGroups() const { return groups_; }
  bool IsExpired(const EntryHeader& header) const;
  std::optional<Entry> FindEntry(GroupIndex group, std::string_view key) const;
  // Updates `entry`, a value that FindEntry has returned, and its access time.
  void UpdateHistory(GroupIndex group, std::string_view key, Entry& entry, AccessHistory history);

 private:
  // Aborts the process after a bit error, as RowTable does.
  Record ConvertToRecord(std::string_view key, Entry entry) const;
  uint32_t GetTimeSeconds() const;
  void ReportValue(GroupIndex group, std::string_view key, const EntryHeader& header,
                   bool is_added) const;
  void HandleTick();

  Environment& environment_;
  const NodeOptions& options_;
  const std::shared_ptr<MemoryPool> pool_;
  RecentWrites recent_writes_{environment_.GetTime()};
  RemovalHistory removals_;
  StoreTotals totals_;
  GroupStoreMap groups_{*pool_, totals_};
  MemoryManager memory_{environment_, options_, pool_, groups_, totals_};
  ChunkStore chunks_{environment_, options_, groups_, memory_};
  LossTracker losses_{environment_, groups_, totals_};
  RemovalListener on_removal_;
  ValueListener on_value_change_;
  Handle tick_timer_;
};

}  // namespace stripecache
