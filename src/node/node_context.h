// The lower layers of a node, which its protocol services share. None of them refers to a service.
#pragma once

#include "access/access_table.h"
#include "net/environment.h"
#include "node/membership/group_table.h"
#include "node/node_options.h"
#include "node/store/object_store.h"
#include "placement/cluster_map.h"
#include "protocol/rpc.h"

namespace stripecache {

// Owned by Node. It and its referents outlive every service.
struct NodeContext {
  Environment& environment;
  const NodeOptions& options;
  const Member self;
  Dispatcher& dispatcher;
  AccessTable& access;
  GroupTable& groups;
  ObjectStore& store;
  ChunkStore& chunks = store.GetChunkStore();
  MemoryManager& memory = store.GetMemory();
  LossTracker& losses = store.GetLossTracker();
};

}  // namespace stripecache
