#include "client/runtime/cluster_view.h"

#include <algorithm>
#include <utility>

#include "placement/configuration.h"

namespace stripecache {

std::optional<ClusterParameters> ClusterView::GetParameters() const {
  const std::lock_guard lock(mutex_);
  return parameters_;
}

FeatureLevel ClusterView::GetFeatureLevel() const {
  const std::lock_guard lock(mutex_);
  return feature_level_;
}

ConfigurationPointer ClusterView::GetConfiguration(GroupIndex group) const {
  const std::lock_guard lock(mutex_);
  return groups_[group];
}

std::string ClusterView::GetNodeId(const Member& member) const {
  const std::lock_guard lock(mutex_);
  for (const NodeInfo& node : nodes_) {
    if (node.member == member) return node.node_id;
  }
  return FormatAddress(member.address);
}

std::vector<Address> ClusterView::SampleMapSources(uint64_t random) const {
  constexpr size_t kNodeCount = 4;
  const std::lock_guard lock(mutex_);
  std::vector<Address> sources = controllers_;
  for (size_t index = 0; index < std::min(kNodeCount, nodes_.size()); ++index) {
    sources.push_back(nodes_[(random + index) % nodes_.size()].member.address);
  }
  return sources;
}

Status ClusterView::MergeMap(ClusterMap map, std::optional<GroupIndex> failing_group) {
  const std::lock_guard lock(mutex_);
  if (parameters_ && *parameters_ != map.parameters) {
    return {StatusCode::kNotMember, "the address belongs to another cluster"};
  }
  AdoptMap(std::move(map), failing_group);
  return {};
}

void ClusterView::ReplaceCluster(ClusterId previous_cluster_id, ClusterMap map) {
  const std::lock_guard lock(mutex_);
  if (parameters_ && parameters_->cluster_id == previous_cluster_id) {
    AdoptMap(std::move(map), std::nullopt);
  }
}

void ClusterView::AdoptMap(ClusterMap map, std::optional<GroupIndex> failing_group) {
  const bool is_new_cluster = std::exchange(parameters_, map.parameters) != map.parameters;
  feature_level_ = is_new_cluster ? map.feature_level : std::max(feature_level_, map.feature_level);
  controllers_ = std::move(map.controllers);
  nodes_ = std::move(map.nodes);
  groups_.resize(std::max(groups_.size(), map.groups.size()));
  for (GroupConfiguration& configuration : map.groups) {
    ConfigurationPointer& known = groups_[configuration.group];
    if (is_new_cluster || known->epoch < configuration.epoch ||
        (configuration.group == failing_group && *known != configuration)) {
      known = std::make_shared<GroupConfiguration>(std::move(configuration));
    }
  }
}

ConfigurationPointer ClusterView::MergeConfiguration(GroupConfiguration configuration) {
  const std::lock_guard lock(mutex_);
  if (!IsValidConfiguration(configuration) || configuration.group >= groups_.size()) return nullptr;
  ConfigurationPointer& known = groups_[configuration.group];
  if (known->epoch == configuration.epoch) return known;
  auto shared = std::make_shared<GroupConfiguration>(std::move(configuration));
  if (known->epoch < shared->epoch) known = shared;
  return shared;
}

}  // namespace stripecache
