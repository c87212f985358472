// Derives from the limit on the process how much memory chunks may use, and how much to evict.
#pragma once

#include <cstdint>

#include "node/store/store_totals.h"
#include "storage/memory_pool.h"

namespace stripecache {

struct NodeOptions;

class MemoryBudget {
 public:
  MemoryBudget(const NodeOptions& options, MemoryPool& pool, const StoreTotals& totals);

  // The limit on the process, less what the process uses outside the pool and a safety margin.
  uint64_t GetLimit() const { return limit_bytes_; }
  uint64_t GetResidentBytes() const;
  // Measures the process. Returns false instead if it did so in the last few milliseconds.
  bool UpdateLimit(TimePoint now);

  // Fails with kInvalidArgument if evicting everything would not make room for the chunk.
  Status ValidateChunkSize(uint64_t size_bytes) const;
  // Fails with kOverloaded if unfinished calls and `admitted_bytes` use all that uploads can get.
  Status CheckRoomForUpload(uint64_t chunk_bytes, uint64_t admitted_bytes) const;
  void RecordRejection(uint64_t size_bytes);
  // Call once a second.
  void DecayDemand();

  // Returns the bytes to evict so that the next uploads find free memory.
  uint64_t GetDeficit() const;
  // Whether the next uploads would not fit, even after a compaction.
  bool LacksFreeMemory() const;

  // What P5 leaves for optional uses of memory, after the chunks, the rows and the process.
  uint64_t GetOverheadAllowance() const;
  // The shares of GetOverheadAllowance for hot replicas and for superseded chunks.
  uint64_t GetReplicaLimit() const;
  uint64_t GetGraceLimit() const;

 private:
  // What eviction, or the end of a rebalancing, can free.
  uint64_t GetObjectBytes() const;
  // Of uploads, pending chunks, hot replicas and the pins of freed chunks.
  uint64_t GetTransientBytes() const;
  // Transient bytes displace at most this many bytes of objects.
  uint64_t GetTransientLimit() const { return limit_bytes_ / 8; }

  const NodeOptions& options_;
  MemoryPool& pool_;
  const StoreTotals& totals_;
  TimePoint next_measurement_time_;
  TimePoint next_heap_trim_time_;
  uint64_t limit_bytes_ = 0;
  uint64_t file_bytes_ = 0;     // Of mapped files, which are mostly code.
  uint64_t private_bytes_ = 0;  // What the process uses outside the pool and its mapped files.
  uint64_t highest_limit_bytes_ = 0;  // Of the last seconds.
  uint64_t unusable_bytes_ = 0;       // Were free at a rejection, but in holes that did not fit.
};

}  // namespace stripecache
