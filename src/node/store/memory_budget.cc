#include "node/store/memory_budget.h"

#include <malloc.h>

#include <algorithm>

#include "node/node_options.h"
#include "storage/process_memory.h"

namespace stripecache {
namespace {

constexpr Duration kMeasurementInterval = 10ms;
constexpr Duration kHeapTrimInterval = 5s;
// Absorbs what the rest of the process allocates until eviction and compaction have made room.
constexpr uint64_t kMinMarginBytes = 3 * kMiB;
// The share of the limit that eviction keeps free for uploads.
constexpr uint64_t kHeadroomDivisor = 128;
// The time constant of usual_limit_bytes_, in seconds.
constexpr int64_t kMaxAveragedTickCount = 1800;
// Of the overhead allowance. It matters only where the process alone exceeds P5.
constexpr uint64_t kMinShareBytes = 128 * kKiB;

bool LimitsProcess(const NodeOptions& options) {
  return options.storage.read_resident_bytes && !kHasShadowMemory;
}

// For the queues and buffers of repair and of a heal. The connections of a large node need more,
// and take it from the headroom. journal/heap-reserve.md has the measurements.
uint64_t GetHeapReserveBytes(const NodeOptions& options) {
  return LimitsProcess(options) ? std::clamp(options.memory_bytes / 128, 2 * kMiB, 8 * kMiB) : 0;
}

}  // namespace

MemoryBudget::MemoryBudget(const NodeOptions& options, MemoryPool& pool, const StoreTotals& totals)
    : options_(options),
      pool_(pool),
      totals_(totals),
      heap_reserve_bytes_(GetHeapReserveBytes(options)) {
  if (LimitsProcess(options_)) ReleaseCodePages();
  UpdateLimit(TimePoint());
}

uint64_t MemoryBudget::GetCapacity() const {
  return SubtractSaturating(GetFillLimit(), limit_bytes_ / kHeadroomDivisor);
}

uint64_t MemoryBudget::GetPermanentCapacity() const {
  if (!IsOvercommitted()) return GetCapacity();
  return SubtractSaturating(usual_limit_bytes_,
                            heap_reserve_bytes_ + usual_limit_bytes_ / kHeadroomDivisor);
}

uint64_t MemoryBudget::GetResidentBytes() const {
  return options_.storage.read_resident_bytes
             ? options_.storage.read_resident_bytes() + pool_.GetUsage().absent_bytes
             : pool_.GetUsage().committed_bytes;
}

bool MemoryBudget::UpdateLimit(TimePoint now) {
  // An unknown part of an unpopulated region is resident.
  if (now < next_measurement_time_ || pool_.HasUnpopulatedRegions()) return false;
  next_measurement_time_ = now + kMeasurementInterval;
  limit_bytes_ = options_.memory_bytes;
  if (LimitsProcess(options_)) {
    if (now >= next_heap_trim_time_) {
      next_heap_trim_time_ = now + kHeapTrimInterval;
      // A trim visits every free block of the heap, and a large index leaves many.
      constexpr uint64_t kMinLargeIndexRecordCount = 500'000;
      constexpr uint64_t kMaxIndexBytesPerRecord = 64;
      if (totals_.record_count < kMinLargeIndexRecordCount ||
          private_bytes_ > kMaxIndexBytesPerRecord * totals_.record_count) {
        malloc_trim(0);
      }
      file_bytes_ = ReadFileResidentBytes();
    }
    const uint64_t other_bytes =
        SubtractSaturating(GetResidentBytes(), pool_.GetUsage().committed_bytes);
    private_bytes_ = SubtractSaturating(other_bytes, file_bytes_);
    const uint64_t margin_bytes = kMinMarginBytes + limit_bytes_ / 512;
    limit_bytes_ = SubtractSaturating(limit_bytes_, other_bytes + margin_bytes);
  }
  UpdateUsualLimit();
  if (GetObjectBytes() + GetHeadroom() <= limit_bytes_) is_overcommitted_ = false;
  inherited_bytes_ = std::min(inherited_bytes_, GetObjectBytes() + GetHeadroom());
  // Memory that the node has released does not count toward a later overcommit.
  if (!is_overcommitted_) {
    overcommit_limit_bytes_ =
        std::min(overcommit_limit_bytes_, pool_.GetUsage().GetOccupiedBytes() + GetHeadroom());
  }
  ApplyLimit(is_overcommit_allowed_);
  pool_.SetMaxRetainedBytes(std::max(GetOverheadAllowance() / 4, totals_.chunk_bytes / 200));
  return true;
}

void MemoryBudget::UpdateUsualLimit() {
  const uint64_t tolerance_bytes =
      LimitsProcess(options_) ? heap_reserve_bytes_ + limit_bytes_ / kHeadroomDivisor / 4 : 0;
  const uint64_t min_bytes = SubtractSaturating(limit_bytes_, tolerance_bytes);
  if (tick_count_ == 0 && peak_object_bytes_ > 0) {
    // After an adoption, the first measurements lack the code and include the inventory.
    usual_limit_bytes_ =
        std::clamp(predecessor_limit_bytes_.value_or(std::max(GetPeakLimit(), limit_bytes_)),
                   min_bytes, limit_bytes_ + tolerance_bytes);
    return;
  }
  const bool is_nearly_full = GetObjectBytes() + GetHeadroom() + heap_reserve_bytes_ > min_bytes;
  usual_limit_bytes_ =
      is_nearly_full ? std::clamp(usual_limit_bytes_, min_bytes, limit_bytes_ + tolerance_bytes)
                     : limit_bytes_;
}

void MemoryBudget::AverageUsualLimit() {
  const auto compute_average = [&](int64_t tick_count) {
    return usual_limit_bytes_ +
           static_cast<int64_t>(limit_bytes_ - usual_limit_bytes_) / tick_count;
  };
  tick_count_ = predecessor_limit_bytes_ ? kMaxAveragedTickCount
                                         : std::min(tick_count_ + 1, kMaxAveragedTickCount);
  peak_object_bytes_ = std::max(peak_object_bytes_, GetObjectBytes());
  // A new process is still loading its code, so it adapts faster, as far as that displaces no
  // object. In a full cache, any decrease does.
  const uint64_t slow_average = compute_average(kMaxAveragedTickCount);
  usual_limit_bytes_ =
      std::max(compute_average(tick_count_),
               IsCacheFull() ? slow_average : std::min(GetPeakLimit(), slow_average));
}

uint64_t MemoryBudget::GetPeakLimit() const {
  return peak_object_bytes_ + GetHeadroom() + heap_reserve_bytes_;
}

uint64_t MemoryBudget::GetInheritedLimit() const {
  return std::clamp(inherited_bytes_, limit_bytes_, limit_bytes_ + kMinMarginBytes / 2);
}

void MemoryBudget::ApplyLimit(bool may_start_overcommit) {
  limit_bytes_ = GetInheritedLimit();
  is_overcommitted_ |= may_start_overcommit && std::min(pool_.GetUsage().GetOccupiedBytes(),
                                                        overcommit_limit_bytes_) > limit_bytes_;
  if (is_overcommitted_) limit_bytes_ = std::max(limit_bytes_, overcommit_limit_bytes_);
  highest_limit_bytes_ = std::max(highest_limit_bytes_, limit_bytes_);
  pool_.SetLimit(limit_bytes_);
}

uint64_t MemoryBudget::GetFillLimit() const {
  if (IsOvercommitted()) return limit_bytes_;
  const uint64_t limit_bytes = std::clamp(limit_at_last_write_bytes_, usual_limit_bytes_,
                                          usual_limit_bytes_ + heap_reserve_bytes_ / 2);
  return SubtractSaturating(limit_bytes, heap_reserve_bytes_);
}

void MemoryBudget::RecordDemand(EvictionCause cause) {
  demand_cause_ = cause;
  if (cause != EvictionCause::kFirstSpare)
    limit_at_last_write_bytes_ = IsCacheFull() ? usual_limit_bytes_ : 0;
}

void MemoryBudget::StartOvercommit() {
  const MemoryUsage usage = pool_.GetUsage();
  peak_object_bytes_ = GetObjectBytes();
  if (LimitsProcess(options_)) inherited_bytes_ = GetObjectBytes() + GetHeadroom();
  overcommit_limit_bytes_ =
      std::max(usage.committed_bytes, usage.GetOccupiedBytes() + GetHeadroom());
  ApplyLimit(/*may_start_overcommit=*/true);
}

void MemoryBudget::EndOvercommit() { is_overcommitted_ = is_overcommit_allowed_ = false; }

void MemoryBudget::WriteSnapshot(ByteWriter& writer) const {
  // Until the surplus slots have moved, the limit of any successor counts as lowered.
  writer.WriteFields(is_overcommit_allowed_ ? UINT64_MAX : options_.memory_bytes,
                     usual_limit_bytes_);
}

bool MemoryBudget::RestoreSnapshot(ByteReader& reader) {
  uint64_t memory_bytes = 0;
  uint64_t limit_bytes = 0;
  if (!reader.ReadFields(kAppended, memory_bytes, limit_bytes)) return false;
  if (memory_bytes == options_.memory_bytes) {
    predecessor_limit_bytes_ = usual_limit_bytes_ = limit_bytes;
  }
  if (memory_bytes > options_.memory_bytes) AllowOvercommit();
  return true;
}

Status MemoryBudget::ValidateChunkSize(uint64_t size_bytes) const {
  const uint64_t usable_bytes = SubtractSaturating(highest_limit_bytes_, heap_reserve_bytes_);
  const uint64_t max_bytes = usable_bytes - usable_bytes / 4;
  if (size_bytes <= max_bytes) return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "the value is too large for this cluster: its chunks have {} bytes, and a node "
                   "with --memory {} stores chunks of at most {} bytes",
                   size_bytes, options_.memory_bytes, max_bytes);
}

Status MemoryBudget::CheckRoomForUpload(uint64_t chunk_bytes, uint64_t admitted_bytes) const {
  const uint64_t used_bytes = GetTransientBytes() + admitted_bytes;
  if (used_bytes >= std::max(GetTransientLimit(),
                             SubtractSaturating(limit_bytes_, GetObjectBytes() + chunk_bytes))) {
    return MakeError(StatusCode::kOverloaded,
                     "unfinished sets and reads hold {} bytes of a full node", used_bytes);
  }
  return {};
}

void MemoryBudget::RecordRejection(uint64_t size_bytes) {
  RecordDemand(GetDeficitCause());
  has_rejection_ = true;
  const uint64_t surplus_bytes =
      SubtractSaturating(limit_bytes_, pool_.GetUsage().GetOccupiedBytes() + size_bytes);
  // Compaction usually resolves a rejection with a larger surplus, without evicting anything.
  unusable_bytes_ = std::max(
      unusable_bytes_, std::min(surplus_bytes, std::max(limit_bytes_ / 32, kMinLargeChunkBytes)));
}

void MemoryBudget::HandleTick() {
  if (!IsOvercommitted()) AverageUsualLimit();
  highest_limit_bytes_ -= (highest_limit_bytes_ - limit_bytes_) / 8;
  unusable_bytes_ -= unusable_bytes_ / 4;
  if (demand_cause_ && GetDeficit() == 0) {
    demand_cause_.reset();
    has_rejection_ = false;
    inherited_bytes_ = 0;
  }
  if (GetObjectBytes() < full_object_bytes_ - full_object_bytes_ / 16) {
    full_object_bytes_ = limit_at_last_write_bytes_ = 0;
  }
}

// Superseded chunks are freed on demand, so they displace nothing.
uint64_t MemoryBudget::GetDeficit() const {
  const uint64_t used_bytes = GetObjectBytes() + std::min(GetTransientBytes(), GetTransientLimit());
  if (demand_cause_) {
    // Like the heap, transient bytes shrink again, so some of them may use its reserve.
    const uint64_t reserve_bytes =
        IsOvercommitted() ? 0 : std::min(GetTransientBytes(), heap_reserve_bytes_ / 4);
    return SubtractSaturating(used_bytes + GetHeadroom(), GetFillLimit() + reserve_bytes);
  }
  // The records of new slots may use a part of the pool's reserve.
  return SubtractSaturating(
      used_bytes, limit_bytes_ + std::min(MemoryPool::kReserveBytes / 2, limit_bytes_ / 8));
}

bool MemoryBudget::IsDeficitDeferrable() const {
  return demand_cause_ == EvictionCause::kWrites && !has_rejection_ &&
         GetObjectBytes() + GetTransientBytes() <= limit_bytes_;
}

uint64_t MemoryBudget::GetFreeBytes() const {
  if (IsOvercommitted()) return 0;
  return SubtractSaturating(GetFillLimit(), GetObjectBytes() + GetTransientBytes() + GetHeadroom());
}

bool MemoryBudget::FitsInHeadroom(uint64_t size_bytes) const {
  // Records may need the remainder.
  return GetObjectBytes() + GetTransientBytes() + size_bytes + GetHeadroom() / 4 <= GetFillLimit();
}

uint64_t MemoryBudget::GetSpareBytes() const {
  return SubtractSaturating(GetFreeBytes(), std::min(limit_bytes_ / 32, 4 * kMiB));
}

uint64_t MemoryBudget::GetHeadroom() const {
  return limit_bytes_ / kHeadroomDivisor + unusable_bytes_ + pool_.GetRequiredFreeBytes();
}

bool MemoryBudget::LacksFreeMemory() const {
  return pool_.GetUsage().GetOccupiedBytes() + pool_.GetRequiredFreeBytes() > limit_bytes_;
}

uint64_t MemoryBudget::GetReplicaLimit() const {
  const auto limit_bytes = static_cast<uint64_t>(options_.hot_replicas.chunk_bytes_fraction *
                                                 static_cast<double>(totals_.chunk_bytes));
  return std::min(limit_bytes, std::max(GetOverheadAllowance() / 2, kMinShareBytes));
}

uint64_t MemoryBudget::GetGraceLimit() const {
  return std::min(limit_bytes_ / 128, std::max(GetOverheadAllowance() / 8, kMinShareBytes));
}

uint64_t MemoryBudget::GetOverheadAllowance() const {
  // Of P5's 10%, the padding of chunks, uploads, shared code and the least holes take the rest.
  constexpr uint64_t kAllowedPercent = 8;
  const uint64_t stored_bytes = totals_.chunk_bytes - totals_.superseded_chunk_bytes;
  return SubtractSaturating(stored_bytes * kAllowedPercent / 100,
                            private_bytes_ + pool_.GetUsage().row_bytes);
}

uint64_t MemoryBudget::GetObjectBytes() const {
  const MemoryUsage usage = pool_.GetUsage();
  return usage.GetOccupiedBytes() - usage.buffer_bytes - totals_.pending_chunk_bytes -
         totals_.superseded_chunk_bytes;
}

uint64_t MemoryBudget::GetTransientBytes() const {
  return pool_.GetUsage().buffer_bytes + totals_.pending_chunk_bytes;
}

}  // namespace stripecache
