// What a controller has confirmed to an operator outlives its term.

#include <gtest/gtest-spi.h>

#include "controller/controller_test_fixture.h"

namespace stripecache {
namespace {

using ::testing::HasSubstr;

class OperatorRequestTest : public ControllerTestFixture {
 protected:
  void FailStore() {
    leader->store.SetLeadership(Status(StatusCode::kUnavailable, "connection refused"));
  }

  // Leaves 5 of 16 nodes, which are too few for a reset.
  void DeclareMostNodesDead() {
    FormCluster(16);
    DeclareDeadRequest request;
    for (size_t index = 5; index < 16; ++index) {
      nodes[index].process->Crash();
      request.node_ids.push_back(nodes[index].GetId());
    }
    ASSERT_TRUE(CallController(request).IsOk());
  }
};

TEST_F(OperatorRequestTest, DrainDoesNotCountTheIncarnationsOfAnOldStore) {
  FormCluster(20);
  other_stored_state = stored_state;
  for (size_t index = 7; index < 20; ++index) {
    nodes[index].process->Crash();
    ASSERT_TRUE(WaitUntilStable());
    network.IsolateAddress(nodes[index].GetMember().address);
    network.RunFor(10s);
  }
  StartController(other_stored_state);
  EXPECT_THAT(CallController(DrainRequest{{"node-0"}}).GetMessage(), HasSubstr("leave 6 nodes"));
}

TEST_F(OperatorRequestTest, DrainOnAnOldStoreAppliesToTheRunningIncarnation) {
  FormCluster(20);
  other_stored_state = stored_state;
  RestartNode(nodes[0]);
  ASSERT_TRUE(WaitUntilStable());
  StartController(other_stored_state);
  ASSERT_EQ(CallController(DrainRequest{{"node-0"}}).GetMessage(), "");
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_EQ(GetNodeStatus(nodes[0]).node.state, NodeState::kDraining);
}

// The drain would leave 6 running nodes, which are too few for a reset.
TEST_F(OperatorRequestTest, DrainDoesNotCountAnUnreachableNodeAndBlocksNoReset) {
  FormCluster(8);
  network.IsolateAddress(nodes[7].GetMember().address);
  EXPECT_THAT(CallController(DrainRequest{{"node-0"}}).GetMessage(), HasSubstr("leave 6 nodes"));
  for (size_t index = 1; index < 7; ++index) RestartNode(nodes[index]);
  network.RunFor(1min);
  EXPECT_EQ(GetStatus().unavailable_group_count, 0);
}

TEST_F(OperatorRequestTest, ResetNeedsNoOperatorIfANodeFailsAfterADrain) {
  FormCluster(8);
  ASSERT_TRUE(CallController(DrainRequest{{"node-0"}}).IsOk());
  ASSERT_TRUE(WaitUntilStable());
  network.IsolateAddress(nodes[7].GetMember().address);
  for (size_t index = 1; index < 7; ++index) RestartNode(nodes[index]);
  network.RunFor(1min);
  EXPECT_EQ(GetStatus().unavailable_group_count, 0);
  EXPECT_EQ(GetNodeStatus(nodes[0]).slot_count, 0);
}

using DrainKnownIssueTest = OperatorRequestTest;

// See journal/bugs/group-blocked-after-store-rollback.md.
TEST_F(DrainKnownIssueTest, DeclarationSufficesForAResetAfterADrain) {
  FormCluster(8);
  ASSERT_TRUE(CallController(DrainRequest{{"node-0"}}).IsOk());
  ASSERT_TRUE(WaitUntilStable());
  for (size_t index = 4; index < 8; ++index) nodes[index].process->Crash();
  for (int count = 0; count < 3; ++count) AddNode();
  network.RunFor(10s);
  ASSERT_TRUE(CallController(DeclareDeadRequest{{"node-4", "node-5", "node-6", "node-7"}}).IsOk());
  network.RunFor(1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(GetStatus().unavailable_group_count, 0), "unavailable");
  EXPECT_THAT(GetStatus().drain_refusal, HasSubstr("leave 6 nodes"));

  ASSERT_TRUE(CallController(DrainRequest{{"node-0"}, /*is_cancellation=*/true}).IsOk());
  EXPECT_TRUE(WaitUntil([&] { return GetStatus().IsServing(); }));
}

TEST_F(OperatorRequestTest, CancellationDoesNotOvertakeADeferredDrain) {
  FormCluster(8);
  SendNotice(client, leader->process.GetAddress(), DrainRequest{{"node-0"}});
  network.RunFor(1s);
  ASSERT_EQ(CallController(DrainRequest{{"node-0"}, /*is_cancellation=*/true}).GetMessage(), "");
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_EQ(GetNodeStatus(nodes[0]).node.state, NodeState::kUp);
}

TEST_F(OperatorRequestTest, DrainAndCancellationSurviveAnImmediateRestart) {
  for (const bool is_store_down : {false, true}) {
    if (nodes.empty()) FormCluster(20);
    for (const bool is_cancellation : {false, true}) {
      if (is_store_down) FailStore();
      ASSERT_TRUE(CallController(DrainRequest{{"node-0"}, is_cancellation}).IsOk());
      StartController(stored_state);
      ASSERT_TRUE(WaitUntilStable());
      EXPECT_EQ(GetNodeStatus(nodes[0]).node.state,
                is_cancellation ? NodeState::kUp : NodeState::kDraining);
    }
  }
}

TEST_F(OperatorRequestTest, DeclarationThatTheStoreCannotSaveIsNotConfirmed) {
  FormCluster(8);
  FailStore();
  nodes[0].process->Crash();
  EXPECT_THAT(CallController(DeclareDeadRequest{{"node-0"}}).GetMessage(),
              HasSubstr("has not saved it: connection refused"));
  EXPECT_EQ(GetStatus().store_error, "connection refused");
}

TEST_F(OperatorRequestTest, DeclarationSurvivesFailovers) {
  DeclareMostNodesDead();
  for (const size_t index : {1, 0}) {
    leader->process.Crash();
    StartController(stored_state, index);
    network.RunFor(5s);
  }
  while (nodes.size() < 27) AddNode();
  EXPECT_TRUE(WaitUntilStable(5min));
}

TEST_F(OperatorRequestTest, FormerLeaderKeepsTheDeclarationOfAnInterimLeader) {
  FormCluster(16);
  TestController& first = *leader;
  first.process.Pause();
  StartController(stored_state, 1);
  network.RunFor(5s);
  DeclareDeadRequest request;
  for (size_t index = 5; index < 16; ++index) {
    nodes[index].process->Crash();
    request.node_ids.push_back(nodes[index].GetId());
  }
  ASSERT_TRUE(CallController(request).IsOk());
  leader->process.Crash();
  first.process.Resume();
  leader = &first;
  network.RunFor(5s);
  while (nodes.size() < 27) AddNode();
  EXPECT_TRUE(WaitUntilStable(5min));
}

TEST_F(OperatorRequestTest, SavesWhoseRepliesAreLostEndNoTerm) {
  FormCluster(20);
  const uint64_t term_count = network.GetCounter("controller.term_started");
  StartController(stored_state).store.SetSaveStatus({StatusCode::kUnavailable, "no reply"});
  nodes[0].process->Pause();
  network.RunFor(30s);
  EXPECT_EQ(GetNodeStatus(nodes[0]).slot_count, 0);
  EXPECT_EQ(network.GetCounter("controller.term_started"), term_count + 1);
}

TEST_F(OperatorRequestTest, DeclarationInAnOldStoreAllowsNoSecondReset) {
  FormCluster(16);
  DeclareDeadRequest request;
  for (TestNode& node : nodes) {
    node.process->Crash();
    request.node_ids.push_back(node.GetId());
  }
  ASSERT_TRUE(CallController(request).IsOk());
  network.RunFor(1s);
  other_stored_state = stored_state;
  while (nodes.size() < 23) AddNode();
  ASSERT_TRUE(WaitUntilStable(5min));

  for (size_t index = 16; index < 23; ++index)
    network.IsolateAddress(nodes[index].GetMember().address);
  StartController(other_stored_state);
  while (nodes.size() < 30) AddNode();
  network.RunFor(5min);
  EXPECT_EQ(GetStatus().unavailable_group_count, 8);
}

TEST_F(OperatorRequestTest, FormerStandbyFormsAClusterOnRequestOnceNobodyKnowsOne) {
  FormCluster(7);
  TestController& first = *leader;
  StartController(stored_state, 1).store.SetLeadership(false);
  network.RunFor(1s);
  first.process.Crash();
  stored_state.clear();
  for (TestNode& node : nodes) RestartNode(node);
  leader->store.SetLeadership(true);
  network.RunFor(5s);
  EXPECT_EQ(CallController(FormClusterRequest{7, {.group_count = 4}}).GetMessage(), "");
  EXPECT_TRUE(WaitUntilStable());
}

}  // namespace
}  // namespace stripecache
