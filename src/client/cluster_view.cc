#include "client/cluster_view.h"

#include <utility>

namespace stripecache {
namespace {

bool IsValid(const MemberSet& members) {
  return members.slots.size() <= kMaxSlotCount && members.quorum_size > members.slots.size() / 2 &&
         members.quorum_size <= members.slots.size();
}

bool IsValid(const GroupConfiguration& configuration) {
  return IsValid(configuration.current) && (!configuration.next || IsValid(*configuration.next));
}

bool IsValid(const ClusterMap& map) {
  for (size_t group = 0; group < map.groups.size(); ++group) {
    if (map.groups[group].group != group || !IsValid(map.groups[group])) return false;
  }
  return !map.groups.empty() && map.groups.size() == map.parameters.group_count;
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
  if (!IsValid(map)) return {StatusCode::kCorrupt, "the cluster map is malformed"};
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
    if (!known || known->epoch < configuration.epoch) {
      known = std::make_shared<GroupConfiguration>(std::move(configuration));
    }
  }
  return {};
}

ConfigurationPointer ClusterView::MergeConfiguration(GroupConfiguration configuration) {
  const std::lock_guard lock(mutex_);
  if (!IsValid(configuration) || configuration.group >= groups_.size()) return nullptr;
  ConfigurationPointer& known = groups_[configuration.group];
  if (known->epoch == configuration.epoch) return known;
  auto shared = std::make_shared<GroupConfiguration>(std::move(configuration));
  if (known->epoch < shared->epoch) known = shared;
  return shared;
}

}  // namespace stripecache
