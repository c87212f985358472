#include "node/maintenance/restore_task_set.h"

namespace stripecache {

void RestoreTaskSet::AddTask(const TaskRank& rank, QueuedTask queued) {
  ++added_count_;
  queued.rank = rank;
  queued.sequence_number = queued.is_retry ? -added_count_ : added_count_;
  ranks_.emplace(rank, queued.sequence_number, queued.group);
  const GroupKey key(queued.group, rank, queued.sequence_number);
  tasks_.emplace(key, std::move(queued));
}

void RestoreTaskSet::RemoveTask(const QueuedTask& queued) {
  ranks_.erase(RankKey(queued.rank, queued.sequence_number, queued.group));
  tasks_.erase(GroupKey(queued.group, queued.rank, queued.sequence_number));
}

void RestoreTaskSet::RemoveGroup(GroupIndex group) {
  while (const QueuedTask* queued = FindFirstTask(group)) RemoveTask(*queued);
}

void RestoreTaskSet::RemoveLastTask() { RemoveTask(GetTask(*ranks_.rbegin())); }

const QueuedTask* RestoreTaskSet::FindFirstTask() const {
  return ranks_.empty() ? nullptr : &GetTask(*ranks_.begin());
}

const QueuedTask* RestoreTaskSet::FindFirstTask(GroupIndex group) const {
  const auto entry = FindGroupStart(group);
  return entry != tasks_.end() && entry->second.group == group ? &entry->second : nullptr;
}

const QueuedTask* RestoreTaskSet::FindTask(GroupIndex group, ChunkId chunk) const {
  for (auto entry = FindGroupStart(group); entry != tasks_.end() && entry->second.group == group;
       ++entry) {
    const RestoreTask& task = entry->second.task;
    if (ChunkId{task.stripe.id, task.index} == chunk) return &entry->second;
  }
  return nullptr;
}

RestoreTaskSet::TaskMap::const_iterator RestoreTaskSet::FindGroupStart(GroupIndex group) const {
  return tasks_.lower_bound({group, TaskRank{INT8_MIN}, INT64_MIN});
}

const QueuedTask& RestoreTaskSet::GetTask(const RankKey& key) const {
  const auto& [rank, sequence_number, group] = key;
  return tasks_.at({group, rank, sequence_number});
}

}  // namespace stripecache
