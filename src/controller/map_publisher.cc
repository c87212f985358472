#include "controller/map_publisher.h"

#include <absl/algorithm/container.h>

namespace stripecache {

MapPublisher::MapPublisher(ClusterMap map, uint64_t term)
    : map_(std::move(map)),
      version_{term, 1},
      node_revisions_(map_.nodes.size(), 1),
      group_revisions_(map_.groups.size(), 1) {}

uint64_t MapPublisher::GetGroupRevision() const { return *absl::c_max_element(group_revisions_); }

const std::string& MapPublisher::GetEncodedMap() {
  if (encoded_map_.empty()) encoded_map_ = EncodeClusterMap(map_);
  return encoded_map_;
}

std::optional<MapUpdate> MapPublisher::BuildUpdate(const MapVersion& known) const {
  if (known == version_) return std::nullopt;
  const uint64_t revision = known.term == version_.term ? known.revision : 0;
  MapUpdate update{map_.parameters, map_.controllers, node_removal_revision_ > revision};
  for (size_t index = 0; index < map_.nodes.size(); ++index) {
    if (update.has_all_nodes || node_revisions_[index] > revision) {
      update.nodes.push_back(map_.nodes[index]);
    }
  }
  for (const GroupConfiguration& configuration : map_.groups) {
    if (group_revisions_[configuration.group] > revision) {
      update.groups.configurations.push_back(configuration);
    }
  }
  return update;
}

uint64_t MapPublisher::StartRevision() {
  encoded_map_.clear();
  return ++version_.revision;
}

void MapPublisher::PublishNodes(std::vector<NodeInfo> nodes) {
  if (nodes == map_.nodes) return;
  const uint64_t revision = StartRevision();
  std::vector<uint64_t> revisions(nodes.size(), revision);
  size_t index = 0;
  for (size_t old_index = 0; old_index < map_.nodes.size(); ++old_index) {
    const NodeInfo& old_node = map_.nodes[old_index];
    while (index < nodes.size() && nodes[index].node_id < old_node.node_id) ++index;
    if (index == nodes.size() || nodes[index].node_id != old_node.node_id) {
      node_removal_revision_ = revision;
    } else if (nodes[index] == old_node) {
      revisions[index] = node_revisions_[old_index];
    }
  }
  map_.nodes = std::move(nodes);
  node_revisions_ = std::move(revisions);
}

void MapPublisher::PublishControllers(const std::vector<Address>& controllers) {
  if (std::exchange(map_.controllers, controllers) != controllers) StartRevision();
}

void MapPublisher::PublishConfiguration(const GroupConfiguration& configuration) {
  if (configuration.epoch == map_.groups[configuration.group].epoch) return;
  map_.groups[configuration.group] = configuration;
  group_revisions_[configuration.group] = StartRevision();
}

void MapPublisher::RaiseFeatureLevel(FeatureLevel level) {
  if (level <= map_.feature_level) return;
  map_.feature_level = level;
  StartRevision();
}

}  // namespace stripecache
