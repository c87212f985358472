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

}  // namespace
}  // namespace stripecache
