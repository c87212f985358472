// The methods that carry a node's membership across a reload or a crash.

#include "node/membership/configuration_service.h"
#include "node/membership/group_table.h"
#include "placement/configuration.h"

namespace stripecache {

GroupProgress ConfigurationService::GetProgress(GroupIndex group) const {
  return {table_.IsVoter(group), IsTransferring(group), accepted_groups_.contains(group)};
}

void ConfigurationService::CommitAllState() {
  auto committed = std::make_unique<CommittedMembership>(table_.GetParameters().group_count);
  CommitNodes(*committed);
  committed->inherited_groups.SetValue(inherited_);
  for (GroupIndex group = 0; table_.HasGroup(group); ++group) {
    committed->SetGroup(group, CopyGroupState(group));
  }
  committed_.SetValue(std::move(committed));
}

void ConfigurationService::CommitNodes(CommittedMembership& committed) const {
  committed.controllers.SetValue(controllers_);
  committed.encoded_nodes.SetValue(Serialize(table_.GetNodes()));
}

void ConfigurationService::CommitGroup(GroupIndex group, bool is_discarding) {
  CommittedMembership* committed = committed_.GetValue().get();
  if (committed == nullptr) return;
  CommittedGroup state = CopyGroupState(group);
  if (is_discarding) state.progress = {.has_accepted = state.progress.has_accepted};
  // This is first, because a successor may drop an inherited group whatever its role there.
  if (!committed->inherited_groups.GetValue().IsEmpty())
    committed->inherited_groups.SetValue(inherited_);
  committed->SetGroup(group, std::move(state));
}

CommittedGroup ConfigurationService::CopyGroupState(GroupIndex group) const {
  const AcceptedReset* reset = durable_.FindAcceptedReset(group);
  return {table_.ShareConfiguration(group), durable_.ShareConfiguration(group),
          reset != nullptr ? std::make_shared<AcceptedReset>(*reset) : nullptr, GetProgress(group)};
}

void ConfigurationService::WriteSnapshot(ByteWriter& writer) const {
  writer.WriteFields(durable_.EncodeContents(), sealed_term_, controllers_, inherited_,
                     table_.HasMap() ? std::optional(table_.CopyMap()) : std::nullopt);
  for (GroupIndex group = 0; table_.HasGroup(group); ++group) {
    writer.WriteFields(GetProgress(group));
  }
}

void ConfigurationService::WriteCrashState(const CrashStateWriter& writer) const {
  const CommittedMembership& committed = *committed_.GetValue();
  durable_.WriteCrashState(writer, committed);
  writer.WriteFields(sealed_term_, committed.controllers.GetValue(),
                     committed.inherited_groups.GetValue(), table_.GetParameters(),
                     table_.GetFeatureLevel());
  writer.WriteBytes(AsBytes(committed.encoded_nodes.GetValue()));
  for (GroupIndex group = 0; group < committed.GetGroupCount(); ++group) {
    const CommittedGroup& state = committed.GetGroup(group);
    writer.WriteFields(*state.configuration, state.progress);
  }
}

bool ConfigurationService::ConvertCrashState(ByteReader& reader, ByteWriter& writer,
                                             std::vector<IncarnationId>& incarnations) {
  const auto durable_contents = DurableState::ReadCrashState(reader, incarnations);
  uint64_t sealed_term = 0;
  std::vector<Address> controllers;
  InheritedGroups inherited;
  std::optional<ClusterMap> map(std::in_place);
  if (!durable_contents ||
      !reader.ReadFields(sealed_term, controllers, inherited, map->parameters, map->feature_level,
                         map->nodes) ||
      !ValidateClusterParameters(map->parameters).IsOk()) {
    return false;
  }
  std::vector<GroupProgress> progress(map->parameters.group_count);
  for (GroupIndex group = 0; group < progress.size(); ++group) {
    // A node has no configuration of some groups until it has applied its first map.
    GroupConfiguration& configuration = map->groups.emplace_back();
    if (!reader.ReadFields(configuration, progress[group]) || configuration.group != group ||
        !IsValidConfiguration(configuration)) {
      return false;
    }
  }
  writer.WriteFields(*durable_contents, sealed_term, controllers, inherited, map);
  for (const GroupProgress& entry : progress) writer.WriteFields(entry);
  return true;
}

bool ConfigurationService::RestoreSnapshot(ByteReader& reader) {
  SnapshotHeader header;
  if (!reader.ReadFields(header) || !durable_.RestoreContents(header.durable_contents).IsOk())
    return false;
  sealed_term_ = header.sealed_term;
  controllers_ = std::move(header.controllers);
  inherited_ = std::move(header.inherited);
  std::optional<ClusterMap>& map = header.map;
  if (!map) return true;
  table_.SetParameters(map->parameters);
  context_.access.JoinCluster(map->parameters.cluster_id);
  table_.SetFeatureLevel(map->feature_level);
  table_.SetNodes(std::move(map->nodes));
  for (GroupConfiguration& configuration : map->groups) {
    GroupProgress progress;
    if (!reader.ReadFields(progress)) return false;
    if (progress.has_accepted) accepted_groups_.insert(configuration.group);
    if (progress.is_transferring) StartTransfer(configuration, progress.is_voter);
    if (configuration.next) {
      // The snapshot lacks the earlier epochs, so this is an upper bound.
      const auto& [number, term, attempt] = configuration.epoch;
      epochs_before_proposal_[configuration.group] = {number, term, attempt - 1};
    }
    table_.InstallConfiguration(std::move(configuration), progress.is_voter);
  }
  CommitAllState();
  return true;
}

}  // namespace stripecache
