// A member that reads a commit late must not extend the value's time to live.

#include "simulation/scripted_test_fixture.h"

namespace stripecache {
namespace {

// The parameter is the index of that member.
class LateCommitTest : public ScriptedTestFixture, public testing::WithParamInterface<size_t> {
 protected:
  void SetUp() override {
    StartCluster();
    SimulatedProcess& process = *members[GetParam()]->process;
    process.Pause();
    ASSERT_EQ(FinishWrite(StartWrite("v2", {.time_to_live = 10min})), StatusCode::kOk);
    expiry = GetNetwork().GetTime() + 10min;
    GetNetwork().RunFor(4s);
    process.Resume();
    GetNetwork().RunFor(10ms);
  }

  Duration GetRemainingTime() { return expiry - GetNetwork().GetTime(); }

  TimePoint expiry;
};

TEST_P(LateCommitTest, ReadReturnsTheEarliestExpiry) {
  AddRule<ReadRequest>(kDrop, {members[(GetParam() + 2) % 3]});
  const auto outcome = cluster->RunOperation<ReadOperation>(*client, kKey, ReadOptions());
  EXPECT_NEAR(ToSeconds(*outcome->record.time_to_live), ToSeconds(GetRemainingTime()), 0.2);
}

TEST_P(LateCommitTest, NewMemberHasTheEarliestExpiry) {
  AddRule<ReadStateRequest>({.extra_delay = 20ms}, {members[(GetParam() + 1) % 3]});
  SimulatedNode* replaced = members[(GetParam() + 2) % 3];
  replaced->Crash();
  WaitUntil([&] { return !HasSlot(replaced); });
  EXPECT_NEAR(ToSeconds(*GetRecord(FindNewMembers()[0]).time_to_live),
              ToSeconds(GetRemainingTime()), 0.2);
  EXPECT_EQ(GetValue(), "v2");
}

INSTANTIATE_TEST_SUITE_P(Member, LateCommitTest, testing::Values(0, 1, 2));

}  // namespace
}  // namespace stripecache
