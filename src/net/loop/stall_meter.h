// Tracks the longest time for which an event loop has not polled its sockets.
#pragma once

#include <deque>

#include "common/time.h"

namespace stripecache {

class StallMeter {
 public:
  // Exceeds the usual intervals at which metrics are collected.
  static constexpr Duration kWindow = 90s;

  void RecordWakeup(TimePoint now) { wakeup_time_ = now; }

  // Call before each poll.
  void RecordPoll(TimePoint now) {
    if (wakeup_time_ == TimePoint()) return;
    const Stall stall{now, now - wakeup_time_};
    while (!stalls_.empty() && stalls_.back().duration <= stall.duration) stalls_.pop_back();
    stalls_.push_back(stall);
    while (now - stalls_.front().end_time > kWindow) stalls_.pop_front();
  }

  // Of the stalls that ended within kWindow of the last poll.
  Duration GetLongestStall() const { return stalls_.empty() ? 0s : stalls_.front().duration; }

 private:
  struct Stall {
    TimePoint end_time;
    Duration duration;
  };

  TimePoint wakeup_time_;
  std::deque<Stall> stalls_;  // Those that are longer than every later one.
};

}  // namespace stripecache
