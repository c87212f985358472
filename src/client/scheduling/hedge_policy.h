// Decides when a small reply counts as late.
#pragma once

#include <algorithm>
#include <cstdint>

#include "common/time.h"

namespace stripecache {

// Learns the reply time from the operations of one client.
class HedgePolicy {
 public:
  explicit HedgePolicy(Duration timeout) : max_hedge_delay_(std::min<Duration>(timeout / 8, 1s)) {}

  // Returns the time after which a small reply is late.
  Duration GetReplyTimeout() const;

  // Records the time to the last reply of one round of requests.
  void RecordReplyTime(Duration reply_time);

 private:
  const Duration max_hedge_delay_;
  Duration mean_reply_time_{0};  // 0 before the first sample.
  Duration reply_time_deviation_{0};
};

}  // namespace stripecache
