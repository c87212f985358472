// Faults in caches that are 85% or 100% full, and whose repair rate is that of a 96 GB node.

#include "node/membership/membership_service.h"
#include "simulation/full_cache_fixture.h"

namespace stripecache {
namespace {

using FullCacheTest = FullCacheFixture;

TEST_F(FullCacheTest, RackOutageUsesFreeMemoryAndEndsWithoutCopies) {
  StartCluster(0.85);
  PauseRacks(0, 1);
  GetNetwork().RunFor(10min);
  EXPECT_THAT(ListKeysBelow(1), testing::IsEmpty());
  ResumeNodes();
  const uint64_t copy_count = GetNetwork().GetCounter("repair.copied_chunk");
  ExpectRecovery();
  EXPECT_LT(GetNetwork().GetCounter("repair.copied_chunk") - copy_count, object_count / 4);
}

TEST_F(FullCacheTest, OutageOfManyRacksAndControllerRestartEvictNothing) {
  StartCluster(0.85, 30, 10);
  PauseRacks(0, 4);
  GetNetwork().RunFor(4min);
  cluster->GetStoredState().clear();
  cluster->RestartController(cluster->GetControllers()[0]);
  GetNetwork().RunFor(2min);
  ResumeNodes();
  ExpectRecovery();
}

TEST_F(FullCacheTest, OutageThatLowersTheSlotCountEvictsNothing) {
  StartCluster(0.85, 18, 9);
  PauseRacks(0, 2);
  GetNetwork().RunFor(6min);
  ResumeNodes();
  ExpectRecovery();
}

TEST_F(FullCacheTest, RestartWithoutMemoryEvictsNothing) {
  StartCluster(0.85);
  for (size_t index = 0; index < 3; ++index) GetNode(index).Crash();
  GetNetwork().RunFor(6min);
  for (size_t index = 0; index < 3; ++index) {
    cluster->RestartNode(GetNode(index));
    GetNetwork().RunFor(1min);
  }
  ExpectRecovery();
}

TEST_F(FullCacheTest, SigtermOfHalfTheNodesEvictsNothing) {
  StartCluster(0.85, 32, 32);
  for (size_t index = 0; index < 16; ++index) {
    GetNode(index).node->GetMembership().StartDrain([](const Status&) {}, 5min);
  }
  GetNetwork().RunFor(5min);
  for (size_t index = 0; index < 16; ++index) {
    cluster->RestartNode(GetNode(index), GetNode(index).StopWithMemory(/*is_reload=*/false));
    // The records of a group survive only if most of its members keep running.
    GetNetwork().RunFor(3s);
  }
  ExpectRecovery();
}

TEST_F(FullCacheTest, PauseOfOneNodeOfAFullCacheEvictsNothing) {
  StartCluster(1.1, 24, 24);
  PauseRacks(0, 1);
  GetNetwork().RunFor(5min);
  ResumeNodes();
  ExpectRecovery();
}

TEST_F(FullCacheTest, RestartOfOneNodeOfAFullCacheEvictsNothing) {
  StartCluster(1.1, 24, 24);
  GetNode(0).Crash();
  GetNetwork().RunFor(1min);
  cluster->RestartNode(GetNode(0));
  ExpectRecovery();
}

TEST_F(FullCacheTest, WritesTakeTheMemoryOfSubstitutes) {
  StartCluster(0.8, 24, 8);
  PauseRacks(0, 1);
  GetNetwork().RunFor(10min);
  WriteObjects(0.06, 10s);
  EXPECT_GT(GetNetwork().GetCounter("repair.freed_substitute"), 0);
  EXPECT_THAT(ListKeysBelow(1), testing::IsEmpty());
  ResumeNodes();
  ExpectRecovery();
}

TEST_F(FullCacheTest, WritesTakeTheMemoryOfSubstitutesWhileSlotsReturn) {
  StartCluster(0.8, 24, 8);
  PauseRacks(0, 1);
  GetNetwork().RunFor(8min);
  WriteObjects(0.02, 10s);
  ResumeNodes();
  WriteObjects(0.05, 3s);
  ExpectRecovery();
}

TEST_F(FullCacheTest, WritesTakeTheMemoryOfSubstitutesAfterAReload) {
  StartCluster(0.8, 24, 8);
  PauseRacks(0, 1);
  GetNetwork().RunFor(10min);
  for (SimulatedNode& node : cluster->GetNodes()) {
    if (paused_nodes.contains(node.id)) continue;
    cluster->RestartNode(node, node.StopWithMemory(/*is_reload=*/true));
    GetNetwork().RunFor(1s);
  }
  const uint64_t freed_count = GetNetwork().GetCounter("repair.freed_substitute");
  WriteObjects(0.06, 10s);
  EXPECT_GT(GetNetwork().GetCounter("repair.freed_substitute"), freed_count);
  EXPECT_THAT(ListKeysBelow(1), testing::IsEmpty());
  ResumeNodes();
  ExpectRecovery();
}

TEST_F(FullCacheTest, SubstitutesStayAfterASecondFailure) {
  StartCluster(0.8, 24, 6);
  PauseRacks(0, 1);
  GetNetwork().RunFor(8min);
  PauseRacks(1, 1);
  GetNetwork().RunFor(5s);
  const std::set<std::string> unreadable_keys = ListKeysBelow(0);
  WriteObjects(0.05, 1s);
  EXPECT_GT(CountEvictions(), 0);
  GetNetwork().RunFor(2s);
  EXPECT_THAT(ListKeysBelow(0), testing::IsSubsetOf(unreadable_keys));
}

TEST_F(FullCacheTest, FullCacheEvictsForOneSpareChunkOnly) {
  StartCluster(1.1);
  PauseRacks(0, 1);
  GetNetwork().RunFor(21min);
  EXPECT_EQ(CountEvictions(), 0);
  GetNetwork().RunFor(7min);
  EXPECT_THAT(ListKeysBelow(1), testing::IsEmpty());
  ResumeNodes();
  // A third of the stripes need a spare, which is a thirteenth of their size.
  ExpectRecovery(object_count / 25);
}

TEST_F(FullCacheTest, RackOutageOfTwentyMinutesEvictsNothingFromFullCache) {
  StartCluster(1.1);
  PauseRacks(0, 1);
  GetNetwork().RunFor(20min);
  ResumeNodes();
  ExpectRecovery();
}

TEST_F(FullCacheTest, RackOutageWithoutAControllerEvictsNothingFromFullCache) {
  StartCluster(1.1);
  cluster->GetControllers()[0].Crash();
  PauseRacks(0, 1);
  GetNetwork().RunFor(20min);
  ResumeNodes();
  cluster->RestartController(cluster->GetControllers()[0]);
  ExpectRecovery();
}

TEST_F(FullCacheTest, RackThatOnlyTheControllerReachesEvictsNothingFromFullCache) {
  StartCluster(1.1);
  std::vector<std::pair<Address, Address>> links;
  for (const SimulatedNode& source : cluster->GetNodes()) {
    for (const SimulatedNode& destination : cluster->GetNodes()) {
      if ((source.rack == GetNode(0).rack) != (destination.rack == GetNode(0).rack)) {
        links.emplace_back(source.member.address, destination.member.address);
      }
    }
  }
  for (const auto& [source, destination] : links) GetNetwork().BlockLink(source, destination);
  GetNetwork().RunFor(10min);
  for (const auto& [source, destination] : links) GetNetwork().HealLink(source, destination);
  ExpectRecovery();
}

TEST_F(FullCacheTest, FullCacheEvictsForSpareChunksSoonAfterCrashes) {
  StartCluster(1.1);
  for (SimulatedNode& node : cluster->GetNodes()) {
    if (node.rack == GetNode(0).rack) node.Crash();
  }
  GetNetwork().RunFor(2min);
  EXPECT_EQ(CountEvictions(), 0);
  GetNetwork().RunFor(6min);
  EXPECT_THAT(ListKeysBelow(1), testing::IsEmpty());
  EXPECT_LE(CountEvictions(), object_count / 25);
}

// Full redundancy on the other racks takes one rack's memory, besides the fifth that is written.
TEST_F(FullCacheTest, RackOutageUnderWritesEvictsAtMostTheSizeOfTheRack) {
  EXPECT_LE(MeasureEvictionRatio(/*rack_count=*/6, /*write_duration=*/10min), 1 + 5.0 / 6);
  EXPECT_LE(MeasureEvictionRatio(/*rack_count=*/8, /*write_duration=*/10min), 1 + 5.0 / 8);
}

TEST_F(FullCacheTest, WritesReuseTheMemoryOfARackThatHasReturned) {
  EXPECT_LE(MeasureEvictionRatio(/*rack_count=*/6, /*write_duration=*/20min), 1.05);
}

TEST_F(FullCacheTest, RemovedCapacityEvictsAboutItsSize) {
  StartCluster(1.1);
  CallController(DrainRequest{{GetNode(0).id}});
  GetNode(1).Crash();
  GetNetwork().RunFor(10s);
  CallController(DeclareDeadRequest{{GetNode(1).id}});
  ExpectRecovery(object_count * 3 / 24);
  EXPECT_TRUE(GetNode(0).GetGroups().GetHeldGroups().empty());
}

TEST_F(FullCacheTest, RestartAfterACompletedRemovalEvictsNothing) {
  StartCluster(1.1, 24, 24);
  CallController(DrainRequest{{GetNode(0).id}});
  ExpectRecovery(object_count * 2 / 24);
  WriteObjects(0.2, 20s);
  GetNetwork().RunFor(30s);
  EXPECT_FALSE(GetNode(1).GetGroups().GetCapacityState().has_shrunk);
  const uint64_t eviction_count = CountEvictions();
  GetNode(1).Crash();
  GetNetwork().RunFor(1min);
  cluster->RestartNode(GetNode(1));
  GetNetwork().RunFor(10min);
  EXPECT_EQ(CountEvictions(), eviction_count);
}

TEST_F(FullCacheTest, EvictionsOfOneNodeAfterADrainDoNotMarkTheCacheAsFull) {
  group_count = 2;
  controller_options.max_slot_count = 13;
  StartCluster(0.7, 26, 26);
  CallController(DrainRequest{{GetNode(0).id}});
  ExpectConvergence();
  ASSERT_GT(CountEvictions(), 0);
  const auto is_marked_full = [](const SimulatedNode& node) {
    return node.GetStore().GetBudget().IsCacheFull();
  };
  // Only the node that has a slot in both groups is full.
  EXPECT_EQ(std::ranges::count_if(cluster->GetNodes(), is_marked_full), 1);
}

TEST_F(FullCacheTest, CrashEvictsOnlyAfterDeadTimeout) {
  controller_options.failure_detection.dead_timeout = 7min;
  StartCluster(1.1);
  for (size_t index = 0; index < 2; ++index) GetNode(index).Crash();
  GetNetwork().RunFor(410s);
  EXPECT_EQ(CountEvictions(), 0);
  ExpectRecovery(object_count * 3 / 24);
}

TEST_F(FullCacheTest, LowerMemoryLimitMovesSlotsInsteadOfEvicting) {
  StartCluster(0.5);
  GetNode(0).memory_bytes = kMemoryBytes / 4;
  cluster->RestartNode(GetNode(0), GetNode(0).StopWithMemory(/*is_reload=*/true));
  GetNetwork().RunFor(5s);
  ExpectRecovery();
  EXPECT_LE(GetNode(0).GetStore().GetStatistics().resident_bytes, kMemoryBytes / 4);
}

TEST_F(FullCacheTest, FullChunkSourceGetsNoSlotBeforeItsRelease) {
  group_count = 2;
  StartCluster(0.85, 33, 33);
  const auto find_member = [&](GroupIndex group) -> SimulatedNode& {
    return *std::ranges::find_if(cluster->GetNodes(), [&](const SimulatedNode& node) {
      return node.GetGroups().IsVoter(group);
    });
  };
  SimulatedNode& source = find_member(0);
  source.memory_bytes = kMemoryBytes * 3 / 4;
  SimulatedNode& drained = find_member(1);
  cluster->RestartNode(source, source.StopWithMemory(/*is_reload=*/true));
  GetNetwork().RunFor(10s);
  CallController(DrainRequest{{drained.id}});
  GetNetwork().RunFor(10s);
  ASSERT_EQ(source.GetGroups().GetRole(0), GroupRole::kChunkSource);
  EXPECT_FALSE(source.GetGroups().IsVoter(1));
  ExpectRecovery(object_count / 8);
  EXPECT_TRUE(source.GetGroups().IsVoter(1));
  EXPECT_TRUE(drained.GetGroups().GetHeldGroups().empty());
}

TEST_F(FullCacheTest, LowerMemoryLimitInAFullCacheEvictsAboutTheDifference) {
  StartCluster(1.1);
  GetNode(0).memory_bytes = kMemoryBytes / 4;
  cluster->RestartNode(GetNode(0), GetNode(0).StopWithMemory(/*is_reload=*/true));
  GetNetwork().RunFor(5s);
  ExpectRecovery(object_count / 24);
  EXPECT_LE(GetNode(0).GetStore().GetStatistics().resident_bytes, kMemoryBytes / 4);
}

TEST_F(FullCacheTest, LowerMemoryLimitOfEveryNodeEvicts) {
  StartCluster(0.85);
  for (SimulatedNode& node : cluster->GetNodes()) {
    node.memory_bytes = kMemoryBytes / 2;
    cluster->RestartNode(node, node.StopWithMemory(/*is_reload=*/true));
  }
  GetNetwork().RunFor(10s);
  for (const SimulatedNode& node : cluster->GetNodes()) {
    EXPECT_LE(node.GetStore().GetStatistics().resident_bytes, kMemoryBytes / 2);
  }
}

}  // namespace
}  // namespace stripecache
