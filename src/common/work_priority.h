// The one order in which a client serves waiting work: downloads, uploads and CPU jobs.
//
// The least remaining work goes first. Waiting lets work pass other work of down to a sixth of
// its size, but none of up to 10 MiB, so a backlog never becomes first come, first served. A fixed
// share for the oldest work prevents starvation. journal/host-schedule.md compares other orders.
#pragma once

#include <algorithm>
#include <cstdint>

#include "common/bytes.h"

namespace stripecache {

// Returns a number that is lower for more urgent work. `awaited_bytes` is how much has been served
// since its arrival.
inline uint64_t ComputeWorkPriority(uint64_t remaining_bytes, uint64_t awaited_bytes) {
  constexpr double kAgingBytes = 128 * kMiB;
  constexpr double kMaxAgingFactor = 6;
  constexpr uint64_t kAgingFloorBytes = 10 * kMiB;
  // The square leaves short backlogs in order of size, and orders long ones more by arrival.
  const double age = static_cast<double>(awaited_bytes) / kAgingBytes;
  const double factor = std::min(1 + age * age, kMaxAgingFactor);
  const auto aged_bytes = static_cast<uint64_t>(static_cast<double>(remaining_bytes) / factor);
  // Work that has aged to the floor keeps its order.
  return std::max(aged_bytes, std::min(remaining_bytes, kAgingFloorBytes + aged_bytes / 1024));
}

// Returns whether the step with this sequence number belongs to the oldest work.
inline bool IsStepOfOldestWork(uint64_t step_index) {
  constexpr uint64_t kStepsPerShare = 32;
  return step_index % kStepsPerShare == kStepsPerShare - 1;
}

}  // namespace stripecache
