// Draws the latency and the misses of each second of a run.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "bench/workload.h"

namespace stripecache {

// Returns an SVG document. `timeline` is that of BuildCombinedFaultReport.
std::string DrawTimelinePlot(const nlohmann::ordered_json& timeline, Duration duration,
                             const std::vector<FaultEvent>& events);

}  // namespace stripecache
