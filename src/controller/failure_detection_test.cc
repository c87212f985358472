#include "controller/controller_test_fixture.h"

namespace stripecache {
namespace {

class FailureDetectionTest : public ControllerTestFixture {
 protected:
  void SetUp() override { FormCluster(24); }
  NodeState GetState(const TestNode& node) const { return GetNodeStatus(node).node.state; }
  uint64_t GetChangeCount() const { return network.GetCounter("controller.change_proposed"); }
};

TEST_F(FailureDetectionTest, IgnoresRepeatedPausesOfSevenSeconds) {
  for (int pause = 0; pause < 10; ++pause) {
    nodes[0].process->Pause();
    network.RunFor(7s);
    EXPECT_EQ(GetState(nodes[0]), NodeState::kUnreachable);
    nodes[0].process->Resume();
    network.RunFor(100ms * (pause + 1));
    EXPECT_EQ(GetState(nodes[0]), NodeState::kUp);
    // A node that is paused most of the time is quarantined.
    if (pause % 3 == 2) network.RunFor(25s);
  }
  EXPECT_EQ(GetChangeCount(), 0);
}

TEST_F(FailureDetectionTest, ReplacesKilledNodeWithinThreeSeconds) {
  nodes[0].process->Crash();
  network.RunFor(3s);
  EXPECT_EQ(GetState(nodes[0]), NodeState::kDead);
  EXPECT_EQ(GetNodeStatus(nodes[0]).slot_count, 0);
}

TEST_F(FailureDetectionTest, MissingRouteCountsAsSilence) {
  const Address controller = leader->process.GetAddress();
  network.RejectLink(controller, nodes[0].GetMember().address, ConnectionError::kNoRoute);
  network.IsolateAddress(nodes[0].GetMember().address);
  network.RunFor(7s);
  EXPECT_EQ(GetChangeCount(), 0);
  network.RunFor(120s);
  EXPECT_EQ(GetState(nodes[0]), NodeState::kUnreachable);
  EXPECT_EQ(GetNodeStatus(nodes[0]).slot_count, 0);
}

TEST_F(FailureDetectionTest, ReplacesRestartedNodeWithinOneSecond) {
  const IncarnationId previous = nodes[0].GetMember().incarnation;
  RestartNode(nodes[0]);
  network.RunFor(1s);
  for (const GroupConfiguration& configuration : FetchMap().groups) {
    EXPECT_EQ(FindSlot(configuration, previous), nullptr);
  }
  EXPECT_EQ(GetStatus().nodes.size(), 24);
}

TEST_F(FailureDetectionTest, NodeGetsNoSlotUntilItHasTheMap) {
  const Address address = AddNode().GetMember().address;
  network.SetMessageFilter([address](const SentMessage& message) {
    return MessageFault{.is_dropped = message.is_reply && message.destination == address};
  });
  network.RunFor(10s);
  EXPECT_EQ(GetState(nodes.back()), NodeState::kJoining);
  EXPECT_EQ(GetChangeCount(), 0);
}

TEST_F(FailureDetectionTest, SilentNodeIsAChunkSourceUntilItIsProvenDead) {
  options.failure_detection.dead_timeout = 30s;
  StartController(stored_state);
  ASSERT_TRUE(WaitUntilStable());
  DropRequests<ReleaseSourcesNotice>();
  const uint32_t slot_count = GetNodeStatus(nodes[0]).slot_count;
  network.IsolateAddress(nodes[0].GetMember().address);
  network.RunFor(10s);
  EXPECT_EQ(GetNodeStatus(nodes[0]).slot_count, 0);
  EXPECT_EQ(GetNodeStatus(nodes[0]).chunk_source_count, slot_count);
  network.RunFor(40s);
  EXPECT_EQ(GetState(nodes[0]), NodeState::kDead);
  EXPECT_EQ(GetNodeStatus(nodes[0]).chunk_source_count, slot_count);
  EXPECT_FALSE(GetStatus().IsRebalancing());
  ASSERT_TRUE(CallController(DeclareDeadRequest{{nodes[0].GetId()}}).IsOk());
  network.RunFor(1s);
  EXPECT_TRUE(GetNodeStatus(nodes[0]).IsDrained());

  network.SetMessageFilter(nullptr);
  network.HealAddress(nodes[0].GetMember().address);
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_EQ(GetState(nodes[0]), NodeState::kUp);
  EXPECT_GE(GetNodeStatus(nodes[0]).slot_count, 5);
}

TEST_F(FailureDetectionTest, PausedControllerReplacesNoNode) {
  leader->process.Pause();
  network.RunFor(120s);
  leader->process.Resume();
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_EQ(GetChangeCount(), 0);
}

TEST_F(FailureDetectionTest, CutOffControllerReplacesNoNodeWhileLinksReturnOneByOne) {
  const Address controller = leader->process.GetAddress();
  for (size_t index = 3; index < nodes.size(); ++index) {
    network.BlockLink(nodes[index].GetMember().address, controller);
  }
  network.RunFor(120s);
  for (const TestNode& node : nodes) {
    network.HealLink(node.GetMember().address, controller);
    network.RunFor(300ms);
  }
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_EQ(GetChangeCount(), 0);
}

TEST_F(FailureDetectionTest, ControllerWhoseConnectionsAllFailReplacesNoNode) {
  network.SetMessageFilter([&](const SentMessage& message) {
    const Address controller = leader->process.GetAddress();
    return MessageFault{.is_reset =
                            message.source == controller || message.destination == controller};
  });
  network.RunFor(120s);
  network.SetMessageFilter(nullptr);
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_EQ(GetChangeCount(), 0);
}

TEST_F(FailureDetectionTest, DelayedHeartbeatOfAnEarlierIncarnationProvesNothing) {
  SelfReport report{.node = GetNodeStatus(nodes[0]).node, .max_feature_level = kMaxFeatureLevel};
  report.node.member.incarnation = IncarnationId{1};
  EXPECT_EQ(CallController(HeartbeatRequest{report}).GetCode(), StatusCode::kNotReady);
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_EQ(GetNodeStatus(nodes[0]).node.member, nodes[0].GetMember());
  EXPECT_EQ(GetChangeCount(), 0);
}

TEST_F(FailureDetectionTest, SlowFirstProbeOfANewNodeIsNoProblem) {
  network.SetMessageFilter([&](const SentMessage& message) {
    const bool is_direct_probe =
        message.IsRequest<IdentifyRequest>() && message.source == leader->process.GetAddress();
    return MessageFault{.extra_delay = is_direct_probe ? 1s : 0s};
  });
  AddNode();
  EXPECT_FALSE(WaitUntil([&] { return !GetStatus().diagnoses.empty(); }, 10s));
  EXPECT_GT(network.GetCounter("membership.call_relayed"), 0);
}

TEST_F(FailureDetectionTest, NodeThatSendsHeartbeatsButGetsNoRequestsIsReplaced) {
  network.SetMessageFilter([&](const SentMessage& message) {
    return MessageFault{.is_dropped = !message.is_reply &&
                                      message.destination == nodes[0].GetMember().address};
  });
  StartController(stored_state);
  EXPECT_TRUE(
      WaitUntil([&] { return GetChangeCount() > 0 && GetNodeStatus(nodes[0]).IsDrained(); }));
}

TEST_F(FailureDetectionTest, DeadNodeLeavesEveryMapAfterTheRemovalTimeout) {
  options.failure_detection.removal_timeout = 20s;
  StartController(stored_state);
  nodes[0].process->Crash();
  network.RunFor(15s);
  EXPECT_EQ(nodes[1].GetTable().GetNodes()[0].state, NodeState::kDead);
  network.RunFor(10s);
  EXPECT_EQ(nodes[1].GetTable().GetNodes().size(), 23);
  EXPECT_EQ(nodes[1].GetTable().GetNodes(), FetchMap().nodes);
}

}  // namespace
}  // namespace stripecache
