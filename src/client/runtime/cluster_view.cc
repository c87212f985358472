#include "client/runtime/cluster_view.h"

#include <algorithm>
#include <utility>

#include "placement/configuration.h"
#include "protocol/seed_survey.h"

namespace stripecache {

std::optional<ClusterParameters> ClusterView::GetParameters() const { return parameters_; }

FeatureLevel ClusterView::GetFeatureLevel() const { return feature_level_; }

ConfigurationPointer ClusterView::GetConfiguration(GroupIndex group) const {
  return groups_[group];
}

std::string ClusterView::GetNodeId(const Member& member) const {
  for (const NodeInfo& node : nodes_) {
    if (node.member == member) return node.node_id;
  }
  return FormatAddress(member.address);
}

std::vector<Address> ClusterView::SampleMapSources(uint64_t random) const {
  constexpr size_t kNodeCount = 4;
  std::vector<Address> sources = controllers_;
  for (size_t index = 0; index < std::min(kNodeCount, nodes_.size()); ++index) {
    sources.push_back(nodes_[(random + index) % nodes_.size()].member.address);
  }
  return sources;
}

Result<bool> ClusterView::MergeMap(ClusterMap map,
                                   const std::map<GroupIndex, Epoch>& failing_epochs) {
  if (parameters_ && *parameters_ != map.parameters) {
    return MakeError(
        StatusCode::kNotMember, "the address belongs to another cluster, {} and not {}",
        FormatClusterId(map.parameters.cluster_id), FormatClusterId(parameters_->cluster_id));
  }
  return AdoptMap(std::move(map), failing_epochs);
}

bool ClusterView::AdoptMap(ClusterMap map, const std::map<GroupIndex, Epoch>& failing_epochs) {
  const bool is_new_cluster = std::exchange(parameters_, map.parameters) != map.parameters;
  feature_level_ = is_new_cluster ? map.feature_level : std::max(feature_level_, map.feature_level);
  controllers_ = std::move(map.controllers);
  nodes_ = std::move(map.nodes);
  // The groups beyond the new cluster's have no part in its sum.
  if (is_new_cluster) generation_sum_ = 0;
  for (size_t group = 0; is_new_cluster && group < std::min(groups_.size(), map.groups.size());
       ++group)
    generation_sum_ += groups_[group]->generation;
  groups_.resize(std::max(groups_.size(), map.groups.size()));
  bool has_changed = false;
  for (GroupConfiguration& configuration : map.groups) {
    ConfigurationPointer& known = groups_[configuration.group];
    const auto failing = failing_epochs.find(configuration.group);
    if (is_new_cluster || known->epoch < configuration.epoch ||
        (failing != failing_epochs.end() && failing->second == known->epoch &&
         *known != configuration)) {
      ReplaceConfiguration(known, std::make_shared<GroupConfiguration>(std::move(configuration)));
      has_changed = true;
    }
  }
  return has_changed;
}

ConfigurationPointer ClusterView::MergeConfiguration(GroupConfiguration configuration) {
  if (!IsValidConfiguration(configuration) || configuration.group >= groups_.size()) return nullptr;
  ConfigurationPointer& known = groups_[configuration.group];
  if (known->epoch == configuration.epoch) return known;
  auto shared = std::make_shared<GroupConfiguration>(std::move(configuration));
  if (known->epoch < shared->epoch) ReplaceConfiguration(known, shared);
  return shared;
}

void ClusterView::ReplaceConfiguration(ConfigurationPointer& known,
                                       ConfigurationPointer configuration) {
  if (known) generation_sum_ -= known->generation;
  generation_sum_ += configuration->generation;
  known = std::move(configuration);
}

}  // namespace stripecache
