// Allocates the memory of chunks, and starts the work that frees memory when it is short.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>
#include <utility>

#include "net/environment.h"
#include "node/store/compactor.h"
#include "node/store/grace_queue.h"
#include "node/store/memory_budget.h"
#include "node/store/prefaulter.h"
#include "storage/chunk_buffer.h"

namespace stripecache {

class MemoryManager {
 public:
  MemoryManager(Environment& environment, const NodeOptions& options,
                std::shared_ptr<MemoryPool> pool, GroupStoreMap& groups, const StoreTotals& totals);

  const std::shared_ptr<MemoryPool>& GetPool() const { return pool_; }
  MemoryBudget& GetBudget() { return budget_; }
  const MemoryBudget& GetBudget() const { return budget_; }
  Compactor& GetCompactor() { return compactor_; }

  // Returns memory for a chunk, which counts toward the limit until it is released. The caller
  // fills the segments and sets block_checksums; a hot replica just keeps the pointer. Fails with
  // kOverloaded, after which eviction makes room, or with kInvalidArgument if it can never fit.
  Result<std::shared_ptr<ChunkBuffer>> AllocateChunk(uint64_t size_bytes,
                                                     EvictionCause cause = EvictionCause::kWrites);
  // Like AllocateChunk, but causes no eviction, and returns null if the chunk does not fit.
  std::shared_ptr<ChunkBuffer> AllocateFreeChunk(uint64_t size_bytes);
  // Frees the key's chunks below `version` after the grace period.
  void StartGracePeriod(GroupIndex group, std::string_view key, const Version& version);

  // Returns the bytes to evict so that the next uploads find free memory.
  uint64_t GetDeficit() const;
  // `listener` runs after a change that leaves GetDeficit() positive. It must not change the store.
  void SetDeficitListener(std::function<void()> listener) { on_deficit_ = std::move(listener); }
  // If memory is short, ends grace periods and starts eviction and compaction.
  void ReclaimMemory();
  // Yields memory if the rest of the process has grown.
  void MeasureProcess();
  // Call once a second.
  void HandleTick();

 private:
  // Ends grace periods if that makes room.
  std::shared_ptr<ChunkBuffer> AllocateBuffer(uint64_t size_bytes);

  Environment& environment_;
  const std::shared_ptr<MemoryPool> pool_;
  MemoryBudget budget_;
  Compactor compactor_;
  Prefaulter prefaulter_{environment_, *pool_, budget_};
  GraceQueue grace_queue_;
  std::function<void()> on_deficit_;
};

}  // namespace stripecache
