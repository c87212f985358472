// Learns how many requested bytes a host may have outstanding in one direction of its link.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "common/bytes.h"
#include "common/time.h"

namespace stripecache {

// The window is about one bandwidth-delay product plus a short queue, and counts the bytes of all
// processes that share a HostTable. It follows the queueing delay, so it also yields to traffic
// that it cannot count. It changes once in each round, which is the delivery of one window.
//
// Three allowances have no effect while that keeps the link busy. They cover stalls of the client,
// the nodes or the path, the bytes that wait in distant senders, and the time in which the cores of
// both ends process a request. journal/transfer-scheduling.md, journal/stalls-and-long-paths.md and
// journal/processing-allowance.md compare other rules.
class LinkWindow {
 public:
  // The link stays busy while one of this many requests is being replaced by the next.
  static constexpr int kMinRequestCount = 4;

  // For bytes that are neither on the path nor in the link's queue. `stall_bytes` is a lower bound
  // on the window, and the others add to it.
  struct Allowance {
    uint64_t stall_bytes = 0;
    uint64_t sender_bytes = 0;
    uint64_t processing_bytes = 0;
  };

  // See ClientTuning::fixed_window_bytes. With `is_uplink`, only whole requests count as delivered.
  LinkWindow(std::optional<uint64_t> fixed_bytes, bool is_uplink)
      : fixed_bytes_(fixed_bytes), is_uplink_(is_uplink) {}

  // With `is_encrypted`, the allowance for processing may also cover the time of the cipher.
  void SetEncrypted(bool is_encrypted) { is_encrypted_ = is_encrypted; }

  uint64_t GetSize() const { return fixed_bytes_.value_or(GetPacedSize() + sender_bytes_); }
  Allowance GetAllowance() const { return {stall_bytes_, sender_bytes_, processing_bytes_}; }
  // Takes that of the process that has last used the link. Ignores parts that are out of range.
  void SetAllowance(const Allowance& allowance);
  // Returns whether the bandwidth-delay product exceeds the queue, so that requests need a pace.
  bool IsLongPath() const {
    return !fixed_bytes_ && GetTransferSize(round_trip_time_) > GetMaxQueueSize();
  }
  // Returns the time between two requests of `size_bytes` that spreads a window over a round trip.
  Duration GetPacingTime(uint64_t size_bytes) const {
    return Duration(round_trip_time_ * size_bytes / fixed_bytes_.value_or(GetPacedSize()));
  }
  // Returns whether a reply with this delay has found the link's queue almost empty.
  bool IsUnqueuedDelay(Duration delay) const;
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
  // Also call this for a request that has waited for the window.
  void RecordBackloggedReply(Duration delay);
  // Records that a transfer had more to request than its first requests covered.
  void RecordBacklog() { round_.has_backlog = true; }
  // Records that a request had to wait for the window, and not only for its pace.
  void RecordFullWindow() { is_full_ = true; }
  // Records that a reply to any process of the host has satisfied IsUnqueuedDelay. The first half
  // of a round still shows the previous window.
  void RecordUnqueuedReply() {
    round_.has_unqueued_reply |= round_.busy_time >= round_trip_time_ / 2;
  }
  void RecordProcessCount(int process_count) { process_count_ = process_count; }
  // Records that `size_bytes` arrived within `busy_time`, during which bytes were outstanding.
  void RecordDelivery(uint64_t size_bytes, Duration busy_time);

 private:
  struct Round {
    uint64_t delivered_bytes = 0;
    Duration busy_time{0};
    Duration full_time{0};  // The part of busy_time with a full window.
    Duration idle_time{0};  // The part of full_time in which the link was idle.
    Duration min_reply_delay = Duration::max();
    bool has_backlog = false;
    bool has_unqueued_reply = false;
  };

  // Isolated stalls leave stall_bytes_ below size_bytes_, and so cannot overflow the switch's
  // buffer.
  uint64_t GetPacedSize() const { return std::max(size_bytes_ + processing_bytes_, stall_bytes_); }
  uint64_t GetMaxProcessingSize() const;
  // `gap` is the time without a delivery that `size_bytes` have ended.
  void UpdateStallBytes(uint64_t size_bytes, Duration gap);
  void EndRound();
  // Returns the round's rate in bytes per second.
  double MeasureRate();
  void UpdateSenderBytes(double path_bytes);

  const std::optional<uint64_t> fixed_bytes_;
  const bool is_uplink_;
  bool is_encrypted_ = false;
  uint64_t size_bytes_ = 512 * kKiB;
  uint64_t stall_bytes_ = 0;
  uint64_t sender_bytes_ = 0;
  uint64_t processing_bytes_ = 0;
  int process_count_ = 1;
  // Both are since the latest delivery.
  Duration current_gap_{0};
  bool is_full_ = false;
  Duration round_trip_time_{0};
  Duration delivery_gap_{0};  // A decaying maximum of the time for which no requested byte arrived.
  Round round_;
  Round previous_round_;
  std::array<double, 16> recent_rates_{};  // In bytes per second.
  size_t rate_count_ = 0;
  double max_rate_ = 0;
};

}  // namespace stripecache
