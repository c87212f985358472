// Attributes the time of one read to its phases.
#pragma once

#include <utility>

#include "client/read/trace_recorder.h"
#include "common/time.h"
#include "stripecache/phase_trace.h"

namespace stripecache {

class PhaseTracer {
 public:
  PhaseTracer() = default;
  // Also reports to `recorder`, unless that is null.
  PhaseTracer(TimePoint start_time, TraceRecorder* recorder)
      : phase_start_time_(start_time), recorder_(recorder) {
    EnterPhase(phase_, start_time);
  }

  // Adds the time since the previous call to the previous phase.
  void EnterPhase(ReadPhase phase, TimePoint now) {
    trace_.phase_times[static_cast<size_t>(std::exchange(phase_, phase))] +=
        now - std::exchange(phase_start_time_, now);
    if (recorder_ != nullptr) recorder_->EnterPhase(phase);
  }
  void CountReplacedRequest() {
    ++trace_.replaced_request_count;
    if (recorder_ != nullptr) recorder_->CountReplacedRequest();
  }

  const PhaseTrace& FinishTrace(TimePoint now) {
    EnterPhase(phase_, now);
    if (recorder_ != nullptr) recorder_->EnterPhase(std::nullopt);
    return trace_;
  }

 private:
  PhaseTrace trace_;
  ReadPhase phase_ = ReadPhase::kRecord;
  TimePoint phase_start_time_;
  TraceRecorder* recorder_ = nullptr;
};

}  // namespace stripecache
