// A node's part in reconfiguration: it promises terms, and installs and accepts configurations.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "node/membership/committed_membership.h"
#include "node/membership/durable_state.h"
#include "node/membership/inherited_groups.h"
#include "node/membership/reset_losses.h"
#include "node/membership/state_transfer.h"
#include "node/node_context.h"
#include "protocol/map_change_index.h"

namespace stripecache {

// The only writer of the GroupTable. It also serves the table to clients and peers, and discards
// the records and chunks of groups that the node leaves.
class ConfigurationService {
 public:
  // The first fields of WriteSnapshot.
  struct SnapshotHeader {
    std::string durable_contents;
    uint64_t sealed_term = 0;
    std::vector<Address> controllers;
    InheritedGroups inherited;
    std::optional<ClusterMap> map;

    STRIPECACHE_FIELDS(durable_contents, sealed_term, controllers, inherited, map)
  };

  ConfigurationService(NodeContext& context, LeaseTable& leases);

  DurableState& GetDurableState() { return durable_; }
  const DurableState& GetDurableState() const { return durable_; }
  uint64_t GetPromisedTerm() const { return durable_.GetPromisedTerm(); }
  // Returns false if the node has promised a higher term.
  bool PromiseTerm(uint64_t term);

  // `update` has the changes from `base` to `version`. Fails with kNotMember if it is from another
  // cluster, or with kInvalidArgument.
  Status ApplyMapUpdate(MapUpdate update, const MapVersion& base = {},
                        const MapVersion& version = {});

  // Returns the whole map as the controller had it at the version of the last ApplyMapUpdate, so
  // without the unpublished configurations. Returns nothing until the process has had a whole map.
  std::optional<MapUpdate> BuildPublishedMap() const;

  const InheritedGroups& GetInheritedGroups() const { return inherited_; }
  // Call at most one of these, directly after construction.
  ResetLosses& GetResetLosses() { return reset_losses_; }
  InheritedGroups& GetInheritedGroups() { return inherited_; }
  void InheritGroups(ClusterId cluster_id) { inherited_ = {cluster_id, context_.store}; }
  [[nodiscard]] bool RestoreSnapshot(ByteReader& reader);

  void WriteSnapshot(ByteWriter& writer) const;
  // Null until the node has a map.
  const CommittedMembership* GetCommittedMembership() const { return committed_.GetValue().get(); }
  // See Node. The conversion yields what WriteSnapshot would have written, and
  // DurableState::ListIncarnations.
  void WriteCrashState(const CrashStateWriter& writer) const;
  [[nodiscard]] static bool ConvertCrashState(ByteReader& reader, ByteWriter& writer,
                                              std::vector<IncarnationId>& incarnations);

 private:
  struct Fetch {
    Handle timer;
    std::vector<Handle> calls;
  };

  Status ValidateTermHeader(const TermHeader& header) const;
  bool HasNewerEpoch(const GroupEpoch& known) const;
  // Also considers the configurations of earlier incarnations.
  std::optional<GroupConfiguration> FindNewerConfiguration(const GroupEpoch& known) const;
  GroupReport BuildReport(GroupIndex group) const;
  GroupProgress GetProgress(GroupIndex group) const;

  // These update committed_. Call one after each change, before a message can reveal it.
  void CommitAllState();
  void CommitNodes(CommittedMembership& committed) const;
  // With `is_discarding`, a successor does not vote, because the records may be incomplete.
  void CommitGroup(GroupIndex group, bool is_discarding = false);
  CommittedGroup CopyGroupState(GroupIndex group) const;

  // Returns the table's configuration if it has reached the epoch of `delta`.
  std::optional<GroupConfiguration> ResolveDelta(const ConfigurationDelta& delta) const;
  void HandleConfigure(ConfigureRequest request, const Responder<ConfigureRequest>& responder);
  void HandleSeal(const SealRequest& request, const Responder<SealRequest>& responder);
  void AcceptReset(AcceptedReset reset);
  void HandleGetConfiguration(const GetConfigurationRequest& request,
                              const Responder<GetConfigurationRequest>& responder) const;
  void HandleReadState(const ReadStateRequest& request,
                       const Responder<ReadStateRequest>& responder);
  void HandleGetMap(const GetEncodedMapRequest& request,
                    const Responder<GetEncodedMapRequest>& responder);

  // Does nothing unless `configuration` is newer than the table's.
  void InstallConfiguration(GroupConfiguration configuration);
  // Whether the node has been a member in every epoch from the table's to that of `configuration`.
  bool KeepsSlot(const GroupConfiguration& configuration) const;
  // Discards the state that `configuration` invalidates. Returns whether the node may vote in it.
  bool PrepareStore(const GroupConfiguration& configuration);
  bool IsTransferring(GroupIndex group) const;
  void StartTransfer(const GroupConfiguration& configuration, bool is_voter);
  void HandleTransferEnd(GroupIndex group);

  void ScheduleFetch(GroupIndex group, const Epoch& epoch);
  void FetchConfiguration(GroupIndex group);
  // Whether `configuration` could conflict with a reset that sealed_term_ decides.
  bool IsExcludedBySeal(const GroupConfiguration& configuration) const;
  void HandleFetchedConfiguration(Response<GetConfigurationRequest> response);

  NodeContext& context_;
  GroupTable& table_;
  LeaseTable& leases_;
  CrashSafeValue<std::unique_ptr<CommittedMembership>> committed_;
  DurableState durable_;
  InheritedGroups inherited_;
  ResetLosses reset_losses_{context_};
  uint64_t sealed_term_ = 0;
  absl::flat_hash_set<GroupIndex> accepted_groups_;
  // A complete transfer stays until the next epoch, which may resume it.
  std::map<GroupIndex, StateTransfer> transfers_;
  std::map<GroupIndex, Epoch> epochs_before_proposal_;  // For ReadStateReply.
  std::map<GroupIndex, Fetch> fetches_;
  std::vector<Address> controllers_;
  MapChangeIndex map_changes_;
  // By group: the configuration in the latest MapUpdate. Most are shared with the table.
  std::vector<std::shared_ptr<const GroupConfiguration>> published_configurations_;
  std::string encoded_map_;  // Empty if the table has changed since the last GetMapRequest.
};

}  // namespace stripecache
