#include "net/loop/loop_scheduler.h"

#include <algorithm>
#include <array>
#include <iterator>

#include "net/loop/worker_pool.h"

namespace stripecache {
namespace {

constexpr size_t kMaxEventsPerWait = 64;
constexpr Duration kMaxWaitTime = 1h;
// journal/connection-ownership.md has the measurements behind the rest.
// A payload of this size always justifies I/O threads.
constexpr uint64_t kLargePayloadBytes = 512 * kKiB;
// The loop gains a thread when none has waited for events for this long.
constexpr Duration kMaxBusyTime = 500us;
// A shorter wait has not slept.
constexpr Duration kMinSleepTime = 20us;
// An I/O thread leaves the loop when it has moved no payload for this long.
constexpr Duration kIoThreadIdleTimeout = 2ms;

TimePoint GetTime() { return std::chrono::steady_clock::now(); }

bool HasPayload(const std::shared_ptr<StreamTransfer>& transfer) {
  return transfer->GetPayloadBytes() >= LoopScheduler::kMinPayloadBytes;
}

}  // namespace

LoopScheduler::~LoopScheduler() {
  Lock lock(mutex_);
  is_closed_ = true;
  thread_wakeup_.notify_all();
  caller_wakeup_.wait(lock, [this] { return thread_count_ == 0; });
}

LoopScheduler::Transfers LoopScheduler::Run(TimePoint deadline) {
  Lock lock(mutex_);
  RecordUtilization();
  is_stopped_ = false;
  last_idle_time_ = GetTime();
  // What remains of the previous run waits for a poll, so that no timer precedes the new replies.
  const bool has_old_input = active_thread_count_ == 0 && std::exchange(is_iteration_due_, false);
  deadline_ = has_old_input ? last_idle_time_ : deadline;
  TimePoint payload_time;
  while (!is_stopped_) {
    if (RunNextStep(lock, payload_time)) continue;
    if (active_thread_count_ == 0) {
      WaitForEvents(lock, kMaxWaitTime);
    } else {
      // An event wakes any one of the threads that wait for it, so this one could miss the end.
      WakeThreadForRemainingWork();
      caller_wakeup_.wait(lock, [this] { return is_stopped_ || active_thread_count_ == 0; });
    }
  }
  caller_wakeup_.wait(lock, [this] { return running_transfer_count_ == 0; });
  Transfers transfers = std::exchange(input_.finished_transfers, {});
  while (!queued_transfers_.empty()) transfers.push_back(PopTransfer());
  return transfers;
}

LoopScheduler::Input LoopScheduler::PollEvents() {
  Lock lock(mutex_);
  WaitForEvents(lock, 0s);
  is_iteration_due_ = false;
  return std::exchange(input_, {});
}

void LoopScheduler::Assist(absl::FunctionRef<Output()> iteration) {
  Lock lock(mutex_);
  if (is_stopped_ || is_iteration_running_) return;
  RunIteration(lock, iteration);
  for (size_t count = queued_request_count_; count > 0 && queued_request_count_ > 0; --count)
    RunTransfer(lock, PopTransfer(), /*should_wake=*/false);
  if (waiting_thread_count_ == 0) return;
  lock.unlock();
  loop_.WakeOneThread();
}

void LoopScheduler::QueueTransfer(std::shared_ptr<StreamTransfer> transfer) {
  const std::lock_guard lock(mutex_);
  const bool is_request = transfer->IsWrite() && !HasPayload(transfer);
  const size_t index = is_request ? queued_request_count_++ : queued_transfers_.size();
  queued_transfers_.insert(queued_transfers_.begin() + static_cast<ptrdiff_t>(index),
                           std::move(transfer));
  has_queued_transfers_ = true;
}

std::shared_ptr<StreamTransfer> LoopScheduler::PopTransfer() {
  std::shared_ptr<StreamTransfer> transfer = std::move(queued_transfers_.front());
  queued_transfers_.pop_front();
  if (queued_request_count_ > 0) --queued_request_count_;
  has_queued_transfers_ = !queued_transfers_.empty();
  return transfer;
}

void LoopScheduler::RunIoThread(Lock& lock) {
  TimePoint payload_time = GetTime();
  while (!is_stopped_) {
    if (RunNextStep(lock, payload_time)) continue;
    // A transfer can take long, such as for page faults, and some thread must wait meanwhile.
    if (running_transfer_count_ > 0 && waiting_thread_count_ == 0) payload_time = GetTime();
    const Duration remaining_time = payload_time + kIoThreadIdleTimeout - GetTime();
    if (remaining_time <= 0s) return WakeThreadForRemainingWork();
    WaitForEvents(lock, remaining_time);
  }
}

bool LoopScheduler::RunNextStep(Lock& lock, TimePoint& payload_time) {
  // The requests of one iteration all leave before the next.
  if (is_iteration_due_ && !is_iteration_running_ && queued_request_count_ == 0) {
    is_iteration_due_ = false;
    std::swap(input_, running_input_);
    running_input_.has_io_threads = active_thread_count_ > 0;
    RunIteration(lock, [this] {
      const Output output = loop_.RunIteration(running_input_);
      running_input_.events.clear();
      running_input_.finished_transfers.clear();
      return output;
    });
    return true;
  }
  if (queued_transfers_.empty()) return false;
  std::shared_ptr<StreamTransfer> transfer = PopTransfer();
  bool should_wake = false;
  if (HasPayload(transfer)) {
    payload_time = GetTime();
    AddSpareThreads(payload_time, transfer->GetPayloadBytes());
    should_wake = !queued_transfers_.empty() && ClaimWakeup();
  }
  RunTransfer(lock, std::move(transfer), should_wake);
  return true;
}

void LoopScheduler::RunIteration(Lock& lock, absl::FunctionRef<Output()> iteration) {
  const bool should_wake = std::ranges::any_of(queued_transfers_, HasPayload) && ClaimWakeup();
  RecordUtilization();
  is_iteration_running_ = true;
  lock.unlock();
  if (should_wake) loop_.WakeOneThread();
  const Output output = iteration();
  lock.lock();
  RecordUtilization();
  is_iteration_running_ = false;
  deadline_ = output.deadline;
  is_stopped_ = output.is_done;
  if (is_stopped_ && running_transfer_count_ == 0) caller_wakeup_.notify_one();
}

void LoopScheduler::RunTransfer(Lock& lock, std::shared_ptr<StreamTransfer> transfer,
                                bool should_wake) {
  ++running_transfer_count_;
  lock.unlock();
  if (should_wake) loop_.WakeOneThread();
  transfer->MoveBytes();
  lock.lock();
  input_.finished_transfers.push_back(std::move(transfer));
  is_iteration_due_ = true;
  if (--running_transfer_count_ == 0 && is_stopped_) caller_wakeup_.notify_one();
}

void LoopScheduler::WaitForEvents(Lock& lock, Duration max_wait_time) {
  const TimePoint start_time = GetTime();
  // The running iteration is about to replace deadline_, and its thread will wait for that.
  const TimePoint deadline = deadline_;
  const bool awaits_deadline = deadline < awaited_deadline_ && !is_iteration_running_;
  if (awaits_deadline) {
    awaited_deadline_ = deadline;
    max_wait_time = std::clamp(deadline - start_time, Duration(0), max_wait_time);
  }
  std::array<epoll_event, kMaxEventsPerWait> events;
  RecordUtilization();
  // Further events go to the other waiting threads.
  const size_t max_event_count = waiting_thread_count_++ > 0 ? 1 : events.size();
  lock.unlock();
  const size_t event_count = loop_.WaitForEvents({events.data(), max_event_count}, max_wait_time);
  const TimePoint end_time = GetTime();
  lock.lock();
  RecordUtilization();
  --waiting_thread_count_;
  is_wakeup_pending_ = false;
  if (awaits_deadline && awaited_deadline_ == deadline) awaited_deadline_ = TimePoint::max();
  if (end_time - start_time > kMinSleepTime) last_idle_time_ = end_time;
  input_.events.insert(input_.events.end(), events.begin(), events.begin() + event_count);
  is_iteration_due_ = true;
}

void LoopScheduler::RecordUtilization() {
  if (max_thread_count_ == 0) return;
  const TimePoint now = GetTime();
  const TimePoint start_time = std::exchange(utilization_time_, now);
  if (!is_stopped_ && (is_iteration_running_ || waiting_thread_count_ == 0))
    utilization_.RecordWork(start_time, now);
}

double LoopScheduler::GetUtilization() const { return utilization_.GetUtilization(GetTime()); }

bool LoopScheduler::ClaimWakeup() {
  return waiting_thread_count_ > 0 && !std::exchange(is_wakeup_pending_, true);
}

void LoopScheduler::WakeThreadForRemainingWork() {
  if (waiting_thread_count_ > 0 && deadline_ < awaited_deadline_ && !is_iteration_running_)
    loop_.WakeOneThread();
}

void LoopScheduler::AddSpareThreads(TimePoint now, uint64_t payload_bytes) {
  if (waiting_thread_count_ > 0) last_idle_time_ = now;
  // A large get needs its threads at once.
  size_t spare_count = now - last_idle_time_ > kMaxBusyTime ? 1 : 0;
  const size_t min_active_count = std::max<size_t>(max_thread_count_ / 2, 2);
  if (payload_bytes >= kLargePayloadBytes && active_thread_count_ < min_active_count)
    spare_count = 2;
  while (waiting_thread_count_ + starting_thread_count_ < spare_count && ActivateThread()) {
  }
}

bool LoopScheduler::ActivateThread() {
  const auto run_thread = [this] {
    Lock lock(mutex_);
    while (true) {
      thread_wakeup_.wait(lock, [this] { return starting_thread_count_ > 0 || is_closed_; });
      if (is_closed_) break;
      --starting_thread_count_;
      RunIoThread(lock);
      if (--active_thread_count_ == 0) caller_wakeup_.notify_one();
    }
    if (--thread_count_ == 0) caller_wakeup_.notify_one();
  };
  if (active_thread_count_ == thread_count_) {
    if (thread_count_ == max_thread_count_ ||
        !StartLibraryThread("stripecache-io", run_thread).IsOk())
      return false;
    ++thread_count_;
  }
  ++active_thread_count_;
  ++starting_thread_count_;
  thread_wakeup_.notify_one();
  return true;
}

}  // namespace stripecache
