#include "node/eviction/memory_shortage.h"

#include <absl/algorithm/container.h>

namespace stripecache {

NodeState GetNodeState(const GroupTable& groups, const Member& member) {
  const NodeInfo* node = groups.FindNode(member);
  return node == nullptr ? NodeState::kDead : node->state;
}

bool IsNodeRemoved(const GroupTable& groups, const Member& node) {
  return absl::c_linear_search(groups.GetCapacityState().removed_nodes, node.incarnation);
}

bool MayNodeReturn(const GroupTable& groups, const Member& node) {
  if (IsNodeRemoved(groups, node)) return false;
  return groups.FindNode(node) != nullptr ||
         absl::c_any_of(groups.GetNodes(), [&](const NodeInfo& listed) {
           return listed.member.address == node.address;
         });
}

bool IsNodeQuarantined(const GroupTable& groups, const Member& node) {
  return absl::c_linear_search(groups.GetCapacityState().quarantined_nodes, node.incarnation);
}

bool IsReleasingMemory(const GroupTable& groups, const ObjectStore& store) {
  uint64_t unreferenced_bytes = 0;
  for (const auto& [group, contents] : store.GetGroups()) {
    const GroupConfiguration* configuration = groups.GetConfiguration(group);
    if (configuration != nullptr && configuration->next) return true;
    unreferenced_bytes += contents->GetSummary().unreferenced_chunk_bytes;
  }
  const StoreTotals& totals = store.GetTotals();
  return unreferenced_bytes > totals.pending_chunk_bytes + totals.superseded_chunk_bytes;
}

}  // namespace stripecache
