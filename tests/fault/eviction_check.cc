#include "fault/eviction_check.h"

#include <algorithm>

namespace stripecache {
namespace {

// Repair may evict the size of the absent nodes, up to what the writes add in 10 minutes.
uint64_t GetRepairAllowance(const MemoryDemand& demand) {
  const double factor = ToSeconds(10min) / ToSeconds(std::max<Duration>(demand.write_duration, 5s));
  return static_cast<uint64_t>(
      std::min(demand.absent_share * static_cast<double>(demand.initial_bytes),
               factor * static_cast<double>(demand.added_bytes)));
}

}  // namespace

EvictionCounts CountEvictions(std::span<const NodeStatistics> before,
                              std::span<const NodeStatistics> after) {
  EvictionCounts counts{};
  for (const NodeStatistics& node : after) {
    const auto earlier = std::ranges::find(before, node.incarnation, &NodeStatistics::incarnation);
    for (size_t index = 0; index < counts.size(); ++index) {
      counts[index] += node.eviction_counts[index];
      if (earlier != before.end() &&
          earlier->eviction_counts[index] <= node.eviction_counts[index]) {
        counts[index] -= earlier->eviction_counts[index];
      }
    }
  }
  return counts;
}

Status CheckEvictions(const EvictionCounts& counts, uint64_t missing_bytes,
                      const MemoryDemand& demand) {
  const uint64_t repair_bytes =
      counts[static_cast<size_t>(EvictionCause::kRepair)] > 0 ? GetRepairAllowance(demand) : 0;
  for (size_t index = 0; index < counts.size(); ++index) {
    const auto cause = static_cast<EvictionCause>(index);
    const bool is_permitted =
        (cause == EvictionCause::kWrites && demand.added_bytes > 0) ||
        (cause == EvictionCause::kFirstSpare && demand.first_spare_bytes > 0) ||
        (cause == EvictionCause::kRepair && repair_bytes > 0);
    if (counts[index] > 0 && !is_permitted) {
      return MakeError(StatusCode::kCorrupt,
                       "{} objects were evicted for {}, which this run does not permit",
                       counts[index], kEvictionCauseNames[index]);
    }
  }
  // Writes need up to 1% for their uploads and for the chunks that they supersede.
  const uint64_t limit_bytes =
      (demand.added_bytes + demand.first_spare_bytes + repair_bytes) * 13 / 10 +
      (demand.added_bytes > 0 ? demand.initial_bytes / 100 : 0);
  if (missing_bytes <= limit_bytes) return {};
  return MakeError(StatusCode::kCorrupt,
                   "{} bytes are missing, but writes and repair explain at most {}", missing_bytes,
                   limit_bytes);
}

}  // namespace stripecache
