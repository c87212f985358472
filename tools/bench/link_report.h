// Relates the calls of a run to the clients' links. docs/bench.md describes the fields.
#pragma once

#include "bench/report.h"

namespace stripecache {

// Byte counts include the warm-up, because only idle links give counters that match whole calls.
nlohmann::ordered_json BuildLinkReport(const BenchOptions& options, const Measurement& measurement);

}  // namespace stripecache
