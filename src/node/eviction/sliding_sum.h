// Sums the amounts that were added since a recent time.
#pragma once

#include <vector>

#include "common/time.h"

namespace stripecache {

class SlidingSum {
 public:
  struct Totals {
    double sum = 0;
    double square_sum = 0;
  };

  // Keeps one entry for each `resolution` within `window` in which something was added.
  SlidingSum(Duration window, Duration resolution) : window_(window), resolution_(resolution) {}

  void AddAmount(TimePoint now, double amount);
  // Makes GetTotalsSince(now) exact.
  void StartInterval(TimePoint now);
  // Includes nothing from before `time`, and may omit one `resolution` after it. Requires: `time`
  // is at most `window` before the latest amount.
  Totals GetTotalsSince(TimePoint time) const;

 private:
  struct Interval {
    TimePoint start_time;
    Totals earlier_totals;
  };

  const Duration window_;
  const Duration resolution_;
  Totals totals_;
  std::vector<Interval> intervals_;  // By start_time.
};

}  // namespace stripecache
