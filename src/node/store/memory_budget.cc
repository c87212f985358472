#include "node/store/memory_budget.h"

#include <algorithm>

#include "node/node_options.h"

namespace stripecache {
namespace {

constexpr Duration kMeasurementInterval = 10ms;
// The share of the limit that eviction keeps free for uploads.
constexpr uint64_t kHeadroomDivisor = 128;
// Of the overhead allowance. It matters only where the process alone exceeds P5.
constexpr uint64_t kMinShareBytes = 128 * kKiB;

// For the queues and buffers of repair and of a heal. The connections of a large node need more,
// and take it from the headroom. journal/heap-reserve.md has the measurements.
uint64_t GetHeapReserveBytes(uint64_t memory_bytes) {
  return std::clamp(memory_bytes / 128, 2 * kMiB, 8 * kMiB);
}

}  // namespace

MemoryBudget::MemoryBudget(const NodeOptions& options, MemoryPool& pool, const StoreTotals& totals)
    : options_(options),
      pool_(pool),
      totals_(totals),
      heap_reserve_bytes_(meter_.LimitsProcess() ? GetHeapReserveBytes(options.memory_bytes) : 0) {
  UpdateLimit(TimePoint());
}

uint64_t MemoryBudget::GetCapacity() const {
  return SubtractSaturating(GetFillLimit(), limit_bytes_ / kHeadroomDivisor);
}

uint64_t MemoryBudget::GetPermanentCapacity() const {
  if (!IsOvercommitted()) return GetCapacity();
  const uint64_t usual_bytes = average_.GetUsualLimit();
  return SubtractSaturating(usual_bytes, heap_reserve_bytes_ + usual_bytes / kHeadroomDivisor);
}

bool MemoryBudget::UpdateLimit(TimePoint now) {
  // An unknown part of an unpopulated region is resident.
  if (now < next_measurement_time_ || pool_.HasUnpopulatedRegions()) return false;
  next_measurement_time_ = now + kMeasurementInterval;
  limit_bytes_ = meter_.MeasurePoolLimit(now);
  const uint64_t tolerance_bytes =
      meter_.LimitsProcess() ? heap_reserve_bytes_ + limit_bytes_ / kHeadroomDivisor / 4 : 0;
  average_.ApplyMeasurement(GetMeasurement(), tolerance_bytes);
  overcommit_.UpdateSize(limit_bytes_, GetObjectBytes(), GetHeadroom());
  ApplyLimit(overcommit_.IsAllowed());
  pool_.SetMaxRetainedBytes(std::max(GetOverheadAllowance() / 4, totals_.chunk_bytes / 200));
  return true;
}

LimitAverage::Measurement MemoryBudget::GetMeasurement() const {
  return {limit_bytes_, GetObjectBytes(), GetHeadroom() + heap_reserve_bytes_};
}

void MemoryBudget::ApplyLimit(bool may_start_overcommit) {
  limit_bytes_ = overcommit_.RaiseLimit(limit_bytes_, may_start_overcommit);
  highest_limit_bytes_ = std::max(highest_limit_bytes_, limit_bytes_);
  pool_.SetLimit(limit_bytes_);
}

uint64_t MemoryBudget::GetFillLimit() const {
  if (IsOvercommitted()) return limit_bytes_;
  const uint64_t usual_bytes = average_.GetUsualLimit();
  const uint64_t limit_bytes =
      std::clamp(limit_at_last_write_bytes_, usual_bytes, usual_bytes + heap_reserve_bytes_ / 2);
  return SubtractSaturating(limit_bytes, heap_reserve_bytes_);
}

void MemoryBudget::RecordDemand(EvictionCause cause) {
  demand_cause_ = cause;
  if (cause != EvictionCause::kFirstSpare)
    limit_at_last_write_bytes_ = IsCacheFull() ? average_.GetUsualLimit() : 0;
}

void MemoryBudget::StartOvercommit() {
  average_.RecordAdoption(GetObjectBytes());
  overcommit_.RecordAdoption(meter_.LimitsProcess() ? GetObjectBytes() + GetHeadroom() : 0,
                             GetHeadroom());
  ApplyLimit(/*may_start_overcommit=*/true);
}

void MemoryBudget::WriteSnapshot(ByteWriter& writer) const {
  // Until the surplus slots have moved, the limit of any successor counts as lowered.
  writer.WriteFields(overcommit_.IsAllowed() ? UINT64_MAX : options_.memory_bytes,
                     average_.GetUsualLimit());
}

bool MemoryBudget::RestoreSnapshot(ByteReader& reader) {
  uint64_t memory_bytes = 0;
  uint64_t limit_bytes = 0;
  if (!reader.ReadFields(kAppended, memory_bytes, limit_bytes)) return false;
  if (memory_bytes == options_.memory_bytes) average_.InheritLimit(limit_bytes);
  if (memory_bytes > options_.memory_bytes) overcommit_.Allow();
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

Status MemoryBudget::CheckLoweredMemory(uint64_t chunk_bytes) const {
  const bool awaits_moves = overcommit_.IsAllowed() || overcommit_.IsActive();
  if (!awaits_moves || IsCacheFull() || chunk_bytes < GetFreeBytes()) return {};
  return {StatusCode::kConflict, "the node is full until its slots fit its lowered --memory"};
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
  if (!IsOvercommitted()) average_.HandleTick(GetMeasurement(), IsCacheFull());
  highest_limit_bytes_ -= (highest_limit_bytes_ - limit_bytes_) / 8;
  unusable_bytes_ -= unusable_bytes_ / 4;
  if (demand_cause_ && GetDeficit() == 0) {
    demand_cause_.reset();
    has_rejection_ = false;
    overcommit_.ReleaseMargin();
  }
  if (GetObjectBytes() < full_object_bytes_ - full_object_bytes_ / 16) {
    full_object_bytes_ = limit_at_last_write_bytes_ = 0;
  }
}

// Superseded chunks are freed on demand, so they displace nothing.
uint64_t MemoryBudget::GetDeficit() const {
  const uint64_t used_bytes =
      GetObjectBytes() + std::min(GetTransientBytes() + waiting_bytes_, GetTransientLimit());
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

uint64_t MemoryBudget::GetAllocatableBytes() const {
  // A third is in the other tier, or in fractions of regions.
  return SubtractSaturating(limit_bytes_, GetObjectBytes() + GetTransientBytes()) / 3 * 2;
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
  return std::min(limit_bytes,
                  std::max(GetOverheadAllowance() / 2, options_.hot_replicas.min_allowance_bytes));
}

uint64_t MemoryBudget::GetGraceLimit() const {
  return std::min(limit_bytes_ / 128, std::max(GetOverheadAllowance() / 8, kMinShareBytes));
}

uint64_t MemoryBudget::GetOverheadAllowance() const {
  // Of P5's 10%, the padding of chunks, uploads, shared code and the least holes take the rest.
  constexpr uint64_t kAllowedPercent = 8;
  const uint64_t stored_bytes = totals_.chunk_bytes - totals_.superseded_chunk_bytes;
  return SubtractSaturating(stored_bytes * kAllowedPercent / 100,
                            meter_.GetPrivateBytes() + pool_.GetUsage().row_bytes);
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
