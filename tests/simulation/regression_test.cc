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

TEST_F(RegressionTest, StaleMapDoesNotReplaceUntriedConfiguration) {
  StartCluster();
  AddRule(kHold, [](const SentMessage& message) { return message.IsReplyTo<GetMapRequest>(); });
  for (SimulatedNode* node : members) node->Crash();
  ReadOperation& read = StartRead();
  WaitUntil([&] { return held_count > 0; });
  client->process.Pause();
  for (SimulatedNode* node : members) cluster->RestartNode(*node);
  ExpectConvergence();
  ClearRules();
  client->process.Resume();
  const auto has_latest_epoch = [&] {
    return client->state.view.GetConfiguration(0)->epoch == GetConfiguration().epoch;
  };
  WaitUntil(has_latest_epoch);
  GetNetwork().ReleaseHeldMessages();
  GetNetwork().RunFor(1ms);
  EXPECT_TRUE(has_latest_epoch());
  EXPECT_EQ(FinishRead(read), "miss");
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

TEST_F(RegressionTest, NewTermGivesNoSlotToNodeThatOnlyItsStoreCallsAlive) {
  StartCluster(/*slot_count=*/3, /*node_count=*/4);
  AddRule<ConfigureRequest>(kDrop);
  CallController(DrainRequest{{members[0]->id}});
  GetNetwork().RunFor(1s);  // The store has the drain.
  cluster->RestartController(cluster->GetControllers()[0]);
  other_nodes[0]->Crash();
  ClearRules();
  EXPECT_FALSE(GetNetwork().RunUntil([&] { return HasSlot(other_nodes[0]); }, 10s));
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

// A writer that freed the later of two copies would free the one that repair keeps.
TEST_F(RegressionTest, WriterAndRepairDoNotFreeBothCopiesOfChunk) {
  StartCluster(/*slot_count=*/4);
  const auto is_upload = [](const SentMessage& message, const SimulatedNode* node, int index) {
    return message.IsRequest<UploadRequest>() && message.destination == node->member.address &&
           Deserialize<UploadRequest>(message.body)->chunk.index == index;
  };
  // Chunk 0 goes to the spare, so that members[0] can take a second copy of chunk 1.
  AddRule({.corrupt_offset = 0},
          [&](const auto& message) { return is_upload(message, members[0], 0); });
  AddRule(kHold, [&](const SentMessage& message) {
    return message.IsReplyTo<UploadRequest>() && message.source == members[1]->member.address;
  });
  AddRule<AbandonNotice>(kHold);
  const Version previous = GetRecord(members[0]).version;
  const auto count_copies = [&] {
    return std::ranges::count_if(members, [&](const SimulatedNode* node) {
      return std::ranges::any_of(
          node->GetStore().GetChunkStore().GetChunks(0, kKey),
          [&](const ChunkInfo& chunk) { return chunk.version != previous && chunk.id.index == 1; });
    });
  };
  ASSERT_EQ(SetValue("v2"), StatusCode::kOk);
  ASSERT_EQ(count_copies(), 2);
  WaitUntil([&] { return count_copies() == 1; });
  ReleaseMessages();
  EXPECT_EQ(count_copies(), 1);
  members[2]->Crash();
  EXPECT_EQ(GetValue(), "v2");
}

TEST_F(RegressionTest, MemberThatStoredChunkDespiteErrorReplyDoesNotCountForSecondIndex) {
  StartCluster(/*slot_count=*/4);
  // The transport resends the upload, and only the copy that fails its checksum is answered.
  bool is_first_upload = true;
  AddRule({.duplicate_delay = 500us, .corrupt_offset = 0}, [&](const SentMessage& message) {
    return message.IsRequest<UploadRequest>() &&
           message.destination == members[0]->member.address &&
           std::exchange(is_first_upload, false);
  });
  AddRule<UploadRequest>(kHold, {members[1]});
  WriteOperation& write = StartWrite("v2");
  WaitUntil([&] { return GetNetwork().GetCounter("store.second_index_rejected") > 0; });
  EXPECT_FALSE(write.IsDone());
  ReleaseMessages();
  ASSERT_EQ(FinishWrite(write), StatusCode::kOk);
  members[0]->Crash();
  EXPECT_EQ(GetValue(), "v2");
  ExpectConvergence();
}

}  // namespace
}  // namespace stripecache
