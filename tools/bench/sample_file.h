// Writes the record of each call as CSV, so that the runs of several machines can be merged.
#pragma once

#include <filesystem>
#include <span>

#include "bench/sample.h"
#include "common/status.h"

namespace stripecache {

// Writes the samples of the measured time. docs/bench.md describes the columns.
Status WriteSampleFile(const std::filesystem::path& path, std::span<const Sample> samples);

}  // namespace stripecache
