#include "node/store/memory_budget.h"

#include <gtest/gtest.h>

#include "node/node_options.h"
#include "storage/process_memory.h"

namespace stripecache {
namespace {

struct HeapGrowth {
  uint64_t memory_bytes;
  uint64_t growth_bytes;
};

// Huge pages are never written or populated, so a large node takes no physical memory.
class MemoryBudgetTest : public testing::TestWithParam<HeapGrowth> {
 protected:
  void SetUp() override {
    if (kHasShadowMemory) GTEST_SKIP() << "sanitizers disable the limit on the process";
    FillNode();
  }

  void FillNode() {
    const uint64_t chunk_bytes = std::max(options.memory_bytes / 32768, kMinLargeChunkBytes);
    while (budget.GetFreeBytes() >= 2 * chunk_bytes)
      pool->RetainBuffer(*pool->AllocateBuffer(chunk_bytes));
    while (!pool->StartPopulation().empty()) pool->FinishPopulation();
  }

  void AdvanceTime(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      ASSERT_TRUE(budget.UpdateLimit(now += 1s));
      budget.HandleTick();
    }
  }

  uint64_t GetDeficitOfWrite() {
    budget.RecordDemand(EvictionCause::kWrites);
    return budget.GetDeficit();
  }

  const uint64_t growth_bytes = GetParam().growth_bytes;
  uint64_t heap_bytes = 8 * kMiB + growth_bytes;
  TimePoint now;
  const std::shared_ptr<MemoryPool> pool = std::make_shared<MemoryPool>(GetParam().memory_bytes);
  const NodeOptions options{.memory_bytes = GetParam().memory_bytes,
                            .storage = {.read_resident_bytes = [this] {
                              return pool->GetUsage().committed_bytes + heap_bytes;
                            }}};
  StoreTotals totals;
  MemoryBudget budget{options, *pool, totals};
};

TEST_P(MemoryBudgetTest, HeapGrowthWithoutWritesNeverEvicts) {
  heap_bytes += growth_bytes;
  AdvanceTime(1h);
  EXPECT_EQ(budget.GetDeficit(), 0);
  EXPECT_LE(budget.GetResidentBytes() + 3 * kMiB, options.memory_bytes);
}

TEST_P(MemoryBudgetTest, BriefHeapGrowthOfOldProcessMakesNoWriteEvict) {
  AdvanceTime(1h);
  heap_bytes += growth_bytes;
  AdvanceTime(5s);
  EXPECT_EQ(GetDeficitOfWrite(), 0);
}

TEST_P(MemoryBudgetTest, WritesRestoreReserveOnlyAfterLastingHeapGrowth) {
  heap_bytes += growth_bytes;
  AdvanceTime(5s);
  EXPECT_LT(GetDeficitOfWrite(), growth_bytes / 300);
  AdvanceTime(2h);
  EXPECT_GT(GetDeficitOfWrite(), growth_bytes * 3 / 4);
  EXPECT_EQ(budget.GetDeficitCause(), EvictionCause::kWrites);
}

TEST_P(MemoryBudgetTest, WritesDuringPartitionLeaveMemoryForClosedConnections) {
  heap_bytes -= growth_bytes;
  AdvanceTime(20min);
  FillNode();
  heap_bytes += growth_bytes * 3 / 2;
  AdvanceTime(1s);
  EXPECT_EQ(budget.GetDeficit(), 0);
}

TEST_P(MemoryBudgetTest, EvictsBeforeProcessReachesItsLimit) {
  heap_bytes += options.memory_bytes - budget.GetResidentBytes() - kMiB;
  AdvanceTime(1s);
  EXPECT_GT(budget.GetDeficit(), 0);
  EXPECT_EQ(budget.GetDeficitCause(), EvictionCause::kProcessMemory);
}

// The new process needs 1 MiB more than its predecessor has left free.
TEST_P(MemoryBudgetTest, InheritedObjectsUseMarginUntilWritesEvict) {
  budget.StartOvercommit();
  heap_bytes += budget.GetLimit() - pool->GetUsage().GetOccupiedBytes() + kMiB;
  AdvanceTime(1h);
  EXPECT_EQ(budget.GetDeficit(), 0);
  EXPECT_FALSE(budget.IsOvercommitted());
  EXPECT_LE(budget.GetLimit() + heap_bytes + kMiB, options.memory_bytes);

  heap_bytes += kMiB;
  AdvanceTime(1s);
  EXPECT_GT(budget.GetDeficit(), 0);
  EXPECT_EQ(budget.GetDeficitCause(), EvictionCause::kProcessMemory);
  EXPECT_GT(GetDeficitOfWrite(), 2 * kMiB);
}

// A process constructs its budget before it has loaded its code.
TEST_P(MemoryBudgetTest, NewProcessDoesNotFillItsHeapReserve) {
  const uint64_t free_bytes = budget.GetFreeBytes();
  heap_bytes -= 5 * kMiB;
  MemoryBudget successor{options, *pool, totals};
  successor.StartOvercommit();
  heap_bytes += 5 * kMiB;
  ASSERT_TRUE(successor.UpdateLimit(now += 100ms));
  EXPECT_LE(successor.GetFreeBytes(), free_bytes);
}

// See journal/bugs/lowered-memory-evicts-before-move.md.
class LoweredMemoryTest : public MemoryBudgetTest {
 protected:
  // The contents exceed the new limit by less than the code that a new process has yet to load.
  void LowerMemory() {
    successor_options.memory_bytes -=
        budget.GetLimit() - pool->GetUsage().GetOccupiedBytes() + 4 * kMiB;
  }

  MemoryBudget ReloadNode(const MemoryBudget& predecessor) {
    ByteWriter writer;
    predecessor.WriteSnapshot(writer);
    const std::string snapshot = writer.TakeBytes();
    heap_bytes -= 5 * kMiB;
    MemoryBudget successor{successor_options, *pool, totals};
    successor.StartOvercommit();
    ByteReader reader(snapshot);
    EXPECT_TRUE(successor.RestoreSnapshot(reader));
    heap_bytes += 5 * kMiB;
    EXPECT_TRUE(successor.UpdateLimit(now += 100ms));
    return successor;
  }

  NodeOptions successor_options = options;
};

TEST_P(LoweredMemoryTest, EvictsOnlyAfterSlotsHaveMoved) {
  LowerMemory();
  MemoryBudget successor = ReloadNode(budget);
  EXPECT_EQ(successor.GetDeficit(), 0);
  EXPECT_LE(successor.GetLimit(), budget.GetLimit());
  successor.GetOvercommit().End();
  ASSERT_TRUE(successor.UpdateLimit(now += 100ms));
  EXPECT_GT(successor.GetDeficit(), 0);
}

TEST_P(LoweredMemoryTest, SecondReloadBeforeSlotsHaveMovedEvictsNothing) {
  LowerMemory();
  EXPECT_EQ(ReloadNode(ReloadNode(budget)).GetDeficit(), 0);
}

TEST_P(LoweredMemoryTest, OvercommitDoesNotRegainReleasedMemory) {
  pool->SetLimit(options.memory_bytes);
  std::vector<std::shared_ptr<ChunkBuffer>> buffers(8 * kMiB / kMinLargeChunkBytes);
  for (auto& buffer : buffers)
    ASSERT_NE(buffer = pool->AllocateBuffer(kMinLargeChunkBytes), nullptr);
  while (!pool->StartPopulation().empty()) pool->FinishPopulation();
  MemoryBudget successor{options, *pool, totals};
  successor.StartOvercommit();
  successor.GetOvercommit().Allow();
  buffers.clear();
  ASSERT_TRUE(successor.UpdateLimit(now += 100ms));
  ASSERT_FALSE(successor.IsOvercommitted());
  const uint64_t limit_bytes = successor.GetLimit();
  heap_bytes += 8 * kMiB;
  ASSERT_TRUE(successor.UpdateLimit(now += 100ms));
  EXPECT_LE(successor.GetLimit(), limit_bytes);
}

TEST_P(LoweredMemoryTest, HeapGrowthStartsNoOvercommitWithUnchangedMemory) {
  MemoryBudget successor = ReloadNode(budget);
  heap_bytes += 8 * kMiB;
  ASSERT_TRUE(successor.UpdateLimit(now += 100ms));
  EXPECT_FALSE(successor.IsOvercommitted());
  EXPECT_GT(successor.GetDeficit(), 0);
}

TEST_P(LoweredMemoryTest, RejectsUploadsUntilSlotsHaveMovedUnlessTheCacheIsFull) {
  EXPECT_TRUE(ReloadNode(budget).CheckLoweredMemory(8 * kMiB).IsOk());
  LowerMemory();
  MemoryBudget successor = ReloadNode(budget);
  EXPECT_EQ(successor.CheckLoweredMemory(kKiB).GetCode(), StatusCode::kConflict);
  MemoryBudget in_full_cache = ReloadNode(budget);
  in_full_cache.RecordEviction();
  EXPECT_TRUE(in_full_cache.CheckLoweredMemory(kKiB).IsOk());
  successor.GetOvercommit().End();
  EXPECT_TRUE(successor.CheckLoweredMemory(kKiB).IsOk());
}

INSTANTIATE_TEST_SUITE_P(SmallNode, LoweredMemoryTest, testing::Values(HeapGrowth{64 * kMiB, 0}));

TEST_P(MemoryBudgetTest, SuccessorKeepsTheFillLimit) {
  heap_bytes -= kMiB;
  AdvanceTime(1s);
  ByteWriter writer;
  budget.WriteSnapshot(writer);
  const std::string snapshot = writer.TakeBytes();
  heap_bytes += kMiB;
  MemoryBudget successor{options, *pool, totals};
  successor.StartOvercommit();
  ByteReader reader(snapshot);
  ASSERT_TRUE(successor.RestoreSnapshot(reader));
  for (int count = 0; count < 10; ++count) {
    ASSERT_TRUE(successor.UpdateLimit(now += 1s));
    successor.HandleTick();
    EXPECT_NEAR(successor.GetFreeBytes(), budget.GetFreeBytes(), 32 * kKiB);
  }
}

TEST_P(MemoryBudgetTest, HeapGrowthOfNewProcessTakesNoFreeMemoryOfFullCache) {
  heap_bytes -= kMiB;
  AdvanceTime(1s);
  budget.RecordEviction();
  const uint64_t free_bytes = budget.GetFreeBytes();
  heap_bytes += kMiB;
  AdvanceTime(30s);
  EXPECT_NEAR(budget.GetFreeBytes(), free_bytes, 32 * kKiB);
}

TEST_P(MemoryBudgetTest, RejectedUploadMakesTheDeficitUrgent) {
  budget.RecordDemand(EvictionCause::kWrites);
  EXPECT_TRUE(budget.IsDeficitDeferrable());
  budget.RecordRejection(kMinLargeChunkBytes);
  EXPECT_FALSE(budget.IsDeficitDeferrable());
}

TEST_P(MemoryBudgetTest, ProcessAtItsLimitMakesTheDeficitUrgent) {
  heap_bytes += options.memory_bytes - budget.GetResidentBytes() - kMiB;
  AdvanceTime(1s);
  ASSERT_GT(GetDeficitOfWrite(), 0);
  EXPECT_FALSE(budget.IsDeficitDeferrable());
}

TEST_P(MemoryBudgetTest, FewTransientBuffersEvictNothing) {
  std::array<std::shared_ptr<ChunkBuffer>, 4> buffers;
  for (auto& buffer : buffers)
    ASSERT_NE(buffer = pool->AllocateBuffer(kMinLargeChunkBytes), nullptr);
  EXPECT_EQ(GetDeficitOfWrite(), 0);
}

TEST_P(MemoryBudgetTest, FirstSpareDoesNotEvictForHeapGrowthSinceTheLastWrite) {
  AdvanceTime(1s);
  budget.RecordEviction();
  ASSERT_EQ(GetDeficitOfWrite(), 0);
  heap_bytes += kMiB;
  AdvanceTime(25min);
  budget.RecordDemand(EvictionCause::kFirstSpare);
  EXPECT_EQ(budget.GetDeficit(), 0);
}

// The last growth is that of 100,000 connections.
INSTANTIATE_TEST_SUITE_P(NodeSizes, MemoryBudgetTest,
                         testing::Values(HeapGrowth{48'000'000, 2'000'000},
                                         HeapGrowth{375'000'000, 3'500'000},
                                         HeapGrowth{96'000'000'000, 100'000'000}));

}  // namespace
}  // namespace stripecache
