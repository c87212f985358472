#include "client/lease/create_operation.h"

#include <utility>

#include "common/text.h"

namespace stripecache {
namespace {

Status MakeRefusal(const Status& cause) { return MakeWriteError(cause, /*has_sent_commit=*/false); }

}  // namespace

void CreateOperation::Abort(const Status& cause) {
  if (outcome_) return;
  outcome_ = MakeRefusal(cause);
  if (release_) return;
  if (write_) return write_->Abort(cause);
  if (acquisition_) grant_ = acquisition_->GetPartialGrant();
  EndAttempt(outcome_);
}

void CreateOperation::StartSteps() {
  acquisition_.emplace(context_, request_.key, /*is_creation=*/true)
      .Start(std::bind_front(&CreateOperation::HandleGrant, this));
}

void CreateOperation::HandleGrant(const Result<LeaseGrant>& grant) {
  is_cluster_replaced_ = acquisition_->IsClusterReplaced();
  acquisition_.reset();
  if (grant.IsOk()) {
    grant_ = *grant;
  } else if (grant.GetCode() != StatusCode::kConflict) {
    return EndAttempt(MakeRefusal(grant.GetStatus()));
  }
  // Reads only the record, so a value whose holders are unreachable counts.
  read_.emplace(context_, request_.key).Start(std::bind_front(&CreateOperation::HandleRead, this));
}

void CreateOperation::HandleRead(const Result<ReadOutcome>& outcome) {
  is_cluster_replaced_ = read_->IsClusterReplaced();
  if (!outcome.IsOk()) return EndAttempt(MakeRefusal(outcome.GetStatus()));
  if (outcome->record.IsValue()) return EndAttempt(false);
  if (!grant_) return EndAttempt(std::nullopt);
  if (grant_->highest_value_version > outcome->record.version) {
    context_.environment.CountEvent("create.undecided_write");
    const TimePoint now = context_.environment.GetTime();
    if (grant_->highest_value_version > undecided_version_) {
      undecided_version_ = grant_->highest_value_version;
      undecided_deadline_ = now + kUndecidedWriteTimeout;
    }
    if (now < undecided_deadline_) return EndAttempt(std::nullopt);
    return EndAttempt(MakeRefusal(MakeError(
        StatusCode::kUnavailable,
        "an earlier write of {} may still take effect until all members of its group answer; try "
        "again later, or delete the key",
        QuoteText(request_.key))));
  }
  Write write = request_;
  write.lease_id = grant_->lease_id;
  write_.emplace(context_, std::move(write)).Start([this](const Result<Version>& version) {
    HandleWrite(version.GetStatus());
  });
  ScheduleRenewal();
}

void CreateOperation::HandleWrite(const Status& status) {
  is_cluster_replaced_ = write_->IsClusterReplaced();
  if (status.IsOk()) {
    context_.environment.CountEvent("create.saved");
    grant_.reset();  // The commit has ended it.
    return EndAttempt(true);
  }
  grant_->cancels_commit = GetCommittedRecord() == nullptr;
  // After Abort, `outcome_` is present.
  EndAttempt(write_->HasLostLease() ? outcome_ : status);
}

void CreateOperation::ScheduleRenewal() {
  timer_ = context_.environment.StartTimer(kLeaseRenewalInterval, [this, grant = *grant_] {
    renewal_.emplace(context_, grant).Start([this](const Status&) { ScheduleRenewal(); });
  });
}

void CreateOperation::EndAttempt(std::optional<Outcome> outcome) {
  outcome_ = std::move(outcome);
  timer_ = {};
  acquisition_.reset();
  read_.reset();
  renewal_.reset();
  if (!grant_) return FinishOrRestart();
  release_.emplace(context_, *grant_).Start([this](const Status&) { FinishOrRestart(); });
}

void CreateOperation::FinishOrRestart() {
  grant_.reset();
  release_.reset();
  if (outcome_) return Finish(*outcome_);
  write_.reset();
  timer_ = context_.environment.StartTimer(backoff_.GetNextDelay(), [this] { StartSteps(); });
}

}  // namespace stripecache
