// Builds the CallTrace of one call. It exists only if the client has ClientOptions::on_read_trace.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "client/runtime/client_context.h"
#include "stripecache/call_trace.h"

namespace stripecache {

// Must outlive its TracedRequests.
class TraceRecorder {
 public:
  TraceRecorder(Environment& environment, std::function<void(const CallTrace&)> on_trace)
      : environment_(environment),
        start_time_(environment.GetTime()),
        on_trace_(std::move(on_trace)) {}

  // Marks the call as a read. No other call reports its trace.
  void SetKey(const std::string& key) { trace_.key = key; }
  // Ends the current phase. Time without a phase counts only toward the total.
  void EnterPhase(std::optional<ReadPhase> phase);
  void CountReplacedRequest() { ++trace_.phases.replaced_request_count; }
  void FinishTrace(Status status);

 private:
  friend class TracedRequest;

  Duration GetElapsedTime() const { return environment_.GetTime() - start_time_; }

  Environment& environment_;
  const TimePoint start_time_;
  const std::function<void(const CallTrace&)> on_trace_;
  CallTrace trace_;
  std::optional<ReadPhase> phase_;
  std::optional<Duration> phase_start_time_;
};

// Records the events of one request, or does nothing if the call is not traced. A request that is
// destroyed before RecordEnd was cancelled.
class TracedRequest {
 public:
  TracedRequest() = default;
  // For a request that is sent now, to `holder` or to its `replica`.
  TracedRequest(const ClientContext& context, RequestTrace::Kind kind, const Member& holder,
                const std::optional<Address>& replica = std::nullopt) {
    if (context.trace_recorder != nullptr) AddRequest(context, kind, holder, replica);
  }

  void SetRange(int chunk_index, uint64_t offset, uint64_t size_bytes) {
    if (!recorder_) return;
    RequestTrace& request = GetRequest();
    request.chunk_index = chunk_index;
    request.offset = offset;
    request.size_bytes = size_bytes;
  }
  void RecordReply(Duration handshake_time) {
    if (!recorder_) return;
    GetRequest().handshake_time = handshake_time;
    GetRequest().first_byte_time = GetRequest().last_byte_time = recorder_->GetElapsedTime();
  }
  void RecordBytes(uint64_t new_bytes) {
    if (!recorder_ || new_bytes == 0) return;
    GetRequest().received_bytes += new_bytes;
    GetRequest().last_byte_time = recorder_->GetElapsedTime();
  }
  void RecordReplacement() {
    if (recorder_ && !GetRequest().replacement_time)
      GetRequest().replacement_time = recorder_->GetElapsedTime();
  }
  void RecordEnd(const Status& status) {
    if (!recorder_) return;
    GetRequest().outcome =
        status.IsOk() ? RequestTrace::Outcome::kCompleted : RequestTrace::Outcome::kFailed;
    GetRequest().error = status.GetMessage();
    recorder_.reset();
  }

 private:
  struct EndTimeWriter {
    void operator()(TraceRecorder* recorder) const {
      recorder->trace_.requests[request_index].end_time = recorder->GetElapsedTime();
    }
    size_t request_index;
  };

  void AddRequest(const ClientContext& context, RequestTrace::Kind kind, const Member& holder,
                  const std::optional<Address>& replica);
  RequestTrace& GetRequest() {
    return recorder_->trace_.requests[recorder_.get_deleter().request_index];
  }

  std::unique_ptr<TraceRecorder, EndTimeWriter> recorder_;  // Does not own the recorder.
};

}  // namespace stripecache
