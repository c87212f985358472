// A group must become available although the terms of its controllers end during a change.
#include "simulation/scripted_test_fixture.h"

namespace stripecache {
namespace {

using TermChangeTest = ScriptedTestFixture;

TEST_F(TermChangeTest, SealedMembersFetchTheEpochOfALowerTermWithoutAController) {
  StartCluster();
  const Epoch epoch = GetConfiguration().epoch;
  AddRule<ConfigureRequest>(kDrop, {members[1], members[2]});
  CallController(DrainRequest{{members[2]->id}});
  WaitUntil([&] { return members[0]->GetGroups().GetEpoch(0) > epoch; });
  cluster->GetControllers()[0].Crash();
  members[2]->Crash();
  const Member& sealed = members[1]->member;
  const SealRequest request{{members[1]->GetGroups().GetParameters().cluster_id, sealed.incarnation,
                             members[0]->GetGroups().GetEpoch(0).term + 1},
                            {{0, epoch}}};
  SimulatedProcess& controller = GetNetwork().AddProcess(SealRequest::kRole);
  ASSERT_EQ(controller.CallAndWait(sealed.address, request).status.GetMessage(), "");
  ASSERT_EQ(members[1]->GetGroups().GetEpoch(0), epoch);
  EXPECT_EQ(GetValue(), "v1");
}

TEST_F(TermChangeTest, TwoLeadersBackOffUntilAStateTransferCompletes) {
  options.controller_count = 2;
  options.controller.preemption_backoff = 100ms;
  options.controller.recovery_delay = 0s;
  options.node.membership.transfer_hedge_delay = 1min;
  StartCluster();
  AddRule<ReadStateRequest>({.extra_delay = 8s});
  members[0]->Crash();
  WaitUntil([&] { return !FindNewMembers().empty(); });
  cluster->GetControllers()[1].store->SetLeadership(true);
  EXPECT_TRUE(GetNetwork().RunUntil([&] { return !HasSlot(members[0]); }, 3min));
  EXPECT_GT(GetNetwork().GetCounter("controller.change_inherited"), 1);
  EXPECT_EQ(GetValue(), "v1");
}

// With N = 4, the silent member and an exit of the new one would leave no quorum.
TEST_F(TermChangeTest, NewTermDoesNotGrowAGroupBeforeAllMembersHaveReported) {
  options.controller.failure_detection.unreachable_timeout = 10s;
  StartCluster(/*slot_count=*/4, /*node_count=*/3);
  members[0]->process->Pause();
  cluster->RestartController(cluster->GetControllers()[0]);
  cluster->AddNode();
  const auto has_grown = [&] {
    const GroupConfiguration configuration = GetConfiguration();
    return configuration.next.value_or(configuration.current).slots.size() == 4;
  };
  EXPECT_FALSE(GetNetwork().RunUntil(has_grown, 10s));
  members[0]->process->Resume();
  EXPECT_TRUE(GetNetwork().RunUntil(has_grown, 1min));
}

}  // namespace
}  // namespace stripecache
