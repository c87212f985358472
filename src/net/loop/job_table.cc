#include "net/loop/job_table.h"

namespace stripecache {

void JobTable::AddJob(uint64_t id, size_t task_count, uint64_t call_bytes,
                      std::function<void(size_t)> task, std::function<void()> on_done) {
  const auto on_finished = [this, id] {
    callback_queue_.PostCallback([this, id] { FinishJob(id); });
  };
  Entry& entry = entries_[id];
  entry = {std::move(on_done), std::make_unique<Job>(task_count, std::move(task), on_finished)};
  if (task_count == 0) return on_finished();
  if (!use_workers_ || !entry.job->OfferTasks(call_bytes)) loop_job_ids_.push_back(id);
}

void JobTable::RemoveAllJobs() {
  while (!entries_.empty()) RemoveJob(entries_.begin()->first);
}

void JobTable::RunLoopTask() {
  for (; HasLoopTasks(); loop_job_ids_.pop_front()) {
    const auto entry = entries_.find(loop_job_ids_.front());
    if (entry != entries_.end() && entry->second.job->RunNextTask()) return;
  }
}

void JobTable::FinishJob(uint64_t id) {
  const auto entry = entries_.extract(id);
  if (entry.empty()) return;
  entry.mapped().job.reset();
  entry.mapped().on_done();
}

}  // namespace stripecache
