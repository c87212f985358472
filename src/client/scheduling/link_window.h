// Learns how many requested bytes a host may have outstanding in one direction of its link.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "common/bytes.h"
#include "common/time.h"

namespace stripecache {

// The window is about one bandwidth-delay product plus a short queue, and counts the bytes of all
// processes that share a HostTable. It follows the queueing delay, so it also yields to traffic
// that it cannot count. It changes once in each round, which is the delivery of one window.
// journal/transfer-scheduling.md compares other rules.
class LinkWindow {
 public:
  // The link stays busy while one of this many requests is being replaced by the next.
  static constexpr int kMinRequestCount = 4;

  // See ClientTuning::fixed_window_bytes.
  explicit LinkWindow(std::optional<uint64_t> fixed_bytes) : fixed_bytes_(fixed_bytes) {}

  uint64_t GetSize() const { return fixed_bytes_.value_or(size_bytes_); }
  // Returns the limit on the part of the window that exceeds the bandwidth-delay product. The
  // switch has to buffer that part when a transfer starts.
  uint64_t GetMaxQueueSize() const;
  // Returns the size of one request, a positive multiple of the block size.
  uint64_t GetRequestSize(uint64_t window_bytes) const;
  // Returns how many bytes cross the link in `duration`, or 0 before the first round.
  uint64_t GetTransferSize(Duration duration) const {
    return static_cast<uint64_t>(max_rate_ * ToSeconds(duration));
  }
  // Returns the round trip without queueing, or 0 before the first reply.
  Duration GetRoundTripTime() const { return round_trip_time_; }
  // Returns the time for `size_bytes` at the highest recent rate, or 0 before the first round.
  Duration GetTransferTime(uint64_t size_bytes) const;

  // `delay` is the time from a request to the start of its reply.
  void RecordReplyDelay(Duration delay);
  // The same for a request that none of the client's own bytes preceded.
  void RecordIdleRoundTrip(Duration delay);
  // Records that a transfer had more to request than its first requests covered.
  void RecordBacklog() { round_.has_backlog = true; }
  // Records that `size_bytes` arrived within `busy_time`, during which bytes were outstanding.
  void RecordDelivery(uint64_t size_bytes, Duration busy_time);

 private:
  struct Round {
    uint64_t delivered_bytes = 0;
    Duration busy_time{0};
    Duration min_reply_delay = Duration::max();
    bool has_backlog = false;
  };

  void EndRound();

  const std::optional<uint64_t> fixed_bytes_;
  uint64_t size_bytes_ = 512 * kKiB;
  Duration round_trip_time_{0};
  Duration delivery_gap_{0};  // A decaying maximum of the time for which no requested byte arrived.
  Round round_;
  std::array<double, 16> recent_rates_{};  // In bytes per second.
  size_t rate_count_ = 0;
  double max_rate_ = 0;
  double previous_rate_ = 0;
};

}  // namespace stripecache
