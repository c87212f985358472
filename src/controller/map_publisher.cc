#include "controller/map_publisher.h"

#include <algorithm>
#include <utility>

namespace stripecache {
namespace {

// The result refers to `map`.
MapContents ViewContents(const ClusterMap& map) {
  return {map.parameters, map.controllers, map.nodes,
          map.feature_level, [&map](GroupIndex group) -> auto& {return map.groups[group];
}
};  // namespace
}  // namespace stripecache

}  // namespace

MapPublisher::MapPublisher(ClusterMap map, uint64_t term) : map_(std::move(map)) {
  changes_.StartVersion({}, {term, 1});
}

MapUpdate MapPublisher::BuildUpdate(const MapVersion& known) const {
  return changes_.BuildUpdate(known, ViewContents(map_));
}

GetEncodedMapRequest::Reply MapPublisher::BuildReply(const GetEncodedMapRequest& request) {
  if (auto reply = changes_.BuildReply(request, ViewContents(map_))) return *std::move(reply);
  if (encoded_map_.empty()) encoded_map_ = EncodeClusterMap(map_);
  return request.MakeReply(encoded_map_, GetVersion());
}

void MapPublisher::StartRevision() {
  encoded_map_.clear();
  const MapVersion base = GetVersion();
  changes_.StartVersion(base, {base.term, base.revision + 1});
}

void MapPublisher::PublishNodes(std::vector<NodeInfo> nodes) {
  if (nodes == map_.nodes) return;
  StartRevision();
  size_t retained_count = 0;
  for (const NodeInfo& node : nodes) {
    const auto old_node =
        std::ranges::lower_bound(map_.nodes, node.node_id, {}, &NodeInfo::node_id);
    const bool is_retained = old_node != map_.nodes.end() && old_node->node_id == node.node_id;
    retained_count += is_retained;
    if (!is_retained || *old_node != node) changes_.RecordNode(node.node_id);
  }
  if (retained_count < map_.nodes.size()) changes_.RecordAllNodes();
  map_.nodes = std::move(nodes);
}

void MapPublisher::PublishControllers(const std::vector<Address>& controllers) {
  if (std::exchange(map_.controllers, controllers) != controllers) StartRevision();
}

void MapPublisher::PublishConfiguration(const GroupConfiguration& configuration) {
  if (configuration.epoch == map_.groups[configuration.group].epoch) return;
  map_.groups[configuration.group] = configuration;
  StartRevision();
  changes_.RecordGroup(configuration.group);
  group_revision_ = GetVersion().revision;
}

void MapPublisher::RaiseFeatureLevel(FeatureLevel level) {
  if (level <= map_.feature_level) return;
  map_.feature_level = level;
  StartRevision();
}

}  // namespace stripecache
