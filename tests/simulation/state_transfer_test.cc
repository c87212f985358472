// The progress of long state transfers, and what the controller reports meanwhile.
#include "controller/group_driver.h"
#include "simulation/scripted_test_fixture.h"

namespace stripecache {
namespace {

class StateTransferTest : public ScriptedTestFixture {
 protected:
  static constexpr int kPageCount = 100;
  static constexpr Duration kPageDelay = 20ms;

  void StartClusterWithManyPages() {
    options.node.membership.transfer_page_key_count = 1;
    StartCluster();
    for (int index = 1; index < kPageCount; ++index) {
      ASSERT_EQ(FinishWrite(StartWrite("value", {}, std::to_string(index).c_str())),
                StatusCode::kOk);
    }
  }

  // Acts as a new term that replaces `removed` with `added`. Requires that no controller runs.
  void ProposeReplacement(const SimulatedNode* removed, const SimulatedNode* added) {
    const GroupConfiguration previous = GetConfiguration();
    const uint64_t term = previous.epoch.term + 1;
    GroupDriver driver(previous, term);
    std::vector<Member> next = ListMembers(previous.current);
    for (const Member& member : next) driver.RecordReport(member.incarnation, {0, previous.epoch});
    std::ranges::replace(next, removed->member, added->member);
    driver.ProposeMembers(next, previous.current.quorum_size,
                          [](const Member& holder) { return std::optional(holder); });
    const ClusterId cluster_id = added->GetGroups().GetParameters().cluster_id;
    SimulatedProcess& controller = GetNetwork().AddProcess(ConfigureRequest::kRole);
    for (const Member& voter : GetVoters(driver.GetConfiguration())) {
      const ConfigureRequest request{{cluster_id, voter.incarnation, term},
                                     {{driver.GetConfiguration()}}};
      ASSERT_EQ(controller.CallAndWait(voter.address, request).status.GetMessage(), "");
    }
  }
};

TEST_F(StateTransferTest, CompletesAlthoughEveryTermIsShorter) {
  options.controller_count = 2;
  options.controller.store_interval = 100ms;
  options.controller.preemption_backoff = options.controller.max_preemption_backoff = 500ms;
  options.controller.recovery_delay = 0s;
  options.node.membership.heartbeat_interval = 200ms;
  StartClusterWithManyPages();
  AddRule<ReadStateRequest>({.extra_delay = kPageDelay});
  members[0]->Crash();
  WaitUntil([&] { return !FindNewMembers().empty(); });
  cluster->GetControllers()[1].store->SetLeadership(true);
  EXPECT_TRUE(
      GetNetwork().RunUntil([&] { return !HasSlot(members[0]); }, 2 * kPageCount * kPageDelay));
  EXPECT_GT(GetNetwork().GetCounter("controller.change_inherited"), 1);
  EXPECT_EQ(FindNewMembers()[0]->ReadGroup(0).records.size(), kPageCount);
}

TEST_F(StateTransferTest, CrashBetweenTheLastPageAndTheFirstVoteRepeatsTheTransfer) {
  StartCluster();
  cluster->GetControllers()[0].Crash();
  SimulatedNode& added = *other_nodes[0];
  ProposeReplacement(members[0], &added);
  WaitUntil([&] { return added.GetGroups().IsVoter(0); });
  // Undoes the last step of the transfer.
  GroupTable& table = added.node->GetContext().groups;
  table.InstallConfiguration(table.CopyConfiguration(0), /*has_state=*/false);
  cluster->RestartNode(added, added.CrashWithRecords());
  EXPECT_TRUE(GetNetwork().RunUntil([&] { return added.GetGroups().IsVoter(0); }, 1min));
}

TEST_F(StateTransferTest, RepeatedProposalAfterCompletionNeedsOneRoundTrip) {
  StartClusterWithManyPages();
  cluster->GetControllers()[0].Crash();
  AddRule<ReadStateRequest>({.extra_delay = kPageDelay});
  const auto is_voter = [&] { return other_nodes[0]->GetGroups().IsVoter(0); };
  ProposeReplacement(members[2], other_nodes[0]);
  WaitUntil(is_voter);
  ProposeReplacement(members[2], other_nodes[0]);
  EXPECT_FALSE(is_voter());
  EXPECT_TRUE(GetNetwork().RunUntil(is_voter, 2 * kPageDelay));
}

TEST_F(StateTransferTest, RestartsIfTheSourcesHadAnotherProposalInBetween) {
  StartClusterWithManyPages();
  cluster->GetControllers()[0].Crash();
  SimulatedNode* added = other_nodes[0];
  const auto is_voter = [&] { return added->GetGroups().IsVoter(0); };
  ProposeReplacement(members[2], added);
  WaitUntil(is_voter);

  ProposeReplacement(members[1], other_nodes[1]);
  constexpr const char* kFirstKey = "1";
  ASSERT_EQ(DeleteKey(kFirstKey), StatusCode::kOk);
  ProposeReplacement(members[2], added);
  ASSERT_EQ(GetNetwork().GetCounter("membership.transfer_resumed"), 1);
  WaitUntil(is_voter);
  EXPECT_EQ(added->GetStore().GetRecord(0, kFirstKey).kind, RecordKind::kDeleted);
}

TEST_F(StateTransferTest, ReplacesASilentSourceWhileTheOthersSendPages) {
  StartClusterWithManyPages();
  cluster->GetControllers()[0].Crash();
  std::optional<Address> silent_address;
  AddRule(kDrop, [&](const SentMessage& message) {
    if (!message.IsRequest<ReadStateRequest>()) return false;
    if (!silent_address) silent_address = message.destination;
    return message.destination == silent_address;
  });
  AddRule<ReadStateRequest>({.extra_delay = kPageDelay});
  ProposeReplacement(members[2], other_nodes[0]);
  EXPECT_TRUE(GetNetwork().RunUntil([&] { return other_nodes[0]->GetGroups().IsVoter(0); },
                                    kPageCount * kPageDelay * 5 / 4));
}

TEST_F(StateTransferTest, GroupIsUnavailableInTheStatusWhileItsQuorumNeedsANewMember) {
  StartCluster();
  Controller& controller = *cluster->GetControllers()[0].controller;
  const auto is_unavailable = [&] { return !controller.GetStatus().IsServing(); };
  AddRule<ReadStateRequest>(kDrop);
  CallController(DrainRequest{{members[2]->id}});
  EXPECT_FALSE(GetNetwork().RunUntil(is_unavailable, 2s));
  ASSERT_EQ(FindNewMembers().size(), 1);

  members[0]->process->Pause();
  EXPECT_TRUE(GetNetwork().RunUntil(is_unavailable, 4s));
  ClearRules();
  WaitUntil(std::not_fn(is_unavailable));
  EXPECT_TRUE(FindNewMembers()[0]->GetGroups().IsVoter(0));
  EXPECT_EQ(GetValue(), "v1");
}

}  // namespace
}  // namespace stripecache
