#include "node/membership/witness_survey.h"

#include <algorithm>

#include "placement/configuration.h"

namespace stripecache {
namespace {

// A silent member delays a change by this much, and only if a lease depends on its answer.
constexpr Duration kAnswerTimeout = 2s;

}  // namespace

WitnessSurvey::WitnessSurvey(NodeContext& context, GroupIndex group, const Epoch& epoch,
                             const MemberSet& members,
                             std::function<void(std::vector<WitnessGrant>)> on_done)
    : context_(context),
      group_(group),
      epoch_(epoch),
      intersection_size_(GetIntersectionSize(members)),
      on_done_(std::move(on_done)),
      outstanding_count_(members.slots.size()) {
  for (const Slot& slot : members.slots) sources_.push_back({slot.member});
  for (Source& source : sources_) RequestPage(source);
  RestartTimeout();
}

void WitnessSurvey::RequestPage(Source& source) {
  const GroupHeader header{context_.groups.GetParameters().cluster_id, source.member.incarnation,
                           group_, epoch_};
  source.step = StartCall(context_.environment, source.member.address,
                          ReadWitnessesRequest{header, source.start_after},
                          std::bind_front(&WitnessSurvey::HandlePage, this, std::ref(source)));
}

void WitnessSurvey::HandlePage(Source& source, const Response<ReadWitnessesRequest>& response) {
  if (response.status.GetCode() == StatusCode::kNotReady) {
    source.step = context_.environment.StartTimer(context_.options.membership.transfer_hedge_delay,
                                                  [this, &source] { RequestPage(source); });
    return;
  }
  if (response.status.IsOk()) {
    RestartTimeout();
    for (const WitnessGrant& grant : response.reply.grants) {
      Tally& tally = tallies_[{grant.key, grant.lease_id}];
      const Duration remaining_time =
          std::clamp(grant.remaining_time, Duration::zero(), kMaxLeaseDuration);
      tally.expiry = std::max(tally.expiry, context_.environment.GetTime() + remaining_time);
      std::vector<size_t>& counts = tally.omitted_member_counts;
      counts.insert(std::ranges::upper_bound(counts, grant.max_omitted_member_count),
                    grant.max_omitted_member_count);
    }
    source.start_after = response.reply.last_key;
    if (!source.start_after.empty()) return RequestPage(source);
    ++answer_count_;
  }
  --outstanding_count_;
  if (!CanAnswersChangeResult()) FinishSurvey();
}

bool WitnessSurvey::IsConfirmed(const Tally& tally, size_t added_count) const {
  // Some set of witnesses must be larger than each of their max_omitted_member_counts.
  size_t witness_count = added_count;
  return std::ranges::any_of(tally.omitted_member_counts, [&](size_t omitted_member_count) {
    return ++witness_count > omitted_member_count && witness_count >= intersection_size_;
  });
}

bool WitnessSurvey::CanAnswersChangeResult() const {
  // A lease that can still store its result has a witness among any S members.
  if (answer_count_ < intersection_size_) return outstanding_count_ > 0;
  return std::ranges::any_of(tallies_, [this](const auto& entry) {
    return !IsConfirmed(entry.second) && IsConfirmed(entry.second, outstanding_count_);
  });
}

void WitnessSurvey::RestartTimeout() {
  timeout_timer_ = context_.environment.StartTimer(kAnswerTimeout, [this] { FinishSurvey(); });
}

void WitnessSurvey::FinishSurvey() {
  std::vector<WitnessGrant> confirmed;
  for (const auto& [name, tally] : std::exchange(tallies_, {})) {
    if (IsConfirmed(tally)) {
      confirmed.push_back({name.first, name.second, tally.expiry - context_.environment.GetTime()});
    }
  }
  timeout_timer_ = {};
  sources_.clear();
  const auto on_done = on_done_;  // The call may destroy on_done_.
  on_done(std::move(confirmed));
}

}  // namespace stripecache
