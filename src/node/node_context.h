// The parts of a node that its services share.
#pragma once

#include "net/environment.h"
#include "placement/cluster_map.h"
#include "protocol/rpc.h"

namespace stripecache {

// Declared only, so that node_options.h and these classes' headers can include this one.
struct NodeOptions;
class GroupTable;
class ObjectStore;

// Owned by Node. It and its referents outlive every service.
struct NodeContext {
  Environment& environment;
  const NodeOptions& options;
  const Member self;
  Dispatcher& dispatcher;
  GroupTable& groups;
  ObjectStore& store;
};

}  // namespace stripecache
