#include "client/cluster_view.h"

#include <algorithm>
#include <utility>

#include "placement/configuration.h"
#include "placement/key_placement.h"

namespace stripecache {
namespace {

bool HasListedMember(const GroupConfiguration& configuration, const std::vector<NodeInfo>& nodes) {
  const MemberList voters = GetVoters(configuration);
  return std::any_of(nodes.begin(), nodes.end(), [&](const NodeInfo& node) {
    return std::find(voters.begin(), voters.end(), node.member) != voters.end();
  });
}

}  // namespace

std::optional<ClusterParameters> ClusterView::GetParameters() const {
  const std::lock_guard lock(mutex_);
  return parameters_;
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
  const std::lock_guard lock(mutex_);
  std::vector<Address> sources;
  if (!controllers_.empty()) sources.push_back(controllers_[random % controllers_.size()]);
  if (!nodes_.empty()) sources.push_back(nodes_[random % nodes_.size()].member.address);
  return sources;
}

Status ClusterView::MergeMap(ClusterMap map) {
  const std::lock_guard lock(mutex_);
  if (parameters_ && *parameters_ != map.parameters) {
    return {StatusCode::kNotMember,
            "the address now belongs to another cluster; create a new client to use that cluster"};
  }
  parameters_ = map.parameters;
  controllers_ = std::move(map.controllers);
  nodes_ = std::move(map.nodes);
  groups_.resize(map.groups.size());
  for (GroupConfiguration& configuration : map.groups) {
    ConfigurationPointer& known = groups_[configuration.group];
    // After a restart of the whole cluster on an old controller store, a reset can have a lower
    // epoch than the one known here.
    if (!known || known->epoch < configuration.epoch ||
        (known->generation != configuration.generation && !HasListedMember(*known, nodes_))) {
      known = std::make_shared<GroupConfiguration>(std::move(configuration));
    }
  }
  return {};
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
