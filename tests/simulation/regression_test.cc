// Executions that exposed defects of the implementation. See journal/defects-found-by-checks.md.
#include "simulation/scripted_test_fixture.h"

namespace stripecache {
namespace {

using RegressionTest = ScriptedTestFixture;

TEST_F(RegressionTest, WriteBackDoesNotCarryRecordIntoLaterEpoch) {
  StartCluster();
  AddRule<InstallRecordsRequest>(kDrop);
  AddRule<ReadStateRequest>(kDrop, {members[0]});
  AbandonAfterFirstCommit("abandoned");
  AddRule<ReadRequest>(kDrop, {members[2]});
  AddRule<WriteBackRequest>(kHold);
  ReadOperation& read = StartRead(/*transfers_value=*/false);
  WaitUntil([&] { return held_count > 0; });
  client->process.Pause();
  DrainMember(members[0]);
  ExpectConvergence();  // The abandoned record and its chunks are gone.
  ReleaseMessages();
  client->process.Resume();
  FinishRead(read);
  EXPECT_EQ(GetValue(), "v1");
}

TEST_F(RegressionTest, GetSucceedsAfterLearningEpochFromMemberThatCrashed) {
  StartCluster();
  AddRule<ConfigureRequest>(kDrop, {members[1], members[2]});
  AddRule<ProbeRequest>(kDrop);
  CallController(DrainRequest{{members[2]->id}});
  WaitUntil([&] { return GetConfiguration().next.has_value(); });
  cluster->GetControllers()[0].Crash();
  ASSERT_EQ(GetValue(), "v1");
  members[0]->Crash();
  ClearRules();
  EXPECT_EQ(GetValue(), "v1");
  EXPECT_EQ(SetValue("v2"), StatusCode::kOk);
}

TEST_F(RegressionTest, NewTermRemovesNoLiveMemberBeforeItReplacesDeadOne) {
  StartCluster();
  AddRule<ConfigureRequest>(kDrop);
  CallController(DrainRequest{{members[0]->id}});
  GetNetwork().RunFor(1s);  // The store has the drain.
  cluster->RestartController(cluster->GetControllers()[0]);
  members[1]->Crash();
  ClearRules();
  WaitUntil([&] { return GetConfiguration().next.has_value(); });
  EXPECT_EQ(FindSlot(*GetConfiguration().next, members[1]->member.incarnation), nullptr);
}

TEST_F(RegressionTest, GroupIsResetWhenTooFewSurvivorsHaveItsState) {
  StartCluster();
  AddRule<ReadStateRequest>(kDrop);
  members[0]->Crash();
  WaitUntil([&] { return !FindNewMembers().empty(); });
  for (SimulatedNode* node : other_nodes) node->process->Pause();
  WaitUntil([&] { return !GetConfiguration().next; });
  cluster->RestartNode(*members[1]);
  ClearRules();
  for (SimulatedNode* node : other_nodes) node->process->Resume();
  ExpectConvergence();
  EXPECT_EQ(SetValue("v2"), StatusCode::kOk);
}

TEST_F(RegressionTest, PauseOfTheReaderCausesNoMiss) {
  StartCluster(/*slot_count=*/5);
  AddRule<ReadRequest>(kHold, {members[0], members[1]});
  ReadOperation& read = StartRead();
  GetNetwork().RunFor(10ms);
  client->process.Pause();
  GetNetwork().RunFor(100s);
  client->process.Resume();
  GetNetwork().RunFor(500ms);
  ReleaseMessages();
  EXPECT_EQ(FinishRead(read), "v1");
}

TEST_F(RegressionTest, ExpiryOfSupersededValueCausesNoMiss) {
  StartCluster();
  AddRule<ProbeRequest>(kDrop);
  ASSERT_EQ(FinishWrite(StartWrite("expiring", {.time_to_live = 100ms})), StatusCode::kOk);
  AddRule<ReadRequest>(kHold, {members[0]});
  AddRule<ReadRequest>(kDrop, {members[2]});
  ReadOperation& read = StartRead(/*transfers_value=*/false);
  AddRule<ReadRequest>(kDrop, {members[1]});
  AddRule<CommitRequest>(kDrop, {members[0]});
  ASSERT_EQ(SetValue("next"), StatusCode::kOk);
  GetNetwork().RunFor(200ms);
  ReleaseMessages();
  EXPECT_NE(FinishRead(read), "miss");
}

}  // namespace
}  // namespace stripecache
