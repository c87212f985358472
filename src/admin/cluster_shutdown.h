// Stops all nodes of a cluster at once, without a drain.
#pragma once

#include "admin/admin_client.h"

namespace stripecache {

// Needs an admin token, but no controller. Waits for the exits, and returns their number. Fails
// with the ids of the nodes that may still run or have kept their memory, after it has stopped the
// others.
Result<size_t> ShutDownNodes(AdminClient& client, Duration timeout);

}  // namespace stripecache
