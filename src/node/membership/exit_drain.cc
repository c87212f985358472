#include "node/membership/exit_drain.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/units.h"
#include "node/maintenance/repair_queue.h"
#include "node/membership/group_table.h"
#include "node/node_options.h"
#include "node/store/object_store.h"

namespace stripecache {

namespace {

// A survey covers only the groups that name the node.
constexpr const char* kInheritanceObstacle = "no group names the node's inherited chunks yet";

}  // namespace

ExitDrain::ExitDrain(NodeContext& context, const InheritedGroups& inherited)
    : context_(context), inherited_(inherited) {
  context.dispatcher.RegisterHandler<GetExitStateRequest>(
      [this](GetExitStateRequest request, const Responder<GetExitStateRequest>& responder) {
        ExitState state{context_.self.incarnation, has_started_, has_claim_};
        if (request.lists_votes) {
          state.votes.emplace();
          for (const GroupIndex group : context_.groups.GetHeldGroups()) {
            if (context_.groups.IsVoter(group))
              state.votes->push_back({group, context_.groups.GetEpoch(group)});
          }
        }
        responder.SendReply(state);
      });
}

bool ExitDrain::HasGroups() const {
  return !context_.groups.GetHeldGroups().empty() || !inherited_.IsEmpty();
}

void ExitDrain::StartDrain(std::function<void(Status)> on_finished, Duration timeout) {
  timeout_ = timeout;
  deadline_ = context_.environment.GetTime() + timeout;
  has_started_ = true;
  on_finished_ = std::move(on_finished);
  RestartControllerTimer();
  if (!HasGroups()) FinishDrain({});
}

void ExitDrain::EndDrain() {
  if (!IsRunning() || std::exchange(has_timed_out_, true)) return;
  if (!inherited_.IsEmpty()) return FinishDrain({StatusCode::kUnavailable, kInheritanceObstacle});
  CancelChecks();
  has_claim_ = true;
  check_.emplace(context_, /*is_final=*/true);
  check_->PollPeers(/*lists_votes=*/true, [this](std::vector<ExitState> peers) {
    // Their timeouts probably end at the same moment.
    std::erase_if(peers, std::mem_fn(&ExitState::is_stopping));
    check_->SurveyGroups(peers, [this](const Result<RedundancySummary>& summary) {
      FinishDrain(summary.GetStatus());
    });
  });
}

bool ExitDrain::CanPostponeDrain() const {
  if (!IsRunning()) return false;
  constexpr int kCopyTimeMargin = 3;
  Duration copy_time{0};
  for (const GroupIndex group : context_.groups.GetHeldGroups()) {
    const GroupSummary summary = context_.store.GetSummary(group);
    if (summary.chunk_count == 0) continue;
    copy_time += GetRepairCost(context_.options, 1, summary.chunk_bytes / summary.chunk_count) *
                 static_cast<int64_t>(summary.chunk_count);
  }
  return deadline_ - context_.environment.GetTime() >
         std::max(timeout_ / 2, kCopyTimeMargin * copy_time);
}

void ExitDrain::HandleHeartbeatReply(const HeartbeatReply& reply) {
  if (!IsRunning() || has_timed_out_) return;
  // A controller with an old or empty store may not know the node's groups yet.
  if (reply.is_drained && !HasGroups()) return FinishDrain({});
  RestartControllerTimer();
  if (reply.drain_refusal) return StartChecks(*reply.drain_refusal);
  CancelChecks();
  has_claim_ = false;
}

void ExitDrain::StartChecks(std::string_view reason) {
  if (check_) return;
  spdlog::warn("cannot drain: {}", reason);
  StartCheck();
}

void ExitDrain::StartCheck() {
  check_.emplace(context_).PollPeers(/*lists_votes=*/has_claim_,
                                     std::bind_front(&ExitDrain::HandlePeerStates, this));
}

void ExitDrain::HandlePeerStates(const std::vector<ExitState>& peers) {
  if (!inherited_.IsEmpty()) return ScheduleCheck(kInheritanceObstacle);
  const bool is_contended = std::ranges::any_of(peers, &ExitState::has_claim);
  if (has_claim_ && !is_contended) {
    return check_->SurveyGroups(peers, std::bind_front(&ExitDrain::HandleSurvey, this));
  }
  lowest_backlog_bytes_ = UINT64_MAX;
  if (!is_contended) {
    has_claim_ = true;
    return StartCheck();
  }
  // Of simultaneous claims, that of the lowest incarnation remains.
  has_claim_ &= std::ranges::none_of(peers, [&](const ExitState& peer) {
    return peer.has_claim && peer.incarnation < context_.self.incarnation;
  });
  context_.environment.CountEvent("membership.exit_awaited_turn");
  ScheduleCheck("another node exits first");
}

void ExitDrain::HandleSurvey(const Result<RedundancySummary>& summary) {
  if (!summary.IsOk()) {
    context_.environment.CountEvent("membership.exit_blocked");
    return ScheduleCheck(summary.GetStatus().GetMessage());
  }
  if (summary->degraded_object_count == 0 && !check_->HasAbsentHolder()) return FinishDrain({});
  const TimePoint now = context_.environment.GetTime();
  if (summary->repair_backlog_bytes < lowest_backlog_bytes_) {
    context_.environment.CountEvent("membership.exit_awaited_repair");
    lowest_backlog_bytes_ = summary->repair_backlog_bytes;
    progress_time_ = now;
  }
  if (now - progress_time_ >= context_.options.membership.drain_stall_timeout) {
    return FinishDrain({});
  }
  ScheduleCheck("repair has not finished");
}

void ExitDrain::ScheduleCheck(const std::string& obstacle) {
  if (std::exchange(logged_obstacle_, obstacle) != obstacle) {
    spdlog::info("postponing the exit: {}", obstacle);
  }
  check_timer_ = context_.environment.StartTimer(context_.options.membership.heartbeat_interval,
                                                 [this] { StartCheck(); });
}

void ExitDrain::RestartControllerTimer() {
  const Duration timeout = context_.options.membership.drain_stall_timeout;
  controller_timer_ = context_.environment.StartTimer(timeout, [this, timeout] {
    StartChecks(fmt::format("no controller has answered for {}", FormatDuration(timeout)));
  });
}

void ExitDrain::CancelChecks() {
  check_.reset();
  check_timer_ = {};
}

void ExitDrain::FinishDrain(Status status) {
  CancelChecks();
  controller_timer_ = {};
  std::exchange(on_finished_, nullptr)(std::move(status));
}

}  // namespace stripecache
