// Reads a workload from the CSV files of a trace. docs/bench.md describes them.
#pragma once

#include <filesystem>

#include "bench/workload.h"

namespace stripecache {

// Returns the workload without its faults. Errors name the file and the line.
Result<Workload> ReadTrace(const std::filesystem::path& directory);

// Returns no fault if `directory` has no faults.csv. `node_count` excludes added nodes.
Result<std::vector<ScheduledFault>> ReadTraceFaults(const std::filesystem::path& directory,
                                                    int node_count);

}  // namespace stripecache
