// The states of nodes and groups that decide which memory repair and eviction may take.
#pragma once

#include "node/membership/group_table.h"
#include "node/store/object_store.h"

namespace stripecache {

// Returns kDead if the map no longer lists `member`.
NodeState GetNodeState(const GroupTable& groups, const Member& member);

// Whether the controller lists `node` in CapacityState::removed_nodes.
bool IsNodeRemoved(const GroupTable& groups, const Member& node);
// False for a removed node, and for one whose id runs at another address. The memory of the latter
// is still in the cluster, so repair must neither wait for it nor evict for it.
bool MayNodeReturn(const GroupTable& groups, const Member& node);
bool IsNodeQuarantined(const GroupTable& groups, const Member& node);

// Whether the node has chunks that a release or a checkpoint will free: those of the groups that it
// has left or is leaving, and of objects that were removed while it was absent.
bool IsReleasingMemory(const GroupTable& groups, const ObjectStore& store);

}  // namespace stripecache
