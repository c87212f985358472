// Scripted executions for the rules by which state files replace dead members.

#include <absl/algorithm/container.h>
#include <gtest/gtest-spi.h>

#include "simulation/scripted_test_fixture.h"

namespace stripecache {
namespace {

class ResetTest : public ScriptedTestFixture {
 protected:
  // Also keeps the controller's store and the members' state files, for a later rollback.
  void StartClusterWithBackup(uint32_t slot_count, uint32_t node_count) {
    StartCluster(slot_count, node_count);
    GetNetwork().RunFor(10s);
    old_store = cluster->GetStoredState();
    for (const SimulatedNode* node : members) old_files.push_back(node->state_file.contents);
  }

  void RestartControllerOnOldStore() {
    cluster->GetStoredState() = old_store;
    cluster->RestartController(cluster->GetControllers()[0]);
  }

  void RestartMembers() {
    for (SimulatedNode* node : members) cluster->RestartNode(*node);
  }

  // Moves the group to new nodes, of which the old store knows nothing, and pauses them.
  void MoveGroupToPausedNodes() {
    while (other_nodes.size() < members.size()) other_nodes.push_back(&cluster->AddNode());
    GetNetwork().RunFor(5s);
    for (const SimulatedNode* node : members) DrainMember(node);
    ExpectConvergence();
    for (SimulatedNode* node : other_nodes) node->process->Pause();
  }

  void ExpectValueAfterResume(const char* expected) {
    GetNetwork().RunFor(120s);
    for (SimulatedNode& node : cluster->GetNodes()) node.process->Resume();
    ExpectConvergence();
    EXPECT_EQ(GetResetCount(), 0);
    EXPECT_EQ(GetValue(), expected);
  }

  uint64_t GetResetCount() { return GetNetwork().GetCounter("controller.group_reset"); }

  std::string old_store;
  std::vector<std::string> old_files;
};

TEST_F(ResetTest, OldStoreDoesNotResetAGroupThatMovedToUnknownNodes) {
  StartClusterWithBackup(3, 3);
  MoveGroupToPausedNodes();
  RestartMembers();
  RestartControllerOnOldStore();
  ExpectValueAfterResume("v1");
}

TEST_F(ResetTest, NodeWithoutItsStateFileIsNoWitness) {
  StartClusterWithBackup(3, 3);
  MoveGroupToPausedNodes();
  for (SimulatedNode* node : members) node->state_file.contents.clear();
  RestartMembers();
  RestartControllerOnOldStore();
  ExpectValueAfterResume("v1");
}

TEST_F(ResetTest, OldStateFilesDoNotOutvoteTheMembersThatHaveYetToAnswer) {
  StartClusterWithBackup(7, 7);
  MoveGroupToPausedNodes();
  for (size_t index = 0; index < 4; ++index) members[index]->state_file.contents = old_files[index];
  RestartMembers();
  for (SimulatedNode* node : std::span(members).last(3)) node->process->Pause();
  RestartControllerOnOldStore();
  ExpectValueAfterResume("v1");
}

TEST_F(ResetTest, SmallestClusterServesAfterARestartWhileOneMemberStaysAway) {
  StartCluster(/*slot_count=*/3, /*node_count=*/3);
  ASSERT_EQ(FinishWrite(StartWrite("old", {}, "other")), StatusCode::kOk);
  members[2]->process->Pause();
  for (SimulatedNode* node : std::span(members).first(2)) cluster->RestartNode(*node);
  ASSERT_TRUE(GetNetwork().RunUntil([&] { return GetResetCount() == 1; }, 1min));
  EXPECT_EQ(SetValue("v2"), StatusCode::kOk);
  members[2]->process->Resume();
  ExpectConvergence();
  EXPECT_FALSE(members[2]->GetStore().GetRecord(0, "other").IsValue());
  members[0]->Crash();
  EXPECT_EQ(GetValue(), "v2");
}

TEST_F(ResetTest, SurvivorsKeepTheGroupWhenTheOtherMembersRestartWithTheController) {
  StartCluster(/*slot_count=*/4, /*node_count=*/4);
  for (SimulatedNode* node : std::span(members).last(2)) cluster->RestartNode(*node);
  cluster->RestartController(cluster->GetControllers()[0]);
  ExpectValueAfterResume("v1");
}

TEST_F(ResetTest, DeclarationWaitsForTheWitnessOfAMemberThatRestartsDuringThePoll) {
  StartCluster(/*slot_count=*/4, /*node_count=*/4);
  members[2]->process->Pause();
  members[3]->Crash();
  cluster->RestartController(cluster->GetControllers()[0]);
  GetNetwork().RunFor(10s);
  CallController(DeclareDeadRequest{{members[3]->id}});
  GetNetwork().RunFor(200ms);
  cluster->RestartNode(*members[2]);
  ExpectValueAfterResume("v1");
}

// A node answers at the declared member's address, so no reset waits for that member to resume.
TEST_F(ResetTest, DeclarationOfALostStateFileWaitsForAMemberThatRestartsDuringThePoll) {
  StartCluster(/*slot_count=*/4, /*node_count=*/4);
  members[2]->process->Pause();
  members[3]->Crash();
  cluster->RestartController(cluster->GetControllers()[0]);
  GetNetwork().RunFor(10s);
  CallController(DeclareDeadRequest{{members[3]->id}});
  members[3]->state_file.contents.clear();
  cluster->RestartNode(*members[3]);
  GetNetwork().RunFor(1s);
  cluster->RestartNode(*members[2]);
  ExpectValueAfterResume("v1");
}

TEST_F(ResetTest, InheritedChangeCompletesWithoutItsDeadMembers) {
  StartCluster(/*slot_count=*/4, /*node_count=*/5);
  AddRule<ReadStateRequest>(kDrop);
  CallController(DrainRequest{{members[0]->id}});
  WaitUntil([&] { return other_nodes[0]->GetGroups().GetRole(0) == GroupRole::kJoining; });
  for (SimulatedNode* node : std::span(members).last(2)) cluster->RestartNode(*node);
  cluster->RestartController(cluster->GetControllers()[0]);
  ClearRules();
  ExpectValueAfterResume("v1");
}

TEST_F(ResetTest, SurvivorsThatMissedAChangeDoNotKeepTheGroup) {
  StartClusterWithBackup(4, 6);
  for (SimulatedNode* node : members) node->state_file.max_write_time = 2s;
  for (SimulatedNode* node : std::span(members).first(2)) node->process->Pause();
  AddRule<ConfigureRequest>(kDrop, {members[0], members[1]});
  WaitUntil([&] { return !HasSlot(members[0]) && !HasSlot(members[1]); });
  ASSERT_EQ(DeleteKey(), StatusCode::kOk);
  for (SimulatedNode* node : other_nodes) node->process->Pause();
  for (SimulatedNode* node : std::span(members).last(2)) cluster->RestartNode(*node);
  RestartControllerOnOldStore();
  ClearRules();
  for (SimulatedNode* node : members) node->process->Resume();
  ExpectValueAfterResume("miss");
}

TEST_F(ResetTest, LaterTermRepeatsAnAcceptedReset) {
  StartClusterWithBackup(3, 3);
  RestartMembers();
  WaitUntil([&] { return GetResetCount() == 1; });
  RestartMembers();
  RestartControllerOnOldStore();
  ExpectConvergence();
  EXPECT_EQ(GetNetwork().GetCounter("controller.reset_inherited"), 1);
  EXPECT_EQ(SetValue("v2"), StatusCode::kOk);
}

TEST_F(ResetTest, MemberStopsVotingWhenItAcceptsAReset) {
  StartCluster(/*slot_count=*/3, /*node_count=*/3);
  for (SimulatedNode* node : std::span(members).last(2)) cluster->RestartNode(*node);
  WaitUntil([&] { return GetResetCount() == 1; });
  ASSERT_EQ(members[0]->GetGroups().GetConfiguration(0)->generation, 0);
  EXPECT_FALSE(members[0]->GetGroups().IsVoter(0));
  ExpectConvergence();
}

// The store and all state files lack a number of resets, which is the parameter. After many, the
// next reset has a lower generation.
class ForgottenResetTest : public ResetTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    StartClusterWithBackup(3, 3);
    for (int count = 0; count < GetParam(); ++count) {
      RestartMembers();
      ExpectConvergence();
    }
    ASSERT_EQ(SetValue("forgotten"), StatusCode::kOk);
  }

  void RestartOnInitialStore() {
    RestartControllerOnOldStore();
    cluster->GetControllers()[0].process->JumpWallClock(-1h);
    for (size_t index = 0; index < members.size(); ++index) {
      members[index]->state_file.contents = old_files[index];
    }
    RestartMembers();
    ExpectConvergence();
  }
};

TEST_P(ForgottenResetTest, DelayedDeleteDoesNotOverrideLaterSet) {
  SimulatedClient& writer = *client;
  writer.process.JumpWallClock(1h);
  AddRule<CommitRequest>(kHold);
  WriteOperation& delayed = StartWrite(nullptr);
  WaitUntil([&] { return held_count > 0; });
  writer.process.Pause();
  ClearRules();
  RestartOnInitialStore();
  client = &AddClient();
  ASSERT_EQ(SetValue("later"), StatusCode::kOk);
  ReleaseMessages();
  writer.process.Resume();
  FinishWrite(delayed);
  EXPECT_EQ(GetValue(), "later");
  ExpectConvergence();
}

TEST_P(ForgottenResetTest, DelayedSavedNoticeDoesNotFreeChunksOfLaterSet) {
  const SavedNotice delayed{0, kKey, GetRecord(members[0]).version};
  RestartOnInitialStore();
  client = &AddClient();
  ASSERT_EQ(SetValue("later"), StatusCode::kOk);
  for (const SimulatedNode* node : members) {
    SendNotice(GetNetwork().AddProcess(Role::kNode), node->member.address, delayed);
  }
  GetNetwork().RunFor(60s);  // Exceeds the grace period of superseded chunks.
  EXPECT_EQ(GetValue(), "later");
  ExpectConvergence();
}

TEST_P(ForgottenResetTest, ClientWithOldMapDeletesInPresentGeneration) {
  SimulatedClient& old_client = *client;
  RestartOnInitialStore();
  client = &AddClient();
  ASSERT_EQ(SetValue("later"), StatusCode::kOk);
  client = &old_client;
  EXPECT_EQ(DeleteKey(), StatusCode::kOk);
  EXPECT_EQ(GetValue(), "miss");
  EXPECT_EQ(GetVersions(members[0]).clock.generation, GetConfiguration().generation);
}

INSTANTIATE_TEST_SUITE_P(ResetCount, ForgottenResetTest, testing::Values(1, 10));

TEST_F(ResetTest, VersionsRiseAcrossResetsThatOnlyTheStateFilesKnow) {
  StartClusterWithBackup(3, 3);
  for (int count = 0; count < 10; ++count) {
    const Version previous = GetRecord(members[0]).version;
    RestartControllerOnOldStore();
    RestartMembers();
    ExpectConvergence();
    ASSERT_EQ(SetValue("later"), StatusCode::kOk);
    ExpectConvergence();
    EXPECT_GT(GetRecord(members[0]).version, previous);
  }
}

using ForgottenResetKnownIssueTest = ForgottenResetTest;

// See journal/bugs/false-evidence.md.
TEST_P(ForgottenResetKnownIssueTest, LaterSetHasAHigherVersion) {
  ExpectConvergence();
  const Version forgotten = GetRecord(members[0]).version;
  RestartOnInitialStore();
  client = &AddClient();
  ASSERT_EQ(SetValue("later"), StatusCode::kOk);
  ExpectConvergence();
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(GetRecord(members[0]).version, forgotten), "forgotten");
}

INSTANTIATE_TEST_SUITE_P(ResetCount, ForgottenResetKnownIssueTest, testing::Values(10));

}  // namespace
}  // namespace stripecache
