// Sets that arrive while nodes with a lowered --memory wait for their slots to move.

#include "simulation/full_cache_fixture.h"

namespace stripecache {
namespace {

class LoweredMemorySetTest : public FullCacheFixture {
 protected:
  void LowerMemory(size_t node_count, uint64_t memory_bytes) {
    for (size_t index = 0; index < node_count; ++index) {
      GetNode(index).memory_bytes = memory_bytes;
      cluster->RestartNode(GetNode(index), GetNode(index).StopWithMemory(/*is_reload=*/true));
    }
  }
};

TEST_F(LoweredMemorySetTest, SetsUseSparesAndEvictNothing) {
  StartCluster(0.4);
  LowerMemory(2, kMemoryBytes / 4);
  WriteObjects(0.1, 2s);
  ExpectRecovery();
  EXPECT_LE(GetNode(0).GetStore().GetStatistics().resident_bytes, kMemoryBytes / 4);
}

TEST_F(LoweredMemorySetTest, SetsEvictNothingOnNodesWhoseContentsJustFit) {
  StartCluster(0.4);
  LowerMemory(1, GetNode(0).GetStore().GetStatistics().used_bytes * 11 / 10);
  WriteObjects(0.15, 1s);
  ExpectRecovery();
}

TEST_F(LoweredMemorySetTest, SetsEvictNothingWhileNoControllerMovesTheSlots) {
  StartCluster(0.4);
  cluster->GetControllers()[0].Crash();
  LowerMemory(6, kMemoryBytes / 4);
  WriteObjects(0.05, 1min);
  EXPECT_EQ(CountEvictions(), 0);
}

TEST_F(LoweredMemorySetTest, SetsAreSavedIfEveryNodeIsLoweredAndNoControllerRuns) {
  StartCluster(0.4);
  cluster->GetControllers()[0].Crash();
  LowerMemory(24, kMemoryBytes / 4);
  WriteObjects(0.05, 10s);
  EXPECT_GT(CountEvictions(), 0);
}

}  // namespace
}  // namespace stripecache
