#include "stripecache/lease.h"

#include <algorithm>
#include <future>
#include <thread>

#include "client/lease/lease_operations.h"
#include "client/runtime/session_pool.h"
#include "client/write/write_operation.h"
#include "common/text.h"

namespace stripecache {
namespace {

using Clock = std::chrono::steady_clock;

// Within these bounds, polling adds at most a tenth to the time that a caller has waited.
constexpr Duration kMinPollInterval = 5ms;
constexpr Duration kMaxPollInterval = 500ms;
constexpr Duration kMaxUninterruptedSleep = 50ms;

// Renews a lease on its own thread, so that the computation need not cooperate. Releases it when it
// is lost or when the renewer is destroyed.
class LeaseRenewer {
 public:
  LeaseRenewer(SessionPool& pool, const LeaseGrant& grant)
      : thread_([&pool, grant = grant, stop = stop_.get_future()]() mutable {
          const auto renew_lease = [&] {
            return pool.RunOperation<RenewLeaseOperation, /*kIsInterruptible=*/false>(grant)
                       .GetCode() != StatusCode::kConflict;
          };
          bool is_held = true;
          while (is_held && stop.wait_for(kLeaseRenewalInterval) == std::future_status::timeout) {
            is_held = renew_lease();
          }
          // If only the loss of the lease prevented the set, the next holder can store its result.
          grant.is_result_unstorable = is_held && stop.get() && renew_lease();
          std::ignore = pool.RunOperation<ReleaseLeaseOperation, /*kIsInterruptible=*/false>(grant);
        }) {}
  ~LeaseRenewer() { stop_.set_value(is_result_unstorable_); }

  void MarkResultUnstorable() { is_result_unstorable_ = true; }

 private:
  bool is_result_unstorable_ = false;
  std::promise<bool> stop_;
  std::jthread thread_;
};

class ClusterLease final : public Lease {
 public:
  // `grant` is an error if the caller computes without excluding other clients.
  ClusterLease(Client client, Result<LeaseGrant> grant)
      : client_(std::move(client)), grant_(std::move(grant)) {
    if (grant_.IsOk()) renewer_ = std::make_unique<LeaseRenewer>(client_.GetSessionPool(), *grant_);
  }
  ~ClusterLease() override { Release(); }

  Status StoreResult(std::span<const ByteSpan> parts, SetOptions options) override {
    if (options.recompute_cost == 0s) options.recompute_cost = Clock::now() - start_time_;
    Status status = WriteResult(Segments(parts.begin(), parts.end()), std::move(options));
    status.IsOk() ? Release() : ReportUnstorableResult();
    return status;
  }

  void ReportUnstorableResult() override {
    if (renewer_ != nullptr) renewer_->MarkResultUnstorable();
    Release();
  }

  void Release() override {
    // A forked child has no renewal thread to join, and the lease stays its parent's.
    if (fork_count_ != EventLoop::GetForkCount()) std::ignore = renewer_.release();
    renewer_.reset();
  }

 private:
  Status WriteResult(Segments value, SetOptions options) {
    if (renewer_ == nullptr) {
      return MakeError(StatusCode::kRefused, "the write was refused without a lease: {}",
                       grant_.IsOk() ? "it was released" : grant_.GetStatus().GetMessage());
    }
    Write write{grant_->key, std::move(value), std::move(options), grant_->lease_id};
    RETURN_IF_ERROR(ValidateWrite(write));
    return client_.GetSessionPool().RunOperation<WriteOperation>(std::move(write)).GetStatus();
  }

  const Client client_;
  const Result<LeaseGrant> grant_;
  const TimePoint start_time_ = Clock::now();
  const uint64_t fork_count_ = EventLoop::GetForkCount();
  std::unique_ptr<LeaseRenewer> renewer_;
};

Status SleepUntil(const SessionPool& pool, TimePoint deadline) {
  while (Clock::now() < deadline) {
    std::this_thread::sleep_until(std::min(deadline, Clock::now() + kMaxUninterruptedSleep));
    RETURN_IF_ERROR(pool.CheckInterruption());
  }
  return {};
}

// Returns the first state other than kInProgress.
Result<ComputationState> WaitForHolder(SessionPool& pool, const std::string& key,
                                       TimePoint start_time, Duration wait_timeout) {
  for (;;) {
    const Duration elapsed = Clock::now() - start_time;
    if (elapsed >= wait_timeout) {
      return MakeError(StatusCode::kUnavailable,
                       "another client is still computing {} after the wait_timeout of {:g} s",
                       QuoteText(key), ToSeconds(wait_timeout));
    }
    const Duration interval = std::clamp(elapsed / 10, kMinPollInterval, kMaxPollInterval);
    RETURN_IF_ERROR(SleepUntil(pool, start_time + std::min(elapsed + interval, wait_timeout)));
    Result<ComputationState> state =
        pool.RunOperation<QueryLeaseOperation>(key, Clock::now() - start_time);
    if (state.GetCode() == StatusCode::kInterrupted) return state;
    if (!state.IsOk()) return ComputationState::kEnded;
    if (*state != ComputationState::kInProgress) return state;
  }
}

}  // namespace

Result<std::unique_ptr<Lease>> ReadOrAcquireLease(const Client& client, std::string_view key,
                                                  const std::function<Status()>& read,
                                                  std::optional<Duration> wait_timeout) {
  RETURN_IF_ERROR(ValidateKey(key));
  SessionPool& pool = client.GetSessionPool();
  const TimePoint start_time = Clock::now();
  const auto make_lease = [&client](Result<LeaseGrant> grant) -> std::unique_ptr<Lease> {
    return std::make_unique<ClusterLease>(client, std::move(grant));
  };
  std::unique_ptr<Lease> lease;
  ComputationState state = ComputationState::kEnded;
  for (;;) {
    const Status status = read();
    if (status.IsOk()) return std::unique_ptr<Lease>();
    const bool is_unavailable = status.GetCode() == StatusCode::kUnavailable;
    const bool needs_value =
        status.GetCode() == StatusCode::kMiss || status.GetCode() == StatusCode::kCorrupt;
    if (!is_unavailable && !needs_value) return status;
    if (lease != nullptr) return lease;
    if (is_unavailable) return make_lease(status);

    const Result<LeaseGrant> grant = pool.RunOperation<AcquireLeaseOperation>(std::string(key));
    switch (grant.GetCode()) {
      case StatusCode::kOk:
        lease = make_lease(grant);
        break;
      case StatusCode::kConflict: {
        if (state == ComputationState::kResultUnstorable) return make_lease(grant);
        ASSIGN_OR_RETURN(state, WaitForHolder(pool, std::string(key), start_time,
                                              wait_timeout.value_or(Duration::max())));
        break;
      }
      case StatusCode::kUnavailable:
        return make_lease(grant);
      default:
        return grant.GetStatus();
    }
  }
}

}  // namespace stripecache
