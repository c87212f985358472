// The one order in which a client serves waiting work: downloads, uploads and CPU jobs.
//
// The least remaining work goes first. Waiting lets work pass other work of down to a quarter of
// its size, but none of up to 8 MiB, so a backlog never becomes first come, first served. A fixed
// share for the oldest work prevents starvation. journal/host-schedule.md compares other orders.
#pragma once

#include <algorithm>
#include <cstdint>

#include "common/bytes.h"

namespace stripecache {

// Returns a number that is lower for more urgent work. `awaited_bytes` is how much has been served
// since its arrival.
inline uint64_t ComputeWorkPriority(uint64_t remaining_bytes, uint64_t awaited_bytes) {
  constexpr double kAgingBytes = 96 * kMiB;
  constexpr double kMaxAgingFactor = 4;
  constexpr uint64_t kAgingFloorBytes = 8 * kMiB;
  const double factor =
      std::min(1 + static_cast<double>(awaited_bytes) / kAgingBytes, kMaxAgingFactor);
  // Work that has aged to the floor keeps its order by size.
  const uint64_t floor_bytes = std::min(remaining_bytes, kAgingFloorBytes + remaining_bytes / 1024);
  return std::max(floor_bytes,
                  static_cast<uint64_t>(static_cast<double>(remaining_bytes) / factor));
}

// Returns whether the step with this sequence number belongs to the oldest work.
inline bool IsStepOfOldestWork(uint64_t step_index) {
  constexpr uint64_t kStepsPerShare = 32;
  return step_index % kStepsPerShare == kStepsPerShare - 1;
}

}  // namespace stripecache
