#include "net/loop/worker_pool.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <thread>

#include "common/time.h"
#include "net/loop/close_on_fork.h"
#include "net/loop/cpu_limit.h"

namespace stripecache {
namespace {

// journal/transport.md has the measurements behind these values.
constexpr size_t kMaxWorkerCount = 15;
constexpr Duration kSpinTime = 200us;

// The rounds of one transfer are only microseconds apart, which is less than a wakeup takes.
template <typename Condition>
bool SpinUntil(Condition condition) {
  const TimePoint deadline = std::chrono::steady_clock::now() + kSpinTime;
  while (!condition()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    sched_yield();
  }
  return true;
}

}  // namespace

class WorkerPool {
 public:
  bool AddJob(Job& job, size_t worker_count) {
    std::unique_lock lock = LockMutex();
    jobs_.insert(job.on_finished_ ? jobs_.end() : jobs_.begin(), &job);
    has_jobs_ = true;
    worker_count -= std::min(worker_count, jobs_.size() == 1 ? spinning_count_ : 0);
    const size_t wakeup_count = std::min(worker_count, sleeping_count_);
    for (; worker_count > wakeup_count && started_count_ < max_worker_count_; --worker_count) {
      if (!StartLibraryThread("stripecache-io", [this] { RunWorker(); }).IsOk()) break;
      ++started_count_;
    }
    const bool has_workers = started_count_ > 0;
    lock.unlock();
    for (size_t count = 0; count < wakeup_count; ++count) job_added_.notify_one();
    return has_workers;
  }

  // Waits only for workers that have started a task, so one that gets no core delays nothing.
  void RemoveJob(Job& job) {
    std::unique_lock lock = LockMutex();
    std::erase(jobs_, &job);
    has_jobs_ = !jobs_.empty();
    lock.unlock();
    const auto is_unused = [&job] { return job.worker_count_ == 0; };
    if (SpinUntil(is_unused)) return;
    lock.lock();
    task_finished_.wait(lock, is_unused);
  }

 private:
  std::unique_lock<std::mutex> LockMutex() {
    std::unique_lock lock(mutex_, std::defer_lock);
    if (!SpinUntil([&] { return lock.try_lock(); })) lock.lock();
    return lock;
  }

  [[noreturn]] void RunWorker() {
    std::unique_lock lock(mutex_);
    while (true) {
      WaitForJob(lock);
      Job& job = *jobs_.front();
      if (job.next_index_ >= job.task_count_) {
        jobs_.pop_front();
        has_jobs_ = !jobs_.empty();
        continue;
      }
      ++job.worker_count_;
      lock.unlock();
      job.RunNextTask();
      lock = LockMutex();
      if (--job.worker_count_ == 0) task_finished_.notify_all();
    }
  }

  void WaitForJob(std::unique_lock<std::mutex>& lock) {
    if (has_jobs_) return;
    ++spinning_count_;
    lock.unlock();
    while (SpinUntil([&] { return has_jobs_ && lock.try_lock(); }) && !has_jobs_) lock.unlock();
    if (!lock) lock.lock();
    --spinning_count_;
    ++sleeping_count_;
    job_added_.wait(lock, [this] { return has_jobs_.load(); });
    --sleeping_count_;
  }

  const size_t max_worker_count_ = std::min(GetUsableCoreCount() - 1, kMaxWorkerCount);
  std::mutex mutex_;  // Guards the members below.
  std::condition_variable job_added_;
  std::condition_variable task_finished_;
  std::deque<Job*> jobs_;
  std::atomic<bool> has_jobs_ = false;  // Spinning workers read it without the mutex.
  size_t started_count_ = 0;
  size_t spinning_count_ = 0;
  size_t sleeping_count_ = 0;
};

Status StartLibraryThread(const char* name, std::function<void()> function) {
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  const absl::Cleanup restore = [&] { pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr); };
  try {
    std::thread([name, function = std::move(function)] {
      pthread_setname_np(pthread_self(), name);
      function();
    }).detach();
  } catch (const std::system_error& error) {
    return MakeError(StatusCode::kSystemError, "cannot start a thread: {}", error.what());
  }
  return {};
}

Job::~Job() {
  if (is_offered_) GetProcessInstance<WorkerPool>().RemoveJob(*this);
}

bool Job::OfferTasks(size_t worker_count) {
  is_offered_ = true;
  return GetProcessInstance<WorkerPool>().AddJob(*this, worker_count);
}

bool Job::RunNextTask() {
  const size_t index = next_index_++;
  if (index >= task_count_) return false;
  task_(index);
  if (++finished_count_ == task_count_ && on_finished_) on_finished_();
  return true;
}

}  // namespace stripecache
