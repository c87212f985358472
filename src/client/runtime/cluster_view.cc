#include "client/runtime/cluster_view.h"

#include <algorithm>
#include <utility>

#include "placement/configuration.h"
#include "protocol/membership_messages.h"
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

Status ClusterView::ValidateParameters(const ClusterParameters& parameters) const {
  if (!parameters_ || *parameters_ == parameters) return {};
  return MakeError(StatusCode::kNotMember, "the address belongs to another cluster, {} and not {}",
                   FormatClusterId(parameters.cluster_id),
                   FormatClusterId(parameters_->cluster_id));
}

Result<bool> ClusterView::MergeMap(ClusterMap map,
                                   const std::map<GroupIndex, Epoch>& failing_epochs) {
  RETURN_IF_ERROR(ValidateParameters(map.parameters));
  return AdoptMap(std::move(map), failing_epochs);
}

Result<bool> ClusterView::MergeUpdate(MapUpdate update, FeatureLevel feature_level,
                                      const std::map<GroupIndex, Epoch>& failing_epochs) {
  if (!parameters_) return Status(StatusCode::kCorrupt, "a first map has only changes");
  RETURN_IF_ERROR(ValidateParameters(update.parameters));
  std::vector<GroupConfiguration>& groups = update.groups.configurations;
  std::erase_if(groups, [&](const auto& entry) { return entry.group >= parameters_->group_count; });
  if (!update.has_all_nodes) {
    for (NodeInfo& node : update.nodes) UpdateNode(nodes_, std::move(node));
    update.nodes = std::move(nodes_);
  }
  return AdoptMap({.parameters = update.parameters,
                   .controllers = std::move(update.controllers),
                   .nodes = std::move(update.nodes),
                   .groups = std::move(groups),
                   .feature_level = feature_level},
                  failing_epochs);
}

void ClusterView::RecordVersion(const MapVersion& known, const MapVersion& version) {
  // An older server may have replaced newer entries, also through a concurrent request.
  version_ = version_ == known ? version : std::min(version_, version);
}

bool ClusterView::AdoptMap(ClusterMap map, const std::map<GroupIndex, Epoch>& failing_epochs) {
  const bool is_new_cluster = std::exchange(parameters_, map.parameters) != map.parameters;
  if (is_new_cluster) version_ = {};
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
