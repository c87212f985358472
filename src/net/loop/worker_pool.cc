#include "net/loop/worker_pool.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <future>
#include <mutex>
#include <thread>
#include <vector>

#include "common/address_space.h"
#include "common/work_priority.h"
#include "net/loop/close_on_fork.h"
#include "net/loop/cpu_limit.h"

namespace stripecache {
namespace {

// See journal/transport.md.
constexpr size_t kMaxWorkerCount = 15;
// The typical input of a task, by which waiting jobs age.
constexpr uint64_t kTaskBytes = 128 * kKiB;
constexpr size_t kDefaultStackBytes = 8 * kMiB;
// A thread's first malloc maps this much, of which glibc keeps an aligned half as its arena.
constexpr size_t kArenaMappingBytes = 128 * kMiB;

}  // namespace

class WorkerPool {
 public:
  bool AddJob(Job& job, uint64_t call_bytes) {
    std::unique_lock lock(mutex_);
    if (started_count_ == 0 && !StartWorker()) return false;
    queue_.push_back({&job, call_bytes, started_task_count_});
    unstarted_task_count_ += job.task_count_;
    WakeWorkersAndUnlock(lock);
    return true;
  }

  // Waits only for workers that have started a task, so one that gets no core delays nothing.
  void RemoveJob(Job& job) {
    std::unique_lock lock(mutex_);
    if (std::erase_if(queue_, [&](const Entry& entry) { return entry.job == &job; }) > 0) {
      unstarted_task_count_ -= job.task_count_ - job.next_index_;
    }
    task_finished_.wait(lock, [&job] { return job.worker_count_ == 0; });
  }

 private:
  struct Entry {
    Job* job = nullptr;
    uint64_t call_bytes = 0;
    uint64_t arrival_task_count = 0;
  };

  bool StartWorker() {
    if (started_count_ == max_worker_count_ ||
        !StartLibraryThread("stripecache-cpu", [this] { RunWorker(); }).IsOk())
      return false;
    ++started_count_;
    ++waking_count_;
    ++sleeping_count_;
    return true;
  }

  // Each worker wakes two more, so that the loop's thread does not pay for all wakeups.
  void WakeWorkersAndUnlock(std::unique_lock<std::mutex>& lock) {
    int wakeup_count = 0;
    for (; wakeup_count < 2 && waking_count_ < unstarted_task_count_; ++wakeup_count) {
      if (waking_count_ < sleeping_count_) {
        ++waking_count_;
      } else if (!StartWorker()) {
        break;
      }
    }
    lock.unlock();
    for (; wakeup_count > 0; --wakeup_count) job_added_.notify_one();
  }

  std::vector<Entry>::iterator ChooseJob() {
    if (IsStepOfOldestWork(started_task_count_)) return queue_.begin();
    return std::ranges::min_element(queue_, {}, [this](const Entry& entry) {
      return ComputeWorkPriority(entry.call_bytes,
                                 (started_task_count_ - entry.arrival_task_count) * kTaskBytes);
    });
  }

  [[noreturn]] void RunWorker() {
    std::unique_lock lock(mutex_);
    while (true) {
      job_added_.wait(lock, [this] { return waking_count_ > 0; });
      --waking_count_;
      --sleeping_count_;
      while (!queue_.empty()) RunNextTask(lock);
      ++sleeping_count_;
    }
  }

  void RunNextTask(std::unique_lock<std::mutex>& lock) {
    const auto entry = ChooseJob();
    Job& job = *entry->job;
    const size_t index = job.next_index_++;
    if (job.next_index_ == job.task_count_) queue_.erase(entry);
    ++started_task_count_;
    --unstarted_task_count_;
    ++job.worker_count_;
    WakeWorkersAndUnlock(lock);
    job.RunTask(index);
    lock.lock();
    if (--job.worker_count_ == 0) task_finished_.notify_all();
  }

  const size_t max_worker_count_ = std::min(GetUsableCoreCount() - 1, kMaxWorkerCount);
  std::mutex mutex_;  // Guards the members below.
  std::condition_variable job_added_;
  std::condition_variable task_finished_;
  std::vector<Entry> queue_;  // The jobs with unstarted tasks, oldest first.
  uint64_t started_task_count_ = 0;
  size_t unstarted_task_count_ = 0;
  size_t started_count_ = 0;
  size_t sleeping_count_ = 0;
  size_t waking_count_ = 0;  // Of the sleeping workers.
};

Status StartLibraryThread(const char* name, std::function<void()> function) {
  RETURN_IF_ERROR(CheckAddressSpace(kDefaultStackBytes + kArenaMappingBytes));
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  const absl::Cleanup restore = [&] { pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr); };
  std::promise<std::unique_ptr<char>> first_allocation;
  const auto arena_created = first_allocation.get_future();
  try {
    std::thread([name, function = std::move(function),
                 first_allocation = std::move(first_allocation)]() mutable {
      first_allocation.set_value(std::make_unique<char>());
      pthread_setname_np(pthread_self(), name);
      function();
    }).detach();
  } catch (const std::system_error& error) {
    return MakeError(StatusCode::kSystemError, "cannot start a thread: {}", error.what());
  }
  // Otherwise the next check would count the arena's space as free.
  if (HasAddressSpaceLimit()) arena_created.wait();
  return {};
}

Job::~Job() {
  if (is_offered_) GetProcessInstance<WorkerPool>().RemoveJob(*this);
}

bool Job::OfferTasks(uint64_t call_bytes) {
  return is_offered_ = GetProcessInstance<WorkerPool>().AddJob(*this, call_bytes);
}

bool Job::RunNextTask() {
  if (next_index_ == task_count_) return false;
  RunTask(next_index_++);
  return true;
}

void Job::RunTask(size_t index) {
  task_(index);
  if (++finished_count_ == task_count_) on_finished_();
}

}  // namespace stripecache
