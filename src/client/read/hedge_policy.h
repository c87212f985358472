// Decides when a small reply or an upload counts as late.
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
  // Returns that time, lengthened by the bytes of recent hedges, so that hedging cannot sustain an
  // overload.
  Duration GetHedgeDelay() const;

  // Records the time to the last reply of one round of requests.
  void RecordReplyTime(Duration reply_time);
  // A hedge adds its bytes to a debt, and each transferred value repays a fraction of its size.
  void RecordHedge(uint64_t size_bytes);
  void RecordTransfer(uint64_t value_bytes);

 private:
  const Duration max_hedge_delay_;
  Duration mean_reply_time_{0};  // 0 before the first sample.
  Duration reply_time_deviation_{0};
  uint64_t debt_bytes_ = 0;
};

}  // namespace stripecache
