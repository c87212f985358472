// A node's view of the cluster map, and the admission of requests against it.
#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "placement/cluster_map.h"
#include "protocol/capacity_messages.h"
#include "protocol/data_messages.h"

namespace stripecache {

enum class GroupRole : uint8_t {
  kNone,
  kChunkSource,  // A former member that still serves its chunks.
  kJoining,      // A member that has not received the group's state.
  kVoter,
};

// ConfigurationService writes the table, and the other services read it. Pointers and references
// that it returns are valid until the current callback of the Environment ends.
class GroupTable {
 public:
  explicit GroupTable(const Member& self) : self_(self) {}

  // False until the first map arrives. Until then the node has no groups and the cluster id is 0.
  bool HasMap() const { return !groups_.empty(); }
  const ClusterParameters& GetParameters() const { return parameters_; }
  FeatureLevel GetFeatureLevel() const { return feature_level_; }
  MapStamp GetMapStamp() const { return map_stamp_; }
  // Sorted by node_id. The states lag the controller's by up to one heartbeat interval.
  const std::vector<NodeInfo>& GetNodes() const { return nodes_; }
  // Returns the entry of GetNodes that has `member`, or null.
  const NodeInfo* FindNode(const Member& member) const;
  // The groups in which the node is a voter, but admits no request. See ResumptionCheck.
  const absl::btree_set<GroupIndex>& GetSuspendedGroups() const { return suspended_groups_; }
  // From the last heartbeat reply. Any later change of a held group clears are_slots_permanent.
  const CapacityState& GetCapacityState() const { return capacity_; }
  // The groups in which the role is not kNone.
  const absl::btree_set<GroupIndex>& GetHeldGroups() const { return held_groups_; }
  // Requires HasMap. The result has no controllers.
  ClusterMap CopyMap() const;

  // These accept any `group`. The configuration is null if the role is kNone.
  bool HasGroup(GroupIndex group) const { return group < groups_.size(); }
  GroupRole GetRole(GroupIndex group) const;
  bool IsVoter(GroupIndex group) const { return GetRole(group) == GroupRole::kVoter; }
  bool CanVote(GroupIndex group) const {
    return IsVoter(group) && !suspended_groups_.contains(group);
  }
  const GroupConfiguration* GetConfiguration(GroupIndex group) const;

  // Fails with kNotMember for another cluster or incarnation, and with kNotReady without a map.
  Status ValidateReceiver(ClusterId cluster_id, IncarnationId receiver) const;

  // Fails with kInvalidArgument unless `key` is valid and hashes to `group`. Requires HasMap.
  Status ValidateKey(GroupIndex group, std::string_view key) const;

  // Succeeds if `header` names this incarnation and the current epoch, and the role is at least
  // `required_role`. Fails as GroupHeader describes, or with kInvalidArgument for an unknown group.
  Status AdmitRequest(const GroupHeader& header, GroupRole required_role = GroupRole::kVoter) const;

  // Like AdmitRequest for kChunkSource, but also admits an older epoch. The reply must then carry
  // the configuration. It may carry a record only if IsVoter.
  Status AdmitRead(const GroupHeader& header) const;

  // Answers a request that was not admitted. Attaches the configuration to kStaleEpoch.
  template <typename Request>
  void SendRejection(const Responder<Request>& responder, GroupIndex group,
                     const Status& status) const {
    responder.SendError(status, status.GetCode() == StatusCode::kStaleEpoch
                                    ? std::optional(CopyConfiguration(group))
                                    : std::nullopt);
  }

  // AdmitRequest, then SendRejection if that fails. Returns whether the request is admitted.
  template <typename Request>
  bool AdmitOrReject(const GroupHeader& header, const Responder<Request>& responder,
                     GroupRole required_role = GroupRole::kVoter) const {
    const Status status = AdmitRequest(header, required_role);
    if (!status.IsOk()) SendRejection(responder, header.group, status);
    return status.IsOk();
  }

  // `listener` runs after each change of the role in a group, or of a held group's epoch. The
  // object store is then already consistent with the new role. It must not change the table.
  void AddListener(std::function<void(GroupIndex)> listener);

  // The remaining methods are for ConfigurationService, and for tests that run without it.

  // Call once, before InstallConfiguration.
  void SetParameters(const ClusterParameters& parameters);
  void SetFeatureLevel(FeatureLevel level) { feature_level_ = level; }
  void SetMapRevision(MapRevision revision) { map_stamp_.revision = revision; }
  void SuspendGroups();
  void EndSuspension(GroupIndex group) { suspended_groups_.erase(group); }
  void SetCapacityState(CapacityState state) { capacity_ = std::move(state); }
  void SetNodes(std::vector<NodeInfo> nodes);
  // Adds `node`, or replaces the entry that has its node_id.
  void UpdateNode(NodeInfo node);
  // Replaces the group's configuration. A member is kVoter if `has_state`, and else kJoining.
  void InstallConfiguration(GroupConfiguration configuration, bool has_state = true);
  // These require group < group_count, and also cover groups that the node does not hold.
  const Epoch& GetEpoch(GroupIndex group) const { return groups_[group].configuration->epoch; }
  // Returns HashEpoch for a voter, without the cache miss of reading the configuration.
  uint64_t GetEpochHash(GroupIndex group) const { return groups_[group].epoch_hash; }
  GroupConfiguration CopyConfiguration(GroupIndex group) const;
  const GroupConfiguration& ViewConfiguration(GroupIndex group) const {
    return *groups_[group].configuration;
  }
  std::shared_ptr<const GroupConfiguration> ShareConfiguration(GroupIndex group) const {
    return groups_[group].configuration;
  }
  // `callback` runs when a request has a newer epoch than the table.
  void SetNewerEpochCallback(std::function<void(GroupIndex, const Epoch&)> callback);

 private:
  struct Group {
    GroupRole role = GroupRole::kNone;
    std::shared_ptr<const GroupConfiguration> configuration;
    uint64_t epoch_hash = 0;
  };

  const Member self_;
  ClusterParameters parameters_;
  FeatureLevel feature_level_ = FeatureLevel::kLevel1;
  std::vector<NodeInfo> nodes_;
  // Indexes of nodes_, sorted by incarnation. FindNode builds them after a change.
  mutable std::vector<std::pair<IncarnationId, uint32_t>> node_indexes_;
  CapacityState capacity_;
  MapStamp map_stamp_;
  std::vector<Group> groups_;
  absl::btree_set<GroupIndex> held_groups_;
  absl::btree_set<GroupIndex> suspended_groups_;
  std::vector<std::function<void(GroupIndex)>> listeners_;
  std::function<void(GroupIndex, const Epoch&)> on_newer_epoch_;
};

}  // namespace stripecache
