// The restore tasks that wait on a node, ordered by rank both overall and within each group.
#pragma once

#include <absl/container/btree_set.h>

#include <compare>
#include <limits>
#include <map>
#include <tuple>

#include "protocol/maintenance_messages.h"

namespace stripecache {

// Lower values run first.
struct TaskRank {
  int8_t redundancy = 0;
  double negated_value = -std::numeric_limits<double>::infinity();

  auto operator<=>(const TaskRank&) const = default;
};

struct QueuedTask {
  GroupIndex group = 0;
  RestoreTask task;
  bool is_retry = false;
  // RestoreTaskSet::AddTask sets these two.
  TaskRank rank;
  int64_t sequence_number = 0;
};

// A pointer to a task is valid until its removal.
class RestoreTaskSet {
 public:
  size_t size() const { return tasks_.size(); }

  // Among the tasks of equal `rank`, a retry becomes the first, and any other task the last.
  void AddTask(const TaskRank& rank, QueuedTask queued);
  void RemoveTask(const QueuedTask& queued);
  void RemoveGroup(GroupIndex group);
  // Requires a task.
  void RemoveLastTask();

  // These return null if there is no such task.
  const QueuedTask* FindFirstTask() const;
  const QueuedTask* FindFirstTask(GroupIndex group) const;
  const QueuedTask* FindTask(GroupIndex group, ChunkId chunk) const;

 private:
  using GroupKey = std::tuple<GroupIndex, TaskRank, int64_t>;
  using RankKey = std::tuple<TaskRank, int64_t, GroupIndex>;
  using TaskMap = std::map<GroupKey, QueuedTask>;

  TaskMap::const_iterator FindGroupStart(GroupIndex group) const;
  const QueuedTask& GetTask(const RankKey& key) const;

  TaskMap tasks_;
  absl::btree_set<RankKey> ranks_;
  int64_t added_count_ = 0;
};

}  // namespace stripecache
