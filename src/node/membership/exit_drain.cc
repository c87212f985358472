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
constexpr const char* kInheritanceBlockingReason = "no group names the node's inherited chunks yet";
constexpr int kCopyTimeMargin = 3;
// The last part of the timeout, in which nodes that are still draining exit one at a time.
constexpr int kExitTimeDivisor = 5;
// The part of a node's memory that a drain cannot count on, because nodes fill unevenly.
constexpr uint64_t kMemoryMarginDivisor = 20;

}  // namespace

ExitDrain::ExitDrain(NodeContext& context, const InheritedGroups& inherited)
    : context_(context), inherited_(inherited) {
  context.dispatcher.RegisterHandler<GetExitStateRequest>(
      [this](GetExitStateRequest request, const Responder<GetExitStateRequest>& responder) {
        ExitState state{context_.self.incarnation, has_started_, has_claim_ || has_handover_claim_};
        if (request.lists_votes) {
          state.votes.emplace();
          for (const GroupIndex group : context_.groups.GetHeldGroups()) {
            if (context_.groups.CanVote(group))
              state.votes->push_back({group, context_.groups.GetEpoch(group)});
            if (context_.store.GetSummary(group).objects.object_count > 0)
              state.nonempty_groups.push_back(group);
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
  keeps_slots_ = true;  // Until the first estimate.
  ScheduleDrainEstimate();
  RestartControllerTimer();
  if (!HasGroups()) FinishDrain({});
}

void ExitDrain::EndDrain() {
  if (!IsRunning() || std::exchange(has_timed_out_, true)) return;
  if (!inherited_.IsEmpty())
    return FinishDrain({StatusCode::kUnavailable, kInheritanceBlockingReason});
  CancelChecks();
  CancelDrainMonitoring();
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

Duration ExitDrain::EstimateCopyTime() const {
  Duration copy_time{0};
  for (const GroupIndex group : context_.groups.GetHeldGroups()) {
    const GroupSummary summary = context_.store.GetSummary(group);
    if (summary.chunk_count == 0) continue;
    copy_time += GetRepairCost(context_.options, 1, summary.chunk_bytes / summary.chunk_count) *
                 static_cast<int64_t>(summary.chunk_count);
  }
  return copy_time;
}

bool ExitDrain::CanPostponeDrain() const {
  return IsRunning() && deadline_ - context_.environment.GetTime() >
                            std::max(timeout_ / 2, kCopyTimeMargin * EstimateCopyTime());
}

bool ExitDrain::HasMemoryForDrain(size_t stopping_count, size_t staying_count) const {
  const size_t slot_count = context_.groups.GetHeldGroups().size();
  if (slot_count == 0) return true;
  const size_t received_slot_count =
      (slot_count * stopping_count - 1) / std::max<size_t>(staying_count, 1) + 1;
  const uint64_t used_bytes = context_.store.GetStatistics().used_bytes;
  const uint64_t limit_bytes = context_.store.GetBudget().GetLimit();
  return used_bytes + used_bytes / slot_count * received_slot_count <=
         limit_bytes - limit_bytes / kMemoryMarginDivisor;
}

void ExitDrain::ScheduleDrainEstimate() {
  estimate_timer_ =
      context_.environment.StartTimer(context_.options.membership.heartbeat_interval, [this] {
        estimate_poll_.emplace(context_).PollPeers(
            /*lists_votes=*/false, std::bind_front(&ExitDrain::EstimateDrain, this));
      });
}

void ExitDrain::EstimateDrain(const std::vector<ExitState>& peers) {
  const size_t stopping_peer_count = std::ranges::count_if(peers, &ExitState::is_stopping);
  // Without parity, the only chunks that survive an exit are those that a drain has copied.
  keeps_slots_ = context_.groups.GetParameters().parity_chunk_count > 0 &&
                 !HasMemoryForDrain(stopping_peer_count + 1, peers.size() - stopping_peer_count);
  if (keeps_slots_) {
    context_.environment.CountEvent("membership.drain_lacked_memory");
    is_drain_infeasible_ = true;
    return StartChecks("the other nodes lack the free memory for the stopping nodes' chunks");
  }
  ScheduleDrainEstimate();
  // Nodes that drained until their timeouts would all exit at the same moment.
  if (stopping_peer_count > 0 &&
      (EstimateCopyTime() > timeout_ ||
       deadline_ - context_.environment.GetTime() < timeout_ / kExitTimeDivisor)) {
    is_drain_infeasible_ = true;
    StartChecks("the chunks may not be copied within --drain-timeout");
  }
}

void ExitDrain::HandleHeartbeatReply(const HeartbeatReply& reply) {
  if (!IsRunning() || has_timed_out_) return;
  // A controller with an old or empty store may not know the node's groups yet.
  if (reply.is_drained && !HasGroups()) return FinishDrain({});
  RestartControllerTimer();
  if (reply.drain_refusal) return StartChecks(*reply.drain_refusal);
  if (is_drain_infeasible_) return;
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
  if (!inherited_.IsEmpty()) return ScheduleCheck(kInheritanceBlockingReason);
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

void ExitDrain::ScheduleCheck(const std::string& blocking_reason) {
  if (std::exchange(logged_blocking_reason_, blocking_reason) != blocking_reason) {
    spdlog::info("postponing the exit: {}", blocking_reason);
  }
  // All other stopping nodes wait for the one with the claim. Their jitter lets one of them see its
  // exit early.
  const MembershipOptions& options = context_.options.membership;
  const int percent = 50 + static_cast<int>(context_.environment.GetRandom() % 100);
  check_timer_ = context_.environment.StartTimer(
      has_claim_ ? options.retry_interval : options.heartbeat_interval * percent / 100,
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

void ExitDrain::CancelDrainMonitoring() {
  estimate_poll_.reset();
  estimate_timer_ = {};
  controller_timer_ = {};
}

void ExitDrain::FinishDrain(Status status) {
  CancelChecks();
  CancelDrainMonitoring();
  std::exchange(on_finished_, nullptr)(std::move(status));
}

}  // namespace stripecache
