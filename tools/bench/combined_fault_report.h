// Compares the two periods of a run of the profile `combined-faults`.
#pragma once

#include "bench/report.h"

namespace stripecache {

// docs/bench.md describes the fields.
nlohmann::ordered_json BuildCombinedFaultReport(const BenchOptions& options,
                                                const Measurement& measurement);

// Returns lines for a terminal.
std::string FormatCombinedFaultReport(const nlohmann::ordered_json& report);

}  // namespace stripecache
