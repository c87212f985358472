#include "controller/node_registry.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include "common/text.h"
#include "protocol/relay_messages.h"

namespace stripecache {
namespace {

constexpr int kDeadRefusalCount = 3;
constexpr size_t kMaxNameBytes = 255;
// After SIGTERM, one node drains at a time for this many that stay. That bounds the chunks that
// move while the nodes restart.
constexpr size_t kDrainTurnDivisor = 8;

}  // namespace

NodeRegistry::NodeRegistry(Environment& environment, const ControllerOptions& options,
                           MapVersion stored_drain_version,
                           std::function<Status(const SelfReport&)> validate_report)
    : environment_(environment),
      options_(options),
      timeouts_(options.failure_detection),
      stored_drain_version_(stored_drain_version),
      validate_report_(std::move(validate_report)),
      last_join_time_(environment.GetTime()) {}

const RegisteredNode* NodeRegistry::FindNode(IncarnationId incarnation) const {
  const auto index = indexes_.find(incarnation);
  return index == indexes_.end() ? nullptr : &nodes_[index->second];
}

RegisteredNode* NodeRegistry::FindMutableNode(IncarnationId incarnation) {
  return const_cast<RegisteredNode*>(FindNode(incarnation));
}

const RegisteredNode& NodeRegistry::GetNode(IncarnationId incarnation) const {
  const RegisteredNode* node = FindNode(incarnation);
  CHECK(node != nullptr, "incarnation {:x}", static_cast<uint64_t>(incarnation));
  return *node;
}

bool NodeRegistry::HasFailed(IncarnationId incarnation) const {
  return GetNode(incarnation).HasFailed(timeouts_);
}

bool NodeRegistry::NeedsReplacement(IncarnationId incarnation) const {
  return HasFailed(incarnation) || GetNode(incarnation).is_quarantined;
}

const RegisteredNode* NodeRegistry::FindHeir(const Member& holder) const {
  if (!GetNode(holder.incarnation).is_proven_dead) return nullptr;
  const RegisteredNode* same_address_node = nullptr;
  for (const RegisteredNode& node : nodes_) {
    if (!node.may_have_inherited_chunks || node.is_proven_dead) continue;
    if (absl::c_linear_search(node.predecessors, holder.incarnation)) return &node;
    if (same_address_node == nullptr && node.info.member.address == holder.address) {
      same_address_node = &node;
    }
  }
  return same_address_node;
}

std::optional<Member> NodeRegistry::FindChunkOwner(const Member& holder) const {
  if (!IsProvenDead(holder.incarnation)) return holder;
  const RegisteredNode* heir = FindHeir(holder);
  if (heir == nullptr) return std::nullopt;
  const bool is_in_crash_loop =
      heir->is_unstable && !heir->IsLeaving() && heir->reachable_time < timeouts_.min_stable_run;
  return is_in_crash_loop && heir->info.member.address == holder.address ? holder
                                                                         : heir->info.member;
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
  for (const RegisteredNode& node : nodes_) {
    if (!node.is_superseded) list.push_back(node.info);
  }
  absl::c_sort(list,
               [](const auto& left, const auto& right) { return left.node_id < right.node_id; });
  return list;
}

void NodeRegistry::AddStoredNode(const StoredNode& stored) {
  if (!indexes_.try_emplace(stored.info.member.incarnation, nodes_.size()).second) return;
  RegisteredNode& node = nodes_.emplace_back(RegisteredNode{stored});
  node.is_joining = node.info.state == NodeState::kJoining;
  if (!node.IsReachable()) node.silence = timeouts_.probe_delay + timeouts_.unreachable_timeout;
  if (node.IsDead()) node.suspicion = timeouts_.dead_timeout;
  node.info.state = ComputeState(node);
  ++revision_;
}

void NodeRegistry::AddListedNode(const NodeInfo& info) {
  if (indexes_.contains(info.member.incarnation)) return;
  AddStoredNode({info, info.state == NodeState::kDraining});
  nodes_.back().drain_source = DrainSource::kMap;
}

void NodeRegistry::AddMember(const Member& member) {
  // The address stands in for the id, so that an operator can declare the member dead.
  if (!indexes_.contains(member.incarnation)) {
    AddStoredNode({{.node_id = FormatAddress(member.address), .member = member}});
  }
}

void NodeRegistry::RestoreDeclarations(const std::vector<IncarnationId>& incarnations) {
  if (incarnations.empty()) return;
  for (RegisteredNode& node : nodes_) {
    node.has_stored_declaration = absl::c_linear_search(incarnations, node.GetIncarnation());
    if (node.IsReachable()) awaited_reporters_.push_back(node.GetIncarnation());
  }
}

void NodeRegistry::ConfirmStoredDeclarations() {
  bool has_report = false;
  for (const IncarnationId incarnation : awaited_reporters_) {
    const RegisteredNode* node = FindNode(incarnation);
    if (node == nullptr) continue;
    if (!node->has_reported && !node->is_proven_dead) return;
    has_report |= node->has_reported;
  }
  if (!has_report) return;
  awaited_reporters_.clear();
  for (RegisteredNode& node : nodes_) {
    if (std::exchange(node.has_stored_declaration, false))
      node.is_declared_dead |= node.is_proven_dead;
  }
}

Status NodeRegistry::ValidateNewNode(const SelfReport& report) const {
  const NodeInfo& info = report.node;
  if (info.node_id.empty() || info.node_id.size() > kMaxNameBytes ||
      info.rack.size() > kMaxNameBytes || info.memory_bytes == 0) {
    return MakeError(StatusCode::kInvalidArgument,
                     "a node needs an id of 1 to {0} bytes, a rack of at most {0} bytes and a "
                     "positive memory size",
                     kMaxNameBytes);
  }
  for (const RegisteredNode& node : nodes_) {
    if (node.info.node_id == info.node_id && node.info.member.address != info.member.address &&
        node.IsReachable() && !absl::c_linear_search(report.predecessors, node.GetIncarnation())) {
      return MakeError(StatusCode::kConflict, "node id {} is in use by the node at {}",
                       QuoteText(info.node_id), FormatAddress(node.info.member.address));
    }
  }
  return {};
}

Status NodeRegistry::RecordHeartbeat(const SelfReport& report) {
  const Member& member = report.node.member;
  RegisteredNode* node = FindMutableNode(member.incarnation);
  if (node == nullptr) {
    RETURN_IF_ERROR(ValidateNewNode(report));
    StartProbe(member.address);
    return MakeError(StatusCode::kNotReady,
                     "the controller has not yet reached this node at its advertised address {}",
                     FormatAddress(member.address));
  }
  node->time_without_heartbeat = 0s;
  if (!report.has_relay || node->relay) node->time_without_direct_heartbeat = 0s;
  ResolveDrain(*node, report);
  // A heartbeat that ends a stop is from a restarted node, or has been delayed.
  if (node->needs_probe || node->IsDead() || node->is_superseded ||
      (node->is_stopping && !report.is_stopping)) {
    StartProbe(member.address);
  } else {
    RecordLiveness(*node, report);
  }
  return {};
}

void NodeRegistry::ResolveDrain(RegisteredNode& node, const SelfReport& report) {
  const DrainSource source = std::exchange(node.drain_source, DrainSource::kThisTerm);
  const bool is_store_older = report.map_version > stored_drain_version_;
  if (source == DrainSource::kMap || (source == DrainSource::kStore && is_store_older)) {
    revision_ += std::exchange(node.is_draining, report.is_draining) != report.is_draining;
  }
}

// The map has one entry for each id, but a node can return after another has taken its id. It may
// have needed chunks, and every command must reach it.
std::string NodeRegistry::ChooseListedId(const RegisteredNode& node,
                                         const std::string& node_id) const {
  if (!node.is_superseded && node.info.node_id == node_id) return node_id;
  const Address& address = node.info.member.address;
  std::string listed_id = fmt::format("{}@{}", node_id, FormatAddress(address));
  const bool is_renamed = listed_id == node.info.node_id;
  const bool is_id_in_use = absl::c_any_of(nodes_, [&](const RegisteredNode& other) {
    return other.info.node_id == node_id && other.info.member.address != address &&
           !other.IsDead() && (other.has_reported || is_renamed);
  });
  if (!is_id_in_use) return node_id;
  if (!is_renamed) {
    spdlog::warn("two nodes have the id {}; one is listed as {}", QuoteText(node_id),
                 QuoteText(listed_id));
  }
  return listed_id;
}

void NodeRegistry::RecordLiveness(RegisteredNode& node, const SelfReport& report) {
  const NodeState state = node.info.state;
  std::string listed_id = ChooseListedId(node, report.node.node_id);
  node.info = report.node;
  node.info.node_id = std::move(listed_id);
  node.info.state = state;
  node.silence = node.suspicion = 0s;
  node.refusal_count = 0;
  node.is_failure_confirmed = false;
  node.needs_probe = false;
  node.has_reported = true;
  node.report_time = environment_.GetTime();
  node.may_have_inherited_chunks = report.has_inherited_chunks;
  node.predecessors = report.predecessors;
  for (const IncarnationId incarnation : report.predecessors) {
    RegisteredNode* predecessor = FindMutableNode(incarnation);
    // At the same address, only a probe proves a death.
    if (predecessor != nullptr && predecessor->info.member.address != node.info.member.address) {
      MarkProvenDead(*predecessor);
    }
  }
  node.has_map |= report.cluster_id != ClusterId{};
  ResolveDrain(node, report);
  node.is_stopping |= report.is_stopping;
  if (!report.is_stopping) revision_ += std::exchange(node.may_exit, false);
  if (report.keeps_slots) {
    node.has_drain_turn = false;
  } else if (report.is_stopping && !node.has_drain_turn) {
    node.has_drain_turn = !report.can_await_turn || IsDrainTurnFree();
  }
  node.max_stripe_chunk_count = report.max_stripe_chunk_count;
  node.crash_id = report.crash_id;
  node.peer_delays = report.peer_delays;
  node.memory = report.memory;
  node.map_version = report.map_version;
  node.reports_drain = report.is_draining;
  UpdateState(node);
}

bool NodeRegistry::IsDrainTurnFree() const {
  size_t staying_count = 0;
  size_t turn_count = 0;
  for (const RegisteredNode& node : nodes_) {
    staying_count += node.IsReachable() && !node.IsLeaving();
    turn_count += node.IsReachable() && node.has_drain_turn;
  }
  return turn_count * kDrainTurnDivisor < staying_count;
}

void NodeRegistry::RecordCallFailure(IncarnationId incarnation) {
  if (RegisteredNode* node = FindMutableNode(incarnation)) node->needs_probe = true;
}

void NodeRegistry::RecordClientReport(const SilentNodesNotice& notice) {
  const auto record_report = [&](IncarnationId incarnation,
                                 ClientReports RegisteredNode::*reports) {
    RegisteredNode* node = FindMutableNode(incarnation);
    // The report may be about an outage that the controller has seen too.
    if (node != nullptr && node->reachable_time >= SilentNodesNotice::kMinSilence)
      (node->*reports).RecordReport(notice.client_id);
  };
  for (const IncarnationId node : notice.nodes)
    record_report(node, &RegisteredNode::silence_reports);
  for (const IncarnationId node : notice.slow_nodes)
    record_report(node, &RegisteredNode::slowness_reports);
}

void NodeRegistry::FinishJoin(IncarnationId incarnation) {
  RegisteredNode& node = *FindMutableNode(incarnation);
  node.is_joining = false;
  UpdateState(node);
}

void NodeRegistry::RecordOverdueTransfer(IncarnationId incarnation) {
  FindMutableNode(incarnation)->is_transfer_overdue = true;
}

void NodeRegistry::RecordExitPermission(IncarnationId incarnation) {
  if (RegisteredNode* node = FindMutableNode(incarnation)) {
    revision_ += !std::exchange(node->may_exit, true);
  }
}

void NodeRegistry::MarkProvenDead(RegisteredNode& node) {
  revision_ += !std::exchange(node.is_proven_dead, true);
  UpdateState(node);
}

Status NodeRegistry::ValidateNodeIds(const std::vector<std::string>& node_ids) const {
  if (node_ids.empty()) return {StatusCode::kInvalidArgument, "the list of node ids is empty"};
  for (const std::string& node_id : node_ids) {
    if (absl::c_none_of(nodes_, [&](const auto& node) { return node.info.node_id == node_id; })) {
      return MakeError(StatusCode::kInvalidArgument, "no node has the id {}", QuoteText(node_id));
    }
  }
  return {};
}

void NodeRegistry::SetDraining(const std::vector<std::string>& node_ids, bool is_draining) {
  for (RegisteredNode& node : nodes_) {
    if (!absl::c_linear_search(node_ids, node.info.node_id)) continue;
    node.is_draining = is_draining;
    node.drain_source = DrainSource::kThisTerm;
    UpdateState(node);
  }
  ++revision_;
}

Status NodeRegistry::DeclareDead(const std::vector<std::string>& node_ids) {
  for (const std::string& node_id : node_ids) {
    // If the node has restarted, the declaration is about its earlier incarnations.
    bool is_running = false;
    bool has_silent_incarnation = false;
    for (const RegisteredNode& node : nodes_) {
      if (node.info.node_id != node_id) continue;
      is_running |= node.IsReachable();
      has_silent_incarnation |= !node.IsReachable();
    }
    if (is_running && !has_silent_incarnation) {
      return MakeError(StatusCode::kRefused,
                       "node {} is running and reachable; drain or stop it first",
                       QuoteText(node_id));
    }
  }
  for (RegisteredNode& node : nodes_) {
    if (!node.IsReachable() && absl::c_linear_search(node_ids, node.info.node_id)) {
      environment_.CountEvent("controller.node_declared_dead");
      revision_ += !std::exchange(node.is_declared_dead, true);
      MarkProvenDead(node);
    }
  }
  return {};
}

NodeRegistry::ProbeTarget NodeRegistry::DescribeTarget(const Address& address) const {
  ProbeTarget target{address};
  for (const RegisteredNode& node : nodes_) {
    if (node.info.member.address != address) continue;
    target.earlier_incarnations.push_back(node.GetIncarnation());
    if (node.is_stopping) target.stopping_incarnations.push_back(node.GetIncarnation());
  }
  return target;
}

void NodeRegistry::StartProbe(const Address& address) {
  const auto [entry, is_new] = probes_.try_emplace(address);
  if (!is_new && !entry->second.is_backing_off) return StartIndirectProbe(address);
  Probe& probe = entry->second = {DescribeTarget(address)};
  // If only the node's own connections fail, it gets no map and releases no source without a relay.
  const bool lacks_heartbeats =
      absl::c_any_of(probe.target.earlier_incarnations, [&](IncarnationId id) {
        const RegisteredNode& node = GetNode(id);
        return !node.relay &&
               node.time_without_heartbeat >= timeouts_.probe_delay + options_.call_timeout;
      });
  const IdentifyRequest request{lacks_heartbeats ? indirect_prober_.ChooseHeartbeatRelay(nodes_)
                                                 : std::nullopt};
  probe.call = StartCall(environment_, address, request,
                         std::bind_front(&NodeRegistry::HandleProbeResponse, this, address));
}

void NodeRegistry::StartIndirectProbe(const Address& address) {
  if (indirect_prober_.HasProbe(address)) return;
  indirect_prober_.StartProbe(
      address, nodes_,
      std::bind_front(&NodeRegistry::HandleIndirectResponse, this, DescribeTarget(address)));
}

void NodeRegistry::HandleProbeResponse(const Address& address,
                                       const Response<IdentifyRequest>& response) {
  const auto probe = probes_.find(address);
  if (response.status.GetCode() != StatusCode::kUnavailable) {
    const ProbeTarget target = std::move(probes_.extract(probe).mapped().target);
    indirect_prober_.EndProbe(target.address);
    ConfirmFailures(target);
    if (response.status.IsOk()) ApplyProbeReply(target, response.reply, std::nullopt);
    return;
  }
  StartIndirectProbe(address);
  for (const IncarnationId incarnation : probe->second.target.earlier_incarnations) {
    RegisteredNode* node = FindMutableNode(incarnation);
    if (node == nullptr || node->is_proven_dead) continue;
    // Any other error, such as a missing route, says as little about the process as silence does.
    if (response.is_connection_refused) {
      node->refusal_count = std::min(node->refusal_count + 1, kDeadRefusalCount);
    }
    probe->second.is_backing_off =
        node->refusal_count == kDeadRefusalCount || node->relay || HasFailed(incarnation);
  }
  if (!probe->second.is_backing_off) probes_.erase(probe);
}

void NodeRegistry::HandleIndirectResponse(const ProbeTarget& target, const Address& relay,
                                          const Response<IdentifyRequest>& response) {
  const StatusCode code = response.status.GetCode();
  if (code == StatusCode::kUnavailable || code == StatusCode::kOverloaded) return;
  // The error of a node that cannot relay, below feature level 3, counts as a confirmation too.
  ConfirmFailures(target);
  const Member& member = response.reply.node.member;
  if (code != StatusCode::kOk || member.address != target.address) return;
  indirect_prober_.EndProbe(target.address);
  // The direct probe's reply could now be that of an earlier incarnation.
  if (FindNode(member.incarnation) == nullptr) probes_.erase(target.address);
  ApplyProbeReply(target, response.reply, relay);
}

void NodeRegistry::ConfirmFailures(const ProbeTarget& target) {
  for (const IncarnationId incarnation : target.earlier_incarnations) {
    if (RegisteredNode* node = FindMutableNode(incarnation)) node->is_failure_confirmed = true;
  }
}

void NodeRegistry::ApplyProbeReply(const ProbeTarget& target, const SelfReport& report,
                                   const std::optional<Address>& relay) {
  const Member& member = report.node.member;
  const bool can_register =
      member.address == target.address &&
      (FindNode(member.incarnation) != nullptr || ValidateNewNode(report).IsOk());
  for (const IncarnationId incarnation : target.earlier_incarnations) {
    RegisteredNode* node = FindMutableNode(incarnation);
    if (node == nullptr || node->is_proven_dead || incarnation == member.incarnation) continue;
    // The proof would give up the chunks, unless it comes with the heir's registration.
    // The memory of release 0.3.0 names no predecessor.
    const bool is_heir = absl::c_linear_search(report.predecessors, incarnation) ||
                         (member.address == target.address && report.has_inherited_chunks);
    if (is_heir && !can_register) continue;
    environment_.CountEvent("controller.incarnation_superseded");
    MarkProvenDead(*node);
  }
  if (member.address != target.address || !validate_report_(report).IsOk()) return;

  if (FindNode(member.incarnation) == nullptr) {
    if (!ValidateNewNode(report).IsOk()) return;
    StoredNode stored{report.node};
    stored.info.state = NodeState::kJoining;
    AddStoredNode(stored);
    last_join_time_ = nodes_.back().join_time = environment_.GetTime();
    spdlog::info("node {} registered at {}", QuoteText(report.node.node_id),
                 FormatAddress(member.address));
  }
  RegisteredNode& node = *FindMutableNode(member.incarnation);
  if (std::exchange(node.is_proven_dead, false)) {
    spdlog::warn("node {} was declared dead, but is running", QuoteText(node.info.node_id));
    node.is_declared_dead = node.has_stored_declaration = false;
    ++revision_;
  }
  if (!report.is_stopping &&
      absl::c_linear_search(target.stopping_incarnations, member.incarnation)) {
    node.is_stopping = node.has_drain_turn = false;
  }
  node.relay = relay;
  RecordLiveness(node, report);
}

void NodeRegistry::ExpireProbes() {
  indirect_prober_.ExpireProbes();
  for (auto& [address, probe] : probes_) {
    if (probe.age == 0s && !probe.is_backing_off) StartIndirectProbe(address);
    probe.age += options_.tick_interval;
    if (probe.age < options_.call_timeout || probe.is_backing_off) continue;
    for (const IncarnationId incarnation : probe.target.earlier_incarnations) {
      RegisteredNode* node = FindMutableNode(incarnation);
      if (node != nullptr && !node->IsDead()) node->refusal_count = 0;
    }
  }
  std::erase_if(probes_,
                [&](const auto& entry) { return entry.second.age >= options_.call_timeout; });
}

// The more nodes are silent, the likelier it is that the controller is the one that is cut off.
// Incarnations that have left say nothing about that, and could stop the timeouts permanently.
Duration NodeRegistry::ComputeSuspicionIncrement(
    absl::FunctionRef<bool(IncarnationId)> is_in_group) const {
  size_t live_count = 0;
  size_t silent_count = 0;
  for (const RegisteredNode& node : nodes_) {
    const bool has_left =
        !node.IsReachable() && (node.is_superseded || !is_in_group(node.GetIncarnation()));
    if (node.IsDead() || has_left) continue;
    ++live_count;
    silent_count += node.silence >= timeouts_.probe_delay;
  }
  if (4 * silent_count > 3 * live_count) return 0s;
  const bool are_many_silent = silent_count > 1 && 4 * silent_count > live_count;
  return are_many_silent ? options_.tick_interval / 4 : options_.tick_interval;
}

NodeState NodeRegistry::ComputeState(const RegisteredNode& node) const {
  const Duration dead_timeout = node.refusal_count == kDeadRefusalCount
                                    ? timeouts_.unreachable_timeout
                                    : timeouts_.dead_timeout;
  if (node.is_proven_dead ||
      (node.suspicion >= dead_timeout && (node.is_failure_confirmed || node.IsDead()))) {
    return NodeState::kDead;
  }
  if (node.silence >= timeouts_.probe_delay + timeouts_.unreachable_timeout) {
    return NodeState::kUnreachable;
  }
  if (node.IsLeaving()) return NodeState::kDraining;
  return node.is_joining ? NodeState::kJoining : NodeState::kUp;
}

void NodeRegistry::UpdateState(RegisteredNode& node) {
  const NodeState state = ComputeState(node);
  if (std::exchange(node.info.state, state) != state) {
    spdlog::info("node {} at {} is {}", QuoteText(node.info.node_id),
                 FormatAddress(node.info.member.address), GetNodeStateName(state));
  }
}

void NodeRegistry::MarkSupersededNodes(absl::FunctionRef<bool(IncarnationId)> is_in_group) {
  // An incarnation at a former address must not hide a later one that has failed.
  const auto get_rank = [&](const RegisteredNode& node) {
    if (node.IsReachable()) return std::tuple(true, true, true, true, true);
    return std::tuple(false, !node.is_proven_dead, !node.is_superseded,
                      is_in_group(node.GetIncarnation()), !node.IsDead());
  };
  absl::flat_hash_map<std::string_view, RegisteredNode*> current_nodes;
  for (RegisteredNode& node : nodes_) {
    // A member that was known only by its address is of no interest once it is proven dead.
    if (node.is_proven_dead && node.info.memory_bytes == 0) continue;
    RegisteredNode*& current = current_nodes[node.info.node_id];
    if (current == nullptr || get_rank(node) >= get_rank(*current)) current = &node;
  }
  for (RegisteredNode& node : nodes_) {
    const RegisteredNode* current = current_nodes[node.info.node_id];
    node.is_superseded = current != &node;
    // The node that had the id before can also return as a new incarnation.
    const auto is_same_node = [current](const RegisteredNode& earlier) {
      return earlier.info.node_id == current->info.node_id &&
             earlier.info.member.address == current->info.member.address;
    };
    node.is_displaced = node.is_superseded && !node.is_proven_dead &&
                        (node.is_displaced || std::any_of(nodes_.data(), &node, is_same_node));
  }
}

void NodeRegistry::DetectFailures(absl::FunctionRef<bool(IncarnationId)> is_in_group) {
  ExpireProbes();
  const Duration suspicion_increment = ComputeSuspicionIncrement(is_in_group);
  is_isolated_ = suspicion_increment == 0s;
  ConfirmStoredDeclarations();
  for (RegisteredNode& node : nodes_) {
    const bool is_silent = node.silence >= timeouts_.probe_delay;
    if (is_silent) node.suspicion += suspicion_increment;
    // The probes of a relayed node keep its relay current, and detect the end of the partition.
    if (!node.is_proven_dead && (is_silent || node.relay)) {
      const Address& address = node.info.member.address;
      if (!probes_.contains(address)) {
        StartProbe(address);
      } else if (is_silent) {
        StartIndirectProbe(address);
      }
    }
    node.silence += options_.tick_interval;
    UpdateState(node);
  }
  MarkSupersededNodes(is_in_group);
  diagnostics_.DiagnoseNodes(nodes_, suspicion_increment);

  if (removal_delay_ > 0s) removal_delay_ -= options_.tick_interval;
  const size_t removed_count = std::erase_if(nodes_, [&](const RegisteredNode& node) {
    const bool has_expired = node.silence >= timeouts_.removal_timeout && removal_delay_ <= 0s;
    return node.IsDead() && ((node.is_superseded && !node.is_displaced) || has_expired) &&
           !is_in_group(node.GetIncarnation());
  });
  if (removed_count == 0) return;
  ++revision_;
  indexes_.clear();
  for (const RegisteredNode& node : nodes_)
    indexes_.emplace(node.GetIncarnation(), indexes_.size());
}

}  // namespace stripecache
