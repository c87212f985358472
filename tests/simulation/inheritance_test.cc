// Chunks that a crashed node's successor has, while the groups name an earlier incarnation.

#include "simulation/populated_cluster_fixture.h"
#include "simulation/scripted_test_fixture.h"

namespace stripecache {
namespace {

void CrashAndRestart(SimulatedCluster& cluster, SimulatedNode& node) {
  cluster.RestartNode(node, node.StopWithMemory(/*is_reload=*/false));
}

class InheritanceTest : public PopulatedClusterFixture {
 protected:
  void RunCrashLoop(size_t node_count, Duration duration) {
    for (Duration elapsed{0}; elapsed < duration; elapsed += 1s) {
      for (size_t index = 0; index < node_count; ++index) CrashAndRestart(*cluster, GetNode(index));
      GetNetwork().RunFor(1s);
    }
  }
};

TEST_F(InheritanceTest, GetsUseInheritedChunksWithoutAController) {
  StartCluster(16);
  GetController().Crash();
  RunCrashLoop(3, 1s);
  WriteObject(0, "second");
  RunCrashLoop(6, 2s);
  WriteObject(1, "");
  EXPECT_EQ(CountUnreadableObjects(), 0);
  GetNetwork().RunFor(3min);
  client = &cluster->AddClient();
  EXPECT_EQ(CountUnreadableObjects(), 0);

  cluster->RestartController(GetController());
  GetNetwork().RunFor(5s);
  ExpectConvergence();
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_F(InheritanceTest, CrashLoopChangesNoEpochAndBlocksNoGrowthOrDrain) {
  StartCluster(20, 10);
  RunCrashLoop(1, 5s);
  cluster->AddNode();
  CallController(DrainRequest{{GetNode(1).id}});
  RunCrashLoop(1, 80s);
  EXPECT_TRUE(GetNodeStatus(1).IsDrained());
  EXPECT_GE(GetNodeStatus(20).slot_count, 8);
  EXPECT_FALSE(GetController().controller->GetStatus().IsRebalancing());
  const ClusterMap map = GetNode(2).GetGroups().CopyMap();
  RunCrashLoop(1, 10s);
  EXPECT_EQ(GetNode(2).GetGroups().CopyMap().groups, map.groups);
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_F(InheritanceTest, CrashLoopOfMoreThanMNodesCausesNoMiss) {
  StartCluster(20);
  for (int round = 0; round < 20; ++round) {
    RunCrashLoop(6, 2s);
    EXPECT_EQ(CountUnreadableObjects(), 0) << round;
  }
  GetNetwork().RunFor(15s);
  ExpectConvergence();
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_F(InheritanceTest, SuccessorThatIsRejectedForItsIdKeepsItsChunks) {
  StartCluster(20);
  const auto restart_nodes = [this](std::vector<std::string>& node_ids) {
    for (size_t index = 0; index < node_ids.size(); ++index) {
      std::swap(GetNode(index).id, node_ids[index]);
      CrashAndRestart(*cluster, GetNode(index));
    }
    GetNetwork().RunFor(30s);
  };
  std::vector<std::string> node_ids(6, GetNode(19).id);
  restart_nodes(node_ids);
  restart_nodes(node_ids);
  ExpectConvergence();
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

// An unpublished configuration names an incarnation that dies, and that no other one names. The
// controller aborts if it forgets that incarnation.
class UnpublishedSourceTest : public ScriptedTestFixture {
 protected:
  void RestartFirstMember() {
    CrashAndRestart(*cluster, *members[0]);
    GetNetwork().RunFor(1s);
  }
  void ExpectRecoveryFromAnotherRestart() {
    RestartFirstMember();
    ClearRules();
    ExpectConvergence();
    EXPECT_EQ(GetValue(), "v1");
  }
};

TEST_F(UnpublishedSourceTest, ControllerKeepsTheSourceOfAnAmendment) {
  StartCluster();
  AddRule<ReleaseSourcesNotice>(kDrop);
  DrainMember(members[0]);
  GetNetwork().RunFor(2s);
  AddRule<ConfigureRequest>(kDrop);
  RestartFirstMember();
  ASSERT_EQ(GetNetwork().GetCounter("controller.dead_source_removed"), 1);
  ExpectRecoveryFromAnotherRestart();
}

TEST_F(UnpublishedSourceTest, ControllerKeepsTheSourceOfADecision) {
  StartCluster();
  AddRule(kHold, [](const SentMessage& message) {
    return message.IsRequest<ConfigureRequest>() &&
           !Deserialize<ConfigureRequest>(message.body)->groups_to_accept.empty();
  });
  CallController(DrainRequest{{members[0]->id}});
  WaitUntil([&] { return held_count > 0; });
  RestartFirstMember();
  ClearRules();
  AddRule<ConfigureRequest>(kDrop);
  GetNetwork().ReleaseHeldMessages();
  GetNetwork().RunFor(10ms);
  ASSERT_EQ(GetNetwork().GetCounter("controller.change_chosen"), 1);
  ExpectRecoveryFromAnotherRestart();
}

}  // namespace
}  // namespace stripecache
