// The record of one finished call.
#pragma once

#include <cstdint>

#include "bench/workload.h"
#include "common/time.h"
#include "stripecache/phase_trace.h"

namespace stripecache {

enum class SampleOutcome : uint8_t {
  kOk,              // A hit, or an acknowledged write.
  kMiss,            // The key was deleted, or had no acknowledged value.
  kUnexpectedMiss,  // The key had an acknowledged value, so it was evicted or lost.
  kCorrupt,         // The bytes are not a value of this key.
  kStale,           // The value was replaced before the get started, or its set was refused.
  // The remaining outcomes have infinite latency.
  kRefused,     // The write had no effect.
  kError,       // Includes timeouts. A write may have taken effect.
  kNotStarted,  // No thread was free within the timeout. Reported as an error.
};

enum class SamplePhase : uint8_t { kPreload, kWarmUp, kMeasurement, kReconnection };

// All processes of one machine share the monotonic clock.
struct Sample {
  TimePoint scheduled_time;
  TimePoint call_time;
  TimePoint return_time;
  TimePoint verified_time;  // After the comparison of the last byte.
  uint64_t value_id = 0;
  uint32_t key_index = 0;
  uint32_t size_bytes = 0;
  OperationType type = OperationType::kGet;
  SampleOutcome outcome = SampleOutcome::kOk;
  SamplePhase phase = SamplePhase::kMeasurement;
  PhaseTrace trace;  // Of a hit of stripecache.
};

}  // namespace stripecache
