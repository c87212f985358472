// The requests by which nodes and controllers agree on membership (message types 80 to 111).
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "placement/cluster_map.h"
#include "placement/configuration_delta.h"
#include "protocol/capacity_messages.h"
#include "protocol/data_messages.h"
#include "protocol/health_messages.h"
#include "protocol/map_version.h"
#include "protocol/usage_messages.h"

namespace stripecache {

// The entries of the map that changed after the version that a node has.
struct MapUpdate {
  ClusterParameters parameters;
  std::vector<Address> controllers;
  // If false, each of `nodes` replaces the entry that has its node_id, or is added.
  bool has_all_nodes = false;
  std::vector<NodeInfo> nodes;
  ConfigurationList groups;

  STRIPECACHE_FIELDS(parameters, controllers, has_all_nodes, nodes, groups)
};

struct SelfReport {
  NodeInfo node;  // The state is not used.
  ClusterId cluster_id{};
  uint64_t promised_term = 0;
  MapVersion map_version;
  // The process is about to exit, and asks to be drained.
  bool is_stopping = false;
  uint8_t max_stripe_chunk_count = 0;                      // The largest k+m in its records.
  FeatureLevel max_feature_level = FeatureLevel::kLevel1;  // The highest that it implements.
  FeatureLevel feature_level = FeatureLevel::kLevel1;      // Of its map.
  std::vector<PeerDelay> peer_delays;
  // It has chunks from an earlier incarnation, in groups that do not yet name it.
  bool has_inherited_chunks = false;
  // A stopping node has the time to wait until others have drained.
  bool can_await_turn = false;
  // A stopping node asks not to be drained, because other nodes may lack the memory for its chunks.
  bool keeps_slots = false;
  MemoryReport memory;
  bool is_draining = false;  // From its last HeartbeatReply.
  // If has_inherited_chunks: the ended incarnations whose memory it has, at any address.
  std::vector<IncarnationId> predecessors;
  // Random if the process continues the incarnation after a crash, and otherwise 0.
  uint64_t crash_id = 0;
  bool has_relay = false;  // No direct heartbeat has succeeded since it was given a relay.
  bool has_suspended_groups = false;      // After a long outage, it awaits a confirmation.
  std::optional<uint64_t> access_digest;  // Of its AccessTable, once it has a map.
  // If cluster_id is set: the highest level of that cluster in its state file.
  FeatureLevel saved_feature_level = FeatureLevel::kLevel1;
  std::optional<UsageSample> usage;      // Only in a heartbeat, and if the cluster has namespaces.
  bool accepts_map_deltas = false;       // It implements ConfigurationDelta and MapForwarder.
  bool needs_direct_map_update = false;  // Its distributor has failed or lags.
  uint64_t repair_bytes_per_second = 0;
  Duration cluster_time{0};  // See ClusterClock. 0 if the node has none.

  STRIPECACHE_FIELDS(node, cluster_id, promised_term, map_version, is_stopping,
                     max_stripe_chunk_count, kAppended, max_feature_level, feature_level,
                     peer_delays, can_await_turn, has_inherited_chunks, kAppended, keeps_slots,
                     memory, is_draining, kAppended, predecessors, kAppended, crash_id, kAppended,
                     has_relay, kAppended, has_suspended_groups, kAppended, access_digest,
                     kAppended, saved_feature_level, kAppended, usage, kAppended,
                     accepts_map_deltas, needs_direct_map_update, repair_bytes_per_second,
                     kAppended, cluster_time)
};

struct HeartbeatReply {
  MapVersion map_version;
  std::optional<MapUpdate> map_update;
  // For a stopping node: no group names it any more, or the reason why it cannot be drained.
  bool is_drained = false;
  std::optional<std::string> drain_refusal;
  FeatureLevel feature_level = FeatureLevel::kLevel1;
  CapacityState capacity;
  bool is_draining = false;  // At an operator's request.
  // For a node with has_suspended_groups: the map is no evidence that its groups still exist.
  bool may_lack_reset = false;
  Duration wall_time{0};  // The controller's, since the Unix epoch.
  std::optional<ClusterUsage> usage;
  // Replaces `map_update`: the node that answers a GetForwardedUpdatesRequest.
  std::optional<Address> map_distributor;
  bool is_map_distributor = false;  // The receiver keeps `map_update` for such requests.
  Duration cluster_time{0};         // See ClusterClock. 0 from release 0.3.1, and without a map.

  STRIPECACHE_FIELDS(map_version, map_update, is_drained, drain_refusal, kAppended, feature_level,
                     kAppended, capacity, is_draining, kAppended, may_lack_reset, kAppended,
                     wall_time, kAppended, usage, kAppended, map_distributor, is_map_distributor,
                     kAppended, cluster_time)
};

// Node to controller. Fails with kNotReady if the controller is not the leader, with kNotMember if
// it leads another cluster, and with kConflict if a running node has the same node_id.
struct HeartbeatRequest {
  static constexpr uint16_t kType = 80;
  static constexpr Role kRole = Role::kNode;
  using Reply = HeartbeatReply;

  SelfReport report;

  STRIPECACHE_FIELDS(report)
};

// Controller to node: asks which incarnation is at an address now. Unlike a heartbeat, the reply
// cannot be older than the call, so the call's id serves as the nonce of a proof of death.
struct IdentifyRequest {
  static constexpr uint16_t kType = 81;
  static constexpr Role kRole = Role::kNode;
  using Reply = SelfReport;

  // The node that relays this request, or any node if the receiver's heartbeats do not arrive. The
  // receiver sends its heartbeats through it too.
  std::optional<Address> relay;

  STRIPECACHE_FIELDS(kAppended, relay)
};

// The receiver promises `term` for all its groups. If it has promised a higher term, it does
// nothing else and replies with that term.
struct TermHeader {
  ClusterId cluster_id{};
  IncarnationId receiver{};
  uint64_t term = 0;

  STRIPECACHE_FIELDS(cluster_id, receiver, term)
};

// A member's state in one epoch of a group.
struct GroupReport {
  GroupIndex group = 0;
  Epoch epoch;
  bool is_voter = false;
  // It votes, and has completed any state transfer that the epoch requires of it.
  bool has_merged = false;
  // It has accepted the members of `next` as the successors of `current`, in some term.
  bool has_accepted = false;

  STRIPECACHE_FIELDS(group, epoch, is_voter, has_merged, has_accepted)
};

struct ConfigureReply {
  uint64_t promised_term = 0;
  // A group of the request is in at most one of these.
  std::vector<GroupReport> reports;
  ConfigurationList newer;

  STRIPECACHE_FIELDS(promised_term, reports, newer)
};

// Controller to node: installs configurations, and collects the promise and the member's state.
struct ConfigureRequest {
  static constexpr uint16_t kType = 82;
  static constexpr Role kRole = Role::kNode;
  using Reply = ConfigureReply;

  TermHeader header;
  ConfigurationList groups;
  // The groups whose `next` the member must accept. Sorted.
  std::vector<GroupIndex> groups_to_accept;
  // Further groups. The reply omits a group for which the receiver has another, older base.
  std::vector<ConfigurationDelta> deltas;

  STRIPECACHE_FIELDS(header, groups, groups_to_accept, kAppended, deltas)
};

struct GroupEpoch {
  GroupIndex group = 0;
  Epoch epoch;

  STRIPECACHE_FIELDS(group, epoch)
  bool operator==(const GroupEpoch&) const = default;
};

// The empty generation that a node has accepted in `term` as a group's next configuration.
struct AcceptedReset {
  uint64_t term = 0;
  GroupConfiguration configuration;

  STRIPECACHE_SIZED_FIELDS(term, configuration)
};

struct SealReply {
  ConfigureReply groups;  // `newer` includes the configurations in the node's state file.
  // The remaining fields are from that file.
  FeatureLevel feature_level = FeatureLevel::kLevel1;
  std::vector<IncarnationId> incarnations;
  std::vector<AcceptedReset> accepted_resets;

  STRIPECACHE_FIELDS(groups, kAppended, feature_level, incarnations, accepted_resets)
};

// Controller to every node, if many members of `groups` are dead: asks for newer configurations.
// From then on the node takes no configuration of a lower term from a peer that could conflict with
// a reset. Its state transfers for `groups` need S new answers, so that dead members do not count.
struct SealRequest {
  static constexpr uint16_t kType = 83;
  static constexpr Role kRole = Role::kNode;
  using Reply = SealReply;

  TermHeader header;
  std::vector<GroupEpoch> groups;
  // The node accepts these and discards their groups' records, unless it knows a newer epoch.
  ConfigurationList resets;

  STRIPECACHE_FIELDS(header, groups, kAppended, resets)
};

// Node to node. The reply is present if the receiver has a newer epoch than `known`.
struct GetConfigurationRequest {
  static constexpr uint16_t kType = 84;
  static constexpr Role kRole = Role::kNode;
  using Reply = std::optional<GroupConfiguration>;

  ClusterId cluster_id{};
  GroupEpoch known;

  STRIPECACHE_FIELDS(cluster_id, known)
};

// A version of `key` that a write may still commit.
struct PendingCommit {
  std::string key;
  Version version;

  STRIPECACHE_FIELDS(key, version)
};

// An AccessHistory that does not depend on the clock of its node.
struct RelativeHistory {
  uint32_t age_ticks = 0;
  uint8_t read_count = 0;
  bool is_read = false;

  STRIPECACHE_FIELDS(age_ticks, read_count, is_read)
};

struct ReadStateReply {
  Version clock;
  Version fence;
  Version floor;
  std::vector<KeyedRecord> records;
  std::string last_key;     // The `start_after` of the next page. Empty in the last page.
  bool has_losses = false;  // The state continues with ReadLossesRequest.
  // Present in a joint epoch. Each higher epoch that the sender has had has the present members.
  std::optional<Epoch> epoch_before_proposal;
  bool has_witnesses = false;  // The state continues with ReadWitnessesRequest.
  // Only in the first page, because a commit turns an entry into a record.
  std::vector<PendingCommit> pending_commits;
  std::vector<RelativeHistory> histories;  // Parallel to `records`.

  STRIPECACHE_FIELDS(clock, fence, floor, records, last_key, kAppended, has_losses,
                     epoch_before_proposal, kAppended, has_witnesses, pending_commits, histories)
};

// Node to voter: reads one page of a group's state.
struct ReadStateRequest {
  static constexpr uint16_t kType = 85;
  static constexpr Role kRole = Role::kNode;
  using Reply = ReadStateReply;

  GroupHeader header;
  std::string start_after;

  STRIPECACHE_FIELDS(header, start_after)
};

// Node to controller: in this epoch, the group no longer needs the chunks of `sources`.
struct ReleaseSourcesNotice {
  static constexpr uint16_t kType = 86;
  static constexpr Role kRole = Role::kNode;
  using Reply = EmptyReply;

  GroupEpoch group;
  std::vector<IncarnationId> sources;

  STRIPECACHE_FIELDS(group, sources)
};

}  // namespace stripecache
