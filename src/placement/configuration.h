// The rules for member sets and configurations that nodes and controllers share.
#pragma once

#include <absl/functional/function_ref.h>

#include "placement/cluster_map.h"

namespace stripecache {

// Fails with kInvalidArgument and names the parameter that is out of range.
Status ValidateClusterParameters(const ClusterParameters& parameters);

// Returns whether each member set has at most kMaxSlotCount distinct members and N/2 < Q <= N,
// and the epoch can be incremented without overflow.
bool IsValidConfiguration(const GroupConfiguration& configuration);

// Adds `node` to `nodes`, which are sorted by node_id, or replaces the entry that has its node_id.
void UpdateNode(std::vector<NodeInfo>& nodes, NodeInfo node);

// Returns the default group count of a new cluster whose smallest node has `node_memory_bytes`.
uint32_t ChooseGroupCount(uint64_t node_memory_bytes);

// Returns the lowest N, 2m+1.
size_t GetMinSlotCount(const ClusterParameters& parameters);

// Returns Q for N = `slot_count`, which must be at least GetMinSlotCount.
uint8_t ChooseQuorumSize(size_t slot_count, const ClusterParameters& parameters);

// Returns S = N-Q+1, the size of a set that intersects every quorum.
size_t GetIntersectionSize(const MemberSet& members);

// Each returns null if `incarnation` has no slot.
const Slot* FindSlot(const MemberSet& members, IncarnationId incarnation);
const Slot* FindSlot(const GroupConfiguration& configuration, IncarnationId incarnation);

size_t CountMembers(const MemberSet& members, absl::FunctionRef<bool(IncarnationId)> is_counted);

std::vector<Member> ListMembers(const MemberSet& members);

// Returns whether the slot dates from the formation or a reset, when the group's state was empty.
inline bool IsFoundingSlot(const Slot& slot) { return slot.join_epoch.attempt == 0; }

// Returns whether the members that are in both sets of a joint configuration must merge the state.
// At most N-Q voters lack a saved record, and a new member merges before it votes, so a quorum of
// `next` has every saved record without this unless its N-Q is lower.
bool MustRetainedMembersMerge(const GroupConfiguration& configuration);

}  // namespace stripecache
