// The request by which a node reports that it has lost chunks (message type 121).
#pragma once

#include <vector>

#include "placement/cluster_map.h"
#include "protocol/rpc.h"

namespace stripecache {

// Node to the members of `groups`: the sender has freed damaged chunks of them, so their earlier
// surveys are outdated. Nodes of release 0.3.0 and earlier fail it with kInvalidArgument.
struct ReportChunkLossRequest {
  static constexpr uint16_t kType = 121;
  static constexpr Role kRole = Role::kNode;
  using Reply = EmptyReply;

  std::vector<GroupIndex> groups;

  STRIPECACHE_FIELDS(groups)
};

}  // namespace stripecache
