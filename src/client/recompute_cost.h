// Converts recompute costs to and from RecordExtension, where 0 means unknown and 1 ns means free.
#pragma once

#include <algorithm>
#include <chrono>
#include <optional>

namespace stripecache {

inline constexpr std::chrono::nanoseconds kEncodedZeroCost{1};

inline std::chrono::nanoseconds EncodeRecomputeCost(std::optional<std::chrono::nanoseconds> cost) {
  return cost ? std::max(*cost, kEncodedZeroCost) : std::chrono::nanoseconds(0);
}

inline std::optional<std::chrono::nanoseconds> DecodeRecomputeCost(std::chrono::nanoseconds cost) {
  if (cost < kEncodedZeroCost) return std::nullopt;
  return cost == kEncodedZeroCost ? std::chrono::nanoseconds(0) : cost;
}

}  // namespace stripecache
