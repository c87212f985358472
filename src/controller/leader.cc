#include "controller/leader.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include "common/text.h"
#include "controller/map_distribution.h"
#include "placement/configuration.h"
#include "protocol/relay_messages.h"

namespace stripecache {
namespace {

// The nodes of a new cluster may start zone by zone, after `init --nodes` has been reached.
constexpr Duration kZoneWaitTime = 10min;

}  // namespace

Leader::Leader(Environment& environment, const ControllerOptions& options, StoredState state)
    : environment_(environment),
      options_(options),
      term_(state.term, environment.GetRandom()),
      drain_version_(state.drain_version.value_or(MapVersion{state.term, UINT64_MAX})),
      registry_(environment, options, drain_version_,
                std::bind_front(&Leader::ObserveReport, this)) {
  environment.CountEvent("controller.term_started");
  spdlog::info("leading in term {:x}", term_.GetNumber());
  for (const StoredNode& node : state.nodes) registry_.AddStoredNode(node);
  registry_.GetDeclarationTracker().RestoreDeclarations(state.declared_dead);
  for (const IncarnationId node : state.exiting_nodes)
    registry_.GetDrainTracker().RecordExitPermission(node);
  if (state.map) {
    MergeMap(*std::move(state.map));
  } else if (!options.formation) {
    spdlog::warn(
        "the store has no cluster map; waiting for a node that has one, or for `stripecache init`");
  }
  RunTick();
}

StoredState Leader::ExportState() const {
  if (!cluster_) return {.term = term_.GetHighestKnown(), .drain_version = drain_version_};
  StoredState state{term_.GetHighestKnown(), {}, cluster_->ExportMap(), drain_version_};
  state.access = options_.access_table->TakeSnapshot();
  for (const RegisteredNode& node : registry_.GetNodes()) {
    // A stored drain counts as an operator's, so the next term must read this one from the map too.
    if (node.drain.is_requested && node.drain.source == DrainSource::kMap && !node.is_proven_dead)
      continue;
    state.nodes.push_back({node.info, node.drain.is_requested, node.is_proven_dead});
    if (node.declaration != Declaration::kNone)
      state.declared_dead.push_back(node.GetIncarnation());
    if (node.drain.may_exit) state.exiting_nodes.push_back(node.GetIncarnation());
    // The next term knows a successor at another address only from its report, which repeats the
    // proof.
    const RegisteredNode* successor = registry_.FindSuccessor(node.info.member);
    if (successor != nullptr && successor->info.member.address != node.info.member.address) {
      state.nodes.back().is_proven_dead = false;
    }
  }
  return state;
}

bool Leader::IsClusterReplaced() const {
  return !has_own_report_ && 2 * foreign_addresses_.size() > registry_.ListCurrentNodes().size();
}

bool Leader::MayHaveForeignMap() const {
  // The nodes of another cluster retry quickly, unless a silent controller delays them.
  const Duration delay =
      options_.recovery_delay + (foreign_addresses_.empty() ? 0s : 2 * options_.call_timeout);
  return !has_own_report_ && (age_ < delay || IsClusterReplaced());
}

std::function<void()> Leader::MakeSaveCallback() {
  if (!cluster_) return [] {};
  return std::bind_front(&ClusterDriver::ReleaseSavedResets, &*cluster_,
                         cluster_->GetResetRevision());
}

uint64_t Leader::GetNodeRevision() const {
  if (!cluster_) return registry_.GetRevision();
  return registry_.GetRevision() + cluster_->GetResetRevision() +
         options_.access_table->GetEntries().GetRevision() +
         static_cast<uint64_t>(cluster_->GetPublisher().GetMap().feature_level);
}

uint64_t Leader::GetGroupRevision() const {
  return cluster_ ? cluster_->GetPublisher().GetGroupRevision() : 0;
}

ClusterStatus Leader::GetStatus() {
  if (cluster_) {
    ClusterStatus status = cluster_->GetStatus();
    if (age_ < confirmation_warning_end_age_) {
      status.node_ids_blocking_confirmation = cluster_->ListNodesBlockingConfirmation(election_);
    }
    return status;
  }
  ClusterStatus status;
  for (NodeInfo& node : registry_.ListCurrentNodes()) status.nodes.push_back({std::move(node)});
  return status;
}

std::optional<GetEncodedMapRequest::Reply> Leader::AnswerMapRequest(
    const GetEncodedMapRequest& request) {
  if (!cluster_) return std::nullopt;
  return cluster_->GetPublisher().BuildReply(request);
}

Status Leader::ObserveReport(const SelfReport& report) {
  const bool has_cluster = report.cluster_id != ClusterId{};
  if (has_cluster && cluster_ && report.cluster_id != cluster_->GetClusterId()) {
    return {StatusCode::kNotMember,
            "the node is in another cluster than the controller; restart the node to move it"};
  }
  max_feature_levels_[report.node.member.address] = report.max_feature_level;
  if (cluster_) {
    has_own_report_ |= has_cluster;
    // The store may be older than the last upgrade.
    MapPublisher& publisher = cluster_->GetPublisher();
    publisher.RaiseFeatureLevel(std::min(report.feature_level, kMaxFeatureLevel));
    if (has_cluster && report.feature_level >= kMinFeatureLevel)
      RestoreFeatureLevel(report.saved_feature_level);
    if (report.max_feature_level < publisher.GetMap().feature_level) {
      return MakeError(
          StatusCode::kRefused,
          "the cluster has feature level {}, which this node's release lacks; upgrade the node",
          static_cast<int>(publisher.GetMap().feature_level));
    }
  }
  if (cluster_) access_.ObserveReport(report);
  term_.ObserveTerm(report.promised_term);
  has_seen_cluster_ |= has_cluster;
  has_unsupported_level_report_ |= has_cluster && report.feature_level < kMinFeatureLevel;

  const TimePoint now = environment_.GetTime();
  const MapVersion version = report.map_version;
  if (version.term < term_.GetNumber() && version > merged_map_version_ &&
      now >= next_map_fetch_time_) {
    next_map_fetch_time_ = now + options_.call_timeout;
    const RegisteredNode* node = registry_.FindNode(report.node.member.incarnation);
    map_call_ = StartRoutedCall(environment_, report.node.member.address,
                                node != nullptr ? node->relay : std::nullopt, GetMapRequest{},
                                [this, version](Response<GetMapRequest> response) {
                                  next_map_fetch_time_ = {};
                                  if (!response.status.IsOk()) return;
                                  merged_map_version_ = version;
                                  MergeMap(std::move(response.reply));
                                });
  }
  return {};
}

void Leader::MergeMap(ClusterMap map) {
  if (cluster_ && map.parameters.cluster_id != cluster_->GetClusterId()) return;
  for (const NodeInfo& node : map.nodes) registry_.AddListedNode(node);
  if (cluster_) return cluster_->AdoptConfigurations(std::move(map.groups));
  if (has_seen_cluster_) {
    environment_.CountEvent("controller.map_recovered");
    spdlog::info("recovered the cluster map from a node");
  }
  map.controllers = options_.controllers;
  options_.access_table->JoinCluster(map.parameters.cluster_id);
  cluster_.emplace(environment_, options_, term_, registry_, std::move(map));
}

Result<HeartbeatReply> Leader::HandleHeartbeat(const SelfReport& report, ElectionState election) {
  const Status validity = ObserveReport(report);
  const Address& address = report.node.member.address;
  if (validity.GetCode() == StatusCode::kNotMember &&
      absl::c_any_of(registry_.GetNodes(),
                     [&](const auto& node) { return node.info.member.address == address; })) {
    foreign_addresses_.insert(address);
  }
  RETURN_IF_ERROR(validity);
  if (IsPreempted()) return Status(StatusCode::kNotReady, "another controller has a higher term");
  RETURN_IF_ERROR(registry_.RecordHeartbeat(report));
  // The registry's flag is the one that keeps new slots away from the node.
  const IncarnationId incarnation = report.node.member.incarnation;
  const RegisteredNode& node = registry_.GetNode(incarnation);
  const bool is_stopping = node.IsStopping();
  const Duration cluster_time =
      clock_.AdvanceTime(environment_.GetTime(), environment_.GetWallTime(), report.cluster_time);
  if (!cluster_) {
    return HeartbeatReply{.map_version = {term_.GetNumber()}, .is_drained = is_stopping};
  }
  if (MayHaveForeignMap()) {
    return Status(StatusCode::kNotReady, "no node has confirmed the controller's cluster yet");
  }
  const MapPublisher& publisher = cluster_->GetPublisher();
  RETURN_IF_ERROR(RequireMinFeatureLevel(publisher.GetMap().feature_level));
  HeartbeatReply reply = BuildMapReply(report, publisher, registry_, options_);
  reply.is_draining = node.drain.is_requested;
  reply.wall_time = environment_.GetWallTime().time_since_epoch();
  reply.cluster_time = cluster_time;
  if (report.usage) {
    access_.GetUsage().AddSample(incarnation, *report.usage,
                                 publisher.GetMap().parameters.group_count, reply.wall_time);
    reply.usage = access_.GetUsage().GetClusterUsage();
  }
  reply.may_lack_reset = report.has_suspended_groups && cluster_->MayLackReset(election);
  // The dead nodes that MayLackReset has counted must not leave the registry.
  if (reply.may_lack_reset) registry_.PostponeRemovals();
  if (reply.may_lack_reset) confirmation_warning_end_age_ = age_ + options_.call_timeout;
  election_ = election;
  if (reply.may_lack_reset && !std::exchange(has_withheld_confirmation_, true)) {
    spdlog::warn(
        "nodes that were down for long do not vote while 2m+1 others, which may have their groups, "
        "do not answer; restore the network, or run `declare-dead` for those that are off");
  }
  reply.capacity = cluster_->GetScheduler().GetCapacityState(report.node);
  if (is_stopping && age_ >= options_.recovery_delay) {
    reply.is_drained = !cluster_->IsInGroup(incarnation);
    if (reply.is_drained) registry_.GetDrainTracker().RecordExitPermission(incarnation);
    const Status status = cluster_->GetScheduler().ValidateDrain();
    if (!reply.is_drained && !status.IsOk()) reply.drain_refusal = status.GetMessage();
    if (!reply.is_drained && cluster_->GetScheduler().GetZones().IsZoneDown(node.info.zone))
      reply.drain_refusal = "most of the node's zone is down or stopping, and keeps its slots";
  }
  return reply;
}

void Leader::ReleaseChunkSources(const ReleaseSourcesNotice& notice) {
  if (cluster_) cluster_->ReleaseChunkSources(notice);
}

bool Leader::AwaitsFirstReports() const {
  const FailureDetectionOptions& timeouts = options_.failure_detection;
  return age_ < timeouts.probe_delay + timeouts.unreachable_timeout &&
         !std::ranges::all_of(registry_.GetNodes(), &RegisteredNode::HasReported);
}

bool Leader::NeedsFreshHeartbeats(const DrainRequest& request) const {
  if (AwaitsFirstReports()) return true;
  // The widest stored stripe matters only if fewer nodes remain than a stripe can have chunks.
  const auto remaining_count = absl::c_count_if(registry_.GetNodes(), [&](const auto& node) {
    return node.HasReported() && node.IsReachable() && !node.IsLeaving() &&
           !absl::c_linear_search(request.node_ids, node.info.node_id);
  });
  return !request.is_cancellation && remaining_count < kMaxChunkCount &&
         registry_.ValidateNodeIds(request.node_ids).IsOk();
}

bool Leader::NeedsFreshHeartbeats(const DeclareDeadRequest& request) const {
  // A node that was killed a moment ago still counts as reachable.
  return absl::c_any_of(registry_.GetNodes(), [&](const RegisteredNode& node) {
    return node.IsReachable() && absl::c_linear_search(request.node_ids, node.info.node_id);
  });
}

Status Leader::DrainNodes(const DrainRequest& request) {
  if (!cluster_) return {StatusCode::kNotReady, "the cluster has not formed"};
  if (AwaitsFirstReports()) return {StatusCode::kNotReady, "some nodes have not reported yet"};
  RETURN_IF_ERROR(registry_.ValidateNodeIds(request.node_ids));
  if (!request.is_cancellation) {
    RETURN_IF_ERROR(cluster_->GetScheduler().ValidateDrain(request.node_ids));
  }
  registry_.GetDrainTracker().SetDraining(request.node_ids, !request.is_cancellation);
  MapPublisher& publisher = cluster_->GetPublisher();
  drain_version_ = publisher.GetVersion();
  // Raises the version even if the drain is cancelled before the next tick.
  publisher.PublishNodes(registry_.ListCurrentNodes());
  return {};
}

bool Leader::HaveNodesLearned(const DrainRequest& request, const MapVersion& version) const {
  return absl::c_all_of(registry_.GetNodes(), [&](const RegisteredNode& node) {
    return node.IsSuperseded() || !absl::c_linear_search(request.node_ids, node.info.node_id) ||
           (node.last_report.map_version >= version &&
            node.last_report.is_draining != request.is_cancellation);
  });
}

bool Leader::HaveNodesLearned(const RaiseFeatureLevelRequest& /*request*/,
                              const MapVersion& version) const {
  return absl::c_all_of(registry_.GetNodes(),
                        [&](const RegisteredNode& node) {
                          return !node.IsReachable() || node.last_report.map_version >= version;
                        }) &&
         std::ranges::any_of(registry_.GetNodes(), &RegisteredNode::IsReachable);
}

Status Leader::DeclareNodesDead(const DeclareDeadRequest& request) {
  RETURN_IF_ERROR(registry_.ValidateNodeIds(request.node_ids));
  return registry_.GetDeclarationTracker().DeclareDead(request.node_ids);
}

bool Leader::NeedsFreshHeartbeats(const RaiseFeatureLevelRequest& request) const {
  return !ValidateFeatureLevel(request.level).IsOk();
}

FeatureLevel Leader::GetMaxFeatureLevel(const RegisteredNode& node) const {
  const auto entry = max_feature_levels_.find(node.info.member.address);
  return entry == max_feature_levels_.end() ? FeatureLevel::kLevel1 : entry->second;
}

Status Leader::ValidateFeatureLevel(FeatureLevel level) const {
  if (!cluster_) return {StatusCode::kNotReady, "the cluster has not formed"};
  if (level <= cluster_->GetPublisher().GetMap().feature_level) return {};
  if (level > kMaxFeatureLevel) {
    return MakeError(StatusCode::kRefused, "the controller lacks feature level {}; upgrade it",
                     static_cast<int>(level));
  }
  for (const RegisteredNode& node : registry_.GetNodes()) {
    const bool is_gone =
        node.is_proven_dead || (node.IsDead() && !cluster_->IsInGroup(node.GetIncarnation()));
    if (is_gone || GetMaxFeatureLevel(node) >= level) continue;
    return MakeError(StatusCode::kRefused,
                     "node {} has not reported feature level {}; upgrade it, or run `declare-dead` "
                     "if it is gone",
                     QuoteText(node.info.node_id), static_cast<int>(level));
  }
  return {};
}

Status Leader::RaiseFeatureLevel(const RaiseFeatureLevelRequest& request) {
  RETURN_IF_ERROR(ValidateFeatureLevel(request.level));
  cluster_->GetPublisher().RaiseFeatureLevel(request.level);
  return {};
}

Status Leader::EnableZones(const EnableZonesRequest& /*request*/) {
  if (!cluster_) return {StatusCode::kNotReady, "the cluster has not formed"};
  if (cluster_->GetPublisher().GetMap().feature_level < FeatureLevel::kLevel4) {
    return {StatusCode::kRefused, "zones need feature level 4; run `stripecache upgrade finalize`"};
  }
  return cluster_->EnableZones();
}

void Leader::FormCluster() {
  ZoneSizes zones;
  ClusterMap map{.parameters = options_.formation->parameters, .feature_level = kMaxFeatureLevel};
  PlannerInput input{.rack_slot_limit = map.parameters.parity_chunk_count};
  for (const RegisteredNode& node : registry_.GetNodes()) {
    if (node.IsReachable() && !node.IsLeaving()) {
      input.nodes.push_back({node.info.member, node.info.rack, node.info.memory_bytes});
      input.nodes.back().zone = node.info.zone;
      zones[node.info.zone].AddNode(node.info);
      map.feature_level = std::min(map.feature_level, GetMaxFeatureLevel(node));
    }
  }
  if (input.nodes.size() < options_.formation->node_count) return;
  if (options_.formation->has_default_group_count) {
    map.parameters.group_count = ChooseGroupCount(
        std::ranges::min(input.nodes, {}, &PlannerNode::memory_bytes).memory_bytes);
  }
  input.slot_count = std::min<size_t>(input.nodes.size(), options_.max_slot_count);
  const Result<ZonePolicy> policy =
      ChooseZonePolicy(zones, map.parameters, options_.max_slot_count);
  if (policy.IsOk() && map.feature_level >= FeatureLevel::kLevel4) input.SetZonePolicy(*policy);
  if (!zones.contains("")) zone_wait_end_age_ = age_ + kZoneWaitTime;

  map.parameters.cluster_id = ClusterId{environment_.GetRandom() | 1};
  const Epoch epoch{.configuration_number = 2, .term = term_.GetNumber()};
  const uint8_t quorum_size = ChooseQuorumSize(input.slot_count, map.parameters);
  for (const std::vector<Member>& members :
       PlanNewGroups(input, map.parameters.group_count, environment_.GetRandom())) {
    MemberSet current{.quorum_size = quorum_size};
    std::vector<std::string_view> zone_names;
    for (const Member& member : members) {
      current.slots.push_back({member, epoch});
      zone_names.push_back(registry_.GetNode(member.incarnation).info.zone);
    }
    current.zones = input.zone_policy.BuildLayout(zone_names);
    map.groups.push_back(
        {static_cast<GroupIndex>(map.groups.size()), epoch, 0, std::move(current)});
  }
  for (const PlannerNode& node : input.nodes) registry_.FinishJoin(node.member.incarnation);
  map.nodes = registry_.ListCurrentNodes();
  spdlog::info("formed a cluster of {} nodes with N = {}, Q = {} and m = {}", input.nodes.size(),
               input.slot_count, quorum_size, map.parameters.parity_chunk_count);
  has_own_report_ = true;
  MergeMap(std::move(map));
}

void Leader::RestoreFeatureLevel(FeatureLevel saved_level) {
  MapPublisher& publisher = cluster_->GetPublisher();
  const FeatureLevel level = std::min(saved_level, kMaxFeatureLevel);
  if (level <= publisher.GetMap().feature_level || AwaitsFirstReports()) return;
  // An older release may have joined while the level was low.
  if (absl::c_none_of(registry_.GetNodes(), [&](const RegisteredNode& node) {
        return node.HasReported() && !node.is_proven_dead && GetMaxFeatureLevel(node) < level;
      })) {
    publisher.RaiseFeatureLevel(level);
  }
}

bool Leader::MigrateFeatureLevel(bool has_recovered) {
  MapPublisher& publisher = cluster_->GetPublisher();
  const Status support = RequireMinFeatureLevel(publisher.GetMap().feature_level);
  if (support.IsOk() || !has_recovered) return support.IsOk();
  const Status status =
      has_unsupported_level_report_ ? support : RaiseFeatureLevel({kMinFeatureLevel});
  if (!status.IsOk() && std::exchange(migration_error_, status.GetMessage()) != status.GetMessage())
    spdlog::error("the controller changes no group: {}", migration_error_);
  return status.IsOk();
}

void Leader::RunTick() {
  if (IsPreempted()) return;
  registry_.DetectFailures(
      [&](IncarnationId incarnation) { return cluster_ && cluster_->IsInGroup(incarnation); });
  const bool has_recovered = age_ >= options_.recovery_delay;
  if (!cluster_ && options_.formation && has_recovered && !has_seen_cluster_) FormCluster();
  if (cluster_ && MigrateFeatureLevel(has_recovered)) cluster_->AdvanceGroups(has_recovered);
  if (age_ < zone_wait_end_age_) std::ignore = EnableZones({});
  if (cluster_) access_.SyncControllers();
  age_ += options_.tick_interval;
  tick_timer_ = environment_.StartTimer(options_.tick_interval, [this] { RunTick(); });
}

}  // namespace stripecache
