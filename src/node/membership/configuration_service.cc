#include "node/membership/configuration_service.h"

#include <absl/algorithm/container.h>

#include "node/eviction/history_transfer.h"
#include "node/membership/group_table.h"
#include "node/node_options.h"
#include "placement/configuration.h"
#include "placement/key_placement.h"

namespace stripecache {
namespace {

bool HaveSameProposal(const GroupConfiguration& left, const GroupConfiguration& right) {
  return left.epoch.configuration_number == right.epoch.configuration_number && left.next &&
         right.next && ListMembers(*left.next) == ListMembers(*right.next);
}

// Whether an operation needs the same quorums in both joint configurations.
bool RepeatsProposal(const GroupConfiguration& previous, const GroupConfiguration& configuration) {
  return HaveSameProposal(previous, configuration) && previous.current == configuration.current &&
         previous.next->quorum_size == configuration.next->quorum_size &&
         previous.generation == configuration.generation;
}

}  // namespace

ConfigurationService::ConfigurationService(NodeContext& context, LeaseTable& leases)
    : context_(context), table_(context.groups), leases_(leases), durable_(context) {
  Dispatcher& dispatcher = context.dispatcher;
  dispatcher.RegisterHandler<ConfigureRequest>(
      std::bind_front(&ConfigurationService::HandleConfigure, this));
  dispatcher.RegisterHandler<SealRequest>(std::bind_front(&ConfigurationService::HandleSeal, this));
  dispatcher.RegisterHandler<GetConfigurationRequest>(
      std::bind_front(&ConfigurationService::HandleGetConfiguration, this));
  dispatcher.RegisterHandler<ReadStateRequest>(
      std::bind_front(&ConfigurationService::HandleReadState, this));
  dispatcher.RegisterHandler<GetEncodedMapRequest>(
      std::bind_front(&ConfigurationService::HandleGetMap, this));
  table_.SetNewerEpochCallback(std::bind_front(&ConfigurationService::ScheduleFetch, this));
}

bool ConfigurationService::PromiseTerm(uint64_t term) {
  if (term < GetPromisedTerm()) {
    context_.environment.CountEvent("membership.lower_term_rejected");
    return false;
  }
  durable_.RecordPromise(term);
  return true;
}

Status ConfigurationService::ApplyMapUpdate(MapUpdate update, const MapVersion& base,
                                            const MapVersion& version) {
  if (!table_.HasMap()) {
    RETURN_IF_ERROR(ValidateClusterParameters(update.parameters));
    table_.SetParameters(update.parameters);
    context_.access.JoinCluster(update.parameters.cluster_id);
    durable_.JoinCluster(update.parameters.cluster_id);
    inherited_.JoinCluster(update.parameters.cluster_id, context_.store);
  } else if (update.parameters != table_.GetParameters()) {
    return {StatusCode::kNotMember, "the controller sent the map of another cluster"};
  }
  encoded_map_.clear();
  map_changes_.StartVersion(base, version);
  controllers_ = std::move(update.controllers);
  for (const NodeInfo& node : update.nodes) reset_losses_.RecordNode(node.member);
  if (update.has_all_nodes) {
    map_changes_.RecordAllNodes();
    table_.SetNodes(std::move(update.nodes));
  } else {
    for (NodeInfo& node : update.nodes) {
      map_changes_.RecordNode(node.node_id);
      table_.UpdateNode(std::move(node));
    }
  }
  committed_.GetValue() ? CommitNodes(*committed_.GetValue()) : CommitAllState();
  published_configurations_.resize(table_.GetParameters().group_count);
  for (GroupConfiguration& configuration : update.groups.configurations) {
    const GroupIndex group = configuration.group;
    if (!table_.HasGroup(group)) continue;
    if (HasNewerEpoch({group, configuration.epoch})) {
      map_changes_.RecordUnpublishedGroup(group);
      published_configurations_[group] =
          std::make_shared<GroupConfiguration>(std::move(configuration));
    } else {
      InstallConfiguration(std::move(configuration));
      map_changes_.RecordGroup(group);
      published_configurations_[group] = table_.ShareConfiguration(group);
    }
  }
  return {};
}

std::optional<MapUpdate> ConfigurationService::BuildPublishedMap() const {
  if (published_configurations_.empty()) return std::nullopt;
  MapUpdate update{table_.GetParameters(), controllers_, /*has_all_nodes=*/true, table_.GetNodes()};
  update.groups.configurations.reserve(published_configurations_.size());
  for (const auto& configuration : published_configurations_) {
    if (!configuration) return std::nullopt;
    update.groups.configurations.push_back(*configuration);
  }
  return update;
}

Status ConfigurationService::ValidateTermHeader(const TermHeader& header) const {
  return table_.ValidateReceiver(header.cluster_id, header.receiver);
}

bool ConfigurationService::HasNewerEpoch(const GroupEpoch& known) const {
  return table_.HasGroup(known.group) && table_.GetEpoch(known.group) > known.epoch;
}

std::optional<GroupConfiguration> ConfigurationService::FindNewerConfiguration(
    const GroupEpoch& known) const {
  const GroupConfiguration* saved = durable_.FindConfiguration(known.group);
  if (saved != nullptr && saved->epoch > known.epoch) return *saved;
  return HasNewerEpoch(known) ? std::optional(table_.CopyConfiguration(known.group)) : std::nullopt;
}

GroupReport ConfigurationService::BuildReport(GroupIndex group) const {
  const bool is_voter = table_.IsVoter(group);
  return {group, table_.GetEpoch(group), is_voter, is_voter && !IsTransferring(group),
          accepted_groups_.contains(group)};
}

std::optional<GroupConfiguration> ConfigurationService::ResolveDelta(
    const ConfigurationDelta& delta) const {
  const GroupConfiguration& known = table_.ViewConfiguration(delta.group);
  return known.epoch == delta.epoch ? known : ApplyDelta(known, delta);
}

void ConfigurationService::HandleConfigure(ConfigureRequest request,
                                           const Responder<ConfigureRequest>& responder) {
  if (const Status status = ValidateTermHeader(request.header); !status.IsOk()) {
    return responder.SendError(status);
  }
  if (!PromiseTerm(request.header.term)) return responder.SendReply({GetPromisedTerm()});
  ConfigureReply reply{GetPromisedTerm()};
  for (const ConfigurationDelta& delta : request.deltas) {
    if (!table_.HasGroup(delta.group)) continue;
    if (HasNewerEpoch({delta.group, delta.epoch})) {
      reply.newer.configurations.push_back(table_.CopyConfiguration(delta.group));
    } else if (std::optional<GroupConfiguration> configuration = ResolveDelta(delta)) {
      request.groups.configurations.push_back(*std::move(configuration));
    }
  }
  // The order of the changes must not depend on their encoding.
  std::ranges::stable_sort(request.groups.configurations, {}, &GroupConfiguration::group);
  for (GroupConfiguration& configuration : request.groups.configurations) {
    const GroupIndex group = configuration.group;
    if (!table_.HasGroup(group)) continue;
    if (HasNewerEpoch({group, configuration.epoch})) {
      reply.newer.configurations.push_back(table_.CopyConfiguration(group));
      continue;
    }
    InstallConfiguration(std::move(configuration));
    if (absl::c_binary_search(request.groups_to_accept, group)) {
      accepted_groups_.insert(group);
      CommitGroup(group);
    }
    reply.reports.push_back(BuildReport(group));
  }
  durable_.ReplyWhenSaved([responder, reply = std::move(reply)] { responder.SendReply(reply); });
}

void ConfigurationService::HandleSeal(const SealRequest& request,
                                      const Responder<SealRequest>& responder) {
  if (const Status status = ValidateTermHeader(request.header); !status.IsOk()) {
    return responder.SendError(status);
  }
  if (!PromiseTerm(request.header.term)) return responder.SendReply({{GetPromisedTerm()}});
  sealed_term_ = request.header.term;
  SealReply reply{{sealed_term_}, durable_.GetFeatureLevel(), durable_.ListIncarnations()};
  absl::flat_hash_set<GroupIndex> answered_groups;
  absl::flat_hash_set<GroupIndex> sealed_groups;
  for (const GroupEpoch& known : request.groups) {
    const GroupIndex group = known.group;
    if (!table_.HasGroup(group) || !answered_groups.insert(group).second) continue;
    if (std::optional<GroupConfiguration> newer = FindNewerConfiguration(known)) {
      reply.groups.newer.configurations.push_back(*std::move(newer));
      continue;
    }
    sealed_groups.insert(group);
    if (const AcceptedReset* reset = durable_.FindAcceptedReset(group)) {
      reply.accepted_resets.push_back(*reset);
    }
    if (const GroupConfiguration* configuration = table_.GetConfiguration(group)) {
      if (IsTransferring(group)) transfers_.at(group).ResumeInEpoch(configuration->epoch);
      reply.groups.reports.push_back(BuildReport(group));
    }
  }
  for (const GroupConfiguration& reset : request.resets.configurations) {
    if (sealed_groups.contains(reset.group)) AcceptReset({sealed_term_, reset});
  }
  durable_.ReplyWhenSaved([responder, reply = std::move(reply)] { responder.SendReply(reply); });
}

void ConfigurationService::AcceptReset(AcceptedReset reset) {
  const GroupIndex group = reset.configuration.group;
  durable_.RecordAcceptedReset(std::move(reset));
  // After Q acceptances, fewer than S members have the state, so no term can revive the generation.
  transfers_.erase(group);
  CommitGroup(group, /*is_discarding=*/true);
  if (!table_.IsVoter(group)) return;
  context_.store.DiscardRecords(group, /*keeps_names=*/true);
  table_.InstallConfiguration(table_.CopyConfiguration(group), /*has_state=*/false);
}

void ConfigurationService::HandleGetConfiguration(
    const GetConfigurationRequest& request,
    const Responder<GetConfigurationRequest>& responder) const {
  if (request.cluster_id == table_.GetParameters().cluster_id && HasNewerEpoch(request.known)) {
    responder.SendReply(table_.CopyConfiguration(request.known.group));
  } else {
    responder.SendReply(std::nullopt);
  }
}

void ConfigurationService::HandleReadState(const ReadStateRequest& request,
                                           const Responder<ReadStateRequest>& responder) {
  if (!table_.AdmitOrReject(request.header, responder)) return;
  const GroupIndex group = request.header.group;
  GroupPage page = context_.store.ReadPage(group, request.start_after,
                                           context_.options.membership.transfer_page_key_count);
  const GroupVersions versions = context_.store.GetVersions(group);
  const auto entry = epochs_before_proposal_.find(group);
  std::vector<RelativeHistory> histories = ExportHistories(context_.store, group, page.records);
  responder.SendReply(
      {versions.clock, versions.fence, versions.floor, std::move(page.records),
       std::move(page.last_key), !context_.store.GetLosses().empty(),
       entry != epochs_before_proposal_.end() ? std::optional(entry->second) : std::nullopt,
       leases_.HasWitnesses(group),
       request.start_after.empty() ? leases_.ListPendingCommits(group)
                                   : std::vector<PendingCommit>(),
       std::move(histories)});
}

void ConfigurationService::HandleGetMap(const GetEncodedMapRequest& request,
                                        const Responder<GetEncodedMapRequest>& responder) {
  if (!table_.HasMap()) {
    return responder.SendError({StatusCode::kNotReady, "the node has not joined a cluster"});
  }
  const MapContents contents{table_.GetParameters(), controllers_, table_.GetNodes(),
                             table_.GetFeatureLevel(),
                             std::bind_front(&GroupTable::ViewConfiguration, &table_)};
  if (const auto reply = map_changes_.BuildReply(request, contents))
    return responder.SendReply(*reply);
  if (encoded_map_.empty()) {
    ClusterMap map = table_.CopyMap();
    map.controllers = controllers_;
    encoded_map_ = EncodeClusterMap(map);
  }
  responder.SendReply(request.MakeReply(encoded_map_, map_changes_.GetVersion()));
}

void ConfigurationService::InstallConfiguration(GroupConfiguration configuration) {
  const GroupIndex group = configuration.group;
  if (!table_.HasGroup(group) || configuration.epoch <= table_.GetEpoch(group)) return;
  encoded_map_.clear();
  map_changes_.RecordUnpublishedGroup(group);
  durable_.RecordConfiguration(configuration);
  // No successor could undo the loss of the records. It answers a seal with `configuration`.
  if (table_.IsVoter(group) && !KeepsSlot(configuration))
    CommitGroup(group, /*is_discarding=*/true);
  // The map of an old store may be from before the predecessor had its slot.
  if (!FindNewerConfiguration({group, configuration.epoch})) {
    inherited_.ApplyConfiguration(configuration, context_);
  }
  // Once S members have accepted a proposal, every later term repeats it. A different proposal
  // therefore proves that the accepted one was not chosen.
  const GroupConfiguration* previous = table_.GetConfiguration(group);
  if (previous == nullptr || !HaveSameProposal(*previous, configuration)) {
    accepted_groups_.erase(group);
  }

  const IncarnationId self = context_.self.incarnation;
  const bool is_current_member = FindSlot(configuration.current, self) != nullptr;
  if (previous == nullptr || !RepeatsProposal(*previous, configuration)) {
    transfers_.erase(group);
    epochs_before_proposal_.erase(group);
    if (configuration.next && is_current_member) {
      epochs_before_proposal_[group] = table_.GetEpoch(group);
    }
  } else if (const auto transfer = transfers_.find(group); transfer != transfers_.end()) {
    // Every term repeats an incomplete change, so a restart could starve a long transfer.
    context_.environment.CountEvent("membership.transfer_resumed");
    transfer->second.ResumeInEpoch(configuration.epoch);
    table_.InstallConfiguration(std::move(configuration),
                                /*has_state=*/is_current_member && table_.IsVoter(group));
    return CommitGroup(group);
  }

  const bool has_state = PrepareStore(configuration);
  if ((!has_state && FindSlot(configuration, self) != nullptr) ||
      (MustRetainedMembersMerge(configuration) && FindSlot(*configuration.next, self) != nullptr)) {
    StartTransfer(configuration, has_state);
  }
  table_.InstallConfiguration(std::move(configuration), has_state);
  CommitGroup(group);
}

bool ConfigurationService::KeepsSlot(const GroupConfiguration& configuration) const {
  const GroupConfiguration* previous = table_.GetConfiguration(configuration.group);
  if (previous == nullptr) return false;
  const Slot* slot = FindSlot(configuration, context_.self.incarnation);
  const Slot* previous_slot = FindSlot(*previous, context_.self.incarnation);
  // An equal join_epoch proves that the node was also a member in the epochs that it missed.
  return slot != nullptr && previous_slot != nullptr &&
         slot->join_epoch == previous_slot->join_epoch;
}

bool ConfigurationService::PrepareStore(const GroupConfiguration& configuration) {
  const GroupIndex group = configuration.group;
  if (KeepsSlot(configuration)) return table_.IsVoter(group);
  const Slot* slot = FindSlot(configuration, context_.self.incarnation);
  if (const GroupConfiguration* previous = table_.GetConfiguration(group)) {
    const bool is_holder =
        slot != nullptr || absl::c_linear_search(configuration.chunk_sources, context_.self);
    if (is_holder && configuration.generation == previous->generation) {
      context_.environment.CountEvent("membership.records_discarded");
      context_.store.DiscardRecords(group);
    } else {
      context_.environment.CountEvent("membership.group_dropped");
      context_.store.DropGroup(group, IsResetFounder(configuration, context_.self));
    }
  }
  if (slot == nullptr || !IsFoundingSlot(*slot)) return false;
  if (configuration.generation > 0) {
    // Rejects delayed writes from before the reset.
    const Version start{.generation = configuration.generation};
    context_.store.RaiseVersions(group, {start, start, start});
    reset_losses_.RecordReset(configuration);
  }
  return true;
}

bool ConfigurationService::IsTransferring(GroupIndex group) const {
  const auto transfer = transfers_.find(group);
  return transfer != transfers_.end() && !transfer->second.IsComplete();
}

void ConfigurationService::StartTransfer(const GroupConfiguration& configuration, bool is_voter) {
  const GroupIndex group = configuration.group;
  // A resumed transfer may have left records from before the join epoch.
  if (!is_voter) context_.store.DiscardRecords(group);
  transfers_.erase(group);
  transfers_.try_emplace(group, context_, leases_, configuration,
                         [this, group] { HandleTransferEnd(group); });
}

void ConfigurationService::HandleTransferEnd(GroupIndex group) {
  if (IsTransferring(group)) {
    StartTransfer(*table_.GetConfiguration(group), table_.IsVoter(group));
  } else if (!table_.IsVoter(group)) {
    table_.InstallConfiguration(table_.CopyConfiguration(group));
  }
  CommitGroup(group);
}

void ConfigurationService::ScheduleFetch(GroupIndex group, const Epoch& epoch) {
  const auto [fetch, is_new] = fetches_.try_emplace(group);
  if (!is_new) return;
  fetch->second.timer = context_.environment.StartTimer(
      context_.options.membership.configuration_fetch_delay, [this, group, epoch] {
        if (table_.GetEpoch(group) < epoch) {
          FetchConfiguration(group);
        } else {
          fetches_.erase(group);
        }
      });
}

void ConfigurationService::FetchConfiguration(GroupIndex group) {
  Environment& environment = context_.environment;
  MemberList peers = GetVoters(table_.CopyConfiguration(group));
  // Any node can answer, which matters if all the members that this node knows have left.
  if (const std::vector<NodeInfo>& nodes = table_.GetNodes(); !nodes.empty()) {
    peers.push_back(nodes[environment.GetRandom() % nodes.size()].member);
  }
  const GetConfigurationRequest request{table_.GetParameters().cluster_id,
                                        {group, table_.GetEpoch(group)}};
  Fetch& fetch = fetches_[group];
  for (const Member& peer : peers) {
    if (peer == context_.self) continue;
    fetch.calls.push_back(
        StartCall(environment, peer.address, request,
                  std::bind_front(&ConfigurationService::HandleFetchedConfiguration, this)));
  }
  // Only another request starts the next attempt, so a false epoch causes a bounded load.
  fetch.timer = environment.StartTimer(context_.options.membership.retry_interval,
                                       [this, group] { fetches_.erase(group); });
}

bool ConfigurationService::IsExcludedBySeal(const GroupConfiguration& configuration) const {
  if (configuration.epoch.term >= sealed_term_) return false;
  // The sealing term may have ended, and the group's members need a common epoch to serve. That
  // term cannot overlook the epoch, because the node reports it instead of accepting a reset.
  const GroupIndex group = configuration.group;
  return durable_.FindAcceptedReset(group) != nullptr ||
         configuration.generation != table_.CopyConfiguration(group).generation;
}

void ConfigurationService::HandleFetchedConfiguration(Response<GetConfigurationRequest> response) {
  if (!response.status.IsOk() || !response.reply || !IsValidConfiguration(*response.reply)) return;
  if (!table_.HasGroup(response.reply->group) || IsExcludedBySeal(*response.reply)) return;
  context_.environment.CountEvent("membership.configuration_fetched");
  InstallConfiguration(*std::move(response.reply));
}

}  // namespace stripecache
