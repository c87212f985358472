// Stops all nodes of a cluster at once, without a drain.
#pragma once

#include "admin/admin_client.h"

namespace stripecache {

// Needs an admin token, but no controller. Returns the number of nodes that were running. Fails
// with the ids of the nodes that may still run, after it has stopped the others.
Result<size_t> ShutDownNodes(AdminClient& client, Duration timeout);

}  // namespace stripecache
