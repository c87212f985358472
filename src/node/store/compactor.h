// Returns unused memory in bounded steps: holes, discarded records and dropped groups.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "net/environment.h"
#include "node/store/group_store_map.h"
#include "node/store/memory_budget.h"

namespace stripecache {

class Compactor {
 public:
  Compactor(Environment& environment, MemoryPool& pool, GroupStoreMap& groups, MemoryBudget& budget,
            const StoreTotals& totals)
      : environment_(environment), pool_(pool), groups_(groups), budget_(budget), totals_(totals) {}

  // Releases empty regions, and compacts if holes waste enough memory.
  void ScheduleCompaction();
  // Like ScheduleCompaction, if the referenced chunks have shrunk by 1% since that was last called.
  void ScheduleCompactionIfShrunk();
  // Call after GroupStore::DiscardRecords.
  void ScheduleRecordRemoval(GroupIndex group);
  // Takes a group that has left the GroupStoreMap, and frees its rows and chunks.
  void ScheduleGroupRelease(std::unique_ptr<GroupStore> group);
  // Of the groups that ScheduleGroupRelease has not freed yet.
  uint64_t GetDroppedChunkBytes() const { return dropped_chunk_bytes_; }

 private:
  void ScheduleStep();
  void RunStep();
  // Each returns false if it has nothing to do.
  bool StartCompaction();
  bool StartRequestedCompaction();
  bool ContinueCompaction();
  bool FreeDroppedGroups();
  bool RemoveDiscardedRecords();

  Environment& environment_;
  MemoryPool& pool_;
  GroupStoreMap& groups_;
  MemoryBudget& budget_;
  const StoreTotals& totals_;
  uint64_t previous_referenced_bytes_ = 0;
  std::vector<std::unique_ptr<GroupStore>> dropped_groups_;
  uint64_t dropped_chunk_bytes_ = 0;
  std::vector<GroupIndex> discarding_groups_;
  std::optional<ScanCursor> compaction_cursor_;
  bool is_compaction_requested_ = false;
  TimePoint next_compaction_time_;
  std::optional<Handle> timer_;
};

}  // namespace stripecache
