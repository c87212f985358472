#include "controller/node_table.h"

#include <spdlog/spdlog.h>

#include "common/text.h"

namespace stripecache {

const RegisteredNode* NodeTable::FindNode(IncarnationId incarnation) const {
  const auto index = indexes_.find(incarnation);
  return index == indexes_.end() ? nullptr : &nodes_[index->second];
}

RegisteredNode* NodeTable::FindMutableNode(IncarnationId incarnation) {
  return const_cast<RegisteredNode*>(FindNode(incarnation));
}

RegisteredNode& NodeTable::AddNode(const StoredNode& stored) {
  CHECK(indexes_.try_emplace(stored.info.member.incarnation, nodes_.size()).second);
  RegisteredNode& node = nodes_.emplace_back();
  node.info = stored.info;
  node.is_proven_dead = stored.is_proven_dead;
  node.drain.is_requested = stored.is_draining;
  node.is_joining = node.info.state == NodeState::kJoining;
  if (!node.IsReachable())
    node.failure.time_since_heartbeat = timeouts_.probe_delay + timeouts_.unreachable_timeout;
  if (node.IsDead()) node.failure.suspicion = timeouts_.dead_timeout;
  node.info.state = ComputeState(node);
  ++revision_;
  return node;
}

void NodeTable::RemoveNodes(absl::FunctionRef<bool(const RegisteredNode&)> should_remove) {
  if (std::erase_if(nodes_, should_remove) == 0) return;
  ++revision_;
  indexes_.clear();
  for (const RegisteredNode& node : nodes_)
    indexes_.emplace(node.GetIncarnation(), indexes_.size());
}

void NodeTable::MarkProvenDead(RegisteredNode& node) {
  SetStoredField(node.is_proven_dead, true);
  UpdateState(node);
}

NodeState NodeTable::ComputeState(const RegisteredNode& node) const {
  const Duration dead_timeout = node.failure.refusal_count == kDeadRefusalCount
                                    ? timeouts_.unreachable_timeout
                                    : timeouts_.dead_timeout;
  if (node.is_proven_dead ||
      (node.failure.suspicion >= dead_timeout && (node.failure.is_confirmed || node.IsDead()))) {
    return NodeState::kDead;
  }
  if (node.failure.time_since_heartbeat >= timeouts_.probe_delay + timeouts_.unreachable_timeout) {
    return NodeState::kUnreachable;
  }
  if (node.IsLeaving()) return NodeState::kDraining;
  return node.is_joining ? NodeState::kJoining : NodeState::kUp;
}

void NodeTable::UpdateState(RegisteredNode& node) const {
  const NodeState state = ComputeState(node);
  if (std::exchange(node.info.state, state) != state) {
    spdlog::info("node {} at {} is {}", QuoteText(node.info.node_id),
                 FormatAddress(node.info.member.address), GetNodeStateName(state));
  }
}

}  // namespace stripecache
