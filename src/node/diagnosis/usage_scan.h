// Serves SumUsageRequest. The client keeps the position, so a scan holds no memory on the node.
#pragma once

#include "node/node_context.h"

namespace stripecache {

void RegisterUsageHandler(NodeContext& context);

}  // namespace stripecache
