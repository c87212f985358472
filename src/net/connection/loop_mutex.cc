#include "net/connection/loop_mutex.h"

#include "common/time.h"

namespace stripecache {

void LoopMutex::lock() {
  constexpr Duration kMaxSpinTime = 100us;
  if (!mutex_.try_lock()) {
    const TimePoint deadline = std::chrono::steady_clock::now() + kMaxSpinTime;
    while (is_locked_.load(std::memory_order_relaxed) || !mutex_.try_lock()) {
      if (std::chrono::steady_clock::now() >= deadline) {
        mutex_.lock();
        break;
      }
    }
  }
  is_locked_.store(true, std::memory_order_relaxed);
}

void LoopMutex::unlock() {
  is_locked_.store(false, std::memory_order_relaxed);
  mutex_.unlock();
}

}  // namespace stripecache
