// A node process that waits while another container of its host runs the node.
#pragma once

#include "cli/daemon.h"
#include "node/reload/handover_directory.h"

namespace stripecache {

// Returns true once this process has locked `directory`, and false after SIGINT or SIGTERM, which
// the caller must have blocked. Answers the probes meanwhile.
//
// The standby asks the running node for a handover, but only after a controller has accepted its
// credentials and its release, so that a faulty configuration stops no node. With
// `has_handed_over`, it instead takes over only from a node that stops or ends. It then also stays
// ready, because a DaemonSet counts a host against maxSurge only while it has a ready old pod.
Result<bool> WaitAsStandby(HandoverDirectory& directory, const ClusterDaemonOptions& options,
                           bool has_handed_over);

}  // namespace stripecache
