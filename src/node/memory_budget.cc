#include "node/memory_budget.h"

#include <algorithm>

#include "node/node_options.h"

namespace stripecache {
namespace {

constexpr Duration kMeasurementInterval = 10ms;
// Absorbs what the rest of the process allocates until eviction and compaction have made room.
constexpr uint64_t kMinMarginBytes = 4 * kMiB;

uint64_t GetMaxChunkBytes(uint64_t limit_bytes) { return limit_bytes - limit_bytes / 8; }

}  // namespace

MemoryBudget::MemoryBudget(const NodeOptions& options, SharedStorage& storage)
    : options_(options), storage_(storage) {
  UpdateLimit(TimePoint());
}

uint64_t MemoryBudget::GetResidentBytes() const {
  return options_.storage.read_resident_bytes ? options_.storage.read_resident_bytes()
                                              : storage_.pool->GetUsage().committed_bytes;
}

bool MemoryBudget::UpdateLimit(TimePoint now) {
  if (now < next_measurement_time_) return false;
  next_measurement_time_ = now + kMeasurementInterval;
  limit_bytes_ = options_.memory_bytes;
  if (options_.storage.read_resident_bytes) {
    const uint64_t other_bytes =
        SubtractSaturating(GetResidentBytes(), storage_.pool->GetUsage().committed_bytes);
    const uint64_t margin_bytes = std::max(kMinMarginBytes, limit_bytes_ / 256);
    limit_bytes_ = SubtractSaturating(limit_bytes_, other_bytes + margin_bytes);
  }
  highest_limit_bytes_ = std::max(highest_limit_bytes_, limit_bytes_);
  storage_.pool->SetLimit(limit_bytes_);
  return true;
}

Status MemoryBudget::ValidateChunkSize(uint64_t size_bytes) const {
  if (size_bytes <= GetMaxChunkBytes(highest_limit_bytes_)) return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "the value is too large for this cluster: its chunks have {} bytes, and a node "
                   "with --memory {} stores chunks of at most {} bytes",
                   size_bytes, options_.memory_bytes, GetMaxChunkBytes(highest_limit_bytes_));
}

void MemoryBudget::RecordAllocation(uint64_t size_bytes) {
  // Large chunks cannot use the last fraction of a huge page below the limit.
  const uint64_t rounding_bytes = size_bytes >= kMinLargeChunkBytes ? kHugePageBytes : 0;
  expected_chunk_bytes_ =
      std::max(expected_chunk_bytes_, std::min(size_bytes + rounding_bytes, limit_bytes_ / 8));
  if (size_bytes >= rejected_chunk_bytes_) rejected_chunk_bytes_ = 0;
}

void MemoryBudget::RecordRejection(uint64_t size_bytes) {
  if (size_bytes > GetMaxChunkBytes(limit_bytes_)) return;
  rejected_chunk_bytes_ = std::max(rejected_chunk_bytes_, size_bytes);
  const uint64_t free_bytes =
      SubtractSaturating(limit_bytes_, storage_.pool->GetUsage().allocated_bytes);
  if (free_bytes >= size_bytes) {
    unusable_bytes_ = std::min(free_bytes - size_bytes, limit_bytes_ / 8);
  }
}

void MemoryBudget::DecayDemand() {
  expected_chunk_bytes_ -= expected_chunk_bytes_ / 16;
  unusable_bytes_ -= unusable_bytes_ / 4;
  rejected_chunk_bytes_ /= 2;
}

uint64_t MemoryBudget::GetDeficit() const {
  const MemoryUsage usage = storage_.pool->GetUsage();
  const uint64_t unevictable_bytes = usage.buffer_bytes + storage_.unreferenced_chunk_bytes;
  const uint64_t object_bytes = usage.allocated_bytes - unevictable_bytes;
  // Uploads, pending chunks and pins displace at most an eighth of the objects; beyond that,
  // uploads are rejected. Superseded chunks are freed on demand, so they displace nothing.
  const uint64_t transient_bytes =
      std::min(unevictable_bytes - storage_.superseded_chunk_bytes, limit_bytes_ / 8);
  const uint64_t headroom_bytes =
      limit_bytes_ / 128 + unusable_bytes_ + std::max(expected_chunk_bytes_, rejected_chunk_bytes_);
  return SubtractSaturating(object_bytes + transient_bytes + headroom_bytes, limit_bytes_);
}

}  // namespace stripecache
