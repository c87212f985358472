#include "node/store/memory_manager.h"

#include "node/node_options.h"

namespace stripecache {

MemoryManager::MemoryManager(Environment& environment, const NodeOptions& options,
                             std::shared_ptr<MemoryPool> pool, GroupStoreMap& groups,
                             const StoreTotals& totals)
    : environment_(environment),
      pool_(std::move(pool)),
      budget_(options, *pool_, totals),
      compactor_(environment, *pool_, groups, budget_, totals),
      grace_queue_(environment, options.storage.superseded_chunk_grace, groups, budget_) {}

Result<std::shared_ptr<ChunkBuffer>> MemoryManager::AllocateChunk(uint64_t size_bytes,
                                                                  EvictionCause cause) {
  RETURN_IF_ERROR(budget_.ValidateChunkSize(size_bytes));
  budget_.RecordDemand(cause);
  std::shared_ptr<ChunkBuffer> buffer = AllocateBuffer(size_bytes);
  if (!buffer) budget_.RecordRejection(size_bytes);
  ReclaimMemory();
  if (buffer) return buffer;
  environment_.CountEvent("store.chunk_rejected");
  // A writer waits for an overloaded member, but omits one with a conflict, if need be with a lower
  // k.
  return MakeError(budget_.IsEvictionStalled() ? StatusCode::kConflict : StatusCode::kOverloaded,
                   "the node has no free memory for a chunk of {} bytes", size_bytes);
}

std::shared_ptr<ChunkBuffer> MemoryManager::AllocateFreeChunk(uint64_t size_bytes) {
  if (!budget_.FitsInHeadroom(size_bytes)) return nullptr;
  std::shared_ptr<ChunkBuffer> buffer = AllocateBuffer(size_bytes);
  ReclaimMemory();
  return buffer;
}

std::shared_ptr<ChunkBuffer> MemoryManager::AllocateBuffer(uint64_t size_bytes) {
  std::shared_ptr<ChunkBuffer> buffer = pool_->AllocateBuffer(size_bytes);
  for (WorkBudget work; !buffer && grace_queue_.FreeOldestChunk(work);) {
    buffer = pool_->AllocateBuffer(size_bytes);
  }
  prefaulter_.PopulateRegions();
  return buffer;
}

void MemoryManager::StartGracePeriod(GroupIndex group, std::string_view key,
                                     const Version& version) {
  grace_queue_.AddChunks(group, key, version);
  // While a node evicts, ReclaimMemory decides when it compacts.
  if (budget_.GetSpareBytes() > 0) compactor_.ScheduleCompactionIfShrunk();
  ReclaimMemory();
}

uint64_t MemoryManager::GetDeficit() const {
  return SubtractSaturating(budget_.GetDeficit(), compactor_.GetDroppedChunkBytes());
}

void MemoryManager::ReclaimMemory() {
  grace_queue_.ScheduleRelease();
  const uint64_t deficit_bytes = GetDeficit();
  if (on_deficit_ && deficit_bytes > 0) on_deficit_();
  // A compaction releases only the holes that exist at its start, and reads every row.
  const bool awaits_eviction =
      deficit_bytes > budget_.GetLimit() / 256 &&
      pool_->GetUsage().committed_bytes <= budget_.GetLimit() + MemoryPool::kReserveBytes;
  if (!awaits_eviction && pool_->IsCompactionUrgent()) compactor_.ScheduleCompaction();
}

void MemoryManager::MeasureProcess() {
  if (pool_->HasUnpopulatedRegions()) prefaulter_.PopulateRegions();
  if (budget_.UpdateLimit(environment_.GetTime())) ReclaimMemory();
}

void MemoryManager::HandleTick() {
  MeasureProcess();
  budget_.HandleTick();
  pool_->DecayAllocationRate();
  pool_->RetryHugePageSplits();
  ReclaimMemory();
  compactor_.ScheduleCompaction();
}

}  // namespace stripecache
