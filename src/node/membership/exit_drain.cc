#include "node/membership/exit_drain.h"

#include "node/membership/group_table.h"
#include "node/node_options.h"

namespace stripecache {

ExitDrain::ExitDrain(NodeContext& context, std::function<void(Status)> on_finished)
    : context_(context), on_finished_(std::move(on_finished)) {
  RestartStallTimer();
  if (context.groups.GetHeldGroups().empty()) FinishDrain({});
}

void ExitDrain::HandleHeartbeatReply(const HeartbeatReply& reply) {
  if (reply.is_drained) FinishDrain({});
  if (IsFinished()) return;
  if (reply.drain_refusal) {
    refusal_.emplace(StatusCode::kRefused, *reply.drain_refusal);
    if (pending_call_count_ == 0) StartSurvey();
  } else {
    refusal_.reset();
    RestartStallTimer();
  }
}

void ExitDrain::StartSurvey() {
  const ClusterMap map = context_.groups.CopyMap();
  std::vector<IncarnationId> reachable;
  for (const NodeInfo& node : map.nodes) {
    if (node.state != NodeState::kUnreachable && node.state != NodeState::kDead) {
      reachable.push_back(node.member.incarnation);
    }
  }
  survey_ = {};
  survey_calls_.clear();
  for (const auto& [address, request] : PlanRedundancyRequests(map, reachable)) {
    survey_calls_.push_back(StartCall(context_.environment, address, request,
                                      std::bind_front(&ExitDrain::HandleSurveyResponse, this)));
  }
  pending_call_count_ = survey_calls_.size();
}

void ExitDrain::HandleSurveyResponse(const Response<GetRedundancyRequest>& response) {
  survey_.Add(response.status.IsOk() ? response.reply
                                     : RedundancySummary{.unsurveyed_group_count = 1});
  if (--pending_call_count_ > 0 || survey_.unsurveyed_group_count > 0 || !refusal_) return;
  if (survey_.degraded_object_count == 0) return FinishDrain(*refusal_);
  if (survey_.repair_backlog_bytes < lowest_backlog_bytes_) {
    context_.environment.CountEvent("membership.exit_awaited_repair");
    lowest_backlog_bytes_ = survey_.repair_backlog_bytes;
    RestartStallTimer();
  }
}

void ExitDrain::RestartStallTimer() {
  const Duration timeout = context_.options.membership.drain_stall_timeout;
  stall_timer_ = context_.environment.StartTimer(timeout, [this, timeout] {
    FinishDrain(refusal_.value_or(MakeError(
        StatusCode::kUnavailable, "no controller has answered for {} s", ToSeconds(timeout))));
  });
}

void ExitDrain::FinishDrain(Status status) {
  stall_timer_ = {};
  if (on_finished_) std::exchange(on_finished_, nullptr)(std::move(status));
}

}  // namespace stripecache
