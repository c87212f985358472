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

}  // namespace
}  // namespace stripecache
