#include "node/membership/readiness_check.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "node/membership/group_table.h"
#include "node/node_options.h"
#include "node/store/object_store.h"

namespace stripecache {
namespace {

// A survey of a degraded group lists all its chunks, so the interval doubles up to this limit.
constexpr Duration kMaxRoundInterval = 4s;

}  // namespace

ReadinessCheck::ReadinessCheck(NodeContext& context, const MembershipService& membership)
    : context_(context),
      membership_(membership),
      status_(StatusCode::kNotReady, "the node does not have the state of its groups yet"),
      round_interval_(context.options.membership.retry_interval) {
  ScheduleRound();
}

Status ReadinessCheck::GetStatus() const {
  if (membership_.IsStopping()) return {StatusCode::kNotReady, "the node is stopping"};
  return status_;
}

void ReadinessCheck::ScheduleRound() {
  const int percent = 50 + static_cast<int>(context_.environment.GetRandom() % 50);
  round_timer_ =
      context_.environment.StartTimer(round_interval_ * percent / 100, [this] { StartRound(); });
}

void ReadinessCheck::StartRound() {
  const GroupTable& table = context_.groups;
  if (membership_.IsStopping()) return;
  if (!pending_groups_) {
    if (!membership_.HasGroupStates()) return ScheduleRound();
    pending_groups_.emplace();
    for (GroupIndex group = 0; table.HasGroup(group); ++group) pending_groups_->try_emplace(group);
    progress_time_ = context_.environment.GetTime();
    status_ = {StatusCode::kNotReady, "the node is surveying the cluster's redundancy"};
  }
  RecordJoinProgress();
  std::vector<Member> holders;
  for (const auto& [group, state] : *pending_groups_) {
    std::ranges::copy(GetChunkHolders(table.ViewConfiguration(group)), std::back_inserter(holders));
  }
  poll_.emplace(context_, holders, GetExitStateRequest{.lists_votes = true},
                std::bind_front(&ReadinessCheck::StartSurveys, this));
}

bool ReadinessCheck::IsJoining() const {
  const std::vector<NodeInfo>& nodes = context_.groups.GetNodes();
  const auto self = std::ranges::find(nodes, context_.self, &NodeInfo::member);
  return self != nodes.end() && self->state == NodeState::kJoining;
}

bool ReadinessCheck::IsStalled() const {
  return context_.environment.GetTime() - progress_time_ >=
         context_.options.membership.readiness_stall_timeout;
}

void ReadinessCheck::RecordJoinProgress() {
  const uint64_t chunk_bytes = context_.store.GetTotals().chunk_bytes;
  if (!IsJoining() || chunk_bytes <= highest_chunk_bytes_) return;
  highest_chunk_bytes_ = chunk_bytes;
  progress_time_ = context_.environment.GetTime();
}

void ReadinessCheck::StartSurveys(const std::vector<ExitState>& peers) {
  absl::flat_hash_map<IncarnationId, const ExitState*> staying_nodes;
  std::vector<IncarnationId> reachable;
  for (const ExitState& peer : peers) {
    if (peer.is_stopping) continue;
    staying_nodes[peer.incarnation] = &peer;
    reachable.push_back(peer.incarnation);
  }
  remaining_ = {};
  unsafe_group_count_ = 0;
  ClusterMap map;
  for (auto& [group, state] : *pending_groups_) {
    const GroupConfiguration& configuration = context_.groups.ViewConfiguration(group);
    if (configuration.next) continue;  // No coordinator runs in a joint epoch.
    const MemberSet& members = configuration.current;
    const size_t voter_count = std::ranges::count_if(members.slots, [&](const Slot& slot) {
      const auto node = staying_nodes.find(slot.member.incarnation);
      return node != staying_nodes.end() &&
             HasVote(*node->second, configuration, /*requires_same_epoch=*/true);
    });
    state.has_all_voters = voter_count == members.slots.size();
    state.has_spare_voter = voter_count > members.quorum_size;
    map.groups.push_back(configuration);
  }
  for (auto& [address, request] : PlanRedundancyRequests(map, reachable)) {
    queues_[address].groups = std::move(request.groups);
    StartNextSurvey(address);
  }
  if (queues_.empty()) FinishRound();
}

void ReadinessCheck::StartNextSurvey(const Address& coordinator) {
  SurveyQueue& queue = queues_.at(coordinator);
  if (queue.groups.empty()) return EndQueue(coordinator);
  const GetRedundancyRequest request{{std::move(queue.groups.back())},
                                     /*requires_same_epoch=*/true};
  queue.groups.pop_back();
  queue.call = StartCall(context_.environment, coordinator, request,
                         [this, coordinator, group = request.groups[0].group](
                             const Response<GetRedundancyRequest>& response) {
                           if (!response.status.IsOk()) return EndQueue(coordinator);
                           EvaluateSurvey(group, response.reply);
                           StartNextSurvey(coordinator);
                         });
  queue.timer = context_.environment.StartTimer(context_.options.maintenance.call_timeout,
                                                [this, coordinator] { EndQueue(coordinator); });
}

void ReadinessCheck::EndQueue(const Address& coordinator) {
  queues_.erase(Address(coordinator));
  if (queues_.empty()) FinishRound();
}

void ReadinessCheck::EvaluateSurvey(GroupIndex group, const RedundancySummary& summary) {
  if (summary.unsurveyed_group_count > 0) return;
  PendingGroup& state = pending_groups_->at(group);
  const bool is_complete = state.has_all_voters &&
                           summary.degraded_object_count + summary.lost_object_count == 0 &&
                           !summary.IsRestoringZoneLimit();
  // Lost objects are unreadable whatever the rollout does, and can stay for an unlimited time.
  const bool is_safe = state.has_spare_voter && summary.min_redundancy.value_or(1) >= 1;
  if (summary.repair_backlog_bytes < state.lowest_backlog_bytes) {
    state.lowest_backlog_bytes = summary.repair_backlog_bytes;
    progress_time_ = context_.environment.GetTime();
  }
  if (is_complete || (is_safe && IsStalled())) {
    if (!is_complete) context_.environment.CountEvent("membership.readiness_despite_stall");
    pending_groups_->erase(group);
    return;
  }
  remaining_.Add(summary);
  unsafe_group_count_ += !is_safe;
}

void ReadinessCheck::FinishRound() {
  if (!pending_groups_->empty()) {
    status_ =
        MakeError(StatusCode::kNotReady,
                  "{} groups wait for repair or for members, with {} degraded objects; {} of "
                  "them would not survive the loss of another node; see `stripecache status`",
                  pending_groups_->size(), remaining_.degraded_object_count, unsafe_group_count_);
  } else if (IsJoining() && !IsStalled()) {
    // It would inherit most slots of the next node, and decode their chunks alone.
    status_ = {StatusCode::kNotReady, "the node is receiving its share of the chunks"};
  } else {
    spdlog::info("ready: the cluster can lose another node");
    status_ = {};
    poll_.reset();
    return;
  }
  round_interval_ = std::min(2 * round_interval_, kMaxRoundInterval);
  ScheduleRound();
}

}  // namespace stripecache
