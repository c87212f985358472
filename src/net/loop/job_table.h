// The unfinished StartTasks calls of one loop.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <memory>

#include "net/loop/callback_queue.h"
#include "net/loop/worker_pool.h"

namespace stripecache {

class JobTable {
 public:
  JobTable(CallbackQueue& callback_queue, bool use_workers)
      : callback_queue_(callback_queue), use_workers_(use_workers) {}

  // The loop runs the tasks if no worker can.
  void AddJob(uint64_t id, size_t task_count, uint64_t call_bytes, std::function<void(size_t)> task,
              std::function<void()> on_done);
  // Returns false if `id` is not a job.
  bool RemoveJob(uint64_t id) { return !entries_.extract(id).empty(); }
  void RemoveAllJobs();

  bool HasLoopTasks() const { return !loop_job_ids_.empty(); }
  // Runs at most one task, so that the loop polls its sockets between any two.
  void RunLoopTask();

 private:
  struct Entry {
    std::function<void()> on_done;
    std::unique_ptr<Job> job;
  };

  void FinishJob(uint64_t id);

  CallbackQueue& callback_queue_;
  const bool use_workers_;
  absl::flat_hash_map<uint64_t, Entry> entries_;
  std::deque<uint64_t> loop_job_ids_;
};

}  // namespace stripecache
