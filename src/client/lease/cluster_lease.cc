#include "client/lease/cluster_lease.h"

#include "client/lease/lease_operations.h"
#include "client/runtime/composite_operation.h"
#include "client/write/write_call.h"

namespace stripecache {
namespace {

// Renews the grant until it is lost or until Abort, and then releases it.
class HoldLeaseOperation final : public CompositeOperation<Status> {
 public:
  static constexpr bool kIgnoresDeadline = true;

  HoldLeaseOperation(ClientContext context, LeaseGrant grant,
                     const std::atomic<bool>* is_result_unstorable)
      : CompositeOperation(context),
        grant_(std::move(grant)),
        is_result_unstorable_(*is_result_unstorable) {}

  void Abort(const Status& /*cause*/) override {
    if (release_) return;
    timer_ = {};
    if (!is_result_unstorable_) return ReleaseGrant();
    // If only the loss of the lease prevented the set, the next holder can store its result.
    renewal_.emplace(context_, grant_).Start([this](const Status& status) {
      grant_.is_result_unstorable = status.GetCode() != StatusCode::kConflict;
      ReleaseGrant();
    });
  }

 private:
  void StartSteps() override {
    timer_ = context_.environment.StartTimer(kLeaseRenewalInterval, [this] {
      renewal_.emplace(context_, grant_).Start([this](const Status& status) {
        status.GetCode() == StatusCode::kConflict ? ReleaseGrant() : StartSteps();
      });
    });
  }

  void ReleaseGrant() {
    renewal_.reset();
    release_.emplace(context_, grant_).Start([this](Status status) { Finish(std::move(status)); });
  }

  LeaseGrant grant_;
  const std::atomic<bool>& is_result_unstorable_;
  Handle timer_;
  std::optional<RenewLeaseOperation> renewal_;
  std::optional<ReleaseLeaseOperation> release_;
};

// The call that runs a HoldLeaseOperation. Thread-safe.
class LeaseHold {
 public:
  static std::shared_ptr<LeaseHold> Start(CallRunner& runner, const LeaseGrant& grant) {
    auto hold = std::make_shared<LeaseHold>();
    hold->call_ = runner.StartOperation<HoldLeaseOperation>(
        {}, [hold](const Status&) { hold->MarkReleased(); }, grant, &hold->is_result_unstorable_);
    return hold;
  }

  // Call once. `on_released` runs at once if the grant is already released, or belongs to the
  // parent of this process.
  void Release(bool is_result_unstorable, std::function<void()> on_released) {
    if (fork_count_ != EventLoop::GetForkCount()) return on_released();
    std::unique_lock lock(mutex_);
    if (is_released_) {
      lock.unlock();
      return on_released();
    }
    on_released_ = std::move(on_released);
    is_result_unstorable_ = is_result_unstorable;
    call_.Cancel();
  }

 private:
  void MarkReleased() {
    std::unique_lock lock(mutex_);
    is_released_ = true;
    const std::function<void()> on_released = std::move(on_released_);
    lock.unlock();
    if (on_released) on_released();
  }

  const uint64_t fork_count_ = EventLoop::GetForkCount();
  Call call_;
  std::atomic<bool> is_result_unstorable_ = false;
  std::mutex mutex_;  // Guards the members below.
  bool is_released_ = false;
  std::function<void()> on_released_;
};

// The outcome of StoreResultAsync, which normally follows the release. A cancelled call does not
// wait for that, since it takes several timeouts without a quorum. Belongs to the loop.
struct StoreCompletion {
  void ReportIfReady() {
    if (status && may_report && on_done) std::exchange(on_done, nullptr)(*status);
  }
  void AllowReport() {
    may_report = true;
    ReportIfReady();
  }

  Callback<Status> on_done;
  std::optional<Status> status;
  bool may_report = false;
};

class ClusterLease final : public Lease {
 public:
  ClusterLease(Client client, Result<LeaseGrant> grant)
      : client_(std::move(client)), grant_(std::move(grant)) {
    if (grant_.IsOk()) hold_ = LeaseHold::Start(runner_, *grant_);
  }
  ~ClusterLease() override { WaitForRelease(/*is_result_unstorable=*/false); }

  Status StoreResult(std::span<const ByteSpan> parts, SetOptions options) override {
    return runner_.RunCall<Status>([&](const auto& on_done, CallWaiter&) {
      return StartStore(parts, std::move(options),
                        std::make_shared<StoreCompletion>(StoreCompletion{on_done}));
    });
  }

  Call StoreResultAsync(std::span<const ByteSpan> parts, SetOptions options,
                        Callback<Status> on_done) override {
    const auto completion = std::make_shared<StoreCompletion>(StoreCompletion{std::move(on_done)});
    return Call([store = StartStore(parts, std::move(options), completion), client = client_,
                 weak_completion = std::weak_ptr(completion),
                 fork_count = EventLoop::GetForkCount()] {
      store.Cancel();
      if (fork_count != EventLoop::GetForkCount()) return;
      if (const auto target = weak_completion.lock())
        client.GetCallRunner().PostCallback([target] { target->AllowReport(); });
    });
  }

  void ReportUnstorableResult() override { WaitForRelease(/*is_result_unstorable=*/true); }
  void Release() override { WaitForRelease(/*is_result_unstorable=*/false); }

  void ReleaseAsync(bool is_result_unstorable, std::function<void()> on_done) override {
    auto post_done = [client = client_, on_done = std::move(on_done)] {
      if (on_done) client.GetCallRunner().PostCallback(on_done);
    };
    if (hold_ == nullptr) return post_done();
    std::exchange(hold_, nullptr)->Release(is_result_unstorable, std::move(post_done));
  }

 private:
  Call StartStore(std::span<const ByteSpan> parts, SetOptions options,
                  const std::shared_ptr<StoreCompletion>& completion) {
    if (hold_ == nullptr) {
      completion->status =
          MakeError(StatusCode::kRefused, "the write was refused without a lease: {}",
                    grant_.IsOk() ? "it was released" : grant_.GetStatus().GetMessage());
      runner_.PostCallback([completion] { completion->AllowReport(); });
      return {};
    }
    if (!options.recompute_cost) {
      options.recompute_cost = std::chrono::steady_clock::now() - start_time_;
    }
    return StartWrite(
        runner_,
        {grant_->key, Segments(parts.begin(), parts.end()), std::move(options), grant_->lease_id},
        [hold = std::move(hold_), completion](const Status& status) {
          completion->status = status;
          // After a cancellation, one waiter can take over and store its result.
          hold->Release(!status.IsOk() && status.GetCode() != StatusCode::kInterrupted,
                        [completion] { completion->AllowReport(); });
          completion->ReportIfReady();
        });
  }

  void WaitForRelease(bool is_result_unstorable) {
    if (hold_ == nullptr) return;
    const std::shared_ptr<LeaseHold> hold = std::move(hold_);
    const auto loop = runner_.ChooseLoopForWaiting(LoopChoice::kMainLoop);
    if (!loop.IsOk()) return hold->Release(is_result_unstorable, [] {});
    CallWaiter waiter((*loop)->runtime);
    hold->Release(is_result_unstorable, [&] { waiter.MarkDone(); });
    waiter.RunCall([] { return Call(); }, nullptr);
  }

  const Client client_;
  CallRunner& runner_ = client_.GetCallRunner();
  const Result<LeaseGrant> grant_;
  const TimePoint start_time_ = std::chrono::steady_clock::now();
  std::shared_ptr<LeaseHold> hold_;  // Null without a grant, and once its release is arranged.
};

}  // namespace

std::unique_ptr<Lease> CreateLease(Client client, Result<LeaseGrant> grant) {
  return std::make_unique<ClusterLease>(std::move(client), std::move(grant));
}

}  // namespace stripecache
