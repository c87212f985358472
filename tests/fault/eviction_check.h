// Checks that a run on real processes has evicted only for permitted causes, and not too much.
#pragma once

#include <span>

#include "protocol/storage_messages.h"

namespace stripecache {

// What needed memory in a full cache. Without any, nothing may be evicted.
struct MemoryDemand {
  uint64_t initial_bytes = 0;      // Of the objects that filled the cache.
  uint64_t added_bytes = 0;        // Of the objects that clients added afterwards.
  uint64_t first_spare_bytes = 0;  // One chunk of each stripe for which repair could evict.
  double absent_share = 0;         // The most nodes that were absent at a time, over all nodes.
  Duration write_duration{0};      // In which clients added `added_bytes`.
};

// Returns the evictions between two observations. A node that has restarted or reloaded has lost
// its earlier counts, so only missing objects reveal those.
EvictionCounts CountEvictions(std::span<const NodeStatistics> before,
                              std::span<const NodeStatistics> after);

Status CheckEvictions(const EvictionCounts& counts, uint64_t missing_bytes,
                      const MemoryDemand& demand);

}  // namespace stripecache
