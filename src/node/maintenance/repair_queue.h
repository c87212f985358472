// Runs the tasks that coordinators assign to this node: least redundancy first, and then the most
// valuable objects, at a limited rate.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "node/eviction/access_tracker.h"
#include "node/maintenance/chunk_forwarder.h"
#include "node/maintenance/chunk_restore.h"
#include "node/maintenance/restore_allocator.h"
#include "node/maintenance/restore_task_set.h"

namespace stripecache {

// Returns the limit on the bytes that the node reads for repair.
uint64_t GetRepairRate(const NodeOptions& options);

// Returns how long one task's `read_count` chunk reads, of `size_bytes` in total, take at the rate
// limits.
Duration GetRepairCost(const NodeOptions& options, size_t read_count, uint64_t size_bytes);
Duration GetRepairCost(const NodeOptions& options, const RestoreTask& task);

// A task whose holder fails is repeated once without that holder. Otherwise, a task that fails or
// does not fit is forgotten, because the group's next round assigns it again.
class RepairQueue {
 public:
  // Registers the handler of RepairNotice.
  RepairQueue(NodeContext& context, RestoreAllocator& allocator, SubstituteTable& substitutes,
              const AccessTracker& accesses);

  // See MemoryReport::is_stalled.
  bool IsStalled() const;
  // See ProbeReply::has_failed_reads.
  bool HasFailedReads() const { return context_.environment.GetTime() < failed_reads_end_time_; }
  // Whether this node has lately reached too few holders for its tasks, in several rounds.
  bool LacksHolders() const { return context_.environment.GetTime() < holder_shortage_end_time_; }

 private:
  struct Verification {
    std::vector<CriticalDuplicate> duplicates;
    Handle call;
  };

  // Failures that are less than GetStallTimeout apart.
  struct FailureSeries {
    TimePoint first_time;
    TimePoint last_time;
  };

  void HandleNotice(RepairNotice notice);
  void VerifyNextDuplicate(GroupHeader header);
  void FreeDuplicate(const GroupHeader& header, const KeyedChunk& duplicate);
  void CompleteMove(GroupIndex group, const RestoreTask& task);
  Duration GetStallTimeout() const;
  void RecordRejection(GroupIndex group, RestorePurpose purpose);
  void RecordHolderShortage(RestorePurpose purpose);
  // Returns the new length of `series`.
  Duration ExtendSeries(FailureSeries& series) const;
  TaskRank RankTask(GroupIndex group, const RestoreTask& task) const;
  void StartTasks();
  // Returns a delay if the task must stay queued for that long, until it finds memory.
  std::optional<Duration> StartTask(const QueuedTask& queued);
  std::optional<ChunkForwarder::ClaimedTask> ClaimTask(const ForwardChunkRequest& request);
  std::function<void()> CreateStoreCallback(const QueuedTask& queued, RestorePurpose purpose);
  // Adds the buffers for those of task.other_receivers to which a chunk can be forwarded.
  void AddForwardBuffers(GroupIndex group, const RestoreTask& task,
                         ChunkRestore::BufferMap& buffers);
  bool CanStartTask() const;
  bool IsTaskNeeded(GroupIndex group, const RestoreTask& task) const;
  // Reduces task.holders to those that ChunkRestore should read. Returns false if too few remain.
  bool SelectHolders(RestoreTask& task);
  Duration ReserveReads(size_t read_count, uint64_t size_bytes);

  NodeContext& context_;
  RestoreAllocator& allocator_;
  SubstituteTable& substitutes_;
  const AccessTracker& accesses_;
  RouteTable routes_{context_};
  ChunkForwarder forwarder_{context_, std::bind_front(&RepairQueue::ClaimTask, this)};
  RestoreTaskSet queue_;
  std::map<StripeId, ChunkRestore> running_;
  std::map<GroupIndex, Verification> verifications_;
  // Holders that failed a read, and when they may be tried again.
  std::map<Address, TimePoint> avoided_holders_;
  TimePoint failed_reads_end_time_ = TimePoint::min();
  FailureSeries rejections_;        // Tasks that found no memory.
  FailureSeries holder_shortages_;  // Tasks that reached too few holders.
  TimePoint holder_shortage_end_time_ = TimePoint::min();
  TimePoint next_read_time_;
  Handle continuation_timer_;
};

}  // namespace stripecache
