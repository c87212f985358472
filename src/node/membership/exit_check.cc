#include "node/membership/exit_check.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "node/membership/group_table.h"
#include "node/node_options.h"
#include "node/store/object_store.h"

namespace stripecache {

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

void ExitCheck::PollPeers(std::function<void(std::vector<ExitState>)> on_done) {
  absl::flat_hash_set<IncarnationId> polled = {context_.self.incarnation};
  for (const GroupIndex group : context_.groups.GetHeldGroups()) {
    for (const auto& [incarnation, address] :
         GetChunkHolders(*context_.groups.GetConfiguration(group))) {
      if (!polled.insert(incarnation).second) continue;
      AddCall(address, GetExitStateRequest{}, [this, expected = incarnation](const auto& response) {
        if (response.status.IsOk() && response.reply.incarnation == expected) {
          peers_.push_back(response.reply);
        } else if (response.status.GetCode() == StatusCode::kInvalidArgument) {
          peers_.push_back({expected});  // A node of feature level 1.
        }
      });
    }
  }
  WaitForResponses([this, on_done = std::move(on_done)] { on_done(std::move(peers_)); });
}

void ExitCheck::SurveyGroups(const std::vector<ExitState>& peers,
                             std::function<void(Result<RedundancySummary>)> on_done) {
  absl::flat_hash_set<IncarnationId> remaining;
  for (const ExitState& peer : peers) remaining.insert(peer.incarnation);
  ClusterMap map;
  size_t inquorate_group_count = 0;
  for (const GroupIndex group : context_.groups.GetHeldGroups()) {
    map.groups.push_back(context_.groups.CopyConfiguration(group));
    inquorate_group_count += !HasQuorum(
        map.groups.back(), [&](IncarnationId member) { return remaining.contains(member); });
  }

  // With this node included, the coordinator of a healthy group answers from its last survey.
  std::vector<IncarnationId> reachable(remaining.begin(), remaining.end());
  reachable.push_back(context_.self.incarnation);
  summary_ = {.unsurveyed_group_count = static_cast<uint32_t>(map.groups.size())};
  for (const auto& [address, request] : PlanRedundancyRequests(map, reachable)) {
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

Result<RedundancySummary> ExitCheck::EvaluateSurvey(size_t inquorate_group_count) const {
  const bool has_objects =
      summary_.min_redundancy ||
      std::ranges::any_of(context_.groups.GetHeldGroups(), [&](GroupIndex group) {
        const GroupSummary local = context_.store.GetSummary(group);
        return local.objects.object_count + local.chunk_count > 0;
      });
  if (has_objects && inquorate_group_count > 0) {
    return MakeError(StatusCode::kUnavailable, "{} groups have no quorum without this node",
                     inquorate_group_count);
  }
  if (summary_.min_redundancy.value_or(1) < 1) {
    return Status(StatusCode::kUnavailable, "some objects cannot lose another chunk");
  }
  if (summary_.unsurveyed_group_count > 0) {
    return MakeError(StatusCode::kUnavailable, "the redundancy of {} groups is unknown",
                     summary_.unsurveyed_group_count);
  }
  return summary_;
}

}  // namespace stripecache
