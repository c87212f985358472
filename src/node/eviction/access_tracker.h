// Teaches the eviction policy from the sets and gets that reach a node.
#pragma once

#include <array>
#include <string_view>

#include "node/eviction/eviction_policy.h"
#include "node/eviction/history_refresher.h"
#include "node/membership/group_table.h"
#include "node/store/object_store.h"

namespace stripecache {

class AccessTracker {
 public:
  AccessTracker(Environment& environment, const Member& self, GroupTable& groups,
                ObjectStore& store)
      : self_(self), groups_(groups), store_(store), refresher_(environment, self, groups, store) {}

  // Reports a writer's commit, after the store has merged `record`.
  void RecordCommit(GroupIndex group, std::string_view key, const Record& record);
  // Reports a get of a key whose gets all reach this node.
  void RecordRead(GroupIndex group, std::string_view key);
  // Brings the policy up to the store's clock.
  void UpdatePolicy();

  // Whether every get of the key has reached this node. If not, its history here means nothing.
  bool ObservesReads(GroupIndex group, std::string_view key) const;
  // Returns the recompute time that the value saves per byte and per unit of time in memory.
  double ComputeRetentionValue(const Entry& entry) const;

  void WriteSnapshot(ByteWriter& writer) const { writer.WriteFields(policy_); }
  [[nodiscard]] bool RestoreSnapshot(ByteReader& reader) { return reader.ReadFields(policy_); }

 private:
  ObjectUsage GetUsage(const EntryHeader& header) const;

  const Member self_;
  const GroupTable& groups_;
  ObjectStore& store_;
  HistoryRefresher refresher_;
  EvictionPolicy policy_;
  std::array<SampleCursor, kSizeClassCount> cursors_;
};

}  // namespace stripecache
