#include "node/membership/group_table.h"

#include <absl/algorithm/container.h>

#include "placement/configuration.h"
#include "placement/key_placement.h"
#include "protocol/listing_messages.h"

namespace stripecache {

ClusterMap GroupTable::CopyMap() const {
  ClusterMap map{.parameters = parameters_, .nodes = nodes_, .feature_level = feature_level_};
  map.groups.reserve(groups_.size());
  for (GroupIndex group = 0; group < groups_.size(); ++group) {
    map.groups.push_back(CopyConfiguration(group));
  }
  return map;
}

GroupRole GroupTable::GetRole(GroupIndex group) const {
  return HasGroup(group) ? groups_[group].role : GroupRole::kNone;
}

const GroupConfiguration* GroupTable::GetConfiguration(GroupIndex group) const {
  return GetRole(group) == GroupRole::kNone ? nullptr : groups_[group].configuration.get();
}

Status GroupTable::ValidateReceiver(ClusterId cluster_id, IncarnationId receiver) const {
  if (receiver != self_.incarnation) {
    return {StatusCode::kNotMember, "the request is for another incarnation of this node"};
  }
  if (!HasMap()) return {StatusCode::kNotReady, "the node has not received the cluster map"};
  if (cluster_id != parameters_.cluster_id) {
    return {StatusCode::kNotMember, "the request is for another cluster"};
  }
  return {};
}

Status GroupTable::ValidateKey(GroupIndex group, std::string_view key) const {
  RETURN_IF_ERROR(stripecache::ValidateKey(key));
  if (const GroupIndex expected = GetGroupIndex(key, parameters_.group_count); group != expected) {
    return MakeError(StatusCode::kInvalidArgument, "the key belongs to group {}, not to group {}",
                     expected, group);
  }
  return {};
}

Status GroupTable::AdmitRequest(const GroupHeader& header, GroupRole required_role) const {
  RETURN_IF_ERROR(ValidateReceiver(header.cluster_id, header.receiver));
  if (!HasGroup(header.group)) {
    return MakeError(StatusCode::kInvalidArgument, "group {} is out of range for group_count {}",
                     header.group, groups_.size());
  }
  if (header.epoch < GetEpoch(header.group)) {
    return MakeError(StatusCode::kStaleEpoch, "group {} has a newer epoch", header.group);
  }
  if (header.epoch > GetEpoch(header.group)) {
    if (on_newer_epoch_) on_newer_epoch_(header.group, header.epoch);
    return MakeError(StatusCode::kNotReady, "the node has an older epoch of group {}",
                     header.group);
  }
  if (suspended_groups_.contains(header.group)) {
    return MakeError(StatusCode::kNotReady,
                     "after a long outage, the node waits for a controller to confirm group {}",
                     header.group);
  }
  if (GetRole(header.group) < required_role) {
    return MakeError(StatusCode::kNotReady, "the node does not have the state of group {}",
                     header.group);
  }
  return {};
}

Status GroupTable::AdmitRead(const GroupHeader& header) const {
  GroupHeader raised = header;
  if (GetRole(header.group) != GroupRole::kNone) {
    raised.epoch = std::max(header.epoch, GetEpoch(header.group));
  }
  return AdmitRequest(raised, GroupRole::kChunkSource);
}

void GroupTable::AddListener(std::function<void(GroupIndex)> listener) {
  listeners_.push_back(std::move(listener));
}

void GroupTable::SetParameters(const ClusterParameters& parameters) {
  CHECK(!HasMap());
  parameters_ = parameters;
  groups_.resize(parameters.group_count, {.configuration = std::make_shared<GroupConfiguration>()});
}

void GroupTable::SuspendGroups() {
  for (const GroupIndex group : held_groups_) {
    if (IsVoter(group)) suspended_groups_.insert(group);
  }
}

const NodeInfo* GroupTable::FindNode(const Member& member) const {
  if (node_indexes_.empty()) {
    node_indexes_.reserve(nodes_.size());
    for (const NodeInfo& node : nodes_)
      node_indexes_.emplace_back(node.member.incarnation, node_indexes_.size());
    std::ranges::sort(node_indexes_);
  }
  auto entry = std::ranges::lower_bound(node_indexes_, std::pair(member.incarnation, uint32_t{0}));
  for (; entry != node_indexes_.end() && entry->first == member.incarnation; ++entry) {
    if (nodes_[entry->second].member == member) return &nodes_[entry->second];
  }
  return nullptr;
}

void GroupTable::SetNodes(std::vector<NodeInfo> nodes) {
  nodes_ = std::move(nodes);
  node_indexes_.clear();
}

void GroupTable::UpdateNode(NodeInfo node) {
  stripecache::UpdateNode(nodes_, std::move(node));
  node_indexes_.clear();
}

void GroupTable::InstallConfiguration(GroupConfiguration configuration, bool has_state) {
  const GroupIndex index = configuration.group;
  CHECK(index < groups_.size(), "group {}, group_count {}", index, groups_.size());
  GroupRole role = GroupRole::kNone;
  if (absl::c_linear_search(GetVoters(configuration), self_)) {
    role = has_state ? GroupRole::kVoter : GroupRole::kJoining;
  } else if (absl::c_linear_search(configuration.chunk_sources, self_)) {
    role = GroupRole::kChunkSource;
  }
  map_stamp_.generation_sum += configuration.generation;
  map_stamp_.generation_sum -= ViewConfiguration(index).generation;
  const uint64_t epoch_hash = HashEpoch(index, configuration.epoch);
  groups_[index] = {role, std::make_shared<GroupConfiguration>(std::move(configuration)),
                    epoch_hash};
  if (role != GroupRole::kVoter) EndSuspension(index);
  if (role != GroupRole::kNone) {
    held_groups_.insert(index);
  } else if (held_groups_.erase(index) == 0) {
    return;
  }
  capacity_.are_slots_permanent = false;
  for (const auto& listener : listeners_) listener(index);
}

GroupConfiguration GroupTable::CopyConfiguration(GroupIndex group) const {
  return *groups_[group].configuration;
}

void GroupTable::SetNewerEpochCallback(std::function<void(GroupIndex, const Epoch&)> callback) {
  on_newer_epoch_ = std::move(callback);
}

}  // namespace stripecache
