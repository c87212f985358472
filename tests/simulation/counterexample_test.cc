// Executions that break simpler versions of the protocol. See journal/protocol-counterexamples.md.
#include "simulation/scripted_test_fixture.h"

namespace stripecache {
namespace {

using CounterexampleTest = ScriptedTestFixture;

TEST_F(CounterexampleTest, FloorReplyOutranksValueOfMemberThatMissedDelete) {
  StartCluster();
  AddRule<CommitRequest>(kDrop, {members[0]});
  ASSERT_EQ(DeleteKey(), StatusCode::kOk);
  AddRule<ReadRequest>(kHold, {members[1]});
  AddRule<ReadRequest>(kDrop, {members[2]});
  ReadOperation& read = StartRead(/*transfers_value=*/false);
  AddRule<ReadRequest>(kDrop, {members[0]});
  AddRule<DropRequest>(kDrop, {members[0], members[2]});
  WaitUntil([&] { return GetRecord(members[1]).kind == RecordKind::kNoRecord; });
  GetNetwork().ReleaseHeldMessages();
  EXPECT_EQ(FinishRead(read), "miss");
}

TEST_F(CounterexampleTest, DelayedInstallDoesNotRestoreDeletedValue) {
  StartCluster();
  AddRule<CommitRequest>(kDrop, {members[0]});
  AddRule<InstallRecordsRequest>(kHold);
  ASSERT_EQ(SetValue("v2"), StatusCode::kOk);
  WaitUntil([&] { return held_count > 0; });
  ClearRules();
  ASSERT_EQ(DeleteKey(), StatusCode::kOk);
  ExpectConvergence();
  ReleaseMessages();
  EXPECT_EQ(GetRecord(members[0]).kind, RecordKind::kNoRecord);
  EXPECT_EQ(GetValue(), "miss");
}

TEST_F(CounterexampleTest, DropKeepsEvictionTombstoneCreatedAfterMerge) {
  StartCluster();
  const Record tombstone = MakeEvictionRecord(GetRecord(members[0]).version, RecordKind::kEvicted);
  AddRule(kHold, [&](const SentMessage& message) {
    return message.IsRequest<DropRequest>() &&
           Deserialize<DropRequest>(message.body)->floor >= tombstone.version;
  });
  ASSERT_EQ(DeleteKey("starts a checkpoint"), StatusCode::kOk);
  WaitUntil([&] { return held_count > 0; });
  ASSERT_TRUE(members[0]->GetStore().MergeRecord(0, kKey, tombstone).IsOk());
  ReleaseMessages();
  AddRule<ReadRequest>(kDrop, {members[2]});
  EXPECT_EQ(GetValue(), "miss");
  ClearRules();
  AddRule<ReadRequest>(kDrop, {members[0]});
  EXPECT_EQ(GetValue(), "miss");
}

TEST_F(CounterexampleTest, SetIsNotSavedAfterCheckpointDroppedItsChunks) {
  StartCluster();
  AddRule<CommitRequest>(kHold);
  WriteOperation& write = StartWrite("v2");
  WaitUntil([&] { return held_count > 0; });
  ExpectConvergence();
  ReleaseMessages();
  EXPECT_EQ(FinishWrite(write), StatusCode::kOutcomeUnknown);
  EXPECT_EQ(GetValue(), "v1");
}

TEST_F(CounterexampleTest, FenceDoesNotBlockWriteBackWhileDriverIsPaused) {
  StartCluster();
  AddRule<InstallRecordsRequest>(kDrop);
  AbandonAfterFirstCommit("v2");
  WaitUntil([&] {
    return std::min(GetVersions(members[1]).fence, GetVersions(members[2]).fence) >=
           GetRecord(members[0]).version;
  });
  AddRule<ReadRequest>(kDrop, {members[2]});
  EXPECT_EQ(GetValue(), "v2");
}

TEST_F(CounterexampleTest, AbandonedSetDoesNotOverrideLaterSet) {
  StartCluster();
  client->process.JumpWallClock(1h);
  AbandonAfterFirstCommit("abandoned");
  client = &AddClient();
  AddRule<ReserveRequest>(kDrop, {members[0]});
  ASSERT_EQ(SetValue("later"), StatusCode::kOk);
  AddRule<ReadRequest>(kDrop, {members[2]});
  EXPECT_EQ(GetValue(), "later");
}

TEST_F(CounterexampleTest, TwoControllersWithHalfOfTheMembersEachDoNotSplitGroup) {
  options.controller_count = 2;
  StartCluster(/*slot_count=*/4);
  std::vector<SimulatedController>& controllers = cluster->GetControllers();
  const std::set<Address> side = {controllers[1].process->GetAddress(), members[2]->member.address,
                                  members[3]->member.address, other_nodes[2]->member.address,
                                  other_nodes[3]->member.address};
  AddRule(kDrop, [&](const SentMessage& message) {
    return side.contains(message.source) != side.contains(message.destination);
  });
  controllers[1].store->SetLeadership(true);
  GetNetwork().RunFor(60s);
  ASSERT_TRUE(controllers[0].controller->IsLeader() && controllers[1].controller->IsLeader());
  ASSERT_EQ(SetValue("v2"), StatusCode::kOk);
  ClearRules();
  controllers[0].Crash();
  ExpectConvergence();
  EXPECT_EQ(GetValue(), "v2");
}

TEST_F(CounterexampleTest, NewTermRepeatsDecisionThatOnlyNewMemberReceived) {
  StartCluster();
  AddRule(kDrop, [&](const SentMessage& message) {
    const auto is_receiver = [&](auto* node) {
      return node->member.address == message.destination;
    };
    if (!message.IsRequest<ConfigureRequest>() || std::ranges::none_of(members, is_receiver))
      return false;
    const auto request = Deserialize<ConfigureRequest>(message.body);
    if (request->deltas.empty()) return !request->groups.configurations.at(0).next;
    // Only a decision has no attempt.
    return request->deltas[0].epoch.attempt == 0;
  });
  DrainMember(members[0]);
  SimulatedProcess& new_member = *FindNewMembers().at(0)->process;
  new_member.Pause();
  cluster->RestartController(cluster->GetControllers()[0]);
  // The new term gets its promises only after it has found the new member failed.
  AddRule<ConfigureRequest>(kDrop);
  GetNetwork().RunFor(20s);
  ClearRules();
  WaitUntil([&] { return members[1]->GetGroups().GetEpoch(0).configuration_number >= 4; });
  new_member.Resume();
  ExpectConvergence();  // The fixture's checker reports a second decision.
  EXPECT_EQ(GetValue(), "v1");
}

TEST_F(CounterexampleTest, SupersedingChangeRepeatsStateTransfer) {
  options.parameters.parity_chunk_count = 2;
  StartCluster(/*slot_count=*/5, /*node_count=*/10);
  AddRule<ReadStateRequest>(kDrop);
  members[0]->Crash();
  members[1]->Crash();
  WaitUntil([&] { return FindNewMembers().size() == 2; });
  const SimulatedNode* transferred = FindNewMembers()[0];
  SimulatedNode* stalled = FindNewMembers()[1];
  ClearRules();
  AddRule(kDrop, [&](const SentMessage& message) {
    return message.IsRequest<ReadStateRequest>() && message.source == stalled->member.address;
  });
  AddRule<CommitRequest>(kDrop, FindNewMembers());
  AddRule<InstallRecordsRequest>(kDrop);
  WaitUntil([&] { return transferred->GetGroups().IsVoter(0); });
  ASSERT_EQ(DeleteKey(), StatusCode::kOk);
  stalled->Crash();
  WaitUntil([&] { return !HasSlot(stalled); });
  ASSERT_EQ(GetConfiguration().epoch.configuration_number, 3);
  WaitUntil([&] { return !GetConfiguration().next; });
  EXPECT_EQ(GetRecord(transferred).kind, RecordKind::kDeleted);
}

TEST_F(CounterexampleTest, AcknowledgementsOfTwoEpochsAreNotCombined) {
  options.node.maintenance.fence_delay = 1h;
  StartCluster();
  AddRule<ReadStateRequest>(kDrop, {members[0]});
  AddRule<InstallRecordsRequest>(kDrop);
  WriteOperation& write = CommitToFirstMember("v2");
  GetNetwork().RunFor(10ms);
  AddRule<CommitRequest>(kDrop, {members[0]});
  DrainMember(members[2]);
  WaitUntil(
      [&] { return GetRecord(FindNewMembers()[0]).version == GetRecord(members[0]).version; });
  GetNetwork().RunFor(1s);
  EXPECT_FALSE(write.IsDone());
  ClearRules();
  client->process.ResetConnections();
  EXPECT_EQ(FinishWrite(write), StatusCode::kOk);
}

TEST_F(CounterexampleTest, RetriedCommitDoesNotTakeEffectTwice) {
  StartCluster();
  WriteOperation& write = CommitToFirstMember("v2");
  SimulatedProcess& writer = std::exchange(client, &AddClient())->process;
  writer.Pause();
  ClearRules();
  AddRule<ReadRequest>(kDrop, {members[2]});
  ASSERT_EQ(GetValue(), "v2");
  ASSERT_EQ(DeleteKey(), StatusCode::kOk);
  ExpectConvergence();
  writer.Resume();
  EXPECT_NE(FinishWrite(write), StatusCode::kRefused);
  EXPECT_EQ(GetValue(), "miss");
}

TEST_F(CounterexampleTest, PartialCommitDoesNotFreePreviousValue) {
  StartCluster();
  AddRule<ProbeRequest>(kDrop);
  AddRule<ReadStateRequest>(kDrop, {members[0]});
  AbandonAfterFirstCommit("v2");
  DrainMember(members[0]);
  members[1]->Crash();
  client = &AddClient();
  GetNetwork().RunFor(1s);
  EXPECT_EQ(GetValue(), "v1");
}

TEST_F(CounterexampleTest, DrainedNodeKeepsPendingChunksForLateCommit) {
  options.node.maintenance.fence_delay = 30s;
  StartCluster();
  AddRule<CommitRequest>(kHold);
  WriteOperation& write = StartWrite("v2");
  DrainMember(members[0]);
  GetNetwork().RunFor(10s);
  ReleaseMessages();
  ASSERT_EQ(FinishWrite(write), StatusCode::kOk);
  members[1]->Crash();
  EXPECT_EQ(GetValue(), "v2");
  ExpectConvergence();
}

TEST_F(CounterexampleTest, GroupRecoversWhenSevenNewMembersDieInJointPhase) {
  options.parameters.parity_chunk_count = 3;
  StartCluster(/*slot_count=*/16, /*node_count=*/30);
  AddRule<ReadStateRequest>(kDrop);
  for (SimulatedNode* node : std::span(members).last(7)) node->Crash();
  WaitUntil([&] { return FindNewMembers().size() == 7; });
  for (SimulatedNode* node : FindNewMembers()) node->Crash();
  ClearRules();
  ExpectConvergence();
  EXPECT_EQ(GetValue(), "v1");
}

TEST_F(CounterexampleTest, NewMemberDoesNotRelyOnMemberThatMissedWrite) {
  StartCluster();
  AddRule<ProbeRequest>(kDrop);
  AddRule<CommitRequest>(kDrop, {members[1]});
  ASSERT_EQ(DeleteKey(), StatusCode::kOk);
  AddRule<ReadStateRequest>(kDrop, {members[2]});
  members[0]->Crash();
  WaitUntil([&] { return !FindNewMembers().empty(); });
  GetNetwork().RunFor(5s);
  ClearRules();
  AddRule<ProbeRequest>(kDrop);
  AddRule<ReadRequest>(kDrop, {members[2]});
  EXPECT_EQ(FinishRead(StartRead(/*transfers_value=*/false)), "miss");
}

TEST_F(CounterexampleTest, NewMemberReceivesClockFenceAndFloor) {
  StartCluster();
  ASSERT_EQ(DeleteKey(), StatusCode::kOk);
  ExpectConvergence();
  AddRule<ProbeRequest>(kDrop);
  DrainMember(members[0]);
  ASSERT_GT(GetVersions(members[1]).floor, Version());
  EXPECT_EQ(GetVersions(FindNewMembers()[0]), GetVersions(members[1]));
}

TEST_F(CounterexampleTest, MemberThatMissedItsRemovalDiscardsRecordsWhenAddedAgain) {
  StartCluster(/*slot_count=*/4, /*node_count=*/4);
  const SimulatedNode* node = members[3];
  AddRule(kDrop, [&](const SentMessage& message) {
    return message.destination == node->member.address && !message.IsRequest<IdentifyRequest>();
  });
  DrainMember(node);
  ASSERT_EQ(DeleteKey(), StatusCode::kOk);
  WaitUntil([&] { return GetRecord(members[0]).kind == RecordKind::kNoRecord; });
  CallController(DrainRequest{{node->id}, /*is_cancellation=*/true});
  WaitUntil([&] { return HasSlot(node); });
  ASSERT_TRUE(GetRecord(node).IsValue());
  ClearRules();
  ExpectConvergence();
  EXPECT_EQ(GetRecord(node).kind, RecordKind::kNoRecord);
}

TEST_F(CounterexampleTest, CommitFromBeforeResetDoesNotOverrideLaterSet) {
  StartCluster();
  client->process.JumpWallClock(1h);
  AddRule(kHold, [writer = client->process.GetAddress()](const SentMessage& message) {
    return message.IsRequest<CommitRequest>() && message.source == writer;
  });
  WriteOperation& delayed = StartWrite("delayed");
  WaitUntil([&] { return held_count > 0; });
  cluster->RestartNode(*members[0]);
  cluster->RestartNode(*members[1]);
  client = &AddClient();
  ASSERT_EQ(SetValue("later"), StatusCode::kOk);
  ASSERT_GT(GetConfiguration().generation, 0);
  ReleaseMessages();
  FinishWrite(delayed);
  EXPECT_EQ(GetValue(), "later");
}

TEST_F(CounterexampleTest, DelayedHeartbeatsOfOldIncarnationsCauseNoReset) {
  StartCluster(/*slot_count=*/3, /*node_count=*/3);
  AddRule<HeartbeatRequest>(kHold);
  WaitUntil([&] { return held_count == 3; });
  ClearRules();
  for (SimulatedNode* node : members) {
    cluster->RestartNode(*node);
    ExpectConvergence();
  }
  const Epoch epoch = GetConfiguration().epoch;
  ReleaseMessages();
  GetNetwork().RunFor(30s);
  EXPECT_EQ(GetConfiguration().epoch, epoch);
  EXPECT_EQ(GetValue(), "v1");
}

TEST_F(CounterexampleTest, TwoCopiesOfOneIndexDoNotReplaceMissingIndex) {
  StartCluster(/*slot_count=*/8);
  AddRule(kDrop, [](const SentMessage& message) {
    return message.IsRequest<UploadRequest>() &&
           Deserialize<UploadRequest>(message.body)->chunk.index == 1;
  });
  // The slow holder keeps the chunk, and the writer also sends it to a spare.
  AddRule({.is_reset = true}, [&](const SentMessage& message) {
    return message.IsReplyTo<UploadRequest>() && message.source == members[0]->member.address &&
           GetNetwork().GetCounter("set.spare") == 0;
  });
  EXPECT_EQ(SetValue("v2"), StatusCode::kRefused);
  EXPECT_GT(GetNetwork().GetCounter("set.spare"), 0);
  EXPECT_EQ(GetValue(), "v1");
}

TEST_F(CounterexampleTest, ExpiryTombstoneDoesNotOverrideNextVersion) {
  StartCluster();
  client->process.JumpWallClock(-1h);  // Each version is then the previous counter plus one.
  ASSERT_EQ(FinishWrite(StartWrite("expiring", {.time_to_live = 1s})), StatusCode::kOk);
  AddRule<CommitRequest>(kDrop, {members[0]});
  AddRule<InstallRecordsRequest>(kDrop);
  ASSERT_EQ(SetValue("next"), StatusCode::kOk);
  WaitUntil([&] { return GetNetwork().GetCounter("eviction.expired") > 0; });
  GetNetwork().RunFor(5s);
  EXPECT_EQ(GetValue(), "next");
}

TEST_F(CounterexampleTest, FastWallClocksDoNotExpireValue) {
  StartCluster();
  ASSERT_EQ(FinishWrite(StartWrite("v2", {.time_to_live = 60s})), StatusCode::kOk);
  for (const SimulatedNode* node : members) node->process->JumpWallClock(1h);
  client->process.JumpWallClock(1h);
  GetNetwork().RunFor(59s);
  EXPECT_EQ(GetValue(), "v2");
  GetNetwork().RunFor(2s);
  EXPECT_EQ(GetValue(), "miss");
}

TEST_F(CounterexampleTest, ReaderFindsChunkThatMovedDuringItsFirstRound) {
  StartCluster(/*slot_count=*/4);
  members[1]->Crash();
  AddRule<ReadRequest>(kHold, {members[0]});
  ReadOperation& read = StartRead();
  GetNetwork().RunFor(1ms);  // The spare has answered that it holds no chunk.
  ObjectStore& source = members[0]->GetStore();
  ObjectStore& spare = members[3]->GetStore();
  const ChunkInfo chunk = source.GetChunkStore().GetChunks(0, kKey).at(0);
  const auto original = source.GetChunkStore().PinChunk(0, kKey, chunk.id);
  const std::shared_ptr<ChunkBuffer> copy = *spare.GetMemory().AllocateChunk(chunk.size_bytes);
  std::ranges::copy(original->segments[0], copy->segments[0].begin());
  copy->block_checksums = original->block_checksums;
  ASSERT_TRUE(spare.GetChunkStore().InsertChunk(0, kKey, chunk.version, chunk.id, copy).IsOk());
  source.GetChunkStore().FreeChunk(0, kKey, chunk.id);
  ReleaseMessages();
  EXPECT_EQ(FinishRead(read), "v1");
}

TEST_F(CounterexampleTest, SimultaneousSetsOfOneClientHaveDistinctVersions) {
  StartCluster();
  client->process.JumpWallClock(-1h);  // Both then derive the same counter from the members' clock.
  WriteOperation& first = StartWrite("first");
  WriteOperation& second = StartWrite("second");
  ASSERT_EQ(FinishWrite(first), StatusCode::kOk);
  ASSERT_EQ(FinishWrite(second), StatusCode::kOk);
  const Version first_version = first.GetCommittedRecord()->version;
  const Version second_version = second.GetCommittedRecord()->version;
  ASSERT_EQ(first_version.counter, second_version.counter);
  ASSERT_NE(first_version, second_version);
  EXPECT_EQ(GetValue(), first_version > second_version ? "first" : "second");
}

TEST_F(CounterexampleTest, OverwritesDoNotStarveSlowGet) {
  StartCluster();
  AddRule({.piece_interval = 50ms}, [](const SentMessage& message) { return message.is_reply; });
  ReadOperation& read = StartRead();
  int set_count = 0;
  for (; set_count < 1000 && !read.IsDone(); ++set_count) {
    ASSERT_EQ(SetValue("v1"), StatusCode::kOk);
  }
  EXPECT_GT(set_count, 10);
  EXPECT_LT(set_count, 1000);
  EXPECT_EQ(FinishRead(read), "v1");
}

}  // namespace
}  // namespace stripecache
