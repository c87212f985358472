#include "client/read/hedge_policy.h"

#include <algorithm>

namespace stripecache {
namespace {

constexpr Duration kInitialHedgeDelay = 3ms;
constexpr Duration kMinHedgeMargin = 200us;
constexpr Duration kFixedHedgeDelay = 20ms;
// Beyond the free debt, the hedge delay grows until hedges add only 1/kBudgetDivisor to the bytes.
constexpr uint64_t kBudgetDivisor = 40;
constexpr uint64_t kFreeDebtBytes = 32 * kMiB;
constexpr uint64_t kMaxDebtBytes = 16 * kFreeDebtBytes;

}  // namespace

ChunkSelection HedgePolicy::GetChunkSelection() const {
  switch (tuning_.read_policy) {
    case ReadPolicy::kOneExtra:
      return {0, 1, UINT32_MAX};
    case ReadPolicy::kTwoExtra:
      return {0, 2, UINT32_MAX};
    case ReadPolicy::kAll:
      return {0, kMaxChunkCount, UINT32_MAX};
    case ReadPolicy::kAdaptive: {
      // On a 10 Gbit/s link, a chunk of this size takes a twentieth of the round trip.
      constexpr double kBytesPerSecond = 64e6;
      const std::lock_guard lock(mutex_);
      const double size_bytes = ToSeconds(round_trip_time_) * kBytesPerSecond;
      return {0, 2, static_cast<uint32_t>(std::clamp<double>(size_bytes, 32 * kKiB, 128 * kKiB))};
    }
    default:
      return {};
  }
}

int HedgePolicy::GetExtraMemberCount() const {
  return tuning_.extra_member_count.value_or(tuning_.read_policy == ReadPolicy::kAll ? kMaxSlotCount
                                                                                     : 2);
}

Duration HedgePolicy::GetHedgeDelay() const {
  if (tuning_.read_policy == ReadPolicy::kTimerHedge) return kFixedHedgeDelay;
  if (tuning_.read_policy != ReadPolicy::kAdaptive &&
      tuning_.read_policy != ReadPolicy::kReplyHedge) {
    return max_hedge_delay_;
  }
  const std::lock_guard lock(mutex_);
  if (mean_reply_time_ == 0s) return kInitialHedgeDelay;
  const Duration delay = mean_reply_time_ + std::max(4 * reply_time_deviation_, kMinHedgeMargin);
  return std::min<Duration>(delay * std::max(debt_bytes_, kFreeDebtBytes) / kFreeDebtBytes,
                            max_hedge_delay_);
}

bool HedgePolicy::IsStraggler(const TransferProgress& transfer, Duration typical_time,
                              Duration hedge_delay) const {
  if (tuning_.read_policy == ReadPolicy::kTimerHedge) return transfer.elapsed_time >= hedge_delay;
  if (transfer.idle_time >= hedge_delay + typical_time / 2) return true;
  // A transfer that still moves is replaced if a new one would finish sooner.
  return transfer.elapsed_time >= hedge_delay + 2 * typical_time &&
         transfer.elapsed_time * (1 - transfer.completed_fraction) >
             (hedge_delay + typical_time) * transfer.completed_fraction;
}

void HedgePolicy::RecordRoundTrip(Duration first_reply_time) {
  const std::lock_guard lock(mutex_);
  // A minimum that rises slowly, so that queueing does not count as distance.
  round_trip_time_ = round_trip_time_ == 0s
                         ? first_reply_time
                         : std::min(first_reply_time, round_trip_time_ + round_trip_time_ / 256);
}

void HedgePolicy::RecordReplyTime(Duration reply_time) {
  const std::lock_guard lock(mutex_);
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
  const std::lock_guard lock(mutex_);
  debt_bytes_ = std::min(debt_bytes_ + size_bytes, kMaxDebtBytes);
}

void HedgePolicy::RecordTransfer(uint64_t value_bytes) {
  const std::lock_guard lock(mutex_);
  debt_bytes_ -= std::min(debt_bytes_, value_bytes / kBudgetDivisor);
}

}  // namespace stripecache
