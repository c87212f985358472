#include "client/read/transfer_scheduler.h"

#include <algorithm>
#include <cmath>

#include "coding/checksum.h"

namespace stripecache {
namespace {

constexpr uint64_t kLargeValuesPerHalfLife = 4;
constexpr Duration kMinSilenceMargin = 500us;
constexpr double kMaxMarginFactor = 32;

const WindowParameters& ChooseWindowParameters(const std::vector<Address>& seeds,
                                               const ClientTuning& tuning) {
  static constexpr WindowParameters kLinkParameters;
  const bool is_loopback = tuning.detect_loopback && std::ranges::all_of(seeds, IsLoopbackAddress);
  return is_loopback ? kLoopbackWindowParameters : kLinkParameters;
}

}  // namespace

void TransferScheduler::Grant::SetSize(uint64_t size_bytes, uint64_t delivered_bytes) {
  if (size_bytes == size_bytes_ && delivered_bytes == 0) return;
  const TimePoint now = environment_.GetTime();
  TimePoint& measured_until = scheduler_.measured_until_;
  if (scheduler_.outstanding_bytes_ > 0) {
    scheduler_.window_.RecordDelivery(delivered_bytes,
                                      std::max<Duration>(now - measured_until, 0s));
  }
  measured_until = std::max(measured_until, now);
  scheduler_.delivered_bytes_ += delivered_bytes;
  const uint64_t half_life_bytes =
      kLargeValuesPerHalfLife * std::max(scheduler_.large_value_bytes_.value_or(0), kMiB);
  scheduler_.aging_position_ +=
      static_cast<double>(delivered_bytes) / static_cast<double>(half_life_bytes);
  scheduler_.outstanding_bytes_ += size_bytes;
  scheduler_.outstanding_bytes_ -= std::exchange(size_bytes_, size_bytes);
}

TransferScheduler::TransferScheduler(const std::vector<Address>& seeds, const ClientTuning& tuning)
    : aging_percent_(tuning.aging_percent),
      fixed_window_bytes_(tuning.fixed_window_bytes),
      window_(ChooseWindowParameters(seeds, tuning)) {}

// A new get is usually shorter than the transfers in progress, so it may exceed the window a
// little.
uint64_t TransferScheduler::GrantPrefix(Grant& grant, uint64_t max_bytes) {
  const uint64_t window_bytes = GetWindowSize();
  const uint64_t probable_bytes = large_value_bytes_.value_or(window_bytes);
  uint64_t size_bytes = std::min(window_bytes, max_bytes);
  if (outstanding_bytes_ > 0) {
    const uint64_t burst_bytes = std::min(window_bytes, window_.GetMaxBurstSize());
    const uint64_t limit_bytes = std::max(window_bytes + burst_bytes / 2, outstanding_bytes_);
    size_bytes =
        std::min({size_bytes, burst_bytes, limit_bytes - outstanding_bytes_, 2 * probable_bytes});
  }
  const bool is_idle = outstanding_bytes_ == 0;
  grant.SetSize(std::min(size_bytes, probable_bytes));
  // No window could fill the first round trip, so counting it would understate the link's rate.
  if (is_idle) measured_until_ = grant.environment_.GetTime() + window_.GetRoundTripTime();
  return size_bytes;
}

void TransferScheduler::RecordValueSize(uint64_t size_bytes) {
  large_value_bytes_ = std::max(size_bytes, large_value_bytes_.value_or(0) / 32 * 31);
}

void TransferScheduler::EnqueueTransfer(ScheduledTransfer& transfer) {
  RemoveTransfer(transfer);
  // All transfers age at the same rate, so a penalty for a late arrival gives the same order.
  const double priority = std::log2(transfer.GetUnrequestedBytes() + 1) +
                          transfer.arrival_position_ * aging_percent_ / 100;
  transfer.queue_key_ = {priority, enqueue_count_++};
  queue_.emplace(*transfer.queue_key_, &transfer);
}

void TransferScheduler::RemoveTransfer(ScheduledTransfer& transfer) {
  if (transfer.queue_key_) queue_.erase(*std::exchange(transfer.queue_key_, std::nullopt));
}

void TransferScheduler::IssueGrants() {
  while (!queue_.empty()) {
    window_.RecordBacklog();
    const uint64_t window_bytes = GetWindowSize();
    const uint64_t request_bytes = window_.GetRequestSize(window_bytes);
    if (outstanding_bytes_ + request_bytes >= window_bytes + kBlockBytes) return;
    ScheduledTransfer& transfer = *queue_.begin()->second;
    if (transfer.SendNextRequest(request_bytes)) {
      EnqueueTransfer(transfer);
    } else {
      RemoveTransfer(transfer);
    }
  }
}

void TransferScheduler::RecordReply(TimePoint request_time, TimePoint now,
                                    bool is_idle_round_trip) {
  const Duration delay = now - request_time;
  is_idle_round_trip ? window_.RecordIdleRoundTrip(delay) : window_.RecordReplyDelay(delay);
  if (request_time < latest_answered_request_time_) return;
  latest_answered_request_time_ = request_time;
  latest_reply_delay_ = delay;
}

// TCP repairs a lost packet within about two round trips, queueing included.
Duration TransferScheduler::GetSilenceMargin(Duration reply_timeout) const {
  const Duration queue_delay = latest_reply_delay_ - window_.GetRoundTripTime();
  return std::chrono::duration_cast<Duration>(
      margin_factor_ * std::max({reply_timeout, 3 * queue_delay, kMinSilenceMargin}));
}

void TransferScheduler::RecordRequestOutcome(bool is_late) {
  margin_factor_ = std::clamp(margin_factor_ * (is_late ? 1.25 : 0.9966), 1.0, kMaxMarginFactor);
}

}  // namespace stripecache
