// Checks that the calls on one key are linearizable, using only what the clients observed.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "common/status.h"
#include "common/time.h"

namespace stripecache {

enum class CallType : uint8_t { kGet, kSet, kDelete };

// One client call. All times of a history have the same origin. Calls whose times are equal count
// as concurrent.
struct RecordedCall {
  CallType type = CallType::kGet;
  // A get has kOk, kMiss or an error. A write has kOk, kOutcomeUnknown, or an error that promises
  // that it had no effect.
  StatusCode code = StatusCode::kOk;
  // The value that a set wrote or a hit returned. Unique for each set, and not zero.
  uint64_t value_id = 0;
  Duration start_time{0};
  Duration end_time{0};
  // For a set: from this time on, expiry, eviction or failed holders explain a miss of its value.
  Duration earliest_loss_time = Duration::max();

  bool IsComplete() const { return code == StatusCode::kOk || code == StatusCode::kMiss; }
};

std::string_view GetCallTypeName(CallType type);
std::string FormatCall(const RecordedCall& call);

// Succeeds if the calls have a sequential order, consistent with their times, on a register that
// starts empty, with two extensions:
// - A value may disappear, permanently, at or after its earliest_loss_time.
// - A write with kOutcomeUnknown takes effect never or once, even after its end_time, but not after
//   a write that started after that end_time.
// The error message lists the calls around the first one that has no such order.
Status CheckLinearizability(std::span<const RecordedCall> calls);

}  // namespace stripecache
