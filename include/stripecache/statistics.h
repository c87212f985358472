// The result of Client::GetStatistics.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <string>

namespace stripecache {

// A percentile is at most 1/16 above the exact one. All are 0 before the first call.
struct LatencySummary {
  std::chrono::nanoseconds p50{0};
  std::chrono::nanoseconds p99{0};
  std::chrono::nanoseconds p999{0};
  std::chrono::nanoseconds max{0};
};

// A range read counts as a get, and each key of a batch as one call. Cancelled calls do not count.
struct ClientStatistics {
  uint64_t hit_count = 0;
  // The hits whose bytes came from the host cache, or from another get on the host.
  uint64_t host_cache_hit_count = 0;
  uint64_t miss_count = 0;
  // Has every reason of Inspection::miss_reason.
  std::map<std::string, uint64_t> miss_counts_by_reason;
  uint64_t failed_get_count = 0;
  uint64_t read_bytes = 0;  // That the hits have returned.
  uint64_t set_count = 0;   // Saved.
  uint64_t failed_set_count = 0;
  uint64_t written_bytes = 0;  // Of the saved sets, before compression.
  // Failed calls included.
  LatencySummary get_latency;
  LatencySummary set_latency;
};

}  // namespace stripecache
