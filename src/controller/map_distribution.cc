#include "controller/map_distribution.h"

#include <algorithm>
#include <span>

namespace stripecache {
namespace {

// Returns the first usable node of the block of `nodes` that has `node_id`, if there is one. The
// choice is stable, so forwarding adds one connection to each node.
const NodeInfo* FindDistributor(std::span<const NodeInfo> nodes, const std::string& node_id,
                                const NodeRegistry& registry, size_t block_size) {
  if (nodes.size() <= block_size) return nullptr;
  const size_t index =
      std::ranges::lower_bound(nodes, node_id, {}, &NodeInfo::node_id) - nodes.begin();
  const auto block = nodes.subspan(index - index % block_size);
  for (const NodeInfo& node : block.first(std::min(block.size(), block_size))) {
    const RegisteredNode* registered = registry.FindNode(node.member.incarnation);
    if (node.state <= NodeState::kJoining && registered != nullptr && !registered->relay &&
        registered->last_report.accepts_map_deltas) {
      return &node;
    }
  }
  return nullptr;
}

// Returns a node that has the map of `term`, or null. Each new node gets another one, because
// encoding a whole map delays gets for milliseconds.
const NodeInfo* FindFirstMapSource(const SelfReport& report, uint64_t term,
                                   const NodeRegistry& registry) {
  std::vector<const NodeInfo*> sources;
  for (const RegisteredNode& node : registry.GetNodes()) {
    if (node.info.state <= NodeState::kJoining && !node.relay &&
        node.last_report.accepts_map_deltas && node.last_report.map_version.term == term) {
      sources.push_back(&node.info);
    }
  }
  if (sources.empty()) return nullptr;
  return sources[static_cast<uint64_t>(report.node.member.incarnation) % sources.size()];
}

}  // namespace

HeartbeatReply BuildMapReply(const SelfReport& report, const MapPublisher& publisher,
                             const NodeRegistry& registry, const ControllerOptions& options) {
  const ClusterMap& map = publisher.GetMap();
  HeartbeatReply reply{.map_version = publisher.GetVersion(), .feature_level = map.feature_level};
  if (report.map_version == reply.map_version) return reply;
  const NodeInfo* distributor =
      FindDistributor(map.nodes, report.node.node_id, registry, options.map_block_size);
  reply.is_map_distributor = distributor != nullptr && distributor->member == report.node.member;
  // A stopping or resuming node acts on the map that belongs to its reply.
  const bool can_follow = report.accepts_map_deltas && !report.needs_direct_map_update &&
                          !report.is_stopping && !report.has_suspended_groups &&
                          !reply.is_map_distributor;
  // A node with inherited chunks needs the latest map, to tell which of them it may drop.
  if (report.cluster_id == ClusterId{} && !report.has_inherited_chunks &&
      map.nodes.size() > options.map_block_size) {
    distributor = FindFirstMapSource(report, reply.map_version.term, registry);
  } else if (report.feature_level != map.feature_level ||
             publisher.CountChanges(report.map_version) <= options.max_direct_map_change_count) {
    distributor = nullptr;
  }
  if (distributor != nullptr && can_follow) {
    reply.map_distributor = distributor->member.address;
  } else {
    reply.map_update = publisher.BuildUpdate(report.map_version);
  }
  return reply;
}

}  // namespace stripecache
