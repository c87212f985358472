// Describes a node's memory for the controller's choice of slots.
#pragma once

#include "node/node_context.h"
#include "protocol/capacity_messages.h"

namespace stripecache {

MemoryReport BuildMemoryReport(const NodeContext& context, bool is_stalled);

}  // namespace stripecache
