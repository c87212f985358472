// One direction of a host's network link: a drop-tail queue that drains at a finite rate.
#pragma once

#include <algorithm>
#include <optional>

#include "common/bytes.h"
#include "common/time.h"

namespace stripecache {

struct LinkOptions {
  uint64_t bytes_per_second = 0;  // 0 is unlimited, and disables the next two.
  // A segment that finds more than this in the queue is dropped. As with TCP, its sender repeats it
  // after 200 ms, and doubles that time after each further drop.
  uint64_t buffer_bytes = 2'000'000;
  // Each payload has at most this much in the queue, which crosses the link even if the call is
  // cancelled. Concurrent payloads therefore get equal shares, and small messages wait behind them.
  uint64_t window_bytes = 64 * kKiB;
  Duration delay{0};  // Added to each message, in each direction.
};

class SimulatedLink {
 public:
  // Returns the time until the last byte has left the queue, or nothing if the segment is dropped.
  std::optional<Duration> EnqueueSegment(const LinkOptions& options, TimePoint now,
                                         uint64_t size_bytes) {
    if (options.bytes_per_second == 0) return 0s;
    const auto get_transmission_time = [&](uint64_t bytes) {
      return std::chrono::ceil<Duration>(static_cast<double>(bytes) * 1s /
                                         static_cast<double>(options.bytes_per_second));
    };
    if (idle_time_ - now > get_transmission_time(options.buffer_bytes)) return std::nullopt;
    idle_time_ = std::max(idle_time_, now) + get_transmission_time(size_bytes);
    byte_count_ += size_bytes;
    return idle_time_ - now;
  }

  // Returns the bytes that entered the queue while the rate was limited.
  uint64_t GetByteCount() const { return byte_count_; }

 private:
  TimePoint idle_time_;
  uint64_t byte_count_ = 0;
};

}  // namespace stripecache
