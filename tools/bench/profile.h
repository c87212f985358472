// Completes BenchOptions from the named profile, the cluster and the size of the machine.
#pragma once

#include <string>
#include <vector>

#include "bench/bench_options.h"
#include "bench/resource_usage.h"
#include "bench/workload.h"
#include "common/status.h"

namespace stripecache {

// Sets every member of `options` that defers to the profile, and validates the combination. Never
// changes a value that the user chose. Returns a sentence for each value that is lower than the
// profile's because of `machine` or the size of the cluster.
Result<std::vector<std::string>> ApplyProfile(const MachineSize& machine, BenchOptions& options);

// Sets the host, process and thread counts that `trace` needs. Precedes ApplyProfile.
Status ApplyTraceHosts(const Workload& trace, BenchOptions& options);

// Completes options.sharing, and sets this process's environment to match. The default follows
// the environment's host cache size, or without one `prefers_cache`.
void ApplySharing(bool prefers_cache, BenchOptions& options);

}  // namespace stripecache
