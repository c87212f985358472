// Chooses how many bytes of a frame a socket collects before it wakes its loop.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "common/bytes.h"
#include "common/time.h"

namespace stripecache {

// On a fast link, a wakeup for each burst of packets costs more than the copy of its bytes. On a
// slow one, the schedulers need to see the progress within a frame. The threshold is therefore what
// the whole loop receives in about kTimeConstant. See journal/connection-ownership.md.
class ReceiveRate {
 public:
  static constexpr Duration kTimeConstant = 500us;

  void RecordBytes(TimePoint now, uint64_t size_bytes) {
    const Duration elapsed_time = now - std::exchange(update_time_, now);
    recent_bytes_ = size_bytes + recent_bytes_ * kTimeConstant / (kTimeConstant + elapsed_time);
  }

  // Returns a value from 1 to max(frame_bytes, 1). With `is_encrypted` it is lower, so that the
  // start of a frame is decrypted while the rest arrives. See journal/tls-window.md.
  int ChooseThreshold(uint64_t frame_bytes, bool is_encrypted = false) const {
    uint64_t size_bytes = std::min({frame_bytes, recent_bytes_, kMaxThresholdBytes});
    if (is_encrypted)
      size_bytes = std::min(size_bytes, std::max(recent_bytes_ / 4, 2 * kMinThresholdBytes));
    return size_bytes < kMinThresholdBytes ? 1 : static_cast<int>(size_bytes);
  }

 private:
  // Fewer bytes arrive in one burst.
  static constexpr uint64_t kMinThresholdBytes = 64 * kKiB;
  static constexpr uint64_t kMaxThresholdBytes = kMiB;

  uint64_t recent_bytes_ = 0;
  TimePoint update_time_;
};

}  // namespace stripecache
