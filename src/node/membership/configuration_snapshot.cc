// The methods that carry a node's membership across a reload.

#include "node/membership/configuration_service.h"
#include "node/membership/group_table.h"

namespace stripecache {
namespace {

struct GroupProgress {
  bool is_voter = false;
  bool is_transferring = false;
  bool has_accepted = false;

  STRIPECACHE_FIELDS(is_voter, is_transferring, has_accepted)
};

}  // namespace

void ConfigurationService::WriteSnapshot(ByteWriter& writer) const {
  writer.WriteFields(durable_.EncodeContents(), sealed_term_, controllers_, inherited_,
                     table_.HasMap() ? std::optional(table_.CopyMap()) : std::nullopt);
  for (GroupIndex group = 0; table_.HasGroup(group); ++group) {
    writer.WriteFields(GroupProgress{table_.IsVoter(group), IsTransferring(group),
                                     accepted_groups_.contains(group)});
  }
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
