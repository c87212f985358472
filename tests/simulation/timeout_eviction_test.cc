// Timeouts that make a full cache evict for a fault that heals later.

#include <gtest/gtest-spi.h>

#include "simulation/full_cache_fixture.h"

namespace stripecache {
namespace {

// No timeout may discard data. journal/bugs/timeouts-discard-data.md shows why these do.
class TimeoutEvictionKnownIssueTest : public FullCacheFixture {
 protected:
  // Each stripe has a chunk on 13 of the 16 nodes.
  void StartFullCache() {
    group_count = 4;
    StartCluster(1.1, 16, 16);
  }

  void PauseNodes(size_t node_count, Duration duration) {
    StartFullCache();
    PauseRacks(0, node_count);
    GetNetwork().RunFor(duration);
    ResumeNodes();
  }

  void ExpectFailureByEviction() {
    ExpectRecovery(CountEvictions());
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(CountEvictions(), 0), "CountEvictions()");
  }
};

TEST_F(TimeoutEvictionKnownIssueTest, LongPauseOfThreeNodesEvictsNothing) {
  PauseNodes(3, 23min);
  ExpectFailureByEviction();
}

TEST_F(TimeoutEvictionKnownIssueTest, PauseBeyondDeadTimeoutEvictsNothing) {
  controller_options.failure_detection.dead_timeout = 1min;
  PauseNodes(1, 3min);
  ExpectFailureByEviction();
}

TEST_F(TimeoutEvictionKnownIssueTest, SlowRestartOfThreeNodesEvictsNothing) {
  StartFullCache();
  std::vector<Predecessor> predecessors;
  for (size_t index = 0; index < 3; ++index) {
    predecessors.push_back(GetNode(index).StopWithMemory(/*is_reload=*/true));
  }
  GetNetwork().RunFor(4min);
  for (size_t index = 0; index < 3; ++index)
    cluster->RestartNode(GetNode(index), predecessors[index]);
  ExpectFailureByEviction();
}

}  // namespace
}  // namespace stripecache
