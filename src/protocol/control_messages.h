// The requests that operators send to the controller (message types 64 to 79).
//
// A controller that is not the leader fails them with kNotReady: try the other addresses in
// ClusterMap::controllers.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/text.h"
#include "placement/cluster_map.h"
#include "protocol/health_messages.h"
#include "protocol/rpc.h"

namespace stripecache {

struct NodeStatus {
  NodeInfo node;
  uint32_t slot_count = 0;          // Groups in which the node is a member.
  uint32_t chunk_source_count = 0;  // Groups whose chunks it is handing over.

  STRIPECACHE_FIELDS(node, slot_count, chunk_source_count)
  // Whether the node can stop without any object losing a chunk.
  bool IsDrained() const { return slot_count == 0 && chunk_source_count == 0; }
};

struct ClusterStatus {
  // Until the cluster has formed, only `nodes` is meaningful.
  bool is_formed = false;
  std::vector<NodeStatus> nodes;  // The latest incarnation of each node, sorted by node_id.
  // Groups in which the controller has not confirmed a quorum of reachable members.
  uint32_t unavailable_group_count = 0;
  // Groups that have a change pending or in progress, or a chunk source.
  uint32_t changing_group_count = 0;
  // An estimate of the slots that have yet to move to balance the nodes.
  uint32_t pending_move_count = 0;
  // The most slots that one rack has in a group. Above m, losing that rack loses objects.
  uint8_t max_slots_per_rack = 0;
  // The nodes whose dead incarnations block a group, because their state files are missing.
  std::vector<std::string> node_ids_to_declare_dead;
  std::vector<NodeDiagnosis> diagnoses;
  // Why the nodes that an operator has drained cannot give up slots, or empty.
  std::string drain_refusal;
  std::string store_error;  // Of the leader's last use of its store, or empty.
  // The nodes that do not answer, while restarted ones do not vote for that reason.
  std::vector<std::string> node_ids_blocking_confirmation;

  STRIPECACHE_FIELDS(is_formed, nodes, unavailable_group_count, changing_group_count,
                     pending_move_count, max_slots_per_rack, kAppended, node_ids_to_declare_dead,
                     diagnoses, kAppended, drain_refusal, kAppended, store_error, kAppended,
                     node_ids_blocking_confirmation)
  bool IsServing() const { return is_formed && unavailable_group_count == 0; }
  bool IsRebalancing() const { return changing_group_count > 0 || pending_move_count > 0; }
};

struct GetClusterStatusRequest {
  static constexpr uint16_t kType = 64;
  static constexpr Role kRole = Role::kRead;
  using Reply = ClusterStatus;

  STRIPECACHE_FIELDS()
  static KeyAccess GetKeyAccess() { return {}; }
};

// Starts or cancels the drain of all of `node_ids`, or of none. Fails with kInvalidArgument for an
// unknown id, and with kRefused if too few nodes would remain.
struct DrainRequest {
  static constexpr uint16_t kType = 65;
  static constexpr Role kRole = Role::kAdmin;
  using Reply = EmptyReply;

  std::vector<std::string> node_ids;
  bool is_cancellation = false;

  STRIPECACHE_FIELDS(node_ids, is_cancellation)
  std::string DescribeAction() const {
    return (is_cancellation ? "the end of the drain of " : "a drain of ") + QuoteTexts(node_ids);
  }
};

// Asserts that the processes of `node_ids` are gone for good, which allows a group reset. Fails
// with kInvalidArgument for an unknown id, and with kRefused if one of them is reachable.
struct DeclareDeadRequest {
  static constexpr uint16_t kType = 66;
  static constexpr Role kRole = Role::kAdmin;
  using Reply = EmptyReply;

  std::vector<std::string> node_ids;

  STRIPECACHE_FIELDS(node_ids)
  std::string DescribeAction() const { return "`declare-dead` of " + QuoteTexts(node_ids); }
};

// Makes this controller process form a cluster once `node_count` nodes have registered. Fails with
// kInvalidArgument for impossible parameters, and with kRefused if it knows of a cluster.
struct FormClusterRequest {
  static constexpr uint16_t kType = 67;
  static constexpr Role kRole = Role::kAdmin;
  using Reply = EmptyReply;

  uint32_t node_count = 0;
  ClusterParameters parameters;  // The controller chooses cluster_id.
  // The controller replaces parameters.group_count with the result of ChooseGroupCount.
  bool has_default_group_count = false;

  STRIPECACHE_FIELDS(node_count, parameters, kAppended, has_default_group_count)
  std::string DescribeAction() const {
    return fmt::format("a new cluster of {} nodes", node_count);
  }
};

// Raises the cluster's feature level to at least `level`. Fails with kRefused if a node lacks it.
struct RaiseFeatureLevelRequest {
  static constexpr uint16_t kType = 68;
  static constexpr Role kRole = Role::kAdmin;
  using Reply = EmptyReply;

  FeatureLevel level = kMaxFeatureLevel;

  STRIPECACHE_FIELDS(level)
  std::string DescribeAction() const {
    return fmt::format("feature level {}", static_cast<int>(level));
  }
};

// Makes a cluster that was formed without zones place its stripes by zone. Fails with kRefused if
// the nodes' zones allow no such placement, or the feature level is below 4.
struct EnableZonesRequest {
  static constexpr uint16_t kType = 215;
  static constexpr Role kRole = Role::kAdmin;
  using Reply = EmptyReply;

  STRIPECACHE_FIELDS()
  static std::string DescribeAction() { return "`enable-zones`"; }
};

}  // namespace stripecache
