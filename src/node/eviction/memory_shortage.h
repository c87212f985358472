// Tells a shortage of memory that will end by itself from one that only eviction can end.
#pragma once

#include "node/membership/group_table.h"
#include "node/store/object_store.h"

namespace stripecache {

// Whether the controller lists `node` in CapacityState::removed_nodes.
bool IsNodeRemoved(const GroupTable& groups, const Member& node);

// Whether the node has chunks that a release or a checkpoint will free: those of the groups that it
// has left or is leaving, and of objects that were removed while it was absent.
bool IsReleasingMemory(const GroupTable& groups, const ObjectStore& store);

}  // namespace stripecache
