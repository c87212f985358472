// The base of the client's state machines: the timeout, the cluster map and the result.
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "client/runtime/client_context.h"
#include "protocol/data_messages.h"

namespace stripecache {

// How often an operation that makes no progress looks for a newer configuration. A pending call is
// never repeated: that would discard a slow reply, and the transport reports a lost one.
inline constexpr Duration kRefreshInterval = 250ms;

inline constexpr Duration kMaxRetryDelay = 128ms;
inline constexpr Duration kNoTimeout = Duration::max();

// Delays that double from 1 ms.
class Backoff {
 public:
  Backoff() = default;
  explicit Backoff(Duration max_delay) : max_delay_(max_delay) {}

  Duration GetNextDelay() { return std::exchange(delay_, std::min(2 * delay_, max_delay_)); }

 private:
  Duration max_delay_ = kMaxRetryDelay;
  Duration delay_ = 1ms;
};

// Destroying an operation cancels it, and ends all access to the caller's buffers.
class OperationBase {
 public:
  explicit OperationBase(ClientContext context)
      : environment_(context.environment),
        state_(context.state),
        timeout_(context.timeout),
        buffer_guard_(context.buffer_guard),
        batch_index_(context.batch_index),
        client_number_(context.client_number),
        deadline_(context.deadline),
        trace_recorder_(context.trace_recorder) {}
  OperationBase(const OperationBase&) = delete;
  OperationBase& operator=(const OperationBase&) = delete;
  virtual ~OperationBase() = default;

  bool IsDone() const { return is_done_; }
  // Whether the operation was aborted because the client has moved to another cluster.
  bool IsClusterReplaced() const { return is_cluster_replaced_; }
  // Ends the operation with the error `cause`, unless it is done.
  virtual void Abort(const Status& cause) = 0;

  ClientContext GetContext() const {
    return {environment_, state_,         timeout_,  buffer_guard_,
            batch_index_, client_number_, deadline_, trace_recorder_};
  }
  Duration GetTimeout() const { return timeout_; }
  // The first few moves to a newer epoch of the group count as progress.
  GroupHeader MakeHeader(const GroupConfiguration& configuration, const Member& receiver);
  // Learns from a failed call: a newer configuration, a suspect, and the cause for a timeout.
  void RecordFailure(const Address& address, ResponseBase& response);
  // Restarts the timeout.
  void RecordProgress() {
    last_progress_time_ = environment_.GetTime();
    has_progress_ = true;
  }
  virtual Duration GetMaxRetryDelay() const { return kMaxRetryDelay; }

 protected:
  // Calls StartWithMap, now or later. The timeout starts only then.
  virtual void AwaitAdmission() { StartWithMap(); }
  // Fetches the map if the client has none, waits for SeedVerifier, and then calls StartRequests.
  void StartWithMap();
  virtual void StartRequests() = 0;
  // Returns a number that rises whenever payload bytes move.
  virtual uint64_t GetTransferredBytes() const { return 0; }
  void MarkDone();

  Environment& environment_;
  ClientState& state_;
  const Duration timeout_;
  BufferGuard* const buffer_guard_;
  const uint32_t batch_index_;
  ClusterParameters parameters_;  // Valid from StartRequests on.

 private:
  void CheckProgress();
  void StartProgressTimer(Duration delay);
  // Returns true if the group has had no quorum for a whole timeout, counting earlier calls.
  bool CheckOutage(TimePoint now);
  void AbortAtTimeout(bool is_known_outage);

  const uint64_t client_number_;
  const TimePoint deadline_;
  TraceRecorder* const trace_recorder_;
  bool has_progress_ = false;
  bool has_started_requests_ = false;
  bool is_cluster_replaced_ = false;
  bool is_done_ = false;
  TimePoint last_progress_time_;
  TimePoint last_check_time_;
  uint64_t transferred_bytes_ = 0;
  std::string last_failure_;
  Handle progress_timer_;
  std::shared_ptr<MapRefresher::Waiter> map_waiter_;
  std::optional<GroupIndex> last_group_;  // These two are those of the latest request.
  Epoch last_epoch_;
  int epoch_change_count_ = 0;
};

// OutcomeType is Status or a Result.
template <typename OutcomeType>
class Operation : public OperationBase {
 public:
  using Outcome = OutcomeType;
  using OperationBase::OperationBase;

  // Call once. `on_done` runs from a timer, and may destroy the operation.
  void Start(std::function<void(Outcome)> on_done = nullptr) {
    on_done_ = std::move(on_done);
    AwaitAdmission();
  }

  void Abort(const Status& cause) override { Finish(cause); }

  // Requires IsDone(), and that Start had no callback.
  Outcome TakeOutcome() { return *std::move(outcome_); }

 protected:
  void Finish(Outcome outcome) {
    if (IsDone()) return;
    MarkDone();
    outcome_ = std::move(outcome);
    if (on_done_) {
      done_timer_ = environment_.StartTimer(
          0s, [this, on_done = std::move(on_done_)] { on_done(TakeOutcome()); });
    }
  }

 private:
  std::function<void(Outcome)> on_done_;
  std::optional<Outcome> outcome_;
  Handle done_timer_;
};

}  // namespace stripecache
