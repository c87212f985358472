// Runs a workload on a local cluster while one kind of fault occurs, and checks the result.
//
// Each check starts a cluster and fills it. It
// requires that the history passes CheckHistory, that no more is evicted than new objects need, and
// that every object ends with k+m chunks on distinct nodes. It kills the daemons and keeps their
// logs.
#pragma once

#include "fault/workload.h"
#include "local_cluster/cluster_description.h"

namespace stripecache {

struct LocalCheckOptions {
  std::string cluster_directory;
  LocalClusterOptions cluster{
      .node_count = 200, .memory_bytes = 128'000'000, .rack_count = 10, .scale_divisor = 16};
  Duration copy_time = 256s;  // In which repair may read as much as a node's memory.
  WorkloadOptions workload;
  uint64_t seed = 1;
};

// Up to m nodes and the controller fail at a time; see FaultInjector.
Status CheckContinuousFaults(const LocalCheckOptions& options, Duration repair_time);

// `rack_count` racks are isolated or paused for the duration of the workload, which continues for a
// twentieth of that time after their return.
Status CheckRackOutage(const LocalCheckOptions& options, int rack_count, bool pauses_nodes);

// One zone is isolated or killed for the duration of the workload. Once `status` reports that a
// zone may fail again, the same happens to a second one. No call may fail or miss.
Status CheckZoneOutages(const LocalCheckOptions& options, bool kills_nodes);

// Half of the nodes get SIGTERM at once. They start again when all of them have exited, so the
// other half must be able to hold every stripe.
Status CheckMassStop(const LocalCheckOptions& options);

// The controller is killed, paused, isolated, and killed with the loss of its store, each for a
// fifth of the duration of the workload.
Status CheckControllerFaults(const LocalCheckOptions& options);

// `percent` of the nodes get SIGTERM at once, and each starts again when it has exited. Calls may
// fail only after `drain_timeout`, or if all nodes stop.
Status CheckMassRestart(const LocalCheckOptions& options, int percent, Duration drain_timeout);

// The installed program is replaced by one that passes a reload's dry run, and aborts `abort_delay`
// after each start. `stripecache reload` must fail without a failed call. With `signals_all_nodes`,
// every node gets SIGHUP instead. The old program returns before the crash retention ends.
Status CheckFailedReload(const LocalCheckOptions& options, Duration abort_delay,
                         bool signals_all_nodes);

}  // namespace stripecache
