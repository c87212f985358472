#include "client/scheduling/hedge_policy.h"

#include <algorithm>

namespace stripecache {
namespace {

constexpr Duration kInitialHedgeDelay = 3ms;
constexpr Duration kMinHedgeMargin = 200us;

}  // namespace

Duration HedgePolicy::GetReplyTimeout() const {
  if (mean_reply_time_ == 0s) return kInitialHedgeDelay;
  return std::min(mean_reply_time_ + std::max(4 * reply_time_deviation_, kMinHedgeMargin),
                  max_hedge_delay_);
}

void HedgePolicy::RecordReplyTime(Duration reply_time) {
  if (mean_reply_time_ == 0s) {
    mean_reply_time_ = reply_time;
    reply_time_deviation_ = reply_time / 4;
    return;
  }
  // The estimator of TCP's retransmission timer. One outlier, such as a pause of this process,
  // can at most triple the delay.
  const Duration error =
      std::min(reply_time - mean_reply_time_, 2 * (mean_reply_time_ + 4 * reply_time_deviation_));
  mean_reply_time_ += error / 8;
  reply_time_deviation_ += (std::chrono::abs(error) - reply_time_deviation_) / 8;
}

}  // namespace stripecache
