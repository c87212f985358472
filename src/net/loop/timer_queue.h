// Callbacks ordered by deadline.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <utility>

#include "common/time.h"

namespace stripecache {

class TimerQueue {
 public:
  // Timers with equal deadlines run in the order of their ids.
  void AddTimer(uint64_t id, TimePoint deadline, std::function<void()> callback) {
    deadlines_.emplace(id, deadline);
    callbacks_.emplace(std::pair(deadline, id), std::move(callback));
  }

  // Returns the timer's callback, or null if it has run. The callback is destroyed only after the
  // queue is consistent again, because it may own other timers.
  std::function<void()> RemoveTimer(uint64_t id) {
    const auto deadline = deadlines_.extract(id);
    if (deadline.empty()) return nullptr;
    return std::move(callbacks_.extract(std::pair(deadline.mapped(), id)).mapped());
  }

  // Returns TimePoint::max() if there is no timer.
  TimePoint GetNextDeadline() const {
    return callbacks_.empty() ? TimePoint::max() : callbacks_.begin()->first.first;
  }

  void RunExpiredTimers(TimePoint now) {
    while (GetNextDeadline() <= now) RemoveTimer(callbacks_.begin()->first.second)();
  }

  void RemoveAllTimers() {
    while (!callbacks_.empty()) RemoveTimer(callbacks_.begin()->first.second);
  }

 private:
  absl::btree_map<std::pair<TimePoint, uint64_t>, std::function<void()>> callbacks_;
  absl::flat_hash_map<uint64_t, TimePoint> deadlines_;
};

}  // namespace stripecache
