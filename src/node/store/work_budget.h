// Bounds the work of one callback. It adds up estimates, so that simulations stay deterministic.
#pragma once

#include <cstdint>

#include "common/time.h"

namespace stripecache {

// CPU time with 5 million keys, at which most accesses miss the processor's caches.
inline constexpr Duration kRangeSkipCost = 20ns;
inline constexpr Duration kRowVisitCost = 150ns;
inline constexpr Duration kRowWriteCost = 4us;  // Also of freeing a small chunk.
inline constexpr Duration kByteCopyCost = 1ns;

// A large chunk has many extents, whose pages may have to be replaced.
inline Duration GetChunkReleaseCost(uint64_t size_bytes) {
  return kRowWriteCost + kByteCopyCost * static_cast<int64_t>(size_bytes / 4);
}

class WorkBudget {
 public:
  // `share` is the fraction of a callback that the work may take.
  explicit WorkBudget(double share = 1)
      : remaining_time_(std::chrono::duration_cast<Duration>(share * 750us)) {}

  bool IsExhausted() const { return remaining_time_ <= 0s; }
  void AddCost(Duration cost, uint64_t count = 1) {
    remaining_time_ -= cost * static_cast<int64_t>(count);
  }

 private:
  Duration remaining_time_;
};

}  // namespace stripecache
