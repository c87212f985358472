// The parts of a heartbeat and its reply that sum the usage of each namespace over the cluster.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "common/bytes.h"
#include "common/serialization.h"

namespace stripecache {

// The records of an object take about this much memory, however small its value is.
inline constexpr uint64_t kMinChargedBytes = 2 * kKiB;

// Returns what an object with `stored_bytes` counts toward a quota or a reserve.
inline uint64_t GetChargedBytes(uint64_t stored_bytes) {
  return std::max(stored_bytes, kMinChargedBytes);
}

inline uint64_t ScaleBytes(uint64_t size_bytes, double factor) {
  return factor < 1 ? static_cast<uint64_t>(static_cast<double>(size_bytes) * factor) : size_bytes;
}

struct NamespaceTotals {
  uint64_t object_count = 0;
  uint64_t used_bytes = 0;    // The sum of GetChargedBytes.
  uint64_t memory_bytes = 0;  // Of the chunks and records on all nodes.

  STRIPECACHE_FIELDS(object_count, used_bytes, memory_bytes)
};

// All nodes take a sample at the same instants, so that each can add its later changes to the sum.
struct UsageSample {
  Duration time{0};          // Of the controller's wall clock.
  uint64_t prefix_hash = 0;  // See HashPrefixes. `namespaces` has the order of the prefixes.
  uint32_t group_count = 0;  // That `namespaces` covers.
  uint64_t capacity_bytes = 0;
  std::vector<NamespaceTotals> namespaces;

  STRIPECACHE_SIZED_FIELDS(time, prefix_hash, group_count, capacity_bytes, namespaces)
};

// The sum of the samples of one time.
struct ClusterUsage {
  Duration time{0};
  uint64_t prefix_hash = 0;
  std::vector<uint64_t> used_bytes;
  // Scales every reserve. Below 1 if the reserves in use do not fit the nodes that report.
  double reserve_factor = 1;

  STRIPECACHE_SIZED_FIELDS(time, prefix_hash, used_bytes, reserve_factor)
};

}  // namespace stripecache
