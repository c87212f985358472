#include "controller/controller_test_fixture.h"
#include "protocol/relay_messages.h"

namespace stripecache {
namespace {

class ReconfigurationTest : public ControllerTestFixture {
 protected:
  // Applies `fault` to the ConfigureRequests that satisfy `matches`.
  void FilterConfigureRequests(
      const std::function<bool(const ConfigureRequest&, const SentMessage&)>& matches,
      const MessageFault& fault = {.is_dropped = true}) {
    network.SetMessageFilter([matches, fault](const SentMessage& message) {
      return message.IsRequest<ConfigureRequest>() &&
                     matches(*Deserialize<ConfigureRequest>(message.body), message)
                 ? fault
                 : MessageFault();
    });
  }

  // Kills the members in the first `count` slots of group 0, which SaveRecords wrote to.
  void KillMembers(size_t count) {
    const std::vector<TestNode*> members = FindMembers();
    for (size_t index = 0; index < count; ++index) members[index]->process->Crash();
  }

  // Returns the running nodes that are only in `next` of group 0.
  std::vector<TestNode*> FindNewMembers() {
    const GroupConfiguration joint = FetchMap().groups[0];
    std::vector<TestNode*> found = FindNodes(joint.next.value());
    std::erase_if(found, [&](const TestNode* node) {
      return FindSlot(joint.current, node->GetMember().incarnation) != nullptr;
    });
    return found;
  }

  GroupHeader MakeHeader(const TestNode& node, const Epoch& epoch) {
    return {node.GetTable().GetParameters().cluster_id, node.GetMember().incarnation, 0, epoch};
  }
};

TEST_F(ReconfigurationTest, ReplacementInheritsTheSlotAndTheState) {
  FormCluster(17, 1);
  SaveRecords();
  const GroupVersions versions{{.counter = 30}, {.counter = 20}, {.counter = 5}};
  std::vector<TestNode*> expected = FindMembers();
  for (const TestNode* member : expected) member->GetStore().RaiseVersions(0, versions);
  KillMembers(1);
  ASSERT_TRUE(WaitUntil([&] { return network.GetCounter("controller.change_chosen") == 1; }));

  expected[0] = &*absl::c_find_if(
      nodes, [&](const TestNode& node) { return !absl::c_linear_search(expected, &node); });
  EXPECT_EQ(expected[0]->GetStore().GetVersions(0), versions);
  EXPECT_EQ(expected[0]->GetStore().GetSummary(0).tombstone_count, kSavedKeys.size());
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_EQ(FindMembers(), expected);
}

TEST_F(ReconfigurationTest, NewMemberDoesNotVoteBeforeItHasTheState) {
  FormCluster(17, 1);
  const Epoch old_epoch = FetchMap().groups[0].epoch;
  DropRequests<ReadStateRequest>();
  KillMembers(1);
  network.RunFor(10s);
  const TestNode& joining = *FindNewMembers().at(0);
  const GroupTable& table = joining.GetTable();
  EXPECT_EQ(table.AdmitRequest(MakeHeader(joining, table.GetEpoch(0))).GetCode(),
            StatusCode::kNotReady);
  EXPECT_EQ(table.AdmitRequest(MakeHeader(joining, old_epoch)).GetCode(), StatusCode::kStaleEpoch);
  EXPECT_TRUE(table.AdmitRead(MakeHeader(joining, old_epoch)).IsOk());
  EXPECT_FALSE(joining.node->GetMembership().HasGroupStates());

  network.SetMessageFilter(nullptr);
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_TRUE(table.AdmitRequest(MakeHeader(joining, table.GetEpoch(0))).IsOk());
}

TEST_F(ReconfigurationTest, RecoversFromNineDeadMembers) {
  FormCluster(40, 1);
  SaveRecords();
  KillMembers(9);
  ASSERT_TRUE(WaitUntilStable());
  ExpectRecordsSaved();
}

TEST_F(ReconfigurationTest, GroupWithoutQuorumDoesNotWaitForAStalledNewMember) {
  FormCluster(40, 1);
  SaveRecords();
  std::optional<Address> stalled_address;
  network.SetMessageFilter([&](const SentMessage& message) {
    if (!message.IsRequest<ReadStateRequest>()) return MessageFault();
    if (!stalled_address) stalled_address = message.source;
    return MessageFault{.is_dropped = message.source == stalled_address};
  });
  KillMembers(7);
  network.RunFor(10s);
  ASSERT_TRUE(stalled_address);
  EXPECT_EQ(GetStatus().unavailable_group_count, 0);

  network.SetMessageFilter(nullptr);
  ASSERT_TRUE(WaitUntilStable());
  for (const TestNode* member : FindMembers()) EXPECT_TRUE(member->GetTable().IsVoter(0));
  ExpectRecordsSaved();
}

TEST_F(ReconfigurationTest, MassFailureLeavesOnlyGroupsWithTenDeadMembersUnavailable) {
  FormCluster(60, 32);
  for (int round = 0; round < 3; ++round) {
    const ClusterMap before = FetchMap();
    for (const TestNode& node : nodes) {
      if (network.DrawBoolean(0.35)) node.process->Crash();
    }
    const auto expected_count = absl::c_count_if(before.groups, [&](const auto& configuration) {
      return absl::c_count_if(FindNodes(configuration.current), [](const TestNode* node) {
               return node->process->IsCrashed();
             }) >= 10;
    });
    network.RunFor(10s);
    ASSERT_EQ(GetStatus().unavailable_group_count, expected_count);
    ASSERT_EQ(absl::c_count_if(FetchMap().groups,
                               [&](const auto& configuration) {
                                 return absl::c_any_of(FindNodes(configuration.current),
                                                       [](const TestNode* node) {
                                                         return node->process->IsCrashed();
                                                       });
                               }),
              expected_count);
    for (TestNode& node : nodes) {
      if (node.process->IsCrashed()) RestartNode(node);
    }
    ASSERT_TRUE(WaitUntilStable());
  }
}

TEST_F(ReconfigurationTest, SupersedesAChangeWhoseSevenNewMembersDie) {
  FormCluster(40, 1);
  SaveRecords();
  DropRequests<ReadStateRequest>();
  KillMembers(7);
  network.RunFor(10s);
  ASSERT_EQ(FindNewMembers().size(), 7);
  for (const TestNode* node : FindNewMembers()) node->process->Crash();
  network.SetMessageFilter(nullptr);
  ASSERT_TRUE(WaitUntilStable());
  ExpectRecordsSaved();
}

TEST_F(ReconfigurationTest, ShrinkingGroupMergesTheOnlySurvivingCopyIntoAQuorum) {
  FormCluster(16, 1);
  SaveRecords();
  DropRequests<ProbeRequest>();
  KillMembers(9);
  ASSERT_TRUE(WaitUntil([&] { return FindMembers().size() == 7; }));
  ExpectRecordsSaved();
}

// A retained member that has not merged stops counting as a witness of leases. But a group that
// waits for it has no repair.
class StalledShrinkTest : public ReconfigurationTest {
 protected:
  // Starts a change from 16 to 12 members. Returns a retained member that cannot read the state
  // directly, and without `has_relays` not at all.
  const TestNode& StartStalledShrink(bool has_relays = false) {
    FormCluster(16, 1);
    SaveRecords();
    const TestNode& stalled = *FindMembers().back();
    network.SetMessageFilter([&stalled, has_relays](const SentMessage& message) {
      const bool is_blocked = message.IsRequest<ReadStateRequest>() ||
                              (!has_relays && message.IsRequest<RelayRequest>());
      return MessageFault{.is_dropped =
                              is_blocked && message.source == stalled.GetMember().address};
    });
    KillMembers(4);
    EXPECT_TRUE(WaitUntil([&] { return FetchMap().groups[0].next.has_value(); }));
    return stalled;
  }
};

TEST_F(StalledShrinkTest, EndsOnlyAfterAMemberWithoutDirectLinksHasMerged) {
  StartStalledShrink(/*has_relays=*/true);
  network.RunFor(1s);
  ASSERT_TRUE(FetchMap().groups[0].next);
  const uint64_t merged_count = network.GetCounter("membership.transfer_completed");
  ASSERT_TRUE(WaitUntil([&] { return !FetchMap().groups[0].next; }, 60s));
  EXPECT_EQ(network.GetCounter("membership.transfer_completed"), merged_count + 1);
  network.RunFor(60s);
  EXPECT_EQ(FindMembers().size(), 12);
  ExpectRecordsSaved();
}

TEST_F(StalledShrinkTest, CrashOfTheMemberEndsTheWaitBeforeTheTimeout) {
  StartStalledShrink().process->Crash();
  EXPECT_TRUE(WaitUntil([&] { return FetchMap().groups[0].current.slots.size() == 11; }, 9s));
  ExpectRecordsSaved();
}

class StalledShrinkTimeoutTest : public StalledShrinkTest,
                                 public testing::WithParamInterface<bool> {};

TEST_P(StalledShrinkTimeoutTest, WaitsForARetainedMemberUntilItFailsOrATimeout) {
  const TestNode& stalled = StartStalledShrink();
  network.RunFor(9s);
  ASSERT_TRUE(FetchMap().groups[0].next);

  if (const bool has_failure = GetParam(); has_failure) {
    stalled.process->Pause();
    ASSERT_TRUE(WaitUntil([&] { return FindMembers().size() == 11; }));
  } else {
    network.RunFor(5s);
    EXPECT_FALSE(FetchMap().groups[0].next);
    EXPECT_EQ(FindMembers().size(), 12);
  }
  ExpectRecordsSaved();
}

INSTANTIATE_TEST_SUITE_P(Failure, StalledShrinkTimeoutTest, testing::Bool());

TEST_F(ReconfigurationTest, MemberThatMissedItsRemovalAndReturnDiscardsItsRecords) {
  FormCluster(16, 1);
  SaveRecords();
  const TestNode& node = *FindMembers()[0];
  GroupConfiguration configuration = FetchMap().groups[0];
  configuration.current.slots[0].join_epoch = {5, configuration.epoch.term, 1};
  configuration.epoch.configuration_number = 6;
  ASSERT_TRUE(SendConfiguration(node, configuration).IsOk());
  EXPECT_EQ(node.GetTable().GetRole(0), GroupRole::kJoining);
  EXPECT_EQ(node.GetStore().GetSummary(0).tombstone_count, 0);
}

TEST_F(ReconfigurationTest, MembersFetchAConfigurationThatADeadControllerPartlyPublished) {
  FormCluster(17, 1);
  const std::vector<TestNode*> members = FindMembers();
  FilterConfigureRequests([&](const ConfigureRequest&, const SentMessage& message) {
    return message.destination != members[1]->GetMember().address;
  });
  KillMembers(1);
  ASSERT_TRUE(
      WaitUntil([&] { return members[1]->GetTable().GetConfiguration(0)->next.has_value(); }));
  leader->process.Crash();

  const Epoch epoch = members[1]->GetTable().GetEpoch(0);
  ASSERT_LT(members[2]->GetTable().GetEpoch(0), epoch);
  EXPECT_TRUE(WaitUntil(
      [&] {
        return absl::c_count_if(nodes, [&](const TestNode& node) {
                 return !node.process->IsCrashed() &&
                        node.GetTable().AdmitRequest(MakeHeader(node, epoch)).IsOk();
               }) == 16;
      },
      1s));
}

TEST_F(ReconfigurationTest, NewTermCompletesTheProposalThatAPausedControllerHadChosen) {
  FormCluster(40, 1);
  SaveRecords();
  const Address first_controller = leader->process.GetAddress();
  FilterConfigureRequests(
      [&](const ConfigureRequest& request, const SentMessage& message) {
        const Epoch& epoch = request.deltas.empty() ? request.groups.configurations.at(0).epoch
                                                    : request.deltas[0].epoch;
        // Only a decision has no attempt.
        return message.source == first_controller && epoch.attempt == 0;
      },
      {.is_held = true});
  KillMembers(3);
  ASSERT_TRUE(WaitUntil([&] { return network.GetCounter("controller.change_chosen") == 1; }));
  TestController& first = *leader;
  const std::vector<Member> chosen = ListMembers(*FetchMap().groups[0].next);
  // A controller that ignored the acceptance would replace this member at once.
  FindNewMembers().at(0)->process->Crash();
  first.process.Pause();

  options.recovery_delay = 6s;
  StartController(stored_state, 1);
  const GroupTable& table = absl::c_find_if(nodes, [&](const TestNode& node) {
                              return node.GetMember() == chosen.back();
                            })->GetTable();
  ASSERT_TRUE(network.RunUntil([&] { return table.GetEpoch(0).configuration_number >= 4; }));
  EXPECT_EQ(ListMembers(table.GetConfiguration(0)->current), chosen);

  first.store.SetLeadership(false);
  first.process.Resume();
  network.ReleaseHeldMessages();
  ASSERT_TRUE(WaitUntilStable());
  ExpectRecordsSaved();
}

TEST_F(ReconfigurationTest, TwoLeadersWithSeparateStoresStillReplaceDeadMembers) {
  FormCluster(30);
  SaveRecords();
  TestController& first = *leader;
  other_stored_state = stored_state;
  StartController(other_stored_state, 1);
  for (size_t index = 0; index < 12; ++index) {
    nodes[index].process->Crash();
    network.RunFor(10s);
  }
  EXPECT_GT(network.GetCounter("controller.change_chosen"), 20);
  first.process.Crash();
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_GT(network.GetCounter("controller.preempted"), 1);
  ExpectRecordsSaved();
}

}  // namespace
}  // namespace stripecache
