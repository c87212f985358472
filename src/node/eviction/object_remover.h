// Removes evicted and expired objects from their whole group.
#pragma once

#include <list>
#include <optional>
#include <string>
#include <vector>

#include "node/membership/group_table.h"
#include "node/store/object_store.h"

namespace stripecache {

// Writes a batch of tombstones to a group, and tells every holder to free its chunks once a quorum
// has them.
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

  // These describe the batches that await their quorum.
  size_t GetBatchCount() const { return batches_.size(); }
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
    TimePoint send_time;
    bool is_overdue = false;
    bool has_failed_call = false;
    GroupConfiguration configuration;
    std::vector<IncarnationId> acknowledged;
    std::vector<Handle> calls;
  };
  using BatchIterator = std::list<Batch>::iterator;

  void AddTombstone(Batch& batch, std::string key, EvictionCause cause);
  void SendTombstones(BatchIterator batch);
  void HandleAcknowledgement(BatchIterator batch, IncarnationId member);
  void HandleSaved(const SavedBatchNotice& notice);
  void ScheduleRetries();
  void RetryBatches();

  Environment& environment_;
  const Member self_;
  const GroupTable& groups_;
  ObjectStore& store_;
  std::list<Batch> batches_;
  EvictionCounts eviction_counts_{};
  Duration eviction_age_{0};
  std::optional<Handle> retry_timer_;
};

}  // namespace stripecache
