#include "client/read/hedge_policy.h"

#include <algorithm>

#include "common/bytes.h"

namespace stripecache {
namespace {

constexpr Duration kInitialHedgeDelay = 3ms;
constexpr Duration kMinHedgeMargin = 200us;
// Beyond the free debt, the hedge delay grows until hedges add only 1/kBudgetDivisor to the bytes.
constexpr uint64_t kBudgetDivisor = 40;
constexpr uint64_t kFreeDebtBytes = 32 * kMiB;
constexpr uint64_t kMaxDebtBytes = 16 * kFreeDebtBytes;

}  // namespace

Duration HedgePolicy::GetReplyTimeout() const {
  if (mean_reply_time_ == 0s) return kInitialHedgeDelay;
  return std::min(mean_reply_time_ + std::max(4 * reply_time_deviation_, kMinHedgeMargin),
                  max_hedge_delay_);
}

Duration HedgePolicy::GetHedgeDelay() const {
  return std::min<Duration>(
      GetReplyTimeout() * std::max(debt_bytes_, kFreeDebtBytes) / kFreeDebtBytes, max_hedge_delay_);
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

void HedgePolicy::RecordHedge(uint64_t size_bytes) {
  debt_bytes_ = std::min(debt_bytes_ + size_bytes, kMaxDebtBytes);
}

void HedgePolicy::RecordTransfer(uint64_t value_bytes) {
  debt_bytes_ -= std::min(debt_bytes_, value_bytes / kBudgetDivisor);
}

}  // namespace stripecache
