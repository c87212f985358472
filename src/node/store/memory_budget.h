// Derives from the limit on the process how much memory chunks may use, and how much to evict.
#pragma once

#include <cstdint>
#include <optional>

#include "common/serialization.h"
#include "node/store/limit_average.h"
#include "node/store/overcommit.h"
#include "node/store/process_meter.h"
#include "node/store/store_totals.h"
#include "protocol/eviction_cause.h"
#include "storage/memory_pool.h"

namespace stripecache {

struct NodeOptions;

// Chunks fill the node up to the fill limit, which leaves a reserve below GetLimit and ignores
// brief changes of the heap. The heap therefore causes an eviction only once it has used up that
// reserve.
class MemoryBudget {
 public:
  MemoryBudget(const NodeOptions& options, MemoryPool& pool, const StoreTotals& totals);

  // The limit on the process, less what the process uses outside the pool and a safety margin.
  uint64_t GetLimit() const { return limit_bytes_; }
  // What the chunks and records of a node that writes have filled occupy at most.
  uint64_t GetCapacity() const;
  // About what GetCapacity returns once an overcommit has ended.
  uint64_t GetPermanentCapacity() const;
  uint64_t GetResidentBytes() const { return meter_.GetResidentBytes(); }
  // Measures the process. Returns false instead if it did so in the last few milliseconds.
  bool UpdateLimit(TimePoint now);
  // Call once the objects of a predecessor are adopted.
  void StartOvercommit();
  Overcommit& GetOvercommit() { return overcommit_; }
  bool IsOvercommitted() const { return overcommit_.IsActive(); }
  // The next process keeps the fill limit, because its own first measurements are erratic.
  void WriteSnapshot(ByteWriter& writer) const;
  [[nodiscard]] bool RestoreSnapshot(ByteReader& reader);

  // Fails with kInvalidArgument if evicting everything would not make room for the chunk.
  Status ValidateChunkSize(uint64_t size_bytes) const;
  // Fails with kOverloaded if unfinished calls and `admitted_bytes` use all that uploads can get.
  Status CheckRoomForUpload(uint64_t chunk_bytes, uint64_t admitted_bytes) const;
  // Fails with kConflict if a set's chunk would evict only because the node's --memory was lowered
  // and its surplus slots have yet to move. The writer then uses a spare, or a lower k.
  Status CheckLoweredMemory(uint64_t chunk_bytes) const;
  // Makes GetDeficit include the free memory for the next uploads, until that is available.
  void RecordDemand(EvictionCause cause);
  void RecordRejection(uint64_t size_bytes);
  // Eviction makes room for the uploads that wait, as for those in progress.
  void SetWaitingBytes(uint64_t size_bytes) { waiting_bytes_ = size_bytes; }
  // Eviction is stalled while only groups without a reachable quorum could end the deficit.
  void SetEvictionStalled(bool is_stalled) { is_eviction_stalled_ = is_stalled; }
  bool IsEvictionStalled() const { return is_eviction_stalled_; }
  // Call when any node has evicted an object of this node's groups.
  void RecordEviction() { full_object_bytes_ = GetObjectBytes(); }
  // Call once a second.
  void HandleTick();

  // Returns the bytes to evict so that the next uploads find free memory.
  uint64_t GetDeficit() const;
  // Whether the deficit is only in the free memory for future uploads, so that no call waits.
  bool IsDeficitDeferrable() const;
  // Of several causes at a time, returns the latest.
  EvictionCause GetDeficitCause() const {
    return demand_cause_.value_or(EvictionCause::kProcessMemory);
  }
  // Returns what can be stored without making the next upload evict.
  uint64_t GetFreeBytes() const;
  // Returns about what uploads can get without waiting for an eviction.
  uint64_t GetAllocatableBytes() const;
  // Whether a chunk can be stored without any eviction before the next upload.
  bool FitsInHeadroom(uint64_t size_bytes) const;
  // GetFreeBytes, less a margin for the records and the heap that changes of membership need.
  uint64_t GetSpareBytes() const;
  // Whether objects have been evicted, and the node has stayed about as full as it was then.
  bool IsCacheFull() const { return full_object_bytes_ > 0; }
  // Of uploads, pending chunks, hot replicas and the pins of freed chunks.
  uint64_t GetTransientBytes() const;
  // Whether the next uploads would not fit, even after a compaction.
  bool LacksFreeMemory() const;

  // What P5 leaves for optional uses of memory, after the chunks, the rows and the process.
  uint64_t GetOverheadAllowance() const;
  // The shares of GetOverheadAllowance for hot replicas and for superseded chunks.
  uint64_t GetReplicaLimit() const;
  uint64_t GetGraceLimit() const;

 private:
  LimitAverage::Measurement GetMeasurement() const;
  // Raises the measured limit_bytes_ for the objects of a predecessor, and passes it to the pool.
  void ApplyLimit(bool may_start_overcommit);
  uint64_t GetFillLimit() const;
  // The free memory that the next uploads need.
  uint64_t GetHeadroom() const;
  // What eviction, or the end of a rebalancing, can free.
  uint64_t GetObjectBytes() const;
  // Transient bytes displace at most this many bytes of objects.
  uint64_t GetTransientLimit() const { return limit_bytes_ / 8; }

  const NodeOptions& options_;
  MemoryPool& pool_;
  const StoreTotals& totals_;
  ProcessMeter meter_{options_, pool_, totals_};
  LimitAverage average_;
  Overcommit overcommit_{pool_};
  const uint64_t heap_reserve_bytes_;
  TimePoint next_measurement_time_;
  uint64_t limit_bytes_ = 0;
  // The usual limit at the last write to a full cache, or 0. A first spare does not evict for the
  // growth of the heap since then.
  uint64_t limit_at_last_write_bytes_ = 0;
  uint64_t highest_limit_bytes_ = 0;  // Of the last seconds.
  uint64_t unusable_bytes_ = 0;       // Were free at a rejection, but in holes that did not fit.
  uint64_t full_object_bytes_ = 0;    // GetObjectBytes at the last eviction, or 0.
  uint64_t waiting_bytes_ = 0;
  std::optional<EvictionCause> demand_cause_;
  bool is_eviction_stalled_ = false;
  bool has_rejection_ = false;  // Since demand_cause_ was last empty.
};

}  // namespace stripecache
