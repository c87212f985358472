// Decides how many extra chunks a get reads, and when a request counts as late.
#pragma once

#include <algorithm>
#include <cstdint>
#include <mutex>

#include "client/runtime/tuning.h"
#include "protocol/data_messages.h"

namespace stripecache {

// The state of one chunk transfer, as the policy sees it.
struct TransferProgress {
  Duration elapsed_time;
  Duration idle_time;  // Since its last bytes.
  double completed_fraction = 0;
};

// Thread-safe. Learns the reply time from the operations of one client.
class HedgePolicy {
 public:
  HedgePolicy(const ClientTuning& tuning, Duration timeout)
      : tuning_(tuning), max_hedge_delay_(std::min<Duration>(timeout / 8, 1s)) {}

  ChunkSelection GetChunkSelection() const;
  // Returns how many members beyond a quorum a get asks at first.
  int GetExtraMemberCount() const;

  // Returns the time after which a small reply is late. It grows with the measured reply time, and
  // with the bytes of recent hedges, so that hedging cannot sustain an overload.
  Duration GetHedgeDelay() const;

  // Returns whether to replace `transfer`. `typical_time` is the median of the measured or
  // projected durations of the stripe's transfers.
  bool IsStraggler(const TransferProgress& transfer, Duration typical_time,
                   Duration hedge_delay) const;

  // Record the times to the first and to the last reply of one round of requests.
  void RecordRoundTrip(Duration first_reply_time);
  void RecordReplyTime(Duration reply_time);
  // A hedge adds its bytes to a debt, and each transferred value repays a fraction of its size.
  void RecordHedge(uint64_t size_bytes);
  void RecordTransfer(uint64_t value_bytes);

 private:
  const ClientTuning tuning_;
  const Duration max_hedge_delay_;
  mutable std::mutex mutex_;  // Guards the members below.
  Duration round_trip_time_{0};
  Duration mean_reply_time_{0};  // 0 before the first sample.
  Duration reply_time_deviation_{0};
  uint64_t debt_bytes_ = 0;
};

}  // namespace stripecache
