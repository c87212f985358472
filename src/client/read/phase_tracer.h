// Attributes the time of one read to its phases.
#pragma once

#include <utility>

#include "common/time.h"
#include "stripecache/phase_trace.h"

namespace stripecache {

class PhaseTracer {
 public:
  explicit PhaseTracer(TimePoint start_time) : phase_start_time_(start_time) {}

  // Adds the time since the previous call to the previous phase.
  void EnterPhase(ReadPhase phase, TimePoint now) {
    trace_.phase_times[static_cast<size_t>(std::exchange(phase_, phase))] +=
        now - std::exchange(phase_start_time_, now);
  }
  void CountReplacedRequest() { ++trace_.replaced_request_count; }

  const PhaseTrace& FinishTrace(TimePoint now) {
    EnterPhase(phase_, now);
    return trace_;
  }

 private:
  PhaseTrace trace_;
  ReadPhase phase_ = ReadPhase::kRecord;
  TimePoint phase_start_time_;
};

}  // namespace stripecache
