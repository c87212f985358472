// Calls of a client whose messages are slow, or which is killed during a set.

#include <gtest/gtest-spi.h>

#include "simulation/scripted_test_fixture.h"

namespace stripecache {
namespace {

class SlowClientTest : public ScriptedTestFixture {
 protected:
  static std::string MakeValue(char byte) { return std::string(kMiB, byte); }

  // Sets the key to a value of 'a'. Returns a get that has selected it, and whose block requests
  // are held.
  ReadOperation& StartHeldGet() {
    options.node.maintenance.idle_round_interval = options.node.maintenance.busy_round_interval;
    StartCluster();
    EXPECT_EQ(SetValue(MakeValue('a').c_str()), StatusCode::kOk);
    ExpectConvergence();
    client = &cluster->AddClient(120s, {.fixed_window_bytes = kBlockBytes, .data_chunk_count = 2});
    AddRule<ReadChunkRequest>(kHold);
    ReadOperation& read = StartRead();
    WaitUntil([&] { return held_count > 0; });
    return read;
  }

  // Returns when the members have freed the chunks of the previous version.
  void OverwriteValue(char byte) {
    EXPECT_EQ(SetValue(MakeValue(byte).c_str()), StatusCode::kOk);
    WaitUntil([&] {
      return std::ranges::all_of(members, [](const SimulatedNode* node) {
        return node->GetStore().GetChunkStore().GetChunks(0, kKey).size() == 1;
      });
    });
  }
};

TEST_F(SlowClientTest, CheckpointBeforeTheSavedNoticeDoesNotRestartAGet) {
  ReadOperation& read = StartHeldGet();
  AddRule<SavedNotice>(kDrop);
  OverwriteValue('b');
  ReleaseMessages();
  EXPECT_TRUE(FinishRead(read) == MakeValue('a'));
}

TEST_F(SlowClientTest, OverwriteDoesNotRestartAGetThatHasMovedToANewerVersion) {
  ReadOperation& read = StartHeldGet();
  const StripeId first_id = GetRecord(members[0]).stripe.id;
  OverwriteValue('b');
  // The holders forget a reader after 10 s.
  GetNetwork().RunFor(15s);
  ClearRules();
  AddRule(kHold, [&](const SentMessage& message) {
    return message.IsRequest<ReadChunkRequest>() &&
           Deserialize<ReadChunkRequest>(message.body)->chunk.stripe_id != first_id;
  });
  GetNetwork().ReleaseHeldMessages();
  WaitUntil([&] { return GetNetwork().GetCounter("get.version_switch") > 0; });
  OverwriteValue('c');
  ReleaseMessages();
  EXPECT_TRUE(FinishRead(read) == MakeValue('b'));
}

TEST_F(SlowClientTest, NewerEpochRestartsTheTimeoutOfAWrite) {
  StartCluster();
  client = &cluster->AddClient(1s);
  ASSERT_EQ(SetValue("v2"), StatusCode::kOk);
  DrainMember(members[0]);
  ExpectConvergence();
  const Address address = client->process.GetAddress();
  AddRule(kDrop, [&](const SentMessage& message) {
    return message.IsRequest<GetMapRequest>() && message.source == address;
  });
  AddRule({.extra_delay = 600ms},
          [](const SentMessage& message) { return message.IsReplyTo<ReserveRequest>(); });
  EXPECT_EQ(DeleteKey(), StatusCode::kOk);
  ClearRules();
}

class SilentMapSourceTest : public ScriptedTestFixture,
                            public testing::WithParamInterface<uint64_t> {};

// The client knows no present member, and of its map sources only a restarted node answers.
TEST_P(SilentMapSourceTest, GetWithShortTimeoutFindsTheSourceThatAnswers) {
  options.seed = GetParam();
  options.network.min_delay = 5ms;
  options.network.max_delay = 20ms;
  StartCluster(/*slot_count=*/3, /*node_count=*/3);
  client = &cluster->AddClient(1s);
  ASSERT_EQ(GetValue(), "v1");
  for (size_t count = 0; count < members.size(); ++count) cluster->AddNode();
  GetNetwork().RunFor(5s);
  for (const SimulatedNode* node : members) DrainMember(node);
  WaitUntil([&] { return !GetConfiguration().next && GetConfiguration().chunk_sources.empty(); });
  for (SimulatedNode* node : {members[0], members[1]}) {
    node->Crash();
    GetNetwork().IsolateAddress(node->member.address);
  }
  cluster->RestartNode(*members[2]);
  GetNetwork().RunFor(5s);
  cluster->GetControllers()[0].process->Pause();
  EXPECT_EQ(GetValue(), "v1");
}

INSTANTIATE_TEST_SUITE_P(Seeds, SilentMapSourceTest, testing::Range<uint64_t>(1, 21));

using KilledWriterTest = ScriptedTestFixture;

TEST_F(KilledWriterTest, ChunksStayForACommitThatOnlyAnAbsentMemberHas) {
  StartCluster(/*slot_count=*/3, /*node_count=*/3);
  AbandonAfterFirstCommit("v2");
  members[0]->process->Pause();
  GetNetwork().RunFor(5min);
  members[0]->process->Resume();
  ExpectConvergence();
  EXPECT_EQ(GetValue(), "v2");
}

using KilledWriterKnownIssueTest = ScriptedTestFixture;

TEST_F(KilledWriterKnownIssueTest, ChunksAreFreedWhileAMemberCannotBeReplaced) {
  StartCluster(/*slot_count=*/3, /*node_count=*/3);
  AddRule<CommitRequest>(kDrop);
  WriteOperation& write = StartWrite("v2");
  WaitUntil([&] { return write.GetCommittedRecord() != nullptr; });
  write.Abort({StatusCode::kInterrupted, "the writer crashed"});
  members[0]->process->Pause();
  GetNetwork().RunFor(5min);
  const auto count_garbage = [&] {
    return members[1]->GetStore().GetSummary(0).unreferenced_chunk_count;
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_garbage(), 0), "count_garbage");

  members[0]->process->Resume();
  ExpectConvergence();
  EXPECT_EQ(GetValue(), "v1");
}

}  // namespace
}  // namespace stripecache
