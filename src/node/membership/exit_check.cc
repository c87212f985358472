#include "node/membership/exit_check.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "node/membership/group_table.h"
#include "node/node_options.h"
#include "node/store/object_store.h"

namespace stripecache {
namespace {

std::vector<GroupEpoch> ListHeldEpochs(const GroupTable& groups) {
  std::vector<GroupEpoch> epochs;
  for (const GroupIndex group : groups.GetHeldGroups())
    epochs.push_back({group, groups.GetEpoch(group)});
  return epochs;
}

}  // namespace

template <typename Request, typename Callback>
void ExitCheck::AddCall(const Address& address, const Request& request, Callback on_response) {
  calls_.push_back(StartCall(context_.environment, address, request,
                             [this, on_response](const Response<Request>& response) {
                               on_response(response);
                               if (++response_count_ == calls_.size()) FinishCalls();
                             }));
}

void ExitCheck::WaitForResponses(std::function<void()> on_done) {
  on_calls_done_ = std::move(on_done);
  timer_ = context_.environment.StartTimer(
      calls_.empty() ? 0s : context_.options.maintenance.call_timeout, [this] { FinishCalls(); });
}

void ExitCheck::FinishCalls() {
  calls_.clear();
  response_count_ = 0;
  timer_ = {};
  std::exchange(on_calls_done_, nullptr)();
}

void ExitCheck::PollPeers(bool lists_votes, std::function<void(std::vector<ExitState>)> on_done) {
  polled_epochs_ = ListHeldEpochs(context_.groups);
  std::vector<Member> holders;
  for (const GroupIndex group : context_.groups.GetHeldGroups()) {
    std::ranges::remove_copy(GetChunkHolders(*context_.groups.GetConfiguration(group)),
                             std::back_inserter(holders), context_.self);
  }
  poll_.emplace(context_, holders, GetExitStateRequest{lists_votes}, std::move(on_done));
}

void ExitCheck::SurveyGroups(const std::vector<ExitState>& peers,
                             std::function<void(Result<RedundancySummary>)> on_done) {
  absent_count_ = 0;
  absl::flat_hash_map<IncarnationId, const ExitState*> remaining;
  for (const ExitState& peer : peers) remaining[peer.incarnation] = &peer;
  has_peer_objects_ = std::ranges::any_of(peers, [&](const ExitState& peer) {
    return std::ranges::any_of(peer.nonempty_groups, [&](GroupIndex group) {
      return std::ranges::binary_search(polled_epochs_, group, {}, &GroupEpoch::group);
    });
  });
  ClusterMap map;
  size_t inquorate_group_count = 0;
  for (const GroupIndex group : context_.groups.GetHeldGroups()) {
    map.groups.push_back(context_.groups.CopyConfiguration(group));
    const size_t absent_count =
        std::ranges::count_if(GetChunkHolders(map.groups.back()), [&](const Member& holder) {
          return holder != context_.self && !remaining.contains(holder.incarnation);
        });
    absent_count_ = std::max(absent_count_, absent_count);
    inquorate_group_count += !HasQuorum(map.groups.back(), [&](IncarnationId member) {
      return remaining.contains(member) &&
             HasVote(*remaining[member], map.groups.back(), RequiresSameEpochs());
    });
  }

  // With this node included, the coordinator of a healthy group answers from its last survey.
  std::vector<IncarnationId> reachable = {context_.self.incarnation};
  for (const ExitState& peer : peers) reachable.push_back(peer.incarnation);
  summary_ = {.unsurveyed_group_count = static_cast<uint32_t>(map.groups.size())};
  for (auto& [address, request] : PlanRedundancyRequests(map, reachable)) {
    request.requires_same_epoch = RequiresSameEpochs();
    AddCall(address, request, [this, group_count = request.groups.size()](const auto& response) {
      if (!response.status.IsOk()) return;
      summary_.Add(response.reply);
      summary_.unsurveyed_group_count -= group_count;
    });
  }
  WaitForResponses([this, inquorate_group_count, on_done = std::move(on_done)] {
    on_done(EvaluateSurvey(inquorate_group_count));
  });
}

bool ExitCheck::RequiresSameEpochs() const {
  return !is_final_ || absent_count_ >= context_.groups.GetParameters().parity_chunk_count;
}

bool ExitCheck::HasObjects() const {
  return summary_.min_redundancy || has_peer_objects_ ||
         std::ranges::any_of(context_.groups.GetHeldGroups(), [&](GroupIndex group) {
           const GroupSummary local = context_.store.GetSummary(group);
           return local.objects.object_count + local.chunk_count > 0;
         });
}

Result<RedundancySummary> ExitCheck::EvaluateSurvey(size_t inquorate_group_count) const {
  if (HasObjects() && inquorate_group_count > 0) {
    return MakeError(StatusCode::kUnavailable, "{} groups have no quorum without this node",
                     inquorate_group_count);
  }
  RETURN_IF_ERROR(summary_.ValidateChunkLoss());
  if (RequiresSameEpochs() && polled_epochs_ != ListHeldEpochs(context_.groups)) {
    return Status(StatusCode::kUnavailable, "the node's groups changed during the survey");
  }
  if (is_final_ && RequiresSameEpochs() && HasObjects()) {
    return MakeError(StatusCode::kUnavailable,
                     "{} other holders of a group are absent or stopping, so a set in progress may "
                     "need this node",
                     absent_count_);
  }
  return summary_;
}

}  // namespace stripecache
