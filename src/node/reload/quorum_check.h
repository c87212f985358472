// Checks that the groups of a restarting node do not depend on its records.
#pragma once

#include <span>

#include "net/auth/credentials.h"
#include "placement/cluster_map.h"

namespace stripecache {

// Blocks until a quorum of other members has answered in each group of `self`, whose process must
// have ended. `map` is the one that it had. Fails with kRefused after a timeout.
//
// Of the nodes that pass, the one that ended last has had answers only from nodes that keep their
// records. So any number may run the check at once.
Status WaitForQuorumsOfPeers(const Credentials& credentials, std::span<const Address> controllers,
                             ClusterMap map, IncarnationId self);

}  // namespace stripecache
