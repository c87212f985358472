#include "net/loop/transfer_pool.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <pthread.h>
#include <sched.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <climits>
#include <csignal>
#include <cstdio>
#include <thread>

#include "common/bytes.h"
#include "common/time.h"
#include "net/loop/close_on_fork.h"

namespace stripecache {
namespace {

// journal/transport.md has the measurements behind these values.
constexpr size_t kMaxThreadCount = 15;
constexpr Duration kSpinTime = 200us;
constexpr Duration kLoadSampleInterval = 1ms;

struct Job {
  void RunTasks() {
    for (size_t index = 0; (index = next_index++) < task_count;) task(index);
  }

  const std::function<void(size_t)>& task;
  const size_t task_count;
  std::atomic<size_t> next_index = 0;
};

// A caller reserves the thread, offers it a job, and later takes the job back.
class alignas(64) TransferThread {
 public:
  // Returns false if another caller has the thread, or if it cannot be started.
  bool OfferJob(Job& job) {
    if (!ChangeState(State::kFree, State::kReserved)) return false;
    if (!is_started_ && !StartThread()) {
      state_ = State::kFree;
      return false;
    }
    job_ = &job;
    PublishState(State::kOffered, is_thread_sleeping_);
    return true;
  }

  // Waits only if the thread has started on the job, so one that gets no core delays nothing.
  void WithdrawJob() {
    if (ChangeState(State::kOffered, State::kFree)) return;
    WaitForState(State::kFinished, is_caller_sleeping_);
    state_ = State::kFree;
  }

  bool IsSpinning() const { return state_ == State::kFree && is_started_ && !is_thread_sleeping_; }

 private:
  enum class State : uint32_t { kFree, kReserved, kOffered, kRunning, kFinished };

  bool StartThread() {
    // The host program's signal handlers must not run on these threads.
    sigset_t all_signals;
    sigset_t previous_mask;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
    pthread_t thread{};
    is_started_ = pthread_create(&thread, nullptr, RunJobs, this) == 0;
    pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
    if (is_started_) pthread_detach(thread);
    return is_started_;
  }

  static void* RunJobs(void* argument) {
    pthread_setname_np(pthread_self(), "stripecache-io");
    auto& self = *static_cast<TransferThread*>(argument);
    while (true) {
      self.WaitForState(State::kOffered, self.is_thread_sleeping_);
      if (!self.ChangeState(State::kOffered, State::kRunning)) continue;
      self.job_->RunTasks();
      self.PublishState(State::kFinished, self.is_caller_sleeping_);
    }
  }

  bool ChangeState(State expected, State next) {
    return state_.compare_exchange_strong(expected, next);
  }

  void PublishState(State state, std::atomic<uint32_t>& is_waiter_sleeping) {
    state_ = state;
    if (is_waiter_sleeping.exchange(0) == 1) {
      syscall(SYS_futex, &is_waiter_sleeping, FUTEX_WAKE_PRIVATE, 1);
    }
  }

  // Spins first, because the rounds of one transfer are only microseconds apart.
  void WaitForState(State expected, std::atomic<uint32_t>& is_sleeping) {
    const TimePoint spin_deadline = std::chrono::steady_clock::now() + kSpinTime;
    while (state_ != expected && std::chrono::steady_clock::now() < spin_deadline) sched_yield();
    while (state_ != expected) {
      is_sleeping = 1;
      if (state_ != expected) syscall(SYS_futex, &is_sleeping, FUTEX_WAIT_PRIVATE, 1, nullptr);
      is_sleeping = 0;
    }
  }

  std::atomic<State> state_ = State::kFree;
  std::atomic<uint32_t> is_thread_sleeping_ = 0;
  std::atomic<uint32_t> is_caller_sleeping_ = 0;
  std::atomic<bool> is_started_ = false;
  Job* job_ = nullptr;  // Written in kReserved and read in kRunning.
};

// Returns the count of threads of all processes that are running or waiting for a core right now.
int ReadRunnableThreadCount() {
  const FileDescriptor file(open("/proc/loadavg", O_RDONLY | O_CLOEXEC));
  std::array<char, 128> text{};
  int count = 1;
  if (read(file.Get(), text.data(), text.size() - 1) > 0) {
    std::sscanf(text.data(), "%*s %*s %*s %d", &count);
  }
  return count;
}

class TransferPool {
 public:
  TransferPool() {
    cpu_set_t allowed_cores{};
    sched_getaffinity(0, sizeof allowed_cores, &allowed_cores);
    thread_count_ = std::clamp<int>(CPU_COUNT(&allowed_cores) - 1, 0, kMaxThreadCount);
  }

  void RunJob(Job& job, size_t max_thread_count) {
    absl::InlinedVector<TransferThread*, kMaxThreadCount> participants;
    for (TransferThread& thread : std::span(threads_).first(thread_count_)) {
      if (participants.size() < max_thread_count && thread.OfferJob(job))
        participants.push_back(&thread);
    }
    job.RunTasks();
    for (TransferThread* thread : participants) thread->WithdrawJob();
  }

  size_t GetIdleCoreCount() {
    const TimePoint now = std::chrono::steady_clock::now();
    if (now - sample_time_.load() > kLoadSampleInterval) {
      sample_time_ = now;
      const auto busy_count =
          ReadRunnableThreadCount() - std::ranges::count_if(threads_, &TransferThread::IsSpinning);
      idle_core_count_ = std::max<ptrdiff_t>(0, core_count_ - busy_count);
    }
    return idle_core_count_;
  }

 private:
  std::array<TransferThread, kMaxThreadCount> threads_;
  size_t thread_count_ = 0;
  const ptrdiff_t core_count_ = std::thread::hardware_concurrency();
  std::atomic<TimePoint> sample_time_;
  std::atomic<size_t> idle_core_count_ = 0;
};

}  // namespace

size_t GetIdleCoreCount() { return GetProcessInstance<TransferPool>().GetIdleCoreCount(); }

void RunOnTransferThreads(size_t task_count, size_t max_thread_count,
                          const std::function<void(size_t)>& task) {
  if (task_count == 0) return;
  Job job{task, task_count};
  GetProcessInstance<TransferPool>().RunJob(job, std::min(task_count - 1, max_thread_count));
}

}  // namespace stripecache
