// The threads that run a loop while it has more bytes to move than one core can.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>

#include "net/connection/loop_mutex.h"

namespace stripecache {

// All methods but the destructor require the mutex.
class IoThreadPool {
 public:
  // An activated thread calls `run_loop` with the mutex, and then sleeps until it is activated
  // again.
  IoThreadPool(size_t max_thread_count, std::function<void()> run_loop);
  // Waits until no thread is in `run_loop`.
  ~IoThreadPool();

  LoopMutex& GetMutex() { return state_->mutex; }

  // Returns false if all threads are active, or no other can start.
  bool ActivateThread();
  size_t GetActiveCount() const { return state_->active_count; }
  // Returns how many of the active threads have yet to call `run_loop`.
  size_t GetStartingCount() const { return state_->starting_count; }

  // Releases the mutex until NotifyOwner is called or no thread is active. May return spuriously.
  void WaitForNotification() { state_->owner_wakeup.wait(state_->mutex); }
  void NotifyOwner() { state_->owner_wakeup.notify_one(); }

 private:
  // The threads are detached, and share its ownership.
  struct State {
    void RunThread();

    std::function<void()> run_loop;
    LoopMutex mutex;
    std::condition_variable_any thread_wakeup;
    std::condition_variable_any owner_wakeup;
    size_t thread_count = 0;
    size_t active_count = 0;
    size_t starting_count = 0;
    bool is_closed = false;
  };

  const size_t max_thread_count_;
  const std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace stripecache
