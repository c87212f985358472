// The methods that carry a node's membership across a reload or a crash.

#include "node/membership/configuration_service.h"
#include "node/membership/group_table.h"
#include "placement/configuration.h"

namespace stripecache {

struct ConfigurationService::GroupProgress {
  bool is_voter = false;
  bool is_transferring = false;
  bool has_accepted = false;

  STRIPECACHE_FIELDS(is_voter, is_transferring, has_accepted)
};

ConfigurationService::GroupProgress ConfigurationService::GetProgress(GroupIndex group) const {
  // A crash can come between the end of a transfer and the member's first vote.
  const bool is_voter = table_.IsVoter(group);
  return {is_voter, is_voter ? IsTransferring(group) : transfers_.contains(group),
          accepted_groups_.contains(group)};
}

void ConfigurationService::WriteSnapshot(ByteWriter& writer) const {
  writer.WriteFields(durable_.EncodeContents(), sealed_term_, controllers_, inherited_,
                     table_.HasMap() ? std::optional(table_.CopyMap()) : std::nullopt);
  for (GroupIndex group = 0; table_.HasGroup(group); ++group) {
    writer.WriteFields(GetProgress(group));
  }
}

void ConfigurationService::WriteCrashState(const CrashStateWriter& writer) const {
  durable_.WriteCrashState(writer);
  writer.WriteFields(sealed_term_, controllers_, inherited_, table_.GetParameters(),
                     table_.GetFeatureLevel(), static_cast<uint32_t>(table_.GetNodes().size()));
  for (const NodeInfo& node : table_.GetNodes()) writer.WriteFields(node);
  for (GroupIndex group = 0; table_.HasGroup(group); ++group) {
    writer.WriteFields(table_.ViewConfiguration(group), GetProgress(group));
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
  std::string durable_contents;
  std::optional<ClusterMap> map;
  if (!reader.ReadFields(durable_contents, sealed_term_, controllers_, inherited_, map) ||
      !durable_.RestoreContents(durable_contents).IsOk()) {
    return false;
  }
  if (!map) return true;
  table_.SetParameters(map->parameters);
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
  return true;
}

}  // namespace stripecache
