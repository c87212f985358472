// What a drain, the readiness of a node and its exit code tell an operator must be true.

#include "node/maintenance/maintenance_service.h"
#include "node/membership/membership_service.h"
#include "simulation/populated_cluster_fixture.h"

namespace stripecache {
namespace {

class StopSafetyTest : public PopulatedClusterFixture {
 protected:
  // Leaves the nodes `unstable`, with chunks that the groups name under dead incarnations.
  void CrashRepeatedly(size_t node_count) {
    for (int round = 0; round < 3; ++round) {
      for (size_t index = 0; index < node_count; ++index) {
        cluster->RestartNode(GetNode(index), GetNode(index).StopWithMemory(/*is_reload=*/false));
      }
      GetNetwork().RunFor(3s);
    }
  }

  void DrainNodes(size_t node_count) {
    DrainRequest request;
    for (size_t index = 0; index < node_count; ++index)
      request.node_ids.push_back(GetNode(index).id);
    CallController(request);
    for (size_t index = 0; index < node_count; ++index) {
      ASSERT_TRUE(WaitUntil([&] { return GetNodeStatus(index).IsDrained(); }, 5min));
    }
  }

  void RestartAtNewAddress(SimulatedNode& node) {
    const Predecessor predecessor = node.StopWithMemory(/*is_reload=*/false);
    node.process = &GetNetwork().AddProcess();
    cluster->RestartNode(node, predecessor);
  }

  uint64_t CountChunks(size_t index) { return GetNode(index).node->GetStatistics().chunk_count; }
};

TEST_F(StopSafetyTest, DrainedNodesStayEmptyAfterAnotherNodeFails) {
  StartCluster(18);
  DrainNodes(5);
  GetNode(5).Crash();
  GetNetwork().RunFor(1min);
  for (size_t index = 0; index < 5; ++index) {
    EXPECT_TRUE(GetNodeStatus(index).IsDrained());
    EXPECT_EQ(CountChunks(index), 0);
    GetNode(index).Crash();
  }
  EXPECT_EQ(GetNodeStatus(5).slot_count, 0);
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_F(StopSafetyTest, DrainMovesTheInheritedChunksOfUnstableNodes) {
  StartCluster(24, /*group_count=*/16);
  CrashRepeatedly(8);
  ASSERT_GT(CountChunks(0), 0);
  EXPECT_FALSE(GetNodeStatus(0).IsDrained());
  DrainNodes(8);
  for (size_t index = 0; index < 8; ++index) GetNode(index).Crash();
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_F(StopSafetyTest, ObjectsWithInheritedChunksAreNotCountedAsLost) {
  StartCluster(24, /*group_count=*/16);
  CrashRepeatedly(8);
  GetNetwork().RunFor(3s);
  RedundancySummary total;
  for (const SimulatedNode& node : cluster->GetNodes()) {
    total.Add(node.node->GetMaintenance().GetRedundancy());
  }
  ASSERT_LT(total.min_redundancy.value_or(0) - static_cast<int>(total.lost_object_count), 0);
  EXPECT_EQ(total.lost_object_count, 0);
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_F(StopSafetyTest, RestartsAtNewAddressesKeepTheChunks) {
  for (const bool restarts_controller : {false, true}) {
    StartCluster(48, /*group_count=*/24);
    for (int round = 0; round < 2; ++round) {
      for (size_t index = 0; index < 14; ++index) RestartAtNewAddress(GetNode(index));
    }
    GetNetwork().RunFor(50ms);
    if (restarts_controller) cluster->RestartController(GetController());
    GetNetwork().RunFor(30s);
    EXPECT_EQ(CountUnreadableObjects(), 0);
    ExpectConvergence();
    EXPECT_EQ(CountUnreadableObjects(), 0);
  }
}

TEST_F(StopSafetyTest, RestartsThatWaitForGroupStatesKeepTheRecords) {
  for (const bool keeps_chunks : {true, false}) {
    StartCluster(7);
    for (size_t index = 0; index < (keeps_chunks ? 7 : 3); ++index) {
      SimulatedNode& node = GetNode(index);
      cluster->RestartNode(node,
                           keeps_chunks ? node.StopWithMemory(/*is_reload=*/false) : Predecessor());
      ASSERT_TRUE(
          GetNetwork().RunUntil([&] { return node.node->GetMembership().HasGroupStates(); }, 1min));
      EXPECT_EQ(node.node->GetStatistics().record_count, kObjectCount);
    }
    EXPECT_EQ(CountUnreadableObjects(), 0);
  }
}

TEST_F(StopSafetyTest, NodesOfOneRackExitWithSuccess) {
  cluster.emplace(SimulatedClusterOptions{
      .node_count = 24, .rack_count = 6, .parameters = {.group_count = 32}});
  ExpectConvergence();
  client = &cluster->AddClient(10s, {.data_chunk_count = 10});
  for (size_t index = 0; index < kObjectCount; ++index) WriteObject(index, "first");
  GetNetwork().RunFor(1min);
  GetController().Crash();

  std::vector<std::string> errors;
  for (const size_t index : {0, 6, 12, 18}) {
    MembershipService& membership = GetNode(index).node->GetMembership();
    membership.StartDrain([&](const Status& status) { errors.emplace_back(status.GetMessage()); });
    membership.EndDrain();
  }
  GetNetwork().RunFor(3s);
  EXPECT_EQ(errors, std::vector<std::string>(4));
  for (const size_t index : {0, 6, 12, 18}) GetNode(index).Crash();
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

}  // namespace
}  // namespace stripecache
