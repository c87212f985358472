// Learns how many requested bytes a client may have outstanding.
#pragma once

#include <array>
#include <cstdint>

#include "common/bytes.h"
#include "common/time.h"

namespace stripecache {

struct WindowParameters {
  uint64_t initial_bytes = 512 * kKiB;
  // The window shrinks while every reply waits longer than this in a queue. Both delays grow on a
  // host that is short of CPU time.
  Duration target_queue_delay = 1ms;
  // Limits on the part of the window that exceeds the bandwidth-delay product. The switch has to
  // buffer that part when a transfer starts.
  Duration max_queue_delay = 2500us;
  uint64_t max_queue_bytes = kMiB;
  // Larger requests arrive as bursts, and leave more of the window unused between them.
  uint64_t max_request_bytes = 256 * kKiB;
};

// Loopback has no buffer to overflow, and its delays are waits for a core, which smaller requests
// would only lengthen.
inline constexpr WindowParameters kLoopbackWindowParameters{16 * kMiB, 100ms, 100ms, kGiB,
                                                            8 * kMiB};

// The window is about one bandwidth-delay product plus a short queue. It follows the queueing delay
// rather than the link's rate, so processes that share a link converge without knowing of each
// other. It changes once in each round, which is the delivery of one window.
// journal/transfer-scheduling.md compares other rules.
class ReceiveWindow {
 public:
  explicit ReceiveWindow(const WindowParameters& parameters)
      : parameters_(parameters), size_bytes_(parameters.initial_bytes) {}

  uint64_t GetSize() const { return size_bytes_; }
  uint64_t GetMaxBurstSize() const { return parameters_.max_queue_bytes; }
  // Returns the size of one request, a positive multiple of the block size.
  uint64_t GetRequestSize(uint64_t window_bytes) const;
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

  const WindowParameters parameters_;
  uint64_t size_bytes_;
  Duration round_trip_time_{0};
  Duration delivery_gap_{0};  // A decaying maximum of the time for which no requested byte arrived.
  Round round_;
  std::array<double, 16> recent_rates_{};  // In bytes per second.
  size_t rate_count_ = 0;
};

}  // namespace stripecache
