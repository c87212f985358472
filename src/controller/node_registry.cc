#include "controller/node_registry.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include "common/text.h"
#include "controller/node_ids.h"

namespace stripecache {

NodeRegistry::NodeRegistry(Environment& environment, const ControllerOptions& options,
                           MapVersion stored_drain_version,
                           std::function<Status(const SelfReport&)> validate_report)
    : environment_(environment),
      options_(options),
      timeouts_(options.failure_detection),
      validate_report_(std::move(validate_report)),
      drains_(table_, stored_drain_version),
      detector_(environment, options, table_,
                std::bind_front(&NodeRegistry::ApplyProbeReply, this)),
      last_join_time_(environment.GetTime()) {}

const RegisteredNode& NodeRegistry::GetNode(IncarnationId incarnation) const {
  const RegisteredNode* node = FindNode(incarnation);
  CHECK(node != nullptr, "incarnation {:x}", static_cast<uint64_t>(incarnation));
  return *node;
}

bool NodeRegistry::HasFailed(IncarnationId incarnation) const {
  return GetNode(incarnation).HasFailed(timeouts_);
}

bool NodeRegistry::NeedsReplacement(IncarnationId incarnation) const {
  return HasFailed(incarnation) || GetNode(incarnation).health.is_quarantined;
}

const RegisteredNode* NodeRegistry::FindSuccessor(const Member& holder) const {
  if (!GetNode(holder.incarnation).is_proven_dead) return nullptr;
  const RegisteredNode* same_address_node = nullptr;
  for (const RegisteredNode& node : GetNodes()) {
    if (!node.MayHaveInheritedChunks() || node.is_proven_dead) continue;
    if (absl::c_linear_search(node.last_report.predecessors, holder.incarnation)) return &node;
    if (same_address_node == nullptr && node.info.member.address == holder.address) {
      same_address_node = &node;
    }
  }
  return same_address_node;
}

std::optional<Member> NodeRegistry::FindChunkOwner(const Member& holder) const {
  if (!IsProvenDead(holder.incarnation)) return holder;
  const RegisteredNode* successor = FindSuccessor(holder);
  if (successor == nullptr) return std::nullopt;
  const bool is_in_crash_loop = successor->health.is_unstable && !successor->IsLeaving() &&
                                successor->health.reachable_time < timeouts_.min_stable_run;
  return is_in_crash_loop && successor->info.member.address == holder.address
             ? holder
             : successor->info.member;
}

bool NodeRegistry::IsGroupChanging(const GroupConfiguration& configuration) const {
  return configuration.next ||
         absl::c_any_of(configuration.chunk_sources, [&](const Member& source) {
           const RegisteredNode& node = GetNode(source.incarnation);
           return node.IsReachable() && !node.IsSuspended();
         });
}

std::vector<NodeInfo> NodeRegistry::ListCurrentNodes() const {
  std::vector<NodeInfo> list;
  for (const RegisteredNode& node : GetNodes()) {
    if (!node.IsSuperseded()) list.push_back(node.info);
  }
  absl::c_sort(list,
               [](const auto& left, const auto& right) { return left.node_id < right.node_id; });
  return list;
}

void NodeRegistry::AddStoredNode(const StoredNode& stored) {
  if (FindNode(stored.info.member.incarnation) == nullptr) table_.AddNode(stored);
}

void NodeRegistry::AddListedNode(const NodeInfo& info) {
  if (FindNode(info.member.incarnation) != nullptr) return;
  table_.AddNode({info, info.state == NodeState::kDraining}).drain.source = DrainSource::kMap;
}

void NodeRegistry::AddMember(const Member& member) {
  // The address stands in for the id, so that an operator can declare the member dead.
  if (FindNode(member.incarnation) == nullptr) {
    table_.AddNode({{.node_id = FormatAddress(member.address), .member = member}});
  }
}

Status NodeRegistry::RecordHeartbeat(const SelfReport& report) {
  const Member& member = report.node.member;
  RegisteredNode* node = table_.FindMutableNode(member.incarnation);
  if (node == nullptr) {
    RETURN_IF_ERROR(ValidateNewNode(GetNodes(), report));
    detector_.StartProbe(member.address);
    return MakeError(StatusCode::kNotReady,
                     "the controller has not yet reached this node at its advertised address {}",
                     FormatAddress(member.address));
  }
  node->health.time_without_heartbeat = 0s;
  if (!report.has_relay || node->relay) node->health.time_without_direct_heartbeat = 0s;
  drains_.ResolveDrain(*node, report);
  // A heartbeat that ends a stop is from a restarted node, or has been delayed.
  if (node->failure.needs_probe || node->IsDead() || node->IsSuperseded() ||
      (node->IsStopping() && !report.is_stopping)) {
    detector_.StartProbe(member.address);
  } else {
    RecordLiveness(*node, report);
  }
  return {};
}

void NodeRegistry::RecordLiveness(RegisteredNode& node, const SelfReport& report) {
  const NodeState state = node.info.state;
  std::string listed_id = ChooseListedId(GetNodes(), node, report.node.node_id);
  node.info = report.node;
  node.info.node_id = std::move(listed_id);
  node.info.state = state;
  node.failure = {};
  node.report_state =
      std::max(node.report_state,
               report.cluster_id == ClusterId{} ? ReportState::kWithoutMap : ReportState::kWithMap);
  node.last_report = report;
  node.report_time = environment_.GetTime();
  for (const IncarnationId incarnation : report.predecessors) {
    RegisteredNode* predecessor = table_.FindMutableNode(incarnation);
    // At the same address, only a probe proves a death.
    if (predecessor != nullptr && predecessor->info.member.address != node.info.member.address) {
      table_.MarkProvenDead(*predecessor);
    }
  }
  drains_.RecordReport(node, report);
  table_.UpdateState(node);
}

void NodeRegistry::RecordCallFailure(IncarnationId incarnation) {
  if (RegisteredNode* node = table_.FindMutableNode(incarnation)) node->failure.needs_probe = true;
}

void NodeRegistry::RecordClientReport(const SilentNodesNotice& notice) {
  const auto record_report = [&](IncarnationId incarnation, ClientReports NodeHealth::*reports) {
    RegisteredNode* node = table_.FindMutableNode(incarnation);
    // The report may be about an outage that the controller has seen too.
    if (node != nullptr && node->health.reachable_time >= SilentNodesNotice::kMinSilence)
      (node->health.*reports).RecordReport(notice.client_id);
  };
  for (const IncarnationId node : notice.nodes) record_report(node, &NodeHealth::timeout_reports);
  for (const IncarnationId node : notice.slow_nodes)
    record_report(node, &NodeHealth::slowness_reports);
}

void NodeRegistry::FinishJoin(IncarnationId incarnation) {
  RegisteredNode& node = *table_.FindMutableNode(incarnation);
  node.is_joining = false;
  table_.UpdateState(node);
}

void NodeRegistry::RecordOverdueTransfer(IncarnationId incarnation) {
  table_.FindMutableNode(incarnation)->health.is_transfer_overdue = true;
}

Status NodeRegistry::ValidateNodeIds(const std::vector<std::string>& node_ids) const {
  if (node_ids.empty()) return {StatusCode::kInvalidArgument, "the list of node ids is empty"};
  for (const std::string& node_id : node_ids) {
    if (absl::c_none_of(GetNodes(),
                        [&](const auto& node) { return node.info.node_id == node_id; })) {
      return MakeError(StatusCode::kInvalidArgument, "no node has the id {}", QuoteText(node_id));
    }
  }
  return {};
}

void NodeRegistry::ApplyProbeReply(const ProbeTarget& target, const SelfReport& report,
                                   const std::optional<Address>& relay) {
  const Member& member = report.node.member;
  const bool can_register =
      member.address == target.address &&
      (FindNode(member.incarnation) != nullptr || ValidateNewNode(GetNodes(), report).IsOk());
  for (const IncarnationId incarnation : target.earlier_incarnations) {
    RegisteredNode* node = table_.FindMutableNode(incarnation);
    if (node == nullptr || node->is_proven_dead || incarnation == member.incarnation) continue;
    // The proof would give up the chunks, unless it comes with the successor's registration.
    // Memory that comes from release 0.3.0 may name no predecessor.
    const bool is_successor = absl::c_linear_search(report.predecessors, incarnation) ||
                              (member.address == target.address && report.has_inherited_chunks);
    if (is_successor && !can_register) continue;
    environment_.CountEvent("controller.incarnation_superseded");
    table_.MarkProvenDead(*node);
  }
  if (member.address != target.address || !validate_report_(report).IsOk()) return;

  if (FindNode(member.incarnation) == nullptr) {
    if (!ValidateNewNode(GetNodes(), report).IsOk()) return;
    StoredNode stored{report.node};
    stored.info.state = NodeState::kJoining;
    last_join_time_ = table_.AddNode(stored).join_time = environment_.GetTime();
    spdlog::info("node {} registered at {}", QuoteText(report.node.node_id),
                 FormatAddress(member.address));
  }
  RegisteredNode& node = *table_.FindMutableNode(member.incarnation);
  if (std::exchange(node.is_proven_dead, false)) {
    spdlog::warn("node {} was declared dead, but is running", QuoteText(node.info.node_id));
    node.declaration = Declaration::kNone;
    table_.RaiseRevision();
  }
  if (!report.is_stopping &&
      absl::c_linear_search(target.stopping_incarnations, member.incarnation)) {
    node.drain.stop_state = StopState::kRunning;
  }
  node.relay = relay;
  RecordLiveness(node, report);
}

void NodeRegistry::DetectFailures(GroupMembershipPredicate is_in_group) {
  declarations_.ConfirmStoredDeclarations();
  const Duration suspicion_increment = detector_.AdvanceTimeouts(is_in_group);
  is_isolated_ = suspicion_increment == 0s;
  UpdateIdOwnership(table_.GetMutableNodes(), is_in_group);
  diagnostics_.DiagnoseNodes(table_.GetMutableNodes(), suspicion_increment);

  if (removal_delay_ > 0s) removal_delay_ -= options_.tick_interval;
  table_.RemoveNodes([&](const RegisteredNode& node) {
    const bool has_expired =
        node.failure.time_since_heartbeat >= timeouts_.removal_timeout && removal_delay_ <= 0s;
    return node.IsDead() && (node.id_ownership == IdOwnership::kSuperseded || has_expired) &&
           !is_in_group(node.GetIncarnation());
  });
}

}  // namespace stripecache
