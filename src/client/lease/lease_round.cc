#include "client/lease/lease_round.h"

#include <algorithm>

#include "client/runtime/quorum_call.h"

namespace stripecache {
namespace {

constexpr Duration kCandidateDuration = 2 * kLeaseRoundTimeout;
// How long a round continues after a quorum has answered.
constexpr Duration kStragglerTimeout = 100ms;

}  // namespace

uint64_t LeaseGrant::GetWitnessGrantId(const Member& member) const {
  const auto entry = witness_grant_ids.find(member.incarnation);
  return entry == witness_grant_ids.end() ? 0 : entry->second;
}

ConfigurationPointer GetKeyConfiguration(const ClusterView& view, std::string_view key) {
  return view.GetConfiguration(GetGroupIndex(key, view.GetParameters()->group_count));
}

LeaseRound::LeaseRound(OperationBase& owner, const LeaseGrant& grant, LeaseMode mode,
                       std::function<void()> on_done)
    : owner_(owner),
      mode_(mode),
      on_done_(std::move(on_done)),
      voters_(owner, GetKeyConfiguration(owner.GetContext().state.view, grant.key)) {
  voters_.AddPeers(GetVoters(*voters_.GetConfiguration()));
  for (Voter& voter : voters_) {
    LeaseRequest request{
        .key = grant.key,
        .mode = mode,
        .lease_id = grant.lease_id,
        .duration = mode == LeaseMode::kCandidate ? kCandidateDuration : kLeaseDuration,
        .witness_grant_id = grant.GetWitnessGrantId(voter.member),
        .is_result_unstorable = grant.is_result_unstorable,
        .cancels_commit = grant.cancels_commit};
    voters_.SendRequest(voter, request, std::bind_front(&LeaseRound::HandleResponse, this));
  }
  timers_.push_back(
      owner_.GetContext().environment.StartTimer(kLeaseRoundTimeout, [this] { Finish(); }));
}

bool LeaseRound::IsAnsweredByQuorum() const {
  return voters_.HasQuorumWhere([](const Voter& voter) { return voter.reply.has_value(); });
}

bool LeaseRound::IsGrantedByQuorum() const {
  return voters_.HasQuorumWhere(
      [](const Voter& voter) { return voter.reply && voter.reply->grant_id != 0; });
}

bool LeaseRound::IsHeldByOther() const {
  return std::any_of(voters_.begin(), voters_.end(), [](const Voter& voter) {
    return voter.reply && voter.reply->is_held_by_other;
  });
}

bool LeaseRound::IsOutdated() const {
  return voters_.GetLatestConfiguration()->epoch != voters_.GetConfiguration()->epoch;
}

void LeaseRound::HandleResponse(Voter& voter, Response<LeaseRequest>& response) {
  if (response.status.IsOk()) voter.reply = response.reply;
  if (GetDefaultVote(response) == Vote::kReject) rejection_ = response.status;
  if (++response_count_ == voters_.size() ||
      (mode_ == LeaseMode::kCandidate && IsGrantedByQuorum()) ||
      (mode_ == LeaseMode::kRelease && IsAnsweredByQuorum())) {
    Finish();
  } else if (IsAnsweredByQuorum()) {
    timers_.push_back(
        owner_.GetContext().environment.StartTimer(kStragglerTimeout, [this] { Finish(); }));
  }
}

void LeaseRound::Finish() {
  for (Voter& voter : voters_) voter.call = {};
  timers_.clear();
  if (!owner_.IsDone()) std::exchange(on_done_, nullptr)();
}

}  // namespace stripecache
