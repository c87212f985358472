#include "controller/cluster_driver.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include "placement/configuration.h"
#include "placement/key_placement.h"
#include "placement/zone_limits.h"
#include "protocol/maintenance_messages.h"
#include "protocol/relay_messages.h"

namespace stripecache {
namespace {

// Bounds the time for which one request occupies a node's event loop.
constexpr size_t kMaxGroupsPerRequest = 128;

}  // namespace

ClusterDriver::ClusterDriver(Environment& environment, const ControllerOptions& options, Term& term,
                             NodeRegistry& registry, ClusterMap map)
    : environment_(environment),
      options_(options),
      term_(term),
      registry_(registry),
      parameters_(map.parameters),
      publisher_(std::move(map), term.GetNumber()),
      is_group_confirmed_(parameters_.group_count),
      scheduler_(environment, options, parameters_, registry, drivers_),
      recovery_(environment, options,
                {.cluster_id = parameters_.cluster_id, .term = term.GetNumber()}, registry,
                drivers_, scheduler_, std::bind_front(&ClusterDriver::HandleReports, this)) {
  for (const GroupConfiguration& configuration : publisher_.GetMap().groups) {
    term_.ObserveTerm(configuration.epoch.term);
    RegisterHolders(configuration);
    drivers_.emplace_back(configuration, term.GetNumber());
  }
}

bool ClusterDriver::IsReachable(IncarnationId incarnation) const {
  return registry_.GetNode(incarnation).IsReachable();
}

void ClusterDriver::RegisterHolders(const GroupConfiguration& configuration) {
  for (const Member& holder : GetChunkHolders(configuration)) {
    if (holders_.insert(holder.incarnation).second) registry_.AddMember(holder);
  }
}

ClusterStatus ClusterDriver::GetStatus() {
  scheduler_.UpdatePlan();
  ClusterStatus status{.is_formed = true};
  absl::flat_hash_map<IncarnationId, NodeStatus> node_statuses;
  absl::flat_hash_map<std::string_view, SlotMask> rack_slots;
  std::set<std::string> node_ids_to_declare_dead = recovery_.GetNodeIdsToDeclareDead();
  for (const GroupDriver& driver : drivers_) {
    const GroupConfiguration& configuration = driver.GetConfiguration();
    const size_t planned_count = scheduler_.GetPlan()[configuration.group].size();
    status.pending_move_count += planned_count;
    status.changing_group_count += planned_count > 0 || registry_.IsGroupChanging(configuration);
    const auto can_vote = [&](IncarnationId member) {
      return IsReachable(member) && driver.HasState(member);
    };
    const bool has_quorum = HasQuorum(configuration, can_vote);
    status.unavailable_group_count += !is_group_confirmed_[configuration.group] || !has_quorum;
    for (const Member& voter : GetVoters(configuration)) {
      ++node_statuses[voter.incarnation].slot_count;
      // Its id has moved to another address, so the list of nodes does not show the failure.
      const RegisteredNode& node = registry_.GetNode(voter.incarnation);
      if (!has_quorum && node.IsSuperseded() && !node.is_proven_dead && !node.IsReachable())
        node_ids_to_declare_dead.insert(node.info.node_id);
    }
    for (const Member& source : configuration.chunk_sources) {
      ++node_statuses[source.incarnation].chunk_source_count;
    }
    rack_slots.clear();
    const MemberSet& members = configuration.current;
    for (size_t index = 0; index < members.slots.size(); ++index)
      rack_slots[registry_.GetNode(members.slots[index].member.incarnation).info.rack].set(index);
    for (const auto& [rack, slots] : rack_slots) {
      status.max_slots_per_rack =
          std::max<uint8_t>(status.max_slots_per_rack, CountMaxChunks(members.zones, slots));
    }
  }
  for (const RegisteredNode& node : registry_.GetNodes()) {
    if (const RegisteredNode* successor = registry_.FindSuccessor(node.info.member)) {
      const NodeStatus inherited = node_statuses[node.GetIncarnation()];
      node_statuses[successor->GetIncarnation()].chunk_source_count +=
          inherited.slot_count + inherited.chunk_source_count;
    }
  }
  for (NodeInfo& node : registry_.ListCurrentNodes()) {
    status.nodes.push_back(node_statuses[node.member.incarnation]);
    status.nodes.back().node = std::move(node);
  }
  absl::c_copy(node_ids_to_declare_dead, std::back_inserter(status.node_ids_to_declare_dead));
  for (const RegisteredNode& node : registry_.GetNodes()) {
    if (node.health.problem) status.diagnoses.push_back({node.info.node_id, *node.health.problem});
  }
  if (absl::c_any_of(registry_.GetNodes(), [&](const RegisteredNode& node) {
        return node.drain.is_requested &&
               (node.IsReachable() || node_statuses[node.GetIncarnation()].chunk_source_count > 0);
      })) {
    status.drain_refusal = scheduler_.ValidateDrain().GetMessage();
  }
  return status;
}

bool ClusterDriver::HasUnpublishedReset(GroupIndex group) const {
  return drivers_[group].GetConfiguration().generation !=
         publisher_.GetMap().groups[group].generation;
}

ClusterMap ClusterDriver::ExportMap() const {
  ClusterMap map = publisher_.GetMap();
  for (GroupIndex group = 0; group < drivers_.size(); ++group) {
    if (HasUnpublishedReset(group)) map.groups[group] = drivers_[group].GetConfiguration();
  }
  return map;
}

void ClusterDriver::ReleaseSavedResets(uint64_t reset_revision) {
  std::erase_if(unsaved_reset_revisions_,
                [&](const auto& entry) { return entry.second <= reset_revision; });
}

bool ClusterDriver::MayHaveUnknownReset(const RegisteredNode& node, ElectionState election) const {
  // A firewall between this leader and a rival can refuse the connections to running nodes.
  const bool is_dead =
      election == ElectionState::kPossibleRival ? node.is_proven_dead : node.IsDead();
  if (is_dead || node.id_ownership == IdOwnership::kSuperseded || node.drain.is_requested ||
      (node.drain.may_exit && !IsInGroup(node.GetIncarnation()))) {
    return false;
  }
  // A report rules out the earlier terms, and the election the later ones.
  constexpr Duration kMaxReportAge = 2500ms;  // A confirmation takes a node 3 s.
  const bool is_report_recent =
      node.IsReachable() && node.report_time > environment_.GetTime() - kMaxReportAge;
  return !node.HasReported() || (election != ElectionState::kSoleLeader && !is_report_recent);
}

bool ClusterDriver::MayLackReset(ElectionState election) const {
  // The silent nodes may be all members of a generation that another term has started.
  const size_t silent_count = absl::c_count_if(
      registry_.GetNodes(), [&](const auto& node) { return MayHaveUnknownReset(node, election); });
  if (silent_count >= GetMinSlotCount(parameters_)) return true;
  return absl::c_any_of(drivers_, [this](const GroupDriver& driver) {
    return HasUnpublishedReset(driver.GetConfiguration().group);
  });
}

std::vector<std::string> ClusterDriver::ListNodesBlockingConfirmation(
    ElectionState election) const {
  std::vector<std::string> node_ids;
  for (const RegisteredNode& node : registry_.GetNodes()) {
    if (!node.IsReachable() && MayHaveUnknownReset(node, election)) {
      node_ids.push_back(node.info.node_id);
    }
  }
  if (node_ids.size() < GetMinSlotCount(parameters_)) node_ids.clear();
  return node_ids;
}

void ClusterDriver::AdoptConfigurations(std::vector<GroupConfiguration> configurations) {
  for (GroupConfiguration& configuration : configurations) {
    const GroupIndex group = configuration.group;
    if (group >= drivers_.size() ||
        configuration.epoch <= drivers_[group].GetConfiguration().epoch) {
      continue;
    }
    environment_.CountEvent("controller.configuration_adopted");
    term_.ObserveTerm(configuration.epoch.term);
    RegisterHolders(configuration);
    publisher_.PublishConfiguration(configuration);
    drivers_[group] = GroupDriver(std::move(configuration), term_.GetNumber());
    is_group_confirmed_[group] = false;
    scheduler_.InvalidatePlan();
  }
}

void ClusterDriver::ReleaseChunkSources(const ReleaseSourcesNotice& notice) {
  const GroupIndex group = notice.group.group;
  if (group < drivers_.size() && drivers_[group].GetConfiguration().epoch == notice.group.epoch &&
      drivers_[group].UpdateChunkSources([&](const Member& source) {
        return absl::c_linear_search(notice.sources, source.incarnation) ? std::nullopt
                                                                         : std::optional(source);
      })) {
    environment_.CountEvent("controller.source_released");
    // The tick may propose the group's next change, whose epoch includes the release.
    if (IsBatched(group)) return;
    QueueRequests(group);
    SendQueuedRequests();
  }
}

void ClusterDriver::AdvanceGroups(bool may_start_changes) {
  ExpireCalls();
  if (may_start_changes) {
    for (const auto& [group, relies_on_declarations] : recovery_.RecoverGroups()) {
      if (relies_on_declarations) unsaved_reset_revisions_[group] = ++reset_revision_;
      RegisterHolders(drivers_[group].GetConfiguration());
      is_group_confirmed_[group] = false;
    }
    StartChanges();
  }
  changing_group_count_ = absl::c_count_if(drivers_, std::mem_fn(&GroupDriver::IsChanging));
  for (GroupIndex group = 0; group < drivers_.size(); ++group) {
    if (is_group_confirmed_[group] && drivers_[group].IsIdle() && drivers_[group].IsPublishable())
      continue;
    const bool is_replacement_planned =
        !drivers_[group].IsBound() && !scheduler_.GetPlan()[group].empty() &&
        scheduler_.GetPlan()[group].front().reason == ChangeReason::kFailure;
    AdvanceGroup(group, /*must_await_failed_members=*/is_replacement_planned);
    for (const IncarnationId member : drivers_[group].DetectOverdueTransfers(
             environment_.GetTime(), std::bind_front(&ClusterDriver::IsReachable, this))) {
      registry_.RecordOverdueTransfer(member);
    }
    QueueRequests(group);
  }
  SendQueuedRequests();
  publisher_.PublishControllers(options_.controllers);
  publisher_.PublishNodes(registry_.ListCurrentNodes());

  if (std::exchange(holders_revision_, publisher_.GetGroupRevision()) !=
      publisher_.GetGroupRevision()) {
    holders_.clear();
    for (const GroupConfiguration& published : publisher_.GetMap().groups) {
      RegisterHolders(published);
      const GroupConfiguration& latest = drivers_[published.group].GetConfiguration();
      if (latest.epoch != published.epoch) RegisterHolders(latest);
    }
  }
}

bool ClusterDriver::IsBatched(GroupIndex group) const {
  const MemberSet& members = drivers_[group].GetConfiguration().current;
  return changing_group_count_ >= options_.min_batched_change_count &&
         CountMembers(members, std::bind_front(&ClusterDriver::IsReachable, this)) ==
             members.slots.size();
}

void ClusterDriver::StartChanges() {
  const auto find_owner = std::bind_front(&NodeRegistry::FindChunkOwner, &registry_);
  scheduler_.UpdatePlan();
  for (const Proposal& proposal : scheduler_.TakeProposals()) {
    GroupDriver& driver = drivers_[proposal.group];
    environment_.CountEvent("controller.change_proposed");
    if (driver.IsChanging()) environment_.CountEvent("controller.change_superseded");
    if (driver.HasInheritedChange()) environment_.CountEvent("controller.change_inherited");
    if (driver.IsBound()) environment_.CountEvent("controller.accepted_change_inherited");
    driver.ProposeMembers(proposal.members, ChooseQuorumSize(proposal.members.size(), parameters_),
                          find_owner, proposal.zones);
    RegisterHolders(driver.GetConfiguration());
  }
  for (GroupDriver& driver : drivers_) {
    if (!driver.UpdateChunkSources(find_owner)) continue;
    environment_.CountEvent("controller.dead_source_removed");
    RegisterHolders(driver.GetConfiguration());
  }
  scheduler_.UpdatePlan();
  for (const RegisteredNode& node : registry_.GetNodes()) {
    if (node.is_joining && !scheduler_.HasPendingSlots(node.GetIncarnation())) {
      registry_.FinishJoin(node.GetIncarnation());
    }
  }
}

void ClusterDriver::AdvanceGroup(GroupIndex group, bool must_await_failed_members) {
  GroupDriver& driver = drivers_[group];
  const auto has_failed = std::bind_front(&NodeRegistry::NeedsReplacement, &registry_);
  const auto is_exempt = [&](IncarnationId member) {
    // Without a quorum of `current`, the group is unavailable until the change completes.
    const MemberSet& current = driver.GetConfiguration().current;
    return (!must_await_failed_members && has_failed(member)) ||
           CountMembers(current, has_failed) >= GetIntersectionSize(current);
  };
  while (driver.AdvanceChange(environment_.GetTime(), is_exempt,
                              std::bind_front(&NodeRegistry::IsProvenDead, &registry_),
                              std::bind_front(&NodeRegistry::FindChunkOwner, &registry_))) {
    // A step can name the new owner of a dead source's chunks before anything is published.
    RegisterHolders(driver.GetConfiguration());
    if (driver.IsPublishable()) {
      publisher_.PublishConfiguration(driver.GetConfiguration());
    } else {
      environment_.CountEvent("controller.change_chosen");
    }
    QueueRequests(group);
  }
}

void ClusterDriver::QueueRequests(GroupIndex group) {
  bool have_all_reported = true;
  for (const Member& holder : GetChunkHolders(drivers_[group].GetConfiguration())) {
    if (!drivers_[group].NeedsRequest(holder.incarnation) || IsDead(holder.incarnation)) continue;
    if (IsReachable(holder.incarnation)) have_all_reported = false;
    absl::btree_set<GroupIndex>& queue = channels_[holder.incarnation].queued_groups;
    if (queue.empty()) channels_to_send_.push_back(holder.incarnation);
    queue.insert(group);
  }
  if (have_all_reported) is_group_confirmed_[group] = true;
}

void ClusterDriver::SendQueuedRequests() {
  for (const IncarnationId incarnation : std::exchange(channels_to_send_, {})) {
    Channel& channel = channels_[incarnation];
    if (channel.call_age) continue;
    ConfigureRequest request{{parameters_.cluster_id, incarnation, term_.GetNumber()}};
    size_t group_count = 0;
    while (!channel.queued_groups.empty() && group_count < kMaxGroupsPerRequest) {
      const GroupIndex group = channel.queued_groups.extract(channel.queued_groups.begin()).value();
      if (!drivers_[group].NeedsRequest(incarnation) || unsaved_reset_revisions_.contains(group))
        continue;
      deltas_.AddConfiguration(drivers_[group].GetConfiguration(), request);
      ++group_count;
      if (drivers_[group].NeedsAcceptance(incarnation)) request.groups_to_accept.push_back(group);
    }
    const RegisteredNode* node = registry_.FindNode(incarnation);
    if (group_count == 0 || node == nullptr) {
      channels_.erase(incarnation);
      continue;
    }
    channel.call_age = 0s;
    channel.call = StartRoutedCall(
        environment_, node->info.member.address, node->relay, request,
        std::bind_front(&ClusterDriver::HandleConfigureResponse, this, incarnation));
  }
}

void ClusterDriver::ExpireCalls() {
  for (auto channel = channels_.begin(); channel != channels_.end();) {
    std::optional<Duration>& age = channel->second.call_age;
    if (age && (*age += options_.tick_interval) >= options_.call_timeout) {
      registry_.RecordCallFailure(channel->first);
      channel = channels_.erase(channel);
    } else {
      ++channel;
    }
  }
}

void ClusterDriver::HandleConfigureResponse(IncarnationId incarnation,
                                            Response<ConfigureRequest> response) {
  if (!response.status.IsOk()) {
    // The next tick queues the groups again.
    if (response.status.GetCode() != StatusCode::kNotReady)
      registry_.RecordCallFailure(incarnation);
    channels_.erase(incarnation);
    return;
  }
  channels_[incarnation].call_age.reset();
  channels_to_send_.push_back(incarnation);
  HandleReports(incarnation, std::move(response.reply));
}

void ClusterDriver::HandleReports(IncarnationId incarnation, ConfigureReply reply) {
  term_.ObserveTerm(reply.promised_term);
  AdoptConfigurations(std::move(reply.newer.configurations));
  if (term_.IsPreempted()) return;
  const RegisteredNode* node = registry_.FindNode(incarnation);
  const bool accepts_deltas = node != nullptr && node->last_report.accepts_map_deltas;
  for (const GroupReport& report : reply.reports) {
    if (report.group >= drivers_.size()) continue;
    if (accepts_deltas) deltas_.RecordReport(incarnation, report);
    drivers_[report.group].RecordReport(incarnation, report);
    if (!IsBatched(report.group)) AdvanceGroup(report.group, /*must_await_failed_members=*/true);
  }
  SendQueuedRequests();
}

}  // namespace stripecache
