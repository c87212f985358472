// The process-wide threads that code and compress large values, and take their page faults.
#pragma once

#include <atomic>
#include <cstddef>
#include <functional>

#include "common/status.h"

namespace stripecache {

// Runs `function` on a detached thread that blocks all signals, so that the host program's handlers
// never run on it. `name` has at most 15 characters. Fails with kSystemError.
Status StartLibraryThread(const char* name, std::function<void()> function);

// The tasks task(0) to task(task_count - 1), which worker threads start in this order. There is one
// worker less than usable cores, so possibly none. A forked child has its own workers.
class Job {
 public:
  // The thread that finishes the last task calls `on_finished`.
  Job(size_t task_count, std::function<void(size_t)> task, std::function<void()> on_finished)
      : task_(std::move(task)), on_finished_(std::move(on_finished)), task_count_(task_count) {}
  // Skips the tasks that have not started, and waits for those that have.
  ~Job();

  // Offers the tasks to the workers, in the order of common/work_priority.h. Returns false if the
  // process has no worker. Call at most once.
  bool OfferTasks(uint64_t call_bytes);
  // Runs the next task on the calling thread. Returns false if all have started. Requires that no
  // worker has accepted the job.
  bool RunNextTask();

 private:
  friend class WorkerPool;

  void RunTask(size_t index);

  const std::function<void(size_t)> task_;
  const std::function<void()> on_finished_;
  const size_t task_count_;
  bool is_offered_ = false;
  size_t next_index_ = 0;
  std::atomic<size_t> finished_count_ = 0;
  size_t worker_count_ =
      0;  // The workers that may still access the job. The pool's mutex guards it.
};

}  // namespace stripecache
