// Checks whether the controllers of a restarting node are those of another deployment.
#pragma once

#include <span>

#include "net/auth/credentials.h"
#include "placement/cluster_map.h"

namespace stripecache {

// Returns true if a controller has another cluster than `cluster_id`, or leads and has none.
// Blocks until one has answered, and fails with kUnavailable after SIGINT or SIGTERM.
Result<bool> DetectOtherCluster(const Credentials& credentials,
                                std::span<const Address> controllers, ClusterId cluster_id);

// For a dry run: fails if the running node reports a level below kMinFeatureLevel.
Status ValidateRunningFeatureLevel(const Credentials& credentials, const Address& node_address);

}  // namespace stripecache
