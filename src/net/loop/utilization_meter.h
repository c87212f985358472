// Estimates the fraction of recent time for which an event loop has worked instead of waiting.
#pragma once

#include <atomic>
#include <cmath>

#include "common/time.h"

namespace stripecache {

// An exponential moving average. One thread at a time records, and any thread may read.
class UtilizationMeter {
 public:
  // Exceeds the work of any one call, so that only sustained load counts.
  static constexpr Duration kTimeConstant = 50ms;

  // The time since the previous `end_time` counts as idle.
  void RecordWork(TimePoint start_time, TimePoint end_time) {
    const double idle_fraction = (1 - GetUtilization(start_time)) * GetDecay(end_time - start_time);
    // Relaxed, since a reader that mixes two updates only gets a slightly different estimate.
    utilization_.store(1 - idle_fraction, std::memory_order_relaxed);
    update_time_.store(end_time, std::memory_order_relaxed);
  }

  // Returns a value from 0 to 1.
  double GetUtilization(TimePoint now) const {
    return utilization_.load(std::memory_order_relaxed) *
           GetDecay(now - update_time_.load(std::memory_order_relaxed));
  }

 private:
  static double GetDecay(Duration elapsed) {
    return elapsed > 0s ? std::exp(-ToSeconds(elapsed) / ToSeconds(kTimeConstant)) : 1;
  }

  std::atomic<double> utilization_ = 0;
  std::atomic<TimePoint> update_time_;
};

}  // namespace stripecache
