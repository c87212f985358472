#include "protocol/map_change_index.h"

#include <algorithm>

namespace stripecache {

void MapChangeIndex::StartVersion(const MapVersion& base, const MapVersion& version) {
  if (base.term != version.term) {
    oldest_revision_ = version.revision;
  } else if (base != version_) {
    oldest_revision_ = base.revision;
  }
  version_ = version;
}

void MapChangeIndex::RecordAllNodes() {
  all_nodes_revision_ = version_.revision;
  node_revisions_.clear();
}

void MapChangeIndex::SetGroupRevision(GroupIndex group, uint64_t revision) {
  if (group >= group_revisions_.size()) group_revisions_.resize(group + 1);
  group_revisions_[group] = revision;
}

bool MapChangeIndex::CoversVersion(const MapVersion& known) const {
  return known.term != 0 && known.term == version_.term && known.revision >= oldest_revision_;
}

bool MapChangeIndex::HasGroupChanged(GroupIndex group, uint64_t revision) const {
  return group < group_revisions_.size() && group_revisions_[group] > revision;
}

size_t MapChangeIndex::CountChangedGroups(uint64_t revision) const {
  return std::ranges::count_if(group_revisions_, [&](uint64_t other) { return other > revision; });
}

std::optional<size_t> MapChangeIndex::CountChanges(const MapVersion& known) const {
  if (!CoversVersion(known)) return std::nullopt;
  if (all_nodes_revision_ > known.revision) return SIZE_MAX;
  return CountChangedGroups(known.revision) +
         std::ranges::count_if(node_revisions_,
                               [&](const auto& entry) { return entry.second > known.revision; });
}

MapUpdate MapChangeIndex::BuildUpdate(const MapVersion& known, const MapContents& map) const {
  const bool is_whole = !CoversVersion(known);
  MapUpdate update{map.parameters, map.controllers,
                   is_whole || all_nodes_revision_ > known.revision};
  if (update.has_all_nodes) {
    update.nodes = map.nodes;
  } else {
    for (const auto& [node_id, revision] : node_revisions_) {
      if (revision <= known.revision) continue;
      const auto node = std::ranges::lower_bound(map.nodes, node_id, {}, &NodeInfo::node_id);
      if (node != map.nodes.end()) update.nodes.push_back(*node);
    }
  }
  for (GroupIndex group = 0; group < map.parameters.group_count; ++group) {
    if (is_whole || HasGroupChanged(group, known.revision))
      update.groups.configurations.push_back(map.get_configuration(group));
  }
  return update;
}

std::optional<GetEncodedMapRequest::Reply> MapChangeIndex::BuildReply(
    const GetEncodedMapRequest& request, const MapContents& map) const {
  // Encoding a larger update for each of many clients would delay the gets that a node serves.
  constexpr size_t kMaxGroupCountInReply = 512;
  const uint64_t revision = request.known.revision;
  if (request.is_cluster_id_only || !CoversVersion(request.known) ||
      CountChangedGroups(revision) + request.required_groups.size() > kMaxGroupCountInReply) {
    return std::nullopt;
  }
  MapUpdate update = BuildUpdate(request.known, map);
  for (const GroupIndex group : request.required_groups) {
    if (group < map.parameters.group_count && !HasGroupChanged(group, revision))
      update.groups.configurations.push_back(map.get_configuration(group));
  }
  return {{"", version_, std::move(update), map.feature_level}};
}

}  // namespace stripecache
