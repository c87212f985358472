#include "client/diagnosis/traffic_operation.h"

#include <algorithm>

#include "client/runtime/quorum_call.h"
#include "common/text.h"

namespace stripecache {
namespace {

// After the latest reply. A paused node must not delay the report for the whole timeout.
constexpr Duration kStragglerTimeout = 2s;

}  // namespace

void TrafficOperation::StartRequests() {
  if (const Status status = RequireDiagnosisLevel(state_.view); !status.IsOk())
    return Abort(status);
  std::map<IncarnationId, Member> members;
  for (GroupIndex group = 0; group < parameters_.group_count; ++group) {
    for (const Member& member : GetVoters(*state_.view.GetConfiguration(group)))
      members.try_emplace(member.incarnation, member);
  }
  CountTrafficRequest request{
      .cluster_id = parameters_.cluster_id,
      .prefix = scope_.prefixes.front(),
      .further_prefixes = {scope_.prefixes.begin() + 1, scope_.prefixes.end()},
      .rule = scope_.rule,
      .interval = interval_,
      .max_key_count = max_key_count_};
  for (const auto& [incarnation, member] : members) {
    request.receiver = incarnation;
    const std::string node_id = state_.view.GetNodeId(member);
    report_.failures[node_id] = {StatusCode::kUnavailable, "no reply"};
    calls_.push_back(StartCall(environment_, member.address, request,
                               [this, node_id](const Response<CountTrafficRequest>& response) {
                                 HandleReply(node_id, response);
                               }));
  }
  timer_ = environment_.StartTimer(interval_ + timeout_, [this] { FinishReport(); });
}

void TrafficOperation::HandleReply(const std::string& node_id,
                                   const Response<CountTrafficRequest>& response) {
  if (IsDone()) return;
  if (GetDefaultVote(response) == Vote::kReject) return Abort(response.status);
  if (response.status.IsOk()) {
    const CountTrafficReply& reply = response.reply;
    report_.failures.erase(node_id);
    report_.total.AddTotals(reply.total);
    report_.nodes[node_id].AddTotals(reply.total);
    for (const auto& [name, totals] : reply.directories)
      report_.directories[name].AddTotals(totals);
    for (const auto& [key, totals] : reply.keys) report_.keys[key].AddTotals(totals);
    report_.is_approximate |= reply.is_approximate;
    timer_ = environment_.StartTimer(kStragglerTimeout, [this] { FinishReport(); });
  } else {
    report_.failures[node_id] = response.status;
  }
  if (++reply_count_ == calls_.size()) FinishReport();
}

void TrafficOperation::FinishReport() {
  if (IsDone()) return;
  if (!report_.nodes.empty()) return Finish(std::move(report_));
  const auto& [node_id, failure] = *report_.failures.begin();
  Abort(MakeError(StatusCode::kUnavailable, "no node has counted its traffic; {}: {}",
                  QuoteText(node_id), failure.GetMessage()));
}

}  // namespace stripecache
