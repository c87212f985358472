#include "client/diagnosis/usage_operation.h"

#include <algorithm>
#include <tuple>

#include "client/runtime/quorum_call.h"

namespace stripecache {
namespace {

constexpr size_t kMaxRequestCount = 64;
// A node that is already asked gets this many groups before another connection is opened.
constexpr size_t kMinGroupCountPerNode = 64;
// Doubles with each failure of a node, so that a slow link or a busy cluster still gets answers.
constexpr Duration kFirstReplyTimeout = 500ms;
constexpr int kMaxDoublingCount = 5;

}  // namespace

void UsageOperation::StartRequests() {
  if (const Status status = RequireDiagnosisLevel(state_.view); !status.IsOk())
    return Abort(status);
  remaining_group_count_ = parameters_.group_count;
  for (GroupIndex group = 0; group < parameters_.group_count; ++group) AssignGroup({group});
  SendRequests();
}

void UsageOperation::AssignGroup(GroupScan scan) {
  const ConfigurationPointer configuration = state_.view.GetConfiguration(scan.group);
  const auto get_cost = [this](const Slot& slot) {
    const auto node = nodes_.find(slot.member.incarnation);
    return node == nodes_.end() ? std::pair(0, kMinGroupCountPerNode)
                                : std::pair(node->second.failure_count, node->second.groups.size());
  };
  const Member& member =
      std::ranges::min_element(configuration->current.slots, {}, get_cost)->member;
  NodeScan& node = nodes_[member.incarnation];
  node.member = member;
  node.groups.push_back(std::move(scan));
}

void UsageOperation::SendRequests() {
  for (auto& [incarnation, node] : nodes_) {
    if (request_count_ == kMaxRequestCount) return;
    if (!node.has_request && !node.groups.empty()) SendRequest(node);
  }
}

void UsageOperation::SendRequest(NodeScan& node) {
  SumUsageRequest request{.cluster_id = parameters_.cluster_id,
                          .receiver = node.member.incarnation,
                          .prefix = scope_.prefixes[prefix_index_],
                          .start_after = node.groups.front().start_after,
                          .rule = scope_.rule};
  // Only the first group of a request can continue after a key.
  for (const GroupScan& scan : node.groups) {
    if (request.groups.size() == kMaxUsageGroupCount ||
        (!request.groups.empty() && !scan.start_after.empty()))
      break;
    request.groups.push_back(scan.group);
  }
  node.has_request = true;
  ++request_count_;
  node.call =
      StartCall(environment_, node.member.address, request,
                [this, &node, count = request.groups.size()](Response<SumUsageRequest> response) {
                  HandleReply(node, count, response);
                });
  node.timer = environment_.StartTimer(
      kFirstReplyTimeout * (1 << std::min(node.failure_count, kMaxDoublingCount)),
      [this, &node] { ReassignGroups(node); });
}

void UsageOperation::HandleReply(NodeScan& node, size_t group_count,
                                 Response<SumUsageRequest>& response) {
  if (IsDone()) return;
  SumUsageReply& reply = response.reply;
  if (reply.finished_group_count > group_count - (reply.start_after.empty() ? 0 : 1))
    response.status = {StatusCode::kCorrupt, "the reply covers more groups than the request"};
  if (GetDefaultVote(response) == Vote::kReject) return Abort(response.status);
  if (!response.status.IsOk()) {
    RecordFailure(node.member.address, response);
    node.timer =
        environment_.StartTimer(std::min<Duration>(node.failure_count * 10ms, kMaxRetryDelay),
                                [this, &node] { ReassignGroups(node); });
    return;
  }
  RecordProgress();
  node.timer = {};
  node.has_request = false;
  --request_count_;
  for (auto& [name, totals] : reply.directories) usage_[std::move(name)].AddTotals(totals);
  node.groups.erase(node.groups.begin(), node.groups.begin() + reply.finished_group_count);
  if (!reply.start_after.empty()) node.groups.front().start_after = std::move(reply.start_after);
  remaining_group_count_ -= reply.finished_group_count;
  if (remaining_group_count_ > 0) return node.groups.empty() ? SendRequests() : SendRequest(node);
  ++prefix_index_ < scope_.prefixes.size() ? StartRequests() : Finish(std::move(usage_));
}

void UsageOperation::ReassignGroups(NodeScan& node) {
  if (IsDone()) return;
  environment_.CountEvent("usage.reassigned");
  node.call = {};
  node.has_request = false;
  --request_count_;
  ++node.failure_count;
  for (GroupScan& scan : std::exchange(node.groups, {})) AssignGroup(std::move(scan));
  SendRequests();
}

}  // namespace stripecache
