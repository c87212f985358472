#include "node/membership/handover_check.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "node/membership/group_table.h"
#include "node/membership/membership_service.h"

namespace stripecache {
namespace {

constexpr Duration kLogInterval = 10s;

}  // namespace

HandoverCheck::HandoverCheck(Node& node, std::function<void()> on_passed)
    : node_(node),
      context_(node.GetContext()),
      on_passed_(std::move(on_passed)),
      next_log_time_(context_.environment.GetTime() + kLogInterval),
      timer_(context_.environment.StartTimer(0s, [this] { StartCheck(); })) {}

void HandoverCheck::SetClaim(bool has_claim) {
  has_claim_ = has_claim;
  node_.GetMembership().SetHandoverClaim(has_claim);
}

void HandoverCheck::StartCheck() {
  MembershipService& membership = node_.GetMembership();
  if (!node_.HasAllMemory() || !membership.GetConfigurations().GetInheritedGroups().IsEmpty())
    return ScheduleCheck("the node is still taking over from its own predecessor");
  if (context_.groups.GetHeldGroups().empty()) return on_passed_();
  if (!membership.HasController()) return ScheduleCheck("no controller answers");
  check_.emplace(context_).PollPeers(/*lists_votes=*/has_claim_,
                                     std::bind_front(&HandoverCheck::HandlePeerStates, this));
}

void HandoverCheck::HandlePeerStates(const std::vector<ExitState>& peers) {
  if (std::ranges::any_of(peers, &ExitState::has_claim)) {
    context_.environment.CountEvent("handover.awaited_turn");
    return ScheduleCheck("another node exits first");
  }
  if (has_claim_)
    return check_->SurveyGroups(peers, std::bind_front(&HandoverCheck::HandleSurvey, this));
  SetClaim(true);
  StartCheck();
}

void HandoverCheck::HandleSurvey(const Result<RedundancySummary>& summary) {
  if (!summary.IsOk()) return ScheduleCheck(summary.GetStatus().GetMessage());
  const int parity_count = context_.groups.GetParameters().parity_chunk_count;
  // A set that the survey has not seen may have a chunk on each absent holder.
  const int redundancy = std::min(summary->min_redundancy.value_or(parity_count),
                                  parity_count - static_cast<int>(check_->GetAbsentCount()));
  const int required_redundancy = std::min(has_margin_ ? 2 : 1, parity_count);
  if (redundancy >= required_redundancy) return on_passed_();
  ScheduleCheck(fmt::format("some objects can lose only {} more chunks; see `stripecache status`",
                            std::max(redundancy, 0)));
}

// The random delay also resolves simultaneous claims.
void HandoverCheck::ScheduleCheck(const std::string& blocking_reason) {
  SetClaim(false);
  Environment& environment = context_.environment;
  if (environment.GetTime() >= next_log_time_) {
    spdlog::info("postponing the handover: {}", blocking_reason);
    next_log_time_ = environment.GetTime() + kLogInterval;
  }
  const int percent = 10 + static_cast<int>(environment.GetRandom() % 140);
  timer_ = environment.StartTimer(context_.options.membership.heartbeat_interval * percent / 100,
                                  [this] { StartCheck(); });
}

}  // namespace stripecache
