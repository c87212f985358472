// Runs a workload on a local cluster while one kind of fault occurs, and checks the result.
//
// Each check requires that no call fails, that the history passes CheckHistory, and that every
// object ends with k+m chunks on distinct nodes.
#pragma once

#include "fault/workload.h"

namespace stripecache {

struct LocalCheckOptions {
  std::string cluster_directory;
  WorkloadOptions workload;
  uint64_t seed = 1;
};

// Up to m nodes and the controller fail at a time; see FaultInjector.
Status CheckContinuousFaults(const LocalCheckOptions& options, Duration repair_time);

// `rack_count` racks are isolated or paused for the duration of the workload, which continues for a
// twentieth of that time after their return.
Status CheckRackOutage(const LocalCheckOptions& options, int rack_count, bool pauses_nodes);

// Half of the nodes get SIGTERM at once. They start again when all of them have exited, so the
// other half must be able to hold every stripe.
Status CheckMassStop(const LocalCheckOptions& options);

}  // namespace stripecache
