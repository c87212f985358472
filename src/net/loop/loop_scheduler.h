// Decides which thread runs a loop's next iteration, runs a transfer, or waits for events.
#pragma once

#include <absl/functional/function_ref.h>
#include <sys/epoll.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "common/time.h"
#include "net/connection/stream_transfer.h"
#include "net/loop/utilization_meter.h"

namespace stripecache {

// The loop's state has one owner at a time, for a whole iteration, and each stream has one for a
// whole transfer. No thread waits for the loop: it leaves its events and finished transfers to the
// thread that is running an iteration, or else runs the iteration itself. The caller of Run does
// all the work until payloads keep it busy, and I/O threads then take over. The mutex guards only
// the queues. See journal/connection-ownership.md.
class LoopScheduler {
 public:
  using Transfers = std::vector<std::shared_ptr<StreamTransfer>>;

  // A smaller payload never justifies an I/O thread.
  static constexpr uint64_t kMinPayloadBytes = 32 * kKiB;

  struct Input {
    std::vector<epoll_event> events;
    Transfers finished_transfers;
    bool has_io_threads = false;
  };

  struct Output {
    TimePoint deadline;  // Of the next iteration, if no event comes first.
    bool is_done = false;
  };

  class Loop {
   public:
    virtual ~Loop() = default;
    virtual Output RunIteration(const Input& input) = 0;
    // These two are thread-safe. The first returns the count of events.
    virtual size_t WaitForEvents(std::span<epoll_event> events, Duration timeout) = 0;
    virtual void WakeOneThread() = 0;
  };

  LoopScheduler(Loop& loop, size_t max_io_thread_count)
      : loop_(loop), max_thread_count_(max_io_thread_count) {}
  // Waits for the I/O threads to end.
  ~LoopScheduler();

  // Runs iterations until one is done, and returns the transfers that no iteration has finished,
  // none of which is running. Outside of Run, its caller owns the loop.
  Transfers Run(TimePoint deadline);
  // Returns the events that are ready, without waiting. Not during Run.
  Input PollEvents();
  // If Run is in progress and no iteration is, runs `iteration` and then the small transfers.
  // Thread-safe.
  void Assist(absl::FunctionRef<Output()> iteration);

  // Returns the fraction of recent time in which a new event would have had to wait, for a thread
  // or for an iteration to end. Always 0 without I/O threads. Thread-safe.
  double GetUtilization() const;

  // These two are for iterations.
  void QueueTransfer(std::shared_ptr<StreamTransfer> transfer);
  bool HasQueuedTransfers() const { return has_queued_transfers_; }

 private:
  using Lock = std::unique_lock<std::mutex>;

  // All of these require mutex_, and those with a Lock release it meanwhile.
  void RunIoThread(Lock& lock);
  // Returns false if there is no work but to wait for events.
  bool RunNextStep(Lock& lock, TimePoint& payload_time);
  void RunIteration(Lock& lock, absl::FunctionRef<Output()> iteration);
  std::shared_ptr<StreamTransfer> PopTransfer();
  void RunTransfer(Lock& lock, std::shared_ptr<StreamTransfer> transfer, bool should_wake);
  void WaitForEvents(Lock& lock, Duration max_wait_time);
  // Returns whether the caller must call WakeOneThread so that a queued transfer starts.
  bool ClaimWakeup();
  // Call before a thread leaves, since a waiting thread does not know of its work.
  void WakeThreadForRemainingWork();
  void AddSpareThreads(TimePoint now, uint64_t payload_bytes);
  bool ActivateThread();
  // Call before each change of the conditions of GetUtilization.
  void RecordUtilization();

  Loop& loop_;
  const size_t max_thread_count_;
  Input running_input_;  // Belongs to the running iteration.

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable thread_wakeup_;
  std::condition_variable caller_wakeup_;
  Input input_;
  bool is_iteration_due_ = false;
  bool is_iteration_running_ = false;
  bool is_stopped_ = true;
  TimePoint deadline_;
  TimePoint awaited_deadline_ = TimePoint::max();  // For which a waiting thread will wake.
  TimePoint last_idle_time_;
  TimePoint utilization_time_;
  UtilizationMeter utilization_;

  // Writes without a payload come first, since they carry the requests that keep the link busy.
  std::deque<std::shared_ptr<StreamTransfer>> queued_transfers_;
  size_t queued_request_count_ = 0;
  std::atomic<bool> has_queued_transfers_ = false;  // Also read without the mutex.
  size_t running_transfer_count_ = 0;

  size_t thread_count_ = 0;
  size_t active_thread_count_ = 0;
  size_t starting_thread_count_ = 0;  // Of the active ones.
  size_t waiting_thread_count_ = 0;   // May include the caller of Run.
  bool is_wakeup_pending_ = false;
  bool is_closed_ = false;
};

}  // namespace stripecache
