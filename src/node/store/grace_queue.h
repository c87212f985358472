// Keeps superseded chunks for the gets that are still reading them, and then frees them.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "net/environment.h"
#include "node/store/group_store_map.h"
#include "node/store/memory_budget.h"

namespace stripecache {

class GraceQueue {
 public:
  GraceQueue(Environment& environment, Duration grace_period, GroupStoreMap& groups,
             const MemoryBudget& budget)
      : environment_(environment), grace_period_(grace_period), groups_(groups), budget_(budget) {}

  // Starts the grace period of the key's chunks below `version`.
  void AddChunks(GroupIndex group, std::string_view key, const Version& version);
  // Ends the grace period of the oldest chunk. Returns false if there is none or `work` is
  // exhausted.
  bool FreeOldestChunk(WorkBudget& work);
  // Call when free memory has decreased, which may end grace periods.
  void ScheduleRelease();

 private:
  struct SupersededChunk {
    TimePoint deadline;
    GroupIndex group = 0;
    std::string key;
    ChunkId id;
    uint64_t size_bytes = 0;

    uint64_t GetMemoryBytes() const;
  };

  // Returns when the oldest chunk must be freed. Requires that there is one.
  TimePoint GetReleaseTime() const;

  Environment& environment_;
  const Duration grace_period_;
  GroupStoreMap& groups_;
  const MemoryBudget& budget_;
  std::deque<SupersededChunk> chunks_;
  uint64_t memory_bytes_ = 0;
  TimePoint timer_deadline_ = TimePoint::max();
  Handle timer_;
};

}  // namespace stripecache
