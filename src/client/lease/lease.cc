#include "stripecache/lease.h"

#include <algorithm>

#include "client/lease/cluster_lease.h"
#include "client/lease/lease_operations.h"
#include "client/runtime/call_runner.h"
#include "client/runtime/composite_operation.h"
#include "common/text.h"

namespace stripecache {
namespace {

// Within these bounds, polling adds at most a tenth to the time that a caller has waited.
constexpr Duration kMinPollInterval = 5ms;
constexpr Duration kMaxPollInterval = 500ms;

// Reads the key, and after a miss either acquires the lease or waits for its holder. Both are
// followed by another read.
class ReadOrAcquireOperation final : public CompositeOperation<LeaseOutcome> {
 public:
  // Each read has the deadline. `wait_timeout` limits the wait for a computation.
  static constexpr bool kIgnoresDeadline = true;

  ReadOrAcquireOperation(ClientContext context, Client client, std::string key, AsyncRead read,
                         Duration wait_timeout)
      : CompositeOperation(context),
        client_(std::move(client)),
        key_(std::move(key)),
        read_(std::move(read)),
        wait_timeout_(wait_timeout) {}

  // A read must end first, because it may use the caller's buffers.
  void Abort(const Status& cause) override {
    const bool is_acquiring = acquisition_ && lease_ == nullptr;
    if (const auto grant = is_acquiring ? acquisition_->GetPartialGrant() : std::nullopt) {
      client_.GetCallRunner().StartOperation<ReleaseLeaseOperation>(
          {}, [](const Status&) {}, *grant);
    }
    if (!read_call_) return Finish(cause);
    abort_cause_ = cause;
    read_call_->Cancel();
  }

 private:
  void StartSteps() override {
    read_call_ = read_(BindToLoop<Status>([this](const Status& status) { HandleRead(status); }));
  }

  void HandleRead(const Status& status) {
    read_call_.reset();
    if (status.IsOk()) return Finish(std::unique_ptr<Lease>());
    if (!abort_cause_.IsOk()) return Finish(abort_cause_);
    const bool is_unavailable = status.GetCode() == StatusCode::kUnavailable;
    const bool needs_value =
        status.GetCode() == StatusCode::kMiss || status.GetCode() == StatusCode::kCorrupt;
    if (!is_unavailable && !needs_value) return Finish(status);
    if (lease_ != nullptr) return Finish(std::move(lease_));
    if (is_unavailable) return Finish(CreateLease(client_, status));
    acquisition_.emplace(context_, key_).Start([this](const auto& grant) { HandleGrant(grant); });
  }

  void HandleGrant(const Result<LeaseGrant>& grant) {
    switch (grant.GetCode()) {
      case StatusCode::kOk:
        lease_ = CreateLease(client_, grant);
        return StartSteps();
      case StatusCode::kConflict:
        if (computation_state_ != ComputationState::kResultUnstorable) return WaitForHolder();
        [[fallthrough]];
      case StatusCode::kUnavailable:
        return Finish(CreateLease(client_, grant));
      default:
        return Finish(grant.GetStatus());
    }
  }

  Duration GetElapsedTime() const { return context_.environment.GetTime() - start_time_; }

  void WaitForHolder() {
    const Duration elapsed = GetElapsedTime();
    if (elapsed >= wait_timeout_) {
      return Finish(
          MakeError(StatusCode::kUnavailable,
                    "another client is still computing {} after the wait_timeout of {:g} s",
                    QuoteText(key_), ToSeconds(wait_timeout_)));
    }
    const Duration interval = std::clamp(elapsed / 10, kMinPollInterval, kMaxPollInterval);
    poll_timer_ = context_.environment.StartTimer(std::min(interval, wait_timeout_ - elapsed),
                                                  [this] { QueryHolder(); });
  }

  void QueryHolder() {
    query_.emplace(context_, key_, GetElapsedTime()).Start([this](const auto& state) {
      computation_state_ = state.IsOk() ? *state : ComputationState::kEnded;
      computation_state_ == ComputationState::kInProgress ? WaitForHolder() : StartSteps();
    });
  }

  const Client client_;
  const std::string key_;
  const AsyncRead read_;
  const Duration wait_timeout_;
  const TimePoint start_time_ = context_.environment.GetTime();
  std::optional<Call> read_call_;
  Status abort_cause_;
  std::unique_ptr<Lease> lease_;
  ComputationState computation_state_ = ComputationState::kEnded;
  std::optional<AcquireLeaseOperation> acquisition_;
  std::optional<QueryLeaseOperation> query_;
  Handle poll_timer_;
};

}  // namespace

Call ReadOrAcquireLeaseAsync(const Client& client, std::string_view key, AsyncRead read,
                             std::optional<Duration> wait_timeout, Callback<LeaseOutcome> on_done) {
  return client.GetCallRunner().StartOperation<ReadOrAcquireOperation>(
      ValidateKey(key), std::move(on_done), client, std::string(key), std::move(read),
      wait_timeout.value_or(Duration::max()));
}

LeaseOutcome ReadOrAcquireLease(const Client& client, std::string_view key,
                                const std::function<Status()>& read,
                                std::optional<Duration> wait_timeout) {
  return client.GetCallRunner().RunCall<LeaseOutcome>([&](const auto& on_done, CallWaiter& waiter) {
    const auto delegate = [&](Callback<Status> on_read) {
      waiter.DelegateStep(std::cref(read), std::move(on_read));
      return Call();
    };
    return ReadOrAcquireLeaseAsync(client, key, delegate, wait_timeout, on_done);
  });
}

}  // namespace stripecache
