// The base of the client's state machines: the timeout, the cluster map and the result.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "client/runtime/client_context.h"
#include "protocol/data_messages.h"

namespace stripecache {

// How often an operation that makes no progress looks for a newer configuration. A pending call is
// never repeated: that would discard a slow reply, and the transport reports a lost one.
inline constexpr Duration kRefreshInterval = 250ms;

// Delays that double from 1 ms to 128 ms.
class Backoff {
 public:
  Duration GetNextDelay() { return std::exchange(delay_, std::min<Duration>(2 * delay_, 128ms)); }

 private:
  Duration delay_ = 1ms;
};

// Destroying an operation cancels it, and ends all access to the caller's buffers.
class OperationBase {
 public:
  explicit OperationBase(ClientContext context)
      : environment_(context.environment), state_(context.state), timeout_(context.timeout) {}
  OperationBase(const OperationBase&) = delete;
  OperationBase& operator=(const OperationBase&) = delete;
  virtual ~OperationBase() = default;

  bool IsDone() const { return is_done_; }
  // Whether the operation was aborted because the client has moved to another cluster.
  bool IsClusterReplaced() const { return is_cluster_replaced_; }
  // Ends the operation with the error `cause`, unless it is done.
  virtual void Abort(const Status& cause) = 0;

  ClientContext GetContext() const { return {environment_, state_, timeout_}; }
  Duration GetTimeout() const { return timeout_; }
  GroupHeader MakeHeader(const GroupConfiguration& configuration, const Member& receiver) {
    last_group_ = configuration.group;
    last_epoch_ = configuration.epoch;
    return {parameters_.cluster_id, receiver.incarnation, configuration.group, configuration.epoch};
  }
  // Learns from a failed call: a newer configuration, a suspect, and the cause for a timeout.
  void RecordFailure(const Address& address, ResponseBase& response);
  // Restarts the timeout.
  void RecordProgress() { last_progress_time_ = environment_.GetTime(); }

 protected:
  // Fetches the map if the client has none, and then calls StartRequests.
  void StartWithMap();
  virtual void StartRequests() = 0;
  // Returns a number that changes whenever payload bytes move.
  virtual uint64_t GetTransferredBytes() const { return 0; }
  void MarkDone();

  Environment& environment_;
  ClientState& state_;
  const Duration timeout_;
  ClusterParameters parameters_;  // Valid from StartRequests on.

 private:
  void CheckProgress();
  std::vector<Address> ListMapSources();
  void FetchMap();
  // `tried_epoch` is last_epoch_ at the time of the map request.
  void HandleMap(const Address& address, const Epoch& tried_epoch,
                 Response<GetMapRequest> response);
  // Moves the client to the cluster of `map`, unless a map source still serves the present one.
  void StartClusterReplacement(ClusterMap map);

  bool has_started_requests_ = false;
  bool is_cluster_replaced_ = false;
  bool is_done_ = false;
  TimePoint last_progress_time_;
  TimePoint last_check_time_;
  uint64_t transferred_bytes_ = 0;
  std::string last_failure_;
  Handle progress_timer_;
  std::vector<Handle> map_calls_;
  TimePoint last_map_request_time_;
  bool is_map_pending_ = false;
  std::vector<Address> untried_map_sources_;
  std::set<Address> failed_sources_;
  std::optional<GroupIndex> last_group_;  // These two are those of the latest request.
  Epoch last_epoch_;
  Status authentication_failure_;
  std::vector<Handle> replacement_calls_;
  Handle replacement_timer_;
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
    StartWithMap();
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
