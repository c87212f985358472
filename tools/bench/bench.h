// Runs one benchmark, from the start of its servers to its report.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "bench/bench_options.h"
#include "common/status.h"

namespace stripecache {

// Returns the result of BuildBenchReport, or null after options.shell_command, and prints progress
// to standard error. SIGINT, SIGTERM and SIGHUP take effect only after temporary servers are
// stopped and paused nodes are resumed. The process must have no other thread.
Result<nlohmann::ordered_json> RunBenchmark(BenchOptions options);

}  // namespace stripecache
