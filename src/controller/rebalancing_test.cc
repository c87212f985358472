#include "controller/controller_test_fixture.h"

namespace stripecache {
namespace {

using ::testing::HasSubstr;

class RebalancingTest : public ControllerTestFixture {
 protected:
  Status DrainBeforeExit(const TestNode& node) {
    std::optional<Status> outcome;
    node.node->GetMembership().StartDrain([&](Status status) { outcome = std::move(status); });
    EXPECT_TRUE(WaitUntil([&] { return outcome.has_value(); }));
    return outcome.value();
  }
};

TEST_F(RebalancingTest, NewNodesGetProportionalSharesWithNoOtherMoves) {
  FormCluster(27, 30);
  SaveRecords();
  const TestNode& small_node = AddNode(8 * kMiB);
  const TestNode& normal_node = AddNode(16 * kMiB);
  const TestNode& large_node = AddNode(24 * kMiB);
  network.RunFor(1s);
  EXPECT_EQ(GetNodeStatus(normal_node).node.state, NodeState::kJoining);
  EXPECT_EQ(GetStatus().pending_move_count, 48);
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_EQ(GetNodeStatus(small_node).slot_count, 8);
  EXPECT_EQ(GetNodeStatus(normal_node).slot_count, 16);
  EXPECT_EQ(GetNodeStatus(large_node).slot_count, 24);
  EXPECT_EQ(network.GetCounter("controller.change_proposed"), 48);
  ExpectRecordsSaved();
}

TEST_F(RebalancingTest, NodeReceivesAnEighthOfItsSlotsAtATime) {
  FormCluster(19, 20);
  DropRequests<ReleaseSourcesNotice>();
  const TestNode& node = AddNode();
  network.RunFor(30s);
  EXPECT_EQ(GetNodeStatus(node).slot_count, 2);
}

TEST_F(RebalancingTest, MovesNoSlotOfAGroupWhoseMemberAwaitsItsReplacement) {
  FormCluster(16);
  nodes[0].process->Pause();
  network.RunFor(1s);
  AddNode();
  network.RunFor(6s);
  EXPECT_EQ(network.GetCounter("controller.change_proposed"), 0);
  nodes[0].process->Resume();
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_GT(GetNodeStatus(nodes.back()).slot_count, 0);
}

TEST_F(RebalancingTest, ManyDrainingNodesGiveUpFewSlotsAtATime) {
  FormCluster(64, 64);
  DropRequests<ReleaseSourcesNotice>();
  DrainRequest request;
  for (int index = 0; index < 16; ++index)
    request.node_ids.push_back(fmt::format("node-{}", index));
  ASSERT_TRUE(CallController(request).IsOk());
  network.RunFor(30s);
  // The quota is 2 slots for each node, but other nodes can occupy all of a node's groups.
  EXPECT_LE(network.GetCounter("controller.change_proposed"), 16 * 2);
  EXPECT_GT(network.GetCounter("controller.change_proposed"), 16);
}

TEST_F(RebalancingTest, SmallClusterGrowsToSixteenSlots) {
  FormCluster(7, 10);
  SaveRecords();
  while (nodes.size() < 20) AddNode();
  ASSERT_TRUE(WaitUntilStable());
  for (const GroupConfiguration& configuration : FetchMap().groups) {
    EXPECT_EQ(configuration.current.slots.size(), 16);
    EXPECT_EQ(configuration.current.quorum_size, 10);
  }
  for (const TestNode& node : nodes) EXPECT_EQ(GetNodeStatus(node).slot_count, 8);
  ExpectRecordsSaved();
}

TEST_F(RebalancingTest, RestartInASmallClusterKeepsEverySlotInPosition) {
  FormCluster(10, 1);
  const std::vector<TestNode*> expected = FindMembers();
  nodes[0].process->Crash();
  network.RunFor(5s);
  RestartNode(nodes[0]);
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_EQ(FindMembers(), expected);
  EXPECT_EQ(network.GetCounter("controller.change_proposed"), 1);
}

TEST_F(RebalancingTest, DrainEmptiesNodesAndCancellationRefillsThem) {
  FormCluster(20, 10);
  SaveRecords();
  ASSERT_TRUE(CallController(DrainRequest{{"node-0", "node-1"}}).IsOk());
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_EQ(GetNodeStatus(nodes[0]).node.state, NodeState::kDraining);
  EXPECT_TRUE(nodes[0].GetTable().GetHeldGroups().empty());
  EXPECT_EQ(nodes[0].node->GetStatistics().record_count, 0);

  ASSERT_TRUE(CallController(DrainRequest{{"node-0", "node-1"}, true}).IsOk());
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_EQ(GetNodeStatus(nodes[0]).slot_count, 8);
  ExpectRecordsSaved();
}

TEST_F(RebalancingTest, RefusesDrainThatLeavesTooFewNodes) {
  FormCluster(10);
  EXPECT_THAT(CallController(DrainRequest{{"node-0", "other"}}).GetMessage(), HasSubstr("'other'"));
  EXPECT_THAT(CallController(DrainRequest{{"node-0", "node-1", "node-2", "node-3"}}).GetMessage(),
              HasSubstr("would leave 6 nodes, but parity m = 3 needs at least 7"));

  DropRequests<ProbeRequest>();  // Keeps repair from finding that the stripe has no chunks.
  const Record record{kSavedVersion, RecordKind::kValue, {StripeId{1}, 1000, 6, 3}};
  ASSERT_TRUE(nodes[5].GetStore().MergeRecord(0, "wide", record).IsOk());
  EXPECT_THAT(CallController(DrainRequest{{"node-0", "node-1"}}).GetMessage(),
              HasSubstr("would leave 8 nodes, but stored stripes have 9 chunks"));
  EXPECT_EQ(GetNodeStatus(nodes[0]).node.state, NodeState::kUp);
  EXPECT_TRUE(CallController(DrainRequest{{"node-0"}}).IsOk());
}

TEST_F(RebalancingTest, RollingRestartDrainsEachNodeOfSixteen) {
  FormCluster(16, 2);
  SaveRecords();
  for (TestNode& node : nodes) {
    ASSERT_TRUE(DrainBeforeExit(node).IsOk());
    EXPECT_TRUE(node.GetTable().GetHeldGroups().empty());
    RestartNode(node);
    ASSERT_TRUE(WaitUntil([&] { return node.node->GetMembership().HasGroupStates(); }));
  }
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_EQ(FindMembers().size(), 16);
  ExpectRecordsSaved();
}

TEST_F(RebalancingTest, StoppingNodeOfAMinimalClusterExitsWithoutADrain) {
  FormCluster(7);
  EXPECT_TRUE(DrainBeforeExit(nodes[0]).IsOk());
  EXPECT_EQ(network.GetCounter("controller.change_proposed"), 0);
}

TEST_F(RebalancingTest, StoppingNodeExitsWithoutAController) {
  FormCluster(8);
  leader->process.Crash();
  EXPECT_TRUE(DrainBeforeExit(nodes[0]).IsOk());
  EXPECT_TRUE(DrainBeforeExit(AddNode()).IsOk());
}

}  // namespace
}  // namespace stripecache
