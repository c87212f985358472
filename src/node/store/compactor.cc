#include "node/store/compactor.h"

#include <algorithm>
#include <span>

namespace stripecache {
namespace {

// A step delays requests by up to 1 ms, so steps are rare unless memory is needed or free bytes
// exceed half of what P5 allows, within these fractions of the allocated bytes.
constexpr Duration kStepInterval = 20ms;
constexpr Duration kRemovalStepInterval = 4ms;
constexpr Duration kUrgentStepInterval = 250us;
constexpr uint64_t kMinFreeBytesDivisor = 100;
constexpr uint64_t kMaxFreeBytesDivisor = 32;
constexpr uint64_t kMinShrinkBytes = 512 * kKiB;
// Pinned chunks may have defeated a compaction, and would defeat an immediate repetition.
constexpr Duration kMinCompactionInterval = 10ms;

bool HasLargeChunks(const RangeSummary& range) {
  return std::ranges::any_of(
      std::span(range.stripe_counts).subspan(GetSizeClass(kMinLargeChunkBytes)),
      [](uint8_t count) { return count > 0; });
}

uint64_t GetReferencedBytes(const StoreTotals& totals) {
  return totals.chunk_bytes - totals.pending_chunk_bytes - totals.superseded_chunk_bytes;
}

}  // namespace

void Compactor::ScheduleCompaction() {
  is_compaction_requested_ = true;
  previous_referenced_bytes_ = GetReferencedBytes(totals_);
  ScheduleStep();
}

void Compactor::ScheduleCompactionIfShrunk() {
  const uint64_t referenced_bytes = GetReferencedBytes(totals_);
  if (referenced_bytes + std::max(referenced_bytes / kMinFreeBytesDivisor, kMinShrinkBytes) <
      previous_referenced_bytes_) {
    ScheduleCompaction();
  }
}

void Compactor::ScheduleRecordRemoval(GroupIndex group) {
  discarding_groups_.push_back(group);
  ScheduleStep();
}

void Compactor::ScheduleGroupRelease(std::unique_ptr<GroupStore> group) {
  dropped_chunk_bytes_ += group->GetSummary().chunk_bytes;
  dropped_groups_.push_back(std::move(group));
  ScheduleStep();
}

void Compactor::ScheduleStep() {
  if (timer_) return;
  const MemoryUsage usage = pool_.GetUsage();
  // The holes of the regions that are being emptied take no chunk, and a full node has no others.
  const bool is_full = usage.committed_bytes + pool_.GetRequiredFreeBytes() > budget_.GetLimit();
  const uint64_t free_bytes = usage.committed_bytes - usage.allocated_bytes + dropped_chunk_bytes_;
  const uint64_t max_free_bytes =
      std::clamp(budget_.GetOverheadAllowance() / 2, usage.allocated_bytes / kMinFreeBytesDivisor,
                 usage.allocated_bytes / kMaxFreeBytesDivisor);
  const bool is_urgent = is_full || pool_.IsCompactionUrgent() || free_bytes > max_free_bytes;
  const Duration interval =
      dropped_groups_.empty() && discarding_groups_.empty() ? kStepInterval : kRemovalStepInterval;
  timer_ =
      environment_.StartTimer(is_urgent ? kUrgentStepInterval : interval, [this] { RunStep(); });
}

void Compactor::RunStep() {
  timer_.reset();
  // Each hole costs heap memory, so a full node compacts before it frees any more.
  budget_.UpdateLimit(environment_.GetTime());
  if (pool_.ContinueRegionUpdate() || pool_.ReleaseEmptyRegions() || ContinueCompaction() ||
      (pool_.IsCompactionUrgent() && StartCompaction()) || FreeDroppedGroups() ||
      RemoveDiscardedRecords() || (is_compaction_requested_ && StartRequestedCompaction())) {
    ScheduleStep();
  }
}

bool Compactor::StartCompaction() {
  is_compaction_requested_ = false;
  if (environment_.GetTime() < next_compaction_time_ || !pool_.StartCompaction()) return false;
  environment_.CountEvent("store.compaction");
  compaction_cursor_.emplace();
  return true;
}

bool Compactor::StartRequestedCompaction() {
  // A request that arrived during the previous compaction waits for kMinCompactionInterval.
  return environment_.GetTime() < next_compaction_time_ || StartCompaction();
}

bool Compactor::ContinueCompaction() {
  if (!compaction_cursor_) return false;
  const uint64_t relocated_bytes = pool_.GetUsage().relocated_bytes;
  const bool moves_rows = pool_.IsCompactingSmallTier();
  WorkBudget work;
  const bool is_complete =
      (!moves_rows && !pool_.IsCompactingLargeTier()) ||
      groups_.ScanRanges(
          *compaction_cursor_, work,
          [&](const RangeSummary& range) { return moves_rows || HasLargeChunks(range); },
          [&](GroupIndex, GroupStore& group, size_t range_index) {
            return group.RelocateRange(range_index, work);
          });
  environment_.AddToCounter("store.relocated_bytes",
                            pool_.GetUsage().relocated_bytes - relocated_bytes);
  if (is_complete) {
    pool_.FinishCompaction();
    compaction_cursor_.reset();
    next_compaction_time_ = environment_.GetTime() + kMinCompactionInterval;
  }
  return true;
}

bool Compactor::FreeDroppedGroups() {
  if (dropped_groups_.empty()) return false;
  for (WorkBudget work; !work.IsExhausted() && !dropped_groups_.empty();) {
    GroupStore& group = *dropped_groups_.back();
    dropped_chunk_bytes_ -= group.GetSummary().chunk_bytes;
    const bool is_empty = group.FreeContents(work);
    dropped_chunk_bytes_ += group.GetSummary().chunk_bytes;
    if (is_empty) dropped_groups_.pop_back();
  }
  return true;
}

bool Compactor::RemoveDiscardedRecords() {
  if (discarding_groups_.empty()) return false;
  for (WorkBudget work; !work.IsExhausted() && !discarding_groups_.empty();) {
    GroupStore* group = groups_.FindGroup(discarding_groups_.back());
    if (group == nullptr || group->RemoveDiscardedRecords(work)) discarding_groups_.pop_back();
  }
  return true;
}

}  // namespace stripecache
