// The mutex of a loop that several threads run, and the sections in which a thread releases it.
#pragma once

#include <atomic>
#include <mutex>

namespace stripecache {

// It is held for microseconds at a time, which is less than a sleep and a wakeup take.
class LoopMutex {
 public:
  void lock();
  void unlock();

 private:
  std::mutex mutex_;
  std::atomic<bool> is_locked_ = false;  // A hint that keeps waiters from writing to mutex_.
};

// One direction of one connection, whose bytes a thread moves without the loop's mutex.
class TransferLock {
 public:
  // While it exists, the thread may use only the stream, and memory that WaitForTransfer protects.
  class Section {
   public:
    explicit Section(TransferLock* lock)
        : lock_(lock != nullptr && lock->loop_mutex_ != nullptr ? lock : nullptr) {
      if (lock_ == nullptr) return;
      lock_->mutex_.lock();
      lock_->loop_mutex_->unlock();
    }
    Section(const Section&) = delete;
    Section& operator=(const Section&) = delete;
    ~Section() {
      if (lock_ == nullptr) return;
      lock_->mutex_.unlock();
      lock_->loop_mutex_->lock();
    }

   private:
    TransferLock* const lock_;
  };

  // `loop_mutex` is null if only one thread runs the loop.
  explicit TransferLock(LoopMutex* loop_mutex) : loop_mutex_(loop_mutex) {}

  // Returns once no Section accesses a payload. Requires the loop's mutex.
  void WaitForTransfer() { const std::lock_guard lock(mutex_); }

 private:
  LoopMutex* const loop_mutex_;
  std::mutex mutex_;
};

}  // namespace stripecache
