#include "client/lease/lease_operations.h"

#include <algorithm>

#include "placement/key_placement.h"

namespace stripecache {
namespace {

constexpr int kMaxWitnessAttemptCount = 6;
constexpr Duration kQueryTimeout = 250ms;

uint64_t DrawLeaseId(Environment& environment) { return environment.GetRandom() | 1; }

}  // namespace

void AcquireLeaseOperation::StartRequests() {
  // A new id keeps a delayed release of an earlier attempt from ending this one's grant.
  const uint64_t lease_id = DrawLeaseId(environment_);
  grant_ = {grant_.key, is_creation_ ? MakeCreationId(lease_id) : lease_id};
  round_.emplace(*this, grant_, LeaseMode::kCandidate, [this] {
    if (!round_->IsGrantedByQuorum()) return WithdrawCandidacy();
    CollectWitnesses(kMaxWitnessAttemptCount);
  });
}

void AcquireLeaseOperation::CollectWitnesses(int remaining_attempt_count) {
  round_.emplace(*this, grant_, LeaseMode::kHolder, [this, remaining_attempt_count] {
    if (!round_->IsGrantedByQuorum()) return WithdrawCandidacy();
    if (!round_->IsHeldByOther() || remaining_attempt_count == 1) return ConfirmWitnesses();
    // The other client has only a minority, and is about to withdraw.
    environment_.CountEvent("lease.witness_retry");
    retry_timer_ = environment_.StartTimer(
        backoff_.GetNextDelay(),
        [this, remaining_attempt_count] { CollectWitnesses(remaining_attempt_count - 1); });
  });
}

void AcquireLeaseOperation::ConfirmWitnesses() {
  for (const LeaseRound::Voter& voter : round_->GetVoterReplies()) {
    if (!voter.reply) continue;
    grant_.witness_grant_ids[voter.member.incarnation] = voter.reply->grant_id;
    grant_.highest_value_version =
        std::max(grant_.highest_value_version, voter.reply->highest_value_version);
  }
  round_.emplace(*this, grant_, LeaseMode::kHolder, [this] {
    const auto is_confirmed = [this](const LeaseRound::Voter& voter) {
      const uint64_t grant_id = grant_.GetWitnessGrantId(voter.member);
      return grant_id != 0 && voter.reply && voter.reply->grant_id == grant_id;
    };
    if (!round_->GetVoterReplies().HasQuorumWhere(is_confirmed)) return WithdrawCandidacy();
    environment_.CountEvent("lease.acquired");
    Finish(grant_);
  });
}

void AcquireLeaseOperation::WithdrawCandidacy() {
  Status failure;
  if (round_->IsHeldByOther()) {
    failure = {StatusCode::kConflict, "another client holds the lease"};
  } else if (round_->IsAnsweredByQuorum()) {
    environment_.CountEvent("lease.split_vote");
    RecordProgress();
  } else {
    failure = round_->GetRejection();
  }
  round_.emplace(*this, grant_, LeaseMode::kRelease, [this, failure] {
    if (!failure.IsOk()) return Finish(failure);
    const Duration delay = backoff_.GetNextDelay();
    const Duration jitter(environment_.GetRandom() % (4 * delay.count()));
    retry_timer_ = environment_.StartTimer(delay + jitter, [this] { StartRequests(); });
  });
}

void RenewLeaseOperation::StartRequests() {
  round_.emplace(*this, grant_, LeaseMode::kHolder, [this] {
    // Otherwise the grants would expire while the epoch changes between any two renewals.
    if (round_->IsOutdated()) return StartRequests();
    const auto may_be_witness = [this](const LeaseRound::Voter& voter) {
      const uint64_t grant_id = grant_.GetWitnessGrantId(voter.member);
      return !voter.reply || voter.reply->is_valid_witness ||
             (grant_id != 0 && voter.reply->grant_id == grant_id);
    };
    if (round_->GetVoterReplies().HasQuorumWhere(may_be_witness)) return Finish({});
    environment_.CountEvent("lease.lost");
    Finish({StatusCode::kConflict, "too few witnesses of the lease remain"});
  });
}

void ReleaseLeaseOperation::StartRequests() {
  round_.emplace(*this, grant_, LeaseMode::kRelease,
                 [this] { round_->IsOutdated() ? StartRequests() : Finish({}); });
}

void QueryLeaseOperation::StartRequests() {
  const ConfigurationPointer configuration = GetKeyConfiguration(state_.view, key_);
  const MemberList voters = GetVoters(*configuration);
  const Member member = voters[environment_.GetRandom() % voters.size()];
  const LeaseRequest request{MakeHeader(*configuration, member), key_, LeaseMode::kQuery,
                             DrawLeaseId(environment_)};
  call_ = StartCall(
      environment_, member.address, request, [this](const Response<LeaseRequest>& response) {
        if (!response.status.IsOk()) return Finish(ComputationState::kEnded);
        const LeaseReply& reply = response.reply;
        if (reply.unstorable_result_age &&
            *reply.unstorable_result_age < environment_.GetTime() - wait_start_time_) {
          return Finish(ComputationState::kResultUnstorable);
        }
        Finish(reply.is_held_by_other ? ComputationState::kInProgress : ComputationState::kEnded);
      });
  timer_ = environment_.StartTimer(kQueryTimeout, [this] { Finish(ComputationState::kEnded); });
}

}  // namespace stripecache
