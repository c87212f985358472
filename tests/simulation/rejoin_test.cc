// Nodes that stay the same incarnation through a restart after SIGTERM, or a cancelled drain.

#include "node/membership/membership_service.h"
#include "simulation/populated_cluster_fixture.h"

namespace stripecache {
namespace {

constexpr size_t kNodeCount = 20;

class RejoinTest : public PopulatedClusterFixture {
 protected:
  void SendSigterm(size_t index) {
    GetNode(index).node->GetMembership().StartDrain([](const Status&) {});
  }
  void RestartNode(size_t index) {
    cluster->RestartNode(GetNode(index), GetNode(index).StopWithMemory(/*is_reload=*/true));
  }
  void ExpectAllNodesUp() {
    GetNetwork().RunFor(5s);
    ExpectConvergence();
    for (size_t index = 0; index < kNodeCount; ++index) {
      EXPECT_EQ(GetNodeStatus(index).node.state, NodeState::kUp) << index;
      EXPECT_GT(GetNodeStatus(index).slot_count, 0) << index;
    }
    EXPECT_EQ(GetNetwork().GetCounter("controller.group_reset"), 0);
    EXPECT_EQ(GetNetwork().GetCounter("controller.incarnation_superseded"), 0);
    EXPECT_EQ(CountUnreadableObjects(), 0);
  }
};

TEST_F(RejoinTest, AnyNumberOfNodesRejoinWithNothingLost) {
  for (const size_t count : {1, 10, 20}) {
    for (const auto& [exit_interval, outage] : {std::pair(0s, 0s), {0s, 55s}, {2s, 10s}}) {
      SCOPED_TRACE(fmt::format("{} nodes, {} s", count, ToSeconds(outage)));
      StartCluster(kNodeCount);
      for (size_t index = 0; index < count; ++index) SendSigterm(index);
      GetNetwork().RunFor(300ms);
      std::vector<Predecessor> predecessors;
      for (size_t index = 0; index < count; ++index) {
        predecessors.push_back(GetNode(index).StopWithMemory(/*is_reload=*/true));
        GetNetwork().RunFor(exit_interval);
      }
      GetNetwork().RunFor(outage);
      for (size_t index = 0; index < count; ++index) {
        cluster->RestartNode(GetNode(index), predecessors[index]);
        GetNetwork().RunFor(exit_interval);
      }
      ExpectAllNodesUp();
    }
  }
}

TEST_F(RejoinTest, DelayedHeartbeatDoesNotEndAStop) {
  StartCluster(kNodeCount);
  GetNetwork().SetMessageFilter([&](const SentMessage& message) {
    return MessageFault{.is_held = message.IsRequest<HeartbeatRequest>() &&
                                   message.source == GetNode(0).member.address};
  });
  GetNetwork().RunFor(1s);
  GetNetwork().SetMessageFilter(nullptr);
  SendSigterm(0);
  GetNetwork().RunFor(10ms);
  GetNetwork().ReleaseHeldMessages();
  EXPECT_FALSE(GetNetwork().RunUntil(
      [&] { return GetNodeStatus(0).node.state != NodeState::kDraining; }, 100ms));
}

TEST_F(RejoinTest, OldStoreDoesNotResumeACancelledDrain) {
  StartCluster(kNodeCount);
  CallController(DrainRequest{{GetNode(0).id}});
  GetNetwork().RunFor(2s);
  const std::string old_state = cluster->GetStoredState();
  CallController(DrainRequest{{GetNode(0).id}, /*is_cancellation=*/true});
  ExpectAllNodesUp();
  const uint64_t change_count = GetNetwork().GetCounter("controller.change_proposed");
  cluster->GetStoredState() = old_state;
  cluster->RestartController(GetController());
  ExpectAllNodesUp();
  EXPECT_EQ(GetNetwork().GetCounter("controller.change_proposed"), change_count);
}

TEST_F(RejoinTest, EmptyStoreKeepsAnOperatorsDrainButNotThatOfARestartedNode) {
  StartCluster(kNodeCount);
  CallController(DrainRequest{{GetNode(1).id}});
  SendSigterm(0);
  GetNetwork().RunFor(1500ms);
  GetController().Crash();
  RestartNode(0);
  // The controller then learns of both nodes from the map, which lists them as draining.
  for (const size_t index : {0, 1}) GetNode(index).process->Pause();
  cluster->GetStoredState().clear();
  cluster->RestartController(GetController());
  GetNetwork().RunFor(3s);
  for (const size_t index : {0, 1}) GetNode(index).process->Resume();
  GetNetwork().RunFor(5s);
  EXPECT_EQ(GetNodeStatus(0).node.state, NodeState::kUp);
  EXPECT_EQ(GetNodeStatus(1).node.state, NodeState::kDraining);
  CallController(DrainRequest{{GetNode(1).id}, /*is_cancellation=*/true});
  ExpectAllNodesUp();
}

TEST_F(RejoinTest, UnconfirmedDrainIsNeitherEchoedNorStored) {
  for (const bool restarts_twice : {false, true}) {
    SCOPED_TRACE(restarts_twice);
    StartCluster(kNodeCount);
    SendSigterm(0);
    GetNetwork().RunFor(1500ms);
    GetController().Crash();
    RestartNode(0);
    // The controller's calls fail, so it answers the node's heartbeats without recording them.
    bool allows_heartbeats = false;
    const Address address = GetNode(0).member.address;
    GetNetwork().SetMessageFilter([&](const SentMessage& message) {
      return MessageFault{.is_reset = !message.is_reply &&
                                      (message.destination == address ||
                                       (message.source == address && !allows_heartbeats))};
    });
    cluster->GetStoredState().clear();
    cluster->RestartController(GetController());
    ASSERT_TRUE(GetNetwork().RunUntil(
        [&] { return GetNetwork().GetCounter("controller.map_recovered") > 0; }, 10s));
    GetNetwork().RunFor(700ms);
    if (restarts_twice) cluster->RestartController(GetController());
    allows_heartbeats = true;
    GetNetwork().RunFor(500ms);
    GetNetwork().SetMessageFilter(nullptr);
    ExpectAllNodesUp();
  }
}

}  // namespace
}  // namespace stripecache
