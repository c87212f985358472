// Reads a workload from the CSV files of a trace directory.
#pragma once

#include <filesystem>

#include "bench/workload.h"

namespace stripecache {

// Reads trace.csv, and preload.csv and faults.csv if they exist. `node_count` is the size of the
// cluster before any fault. Fails with kInvalidArgument, naming the file and the line.
Result<Workload> ReadTrace(const std::filesystem::path& directory, int node_count);

}  // namespace stripecache
