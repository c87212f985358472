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
  static constexpr Duration kInUseTimeout = 10min;

  AccessTracker(Environment& environment, const Member& self, GroupTable& groups,
                ObjectStore& store)
      : environment_(environment),
        self_(self),
        groups_(groups),
        store_(store),
        refresher_(environment, self, groups, store) {}

  // Reports a writer's commit, after the store has merged `record`.
  void RecordCommit(GroupIndex group, std::string_view key, const Record& record);
  // Reports a get of a key whose gets all reach this node.
  void RecordRead(GroupIndex group, std::string_view key);
  // Brings the policy up to the store's clock.
  void UpdatePolicy();

  // Whether every get of the key has reached this node. If not, its history here means nothing.
  bool ObservesReads(GroupIndex group, std::string_view key) const;
  // Whether the key has been read more than once, and the value within kInUseTimeout.
  bool IsInUse(const EntryHeader& header) const;
  bool IsProtected(const EntryHeader& header) const { return policy_.IsProtected(header.history); }
  bool IsInBurst() const { return policy_.IsInBurst(); }
  bool IsPartOfBurst(const EntryHeader& header) const {
    return policy_.IsPartOfBurst(header.history);
  }
  double EstimateRecomputeCost(const Entry& entry) const;
  // Returns the recompute time that the value saves per byte and per unit of time in memory.
  double ComputeRetentionValue(const Entry& entry, Ranking ranking = Ranking::kDefault) const;
  // The same, but far higher for a value in use. The policy ranks large ones of those below small
  // values that were never read.
  double ComputeRepairValue(const Entry& entry, Ranking ranking = Ranking::kDefault) const;
  // Returns the second within kInUseTimeout after RecordRepair, or while most of the memory holds
  // unread values, and otherwise the first.
  double ComputeEvictionRank(const Entry& entry, Ranking ranking = Ranking::kDefault) const;
  // Call when repair takes memory in a full cache to which writes add.
  void RecordRepair() { repair_end_time_ = environment_.GetTime() + kInUseTimeout; }

  void WriteSnapshot(ByteWriter& writer) const {
    writer.WriteSizedFields(policy_, kAppended, recent_ticks_, repair_end_time_);
  }
  [[nodiscard]] bool RestoreSnapshot(ByteReader& reader) {
    return reader.ReadSizedFields(policy_, kAppended, recent_ticks_, repair_end_time_);
  }

 private:
  struct Tick {
    Duration start_time{0};
    uint32_t number = 0;

    STRIPECACHE_FIELDS(start_time, number)
  };

  ObjectUsage GetUsage(const EntryHeader& header) const;

  Environment& environment_;
  const Member self_;
  const GroupTable& groups_;
  ObjectStore& store_;
  HistoryRefresher refresher_;
  EvictionPolicy policy_;
  // Converts the time of an access to the policy's clock. The newest is last. It has no pointer,
  // because the memory keeper reads it after a crash.
  std::array<Tick, 256> recent_ticks_;
  TimePoint repair_end_time_ = TimePoint::min();
  std::array<SampleCursor, kSizeClassCount> cursors_;
};

}  // namespace stripecache
