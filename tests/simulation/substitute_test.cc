// Substitutes during failures that the map does not show.

#include "simulation/full_cache_fixture.h"

namespace stripecache {
namespace {

class SubstituteTest : public FullCacheFixture {
 protected:
  // Leaves most stripes with substitutes for the three nodes of the first rack.
  void StartRackOutage() {
    StartCluster(0.8, 24, 8);
    PauseRacks(0, 1);
    GetNetwork().RunFor(10min);
  }
  void CrashRack(size_t node_index) {
    for (SimulatedNode& node : cluster->GetNodes()) {
      if (node.rack == GetNode(node_index).rack) node.Crash();
    }
  }
  // A stripe that was evicted has no chunk once its grace period has ended.
  void ExpectWritesToKeepStripesReadable() {
    const std::set<std::string> unreadable_keys = ListKeysBelow(0);
    WriteObjects(0.08, 1s);
    GetNetwork().RunFor(3s);
    EXPECT_THAT(ListKeysBelow(0), testing::IsSubsetOf(unreadable_keys));
  }
};

TEST_F(SubstituteTest, StaysAfterASecondCrashWithoutAController) {
  StartRackOutage();
  cluster->GetControllers()[0].Crash();
  CrashRack(1);
  ExpectWritesToKeepStripesReadable();
}

TEST_F(SubstituteTest, StaysAfterASecondPauseWithoutAController) {
  StartRackOutage();
  cluster->GetControllers()[0].Crash();
  PauseRacks(1, 1);
  ExpectWritesToKeepStripesReadable();
}

TEST_F(SubstituteTest, StaysBeforeTheMapShowsASecondCrash) {
  StartRackOutage();
  CrashRack(1);
  ExpectWritesToKeepStripesReadable();
}

TEST_F(SubstituteTest, StaysIfRunningHoldersHaveLostChunks) {
  StartRackOutage();
  for (SimulatedNode& node : cluster->GetNodes()) {
    if (node.rack != GetNode(1).rack) continue;
    for (const GroupIndex group : node.GetGroups().GetHeldGroups()) {
      for (const ChunkInfo& chunk : node.ReadGroup(group).chunks) {
        node.node->GetContext().store.GetChunkStore().FreeChunk(group, chunk.key, chunk.id);
      }
    }
  }
  // The holders of one stripe's substitutes need memory one after another.
  const std::set<std::string> unreadable_keys = ListKeysBelow(0);
  for (SimulatedNode& node : cluster->GetNodes()) {
    if (paused_nodes.contains(node.id) || node.rack == GetNode(1).rack) continue;
    const auto upload = node.node->GetContext().store.GetMemory().AllocateChunk(kMemoryBytes / 8);
    GetNetwork().RunFor(50ms);
  }
  EXPECT_GT(GetNetwork().GetCounter("repair.freed_substitute"), 0);
  GetNetwork().RunFor(3s);
  EXPECT_THAT(ListKeysBelow(0), testing::IsSubsetOf(unreadable_keys));
}

TEST_F(SubstituteTest, IsFreedBeforeAnyObjectAfterACrashOfItsHolder) {
  StartRackOutage();
  for (SimulatedNode& node : cluster->GetNodes()) {
    if (paused_nodes.contains(node.id)) continue;
    cluster->RestartNode(node, node.CrashWithRecords());
    GetNetwork().RunFor(1s);
  }
  WriteObjects(0.06, 10s);
  EXPECT_EQ(CountEvictions(), 0);
  EXPECT_THAT(ListKeysBelow(1), testing::IsEmpty());
}

TEST_F(SubstituteTest, IsFreedBeforeAnyObjectDuringASecondFailure) {
  StartCluster(0.8, 24, 24);
  PauseRacks(0, 2);
  GetNetwork().RunFor(10min);
  PauseRacks(2, 1);
  GetNetwork().RunFor(30s);
  WriteObjects(0.07, 10s);
  EXPECT_THAT(ListKeysBelow(1), testing::IsEmpty());
  ResumeNodes();
  ExpectRecovery();
}

TEST_F(SubstituteTest, StaysIfAllHoldersNeedMemoryAtOnceDuringASecondFailure) {
  StartRackOutage();
  PauseRacks(1, 1);
  GetNetwork().RunFor(30s);
  const std::set<std::string> keys_without_spare = ListKeysBelow(1);
  std::vector<Result<std::shared_ptr<ChunkBuffer>>> uploads;
  for (SimulatedNode& node : cluster->GetNodes()) {
    if (!paused_nodes.contains(node.id))
      uploads.push_back(node.node->GetContext().store.GetMemory().AllocateChunk(kMemoryBytes / 16));
  }
  GetNetwork().RunFor(3s);
  EXPECT_GT(GetNetwork().GetCounter("repair.freed_substitute"), 0);
  EXPECT_THAT(ListKeysBelow(1), testing::IsSubsetOf(keys_without_spare));
}

TEST_F(SubstituteTest, IsFreedBeforeAnyObjectWithoutAController) {
  for (const bool reloads_nodes : {false, true}) {
    SCOPED_TRACE(reloads_nodes);
    StartCluster(0.8, 24, 8);
    cluster->GetControllers()[0].Crash();
    PauseRacks(0, 1);
    GetNetwork().RunFor(10min);
    for (SimulatedNode& node : cluster->GetNodes()) {
      if (!reloads_nodes || paused_nodes.contains(node.id)) continue;
      cluster->RestartNode(node, node.StopWithMemory(/*is_reload=*/true));
      GetNetwork().RunFor(3s);
    }
    WriteObjects(0.06, 10s);
    EXPECT_GT(GetNetwork().GetCounter("repair.freed_substitute"), 0);
    EXPECT_THAT(ListKeysBelow(1), testing::IsEmpty());
    ResumeNodes();
    cluster->RestartController(cluster->GetControllers()[0]);
    ExpectRecovery();
  }
}

}  // namespace
}  // namespace stripecache
