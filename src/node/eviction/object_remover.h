// Removes evicted and expired objects from their whole group.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <list>
#include <optional>
#include <string>
#include <vector>

#include "node/membership/group_table.h"
#include "node/store/object_store.h"

namespace stripecache {

// Writes a batch of tombstones to a group, and tells every holder to free its chunks once a quorum
// has them. A batch that gets no quorum for long is stalled. It then blocks its own group, and no
// longer counts toward the limits that all groups share.
class ObjectRemover {
 public:
  static constexpr size_t kMaxBatchCount = 64;
  // Of sending a batch to the group, for a WorkBudget.
  static constexpr Duration kBatchCost = 100us;

  // Registers the handler of SavedBatchNotice.
  ObjectRemover(Environment& environment, Dispatcher& dispatcher, const Member& self,
                const GroupTable& groups, ObjectStore& store);

  // Requires: the node votes in `group`, and has a value for each of `keys`. `cause` applies to
  // those that have not expired.
  void RemoveObjects(GroupIndex group, std::vector<std::string> keys,
                     EvictionCause cause = EvictionCause::kWrites);

  // Whether `group` has a stalled batch. Removing more of its objects would free nothing.
  bool IsBlocked(GroupIndex group) const { return stalled_counts_.contains(group); }
  bool HasBatchOlderThan(Duration age) const;
  // Returns whether `group` is presumed to have a quorum. While some group is blocked, another must
  // first acknowledge an empty batch, which this sends. Otherwise a node that is cut off would
  // evict its deficit in each of its groups. Requires: the node votes in `group`.
  bool ConfirmQuorum(GroupIndex group);

  // These describe the batches that await their quorum, and are not stalled.
  size_t GetBatchCount() const;
  // Omits those that are overdue.
  size_t GetRecentBatchCount() const;
  // What they will free on this node. A batch that is not overdue counts `weight` times.
  uint64_t GetInFlightBytes(uint64_t weight) const;

  uint64_t GetEvictionCount() const;
  const EvictionCounts& GetEvictionCounts() const { return eviction_counts_; }
  Duration GetEvictionAge() const { return eviction_age_; }

 private:
  struct Batch {
    GroupIndex group = 0;
    std::vector<KeyedRecord> tombstones;
    uint64_t local_bytes = 0;
    TimePoint start_time;
    TimePoint send_time;  // Of the last attempt.
    bool is_overdue = false;
    bool is_stalled = false;
    bool has_failed_call = false;
    GroupConfiguration configuration;
    std::vector<IncarnationId> acknowledged;
    std::vector<Handle> calls;
  };
  using BatchIterator = std::list<Batch>::iterator;

  void AddTombstone(Batch& batch, std::string key, EvictionCause cause);
  void SendTombstones(BatchIterator batch);
  void HandleAcknowledgement(BatchIterator batch, IncarnationId member);
  void EraseBatch(BatchIterator batch);
  void HandleSaved(const SavedBatchNotice& notice);
  void ScheduleRetries();
  void MarkLateBatches();
  void RetryBatches();

  Environment& environment_;
  const Member self_;
  const GroupTable& groups_;
  ObjectStore& store_;
  std::list<Batch> batches_;
  absl::flat_hash_map<GroupIndex, size_t> stalled_counts_;  // Has no zeros.
  // Those that have acknowledged a batch since one with tombstones last stalled.
  absl::flat_hash_set<GroupIndex> confirmed_groups_;
  EvictionCounts eviction_counts_{};
  Duration eviction_age_{0};
  std::optional<Handle> retry_timer_;
};

}  // namespace stripecache
