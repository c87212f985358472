#include "client/read/trace_recorder.h"

#include <utility>

namespace stripecache {

void TraceRecorder::EnterPhase(std::optional<ReadPhase> phase) {
  const Duration now = GetElapsedTime();
  if (!phase_start_time_) {
    trace_.startup_time = now;
  } else if (phase_) {
    trace_.phases.phase_times[static_cast<size_t>(*phase_)] += now - *phase_start_time_;
  }
  phase_ = phase;
  phase_start_time_ = now;
}

void TraceRecorder::FinishTrace(Status status) {
  if (trace_.key.empty()) return;
  EnterPhase(std::nullopt);
  trace_.total_time = *phase_start_time_;
  trace_.status = std::move(status);
  on_trace_(trace_);
}

void TracedRequest::AddRequest(const ClientContext& context, RequestTrace::Kind kind,
                               const Member& holder, const std::optional<Address>& replica) {
  TraceRecorder& recorder = *context.trace_recorder;
  const std::string address = FormatAddress(replica.value_or(holder.address));
  recorder_ = {&recorder, EndTimeWriter{recorder.trace_.requests.size()}};
  // A redirection names only the address of a replica.
  recorder.trace_.requests.push_back(
      {.kind = kind,
       .node_id = replica ? address : context.state.view.GetNodeId(holder),
       .address = address,
       .send_time = recorder.GetElapsedTime()});
}

}  // namespace stripecache
