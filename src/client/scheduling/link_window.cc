#include "client/scheduling/link_window.h"

#include <algorithm>
#include <utility>

#include "coding/checksum.h"

namespace stripecache {
namespace {

// The window shrinks while every reply waits longer than this in a queue.
constexpr Duration kTargetQueueDelay = 1ms;
constexpr Duration kMaxQueueDelay = 2500us;
// Beyond this rate, one sender cannot fill the link, so requests wait for the senders' cores and
// not in the switch. The queue then holds 1 MiB plus this much of the excess rate.
constexpr double kSenderBytesPerSecond = 1.5e9;
constexpr Duration kFastLinkQueueDelay = 2ms;
constexpr Duration kRequestTime = 200us;
constexpr uint64_t kMaxRequestBytes = 4 * kMiB;
constexpr double kMinWindowBytes = 32 * kKiB;
// Each process adds this much in each round, which equalizes their windows.
constexpr double kAdditiveBytes = 16 * kKiB;
// A round that is shorter in both respects would measure a burst instead of the rate.
constexpr uint64_t kMinRoundBytes = 256 * kKiB;
constexpr Duration kMinRoundTime = 50ms;
constexpr Duration kMaxDeliveryGap = 20ms;
constexpr Duration kMaxPathJitter = 8ms;

// stall_bytes_ gains a window when the link has been idle for this long. It decays in eight times
// as long, so it exceeds the window only if the link is idle for over an eighth of the time.
constexpr Duration kStallGrowthTime = 20ms;
constexpr Duration kStallDecayTime = 8 * kStallGrowthTime;
constexpr Duration kMinStallTime = 1ms;
// A longer gap is a pause or an outage, which no window covers.
constexpr Duration kMaxStallTime = 150ms;
constexpr uint64_t kMaxStallBytes = 16 * kMiB;

// processing_bytes_ settles where one backlogged reply in kRepliesPerShortQueue waits less than
// kShortQueueTime. Its limit keeps the window near a switch's buffer of 2 MB.
constexpr Duration kShortQueueTime = 400us;
constexpr uint64_t kRepliesPerShortQueue = 16;
constexpr uint64_t kProcessingStepBytes = 32 * kKiB;
constexpr uint64_t kMaxProcessingBytes = 768 * kKiB;
// With TLS, about this many more bytes wait for the cipher, and not in the switch. See
// journal/tls-window.md.
constexpr uint64_t kCipherBytes = 384 * kKiB;

// Limits on the bytes that wait in senders, for a core or for TCP's own window.
// Senders within kMaxLocalRoundTrip get none: they catch up in a burst that no pace can limit.
constexpr Duration kMaxLocalRoundTrip = 300us;
constexpr int kMaxSenderRoundTrips = 16;
constexpr Duration kMaxSenderTime = 24ms;
constexpr uint64_t kMaxSenderBytes = 8 * kMiB;
constexpr double kMaxSenderStepBytes = 2 * kMiB;
// A long path allows this many bandwidth-delay products instead. Each process has connections of
// its own, so with more processes each is more often in slow start.
constexpr double kSenderPathsPerProcess = 0.25;
constexpr double kMaxSenderPaths = 8;
// In these first rounds, the rate rises because the rest of the window does.
constexpr size_t kStartupRoundCount = 3;
// A rate between these multiples of the highest recent one is steady.
constexpr double kMinSteadyRate = 0.85;
constexpr double kMinRateGain = 1.04;
// The fraction of the bandwidth-delay product that a round with a standing queue keeps.
constexpr double kDrainFactor = 0.94;

}  // namespace

uint64_t LinkWindow::GetMaxQueueSize() const {
  if (fixed_bytes_) return *fixed_bytes_;
  return kMiB + static_cast<uint64_t>(std::max(max_rate_ - kSenderBytesPerSecond, 0.0) *
                                      ToSeconds(kFastLinkQueueDelay));
}

uint64_t LinkWindow::GetMaxProcessingSize() const {
  return kMaxProcessingBytes + (is_encrypted_ ? kCipherBytes : 0);
}

// Larger requests arrive as bursts, and leave more of the window unused between them.
uint64_t LinkWindow::GetRequestSize(uint64_t window_bytes) const {
  const uint64_t max_bytes = std::max(
      std::max(256 * kKiB + std::min(processing_bytes_, kMaxProcessingBytes) / kMinRequestCount,
               stall_bytes_ / 16),
      fixed_bytes_ ? kMaxRequestBytes : std::min(GetTransferSize(kRequestTime), kMaxRequestBytes));
  return std::clamp(window_bytes / kMinRequestCount, kBlockBytes, max_bytes) / kBlockBytes *
         kBlockBytes;
}

void LinkWindow::SetAllowance(const Allowance& allowance) {
  if (allowance.stall_bytes <= kMaxStallBytes) stall_bytes_ = allowance.stall_bytes;
  if (allowance.sender_bytes <= kMaxSenderBytes) sender_bytes_ = allowance.sender_bytes;
  if (allowance.processing_bytes <= GetMaxProcessingSize())
    processing_bytes_ = allowance.processing_bytes;
}

Duration LinkWindow::GetTransferTime(uint64_t size_bytes) const {
  if (max_rate_ == 0) return 0s;
  return std::chrono::duration_cast<Duration>(static_cast<double>(size_bytes) / max_rate_ * 1s);
}

bool LinkWindow::IsUnqueuedDelay(Duration delay) const {
  return delay <= round_trip_time_ + std::min({GetTransferTime(GetMaxQueueSize() / 2),
                                               2 * round_trip_time_, kMaxPathJitter / 2});
}

void LinkWindow::RecordReplyDelay(Duration delay) {
  round_.min_reply_delay = std::min(round_.min_reply_delay, delay);
  if (round_trip_time_ == 0s || delay < round_trip_time_) round_trip_time_ = delay;
}

// The minimum rises slowly and only here, so that a standing queue does not count as distance.
void LinkWindow::RecordIdleRoundTrip(Duration delay) {
  round_trip_time_ += round_trip_time_ / 64;
  RecordReplyDelay(delay);
}

// The time that cores take varies, so the queue is nearly empty at times even if its mean is long.
void LinkWindow::RecordBackloggedReply(Duration delay) {
  // On a slower link, the queue of kMaxQueueDelay covers that time.
  const uint64_t excess_bytes = std::max(GetTransferSize(kMaxQueueDelay), kMiB) - kMiB;
  const uint64_t max_bytes = IsLongPath() ? 0 : std::min(excess_bytes, GetMaxProcessingSize());
  if (delay - round_trip_time_ >= kShortQueueTime) {
    processing_bytes_ -=
        std::min(processing_bytes_, kProcessingStepBytes / (kRepliesPerShortQueue - 1));
  } else if (processing_bytes_ < max_bytes) {
    processing_bytes_ = std::min(processing_bytes_ + kProcessingStepBytes, max_bytes);
  } else {
    processing_bytes_ -= std::min(processing_bytes_ - max_bytes, kProcessingStepBytes);
  }
}

void LinkWindow::RecordDelivery(uint64_t size_bytes, Duration busy_time) {
  round_.delivered_bytes += size_bytes;
  round_.busy_time += busy_time;
  delivery_gap_ = std::clamp(busy_time, delivery_gap_, kMaxDeliveryGap);
  if (is_full_) round_.full_time += busy_time;
  current_gap_ += busy_time;
  if (size_bytes == 0 || round_.busy_time == 0s) return;
  UpdateStallBytes(size_bytes, std::exchange(current_gap_, 0s));
  if ((round_.delivered_bytes >= std::max(GetPacedSize(), kMinRoundBytes) &&
       round_.busy_time >= round_trip_time_) ||
      round_.busy_time >= std::max(2 * round_trip_time_, kMinRoundTime)) {
    EndRound();
  }
}

// A link that is the bottleneck delivers continuously, however long its queue is. So unlike a
// delay, a gap tells a stall from a queue.
void LinkWindow::UpdateStallBytes(uint64_t size_bytes, Duration gap) {
  const uint64_t window_bytes = GetPacedSize();
  // Concurrent uploads can all end together.
  const uint64_t burst_bytes = is_uplink_ ? window_bytes + kBlockBytes : window_bytes / 2;
  const Duration max_normal_gap = std::max(
      kMinStallTime,
      round_trip_time_ + GetTransferTime(std::max({burst_bytes, size_bytes, 2 * kBlockBytes})));
  const bool is_stall = std::exchange(is_full_, false) && max_rate_ > 0 && gap > max_normal_gap &&
                        gap <= kMaxStallTime;
  const Duration idle_time = is_stall ? gap - max_normal_gap : 0s;
  round_.idle_time += idle_time;
  stall_bytes_ -= stall_bytes_ * std::min(gap, kStallGrowthTime) / kStallDecayTime;
  stall_bytes_ += window_bytes * std::min(idle_time, kStallGrowthTime) / kStallGrowthTime;
  // Local senders all answer at once after a stall, so the switch has to buffer the whole window.
  const uint64_t max_bytes =
      round_trip_time_ <= kMaxLocalRoundTrip
          ? std::min(GetMaxQueueSize() + GetMaxProcessingSize(), kMaxStallBytes)
          : kMaxStallBytes;
  stall_bytes_ = std::min(stall_bytes_, max_bytes);
}

// A round may only have read the bytes that arrived during a stall in the previous one, or that
// waited there for a retransmission.
double LinkWindow::MeasureRate() {
  const auto get_rate = [](uint64_t size_bytes, Duration time) {
    return static_cast<double>(size_bytes) / ToSeconds(time);
  };
  const Round previous = std::exchange(previous_round_, round_);
  const double rate = get_rate(round_.delivered_bytes, round_.busy_time);
  if (previous.busy_time == 0s) return rate;
  if (round_.busy_time < kMaxQueueDelay)
    return std::min(rate, get_rate(previous.delivered_bytes, previous.busy_time));
  if (!IsLongPath()) return rate;
  return std::min(rate, get_rate(previous.delivered_bytes + round_.delivered_bytes,
                                 previous.busy_time + round_.busy_time));
}

void LinkWindow::EndRound() {
  const bool has_reply = round_.min_reply_delay != Duration::max();
  // The queue must keep the link busy while the client or a node waits for a core.
  // The delay of a longer path also varies more, whatever the client requests.
  const Duration path_jitter = std::min(4 * round_trip_time_, kMaxPathJitter);
  const Duration stall_time =
      std::min(std::max(delivery_gap_ / 2, path_jitter), GetTransferTime(GetMaxQueueSize()));
  delivery_gap_ -= delivery_gap_ / 32;
  const Duration target_delay = round_trip_time_ * 9 / 8 + std::max(kTargetQueueDelay, stall_time);
  const Duration max_queue_delay = std::max(kMaxQueueDelay, 3 * stall_time);
  // Only the minimum tells a queue on the link from a busy node or a late wakeup.
  const bool has_queue =
      has_reply && round_.min_reply_delay > target_delay && round_.idle_time < round_.busy_time / 8;

  if (rate_count_ >= kStartupRoundCount) UpdateSenderBytes(max_rate_ * ToSeconds(round_trip_time_));
  const double rate = MeasureRate();
  const double previous_max_rate = max_rate_;
  // A low rate says nothing about the link if the client had nothing more to request.
  if (rate > previous_max_rate || round_.has_backlog || has_queue) {
    recent_rates_[rate_count_++ % recent_rates_.size()] = rate;
  }
  const double max_rate = max_rate_ = std::ranges::max(recent_rates_);
  const double gain = rate > 1.15 * previous_max_rate ? 2 : 1.25;
  const double path_bytes = max_rate * ToSeconds(round_trip_time_);
  // The bytes that probe for a higher rate wait in the switch's buffer too.
  const double queue_bytes = (gain - 1) * path_bytes +
                             std::max(max_rate * ToSeconds(max_queue_delay), 2 * kMinWindowBytes);
  // Steps of one queue would take seconds to fill a long path.
  const bool is_rising = rate > kMinRateGain * previous_max_rate && round_.has_unqueued_reply;
  const double max_step_bytes =
      std::max(static_cast<double>(GetMaxQueueSize()), is_rising ? path_bytes / 8 : 0);
  const double max_size =
      (round_.has_unqueued_reply || !IsLongPath() ? 1 : kDrainFactor) * path_bytes +
      std::min(queue_bytes, max_step_bytes);

  auto size = static_cast<double>(size_bytes_);
  if (has_reply) {
    const double ratio = ToSeconds(target_delay) / ToSeconds(round_.min_reply_delay + 1ns);
    size = size * std::max(ratio, has_queue ? 0.5 : 2.0) + kAdditiveBytes;
  }
  // Windows of this size add up to the target delay, however many processes share the link. A
  // longer delay then has another cause, which a smaller window would not remove.
  size = std::max(size, (rate + max_rate) / 2 * ToSeconds(target_delay));
  // The added bytes are requested at once.
  size = std::min(size, static_cast<double>(size_bytes_) + max_step_bytes);
  size_bytes_ = static_cast<uint64_t>(std::max(std::min(size, max_size), kMinWindowBytes));
  round_ = {};
}

// A full window without a queue on the link means that its bytes wait elsewhere. A link with fair
// queueing lets a reply pass its queue, but then the rate is steady whatever the window.
void LinkWindow::UpdateSenderBytes(double path_bytes) {
  auto size = static_cast<double>(sender_bytes_);
  const double rate = static_cast<double>(round_.delivered_bytes) / ToSeconds(round_.busy_time);
  // The round's first block may have crossed the link before it.
  const double rate_error = kBlockBytes / ToSeconds(round_.busy_time);
  if (!round_.has_unqueued_reply) {
    const double queue_bytes = rate * ToSeconds(round_.min_reply_delay - round_trip_time_);
    size -= std::clamp(queue_bytes / 2, size / 8, size / 4);
  } else if (rate >= kMinSteadyRate * max_rate_ && rate - rate_error <= kMinRateGain * max_rate_) {
    size -= size / 16;
  } else if (round_.full_time > round_.busy_time * 2 / 3) {
    const auto window_bytes = static_cast<double>(GetSize());
    size += std::max({path_bytes / 4, window_bytes / 8,
                      std::min({2 * path_bytes, window_bytes / 2, kMaxSenderStepBytes})});
  }
  const double path_count =
      IsLongPath() ? std::min(kSenderPathsPerProcess * process_count_, kMaxSenderPaths) : 0;
  const Duration max_time = std::clamp<Duration>(
      kMaxSenderRoundTrips * (round_trip_time_ - kMaxLocalRoundTrip), 0s, kMaxSenderTime);
  const uint64_t max_bytes = std::min(GetTransferSize(max_time), kMaxSenderBytes);
  // The first rates of a new process are too low to overrule the allowance that it has taken over.
  const uint64_t limit_bytes =
      std::max({max_bytes, static_cast<uint64_t>(path_count * path_bytes), sender_bytes_ / 8 * 7});
  sender_bytes_ = std::min(static_cast<uint64_t>(size), limit_bytes);
}

}  // namespace stripecache
