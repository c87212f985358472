// Sets whose holders restart without their memory, one at a time, before the commit arrives.
#include "simulation/scripted_test_fixture.h"

namespace stripecache {
namespace {

class PausedWriterTest : public ScriptedTestFixture {
 protected:
  PausedWriterTest() {
    options.node.maintenance.fence_delay = 10min;
    StartCluster(/*slot_count=*/3, /*node_count=*/3);
  }

  // The stripe of a pending set loses more than m chunks, while the saved one is repaired.
  void RestartTwoHolders() {
    for (SimulatedNode* node : {members[0], members[1]}) {
      cluster->RestartNode(*node);
      GetNetwork().RunFor(20s);
    }
  }
};

TEST_F(PausedWriterTest, UploadsAgainAfterAPauseBeforeTheCommit) {
  AddRule(kHold, [](const SentMessage& message) { return message.IsReplyTo<UploadRequest>(); });
  WriteOperation& write = StartWrite("v2");
  WaitUntil([&] { return held_count == 3; });
  client->process.Pause();
  ReleaseMessages();
  RestartTwoHolders();
  client->process.Resume();
  EXPECT_EQ(FinishWrite(write), StatusCode::kOk);
  EXPECT_EQ(GetValue(), "v2");
}

TEST_F(PausedWriterTest, DelayedCommitOfAnUnreadableStripeKeepsThePreviousValue) {
  AddRule<CommitRequest>(kHold);
  WriteOperation& write = StartWrite("v2");
  WaitUntil([&] { return held_count == 3; });
  client->process.Pause();
  ClearRules();
  RestartTwoHolders();
  client->process.Resume();
  ReleaseMessages();
  EXPECT_EQ(FinishWrite(write), StatusCode::kOutcomeUnknown);
  EXPECT_EQ(GetValue(), "v1");
}

class DelayedWriterTest : public ScriptedTestFixture {
 protected:
  DelayedWriterTest() {
    options.node.maintenance.idle_round_interval = 1s;
    StartCluster(/*slot_count=*/3, /*node_count=*/3);
  }
};

TEST_F(DelayedWriterTest, SetsSucceedWhileEachRoundTripIsJustBelowTheFenceDelay) {
  AddRule({.extra_delay = 2200ms}, [](const SentMessage& message) {
    return message.IsReplyTo<ReserveRequest>() || message.IsReplyTo<UploadRequest>();
  });
  // Some checkpoint falls between the last chunk and the commit of one of these sets.
  for (int count = 0; count < 20; ++count) {
    StartWrite(nullptr, {}, "other");
    GetNetwork().RunFor(count * 300ms);
    EXPECT_EQ(SetValue("v2"), StatusCode::kOk);
  }
  EXPECT_EQ(GetNetwork().GetCounter("data.fenced"), 0);
}

TEST_F(DelayedWriterTest, StartsAgainIfItsVersionWasFencedBeforeTheCommit) {
  AddRule(kHold, [](const SentMessage& message) { return message.IsReplyTo<UploadRequest>(); });
  WriteOperation& write = StartWrite("v2");
  WaitUntil([&] { return held_count == 3; });
  client->process.Pause();
  ReleaseMessages();
  GetNetwork().RunFor(60s);
  client->process.Resume();
  EXPECT_EQ(FinishWrite(write), StatusCode::kOk);
  EXPECT_EQ(GetValue(), "v2");
}

}  // namespace
}  // namespace stripecache
