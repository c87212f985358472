// The time that orders writes and unnamed losses. See journal/cluster-clock.md.
#pragma once

#include <algorithm>
#include <optional>

#include "common/time.h"

namespace stripecache {

// Two clocks that differ by at most this much count as equal.
inline constexpr Duration kClockTolerance = std::chrono::milliseconds(100);

// Returns `difference`, or 0 if it is within kClockTolerance.
constexpr Duration IgnoreSmallDifference(Duration difference) {
  return std::chrono::abs(difference) > kClockTolerance ? difference : Duration(0);
}

// The cluster time in a reply. When the reply arrives, the time is in [time, time + round_trip].
struct ClockReading {
  Duration time{0};
  Duration round_trip{0};

  // Returns `wall_time` if it is in that interval, and otherwise the lower bound.
  Duration EstimateTime(WallTime wall_time) const {
    const Duration own_time = wall_time.time_since_epoch();
    return own_time >= time && own_time <= time + round_trip ? own_time : time;
  }
};

// Cluster time counts from the Unix epoch, runs on monotonic clocks and is never set back. The
// controller raises it to its wall clock and to the time of any node, and nodes follow it.
class ClusterClock {
 public:
  // Nothing until the clock is set.
  std::optional<Duration> GetTime(TimePoint now) const {
    return offset_ ? std::optional(now.time_since_epoch() + *offset_) : std::nullopt;
  }
  void SetTime(TimePoint now, Duration time) { offset_ = time - now.time_since_epoch(); }

  // For the controller. Returns the time for the reply to a heartbeat with `node_time`.
  Duration AdvanceTime(TimePoint now, WallTime wall_time, Duration node_time) {
    Duration time = std::max(GetTime(now).value_or(Duration(0)), wall_time.time_since_epoch());
    // Without the tolerance, the cluster would run at the rate of its fastest clock.
    if (node_time > time + kClockTolerance) time = node_time;
    SetTime(now, time);
    return time;
  }

 private:
  std::optional<Duration> offset_;  // From the monotonic clock.
};

}  // namespace stripecache
