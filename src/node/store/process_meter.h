// Measures how much of a node's --memory the rest of the process leaves to its MemoryPool.
#pragma once

#include <cstdint>

#include "common/time.h"
#include "node/store/store_totals.h"
#include "storage/memory_pool.h"

namespace stripecache {

struct NodeOptions;

class ProcessMeter {
 public:
  // Absorbs what the rest of the process allocates until eviction and compaction have made room.
  static constexpr uint64_t kMinMarginBytes = 3 * kMiB;

  ProcessMeter(const NodeOptions& options, const MemoryPool& pool, const StoreTotals& totals);

  // If not, as in the simulator and under sanitizers, --memory limits only the pool.
  bool LimitsProcess() const;
  // Returns --memory, less what the process uses outside the pool and a safety margin. Trims the
  // heap every few seconds. Requires that the pool has no unpopulated region.
  uint64_t MeasurePoolLimit(TimePoint now);
  uint64_t GetResidentBytes() const;
  // What the process used outside the pool and its mapped files at the last measurement.
  uint64_t GetPrivateBytes() const { return private_bytes_; }

 private:
  void TrimHeap() const;

  const NodeOptions& options_;
  const MemoryPool& pool_;
  const StoreTotals& totals_;
  TimePoint next_heap_trim_time_;
  uint64_t file_bytes_ = 0;  // Of mapped files, which are mostly code.
  uint64_t private_bytes_ = 0;
};

}  // namespace stripecache
