
#include "controller/controller_test_fixture.h"

namespace stripecache {
namespace {

class RecoveryTest : public ControllerTestFixture {
 protected:
  uint64_t GetResetCount() const { return network.GetCounter("controller.group_reset"); }

  void RestartEveryNodeInTurn() {
    for (TestNode& node : nodes) {
      RestartNode(node);
      ASSERT_TRUE(WaitUntilStable());
    }
  }
};

TEST_F(RecoveryTest, EmptyStoreRecoversTheMapFromTheNodes) {
  FormCluster(20);
  const ClusterMap expected = FetchMap();
  StartController(other_stored_state);
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_EQ(FetchMap().groups, expected.groups);
  EXPECT_EQ(FetchMap().nodes, expected.nodes);
  EXPECT_EQ(DecodeStoredState(other_stored_state)->map->groups, expected.groups);
}

TEST_F(RecoveryTest, OldStoreWhoseMembersAreAllDeadResetsNothing) {
  FormCluster(8, 2);
  SaveRecords();
  other_stored_state = stored_state;
  RestartEveryNodeInTurn();
  const ClusterMap expected = FetchMap();
  // Without the nodes' maps, only the poll before a reset can find the newer configurations.
  network.SetMessageFilter([&](const SentMessage& message) {
    return MessageFault{.is_dropped = message.IsRequest<GetMapRequest>() &&
                                      message.source != client.GetAddress()};
  });
  StartController(other_stored_state);
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_EQ(FetchMap().groups, expected.groups);
  ExpectRecordsSaved();
}

TEST_F(RecoveryTest, WholeClusterRestartOnAnOldStoreStartsAnotherGenerationInAHigherEpoch) {
  FormCluster(20, 10);
  other_stored_state = stored_state;
  for (int restart = 0; restart < 2; ++restart) {
    const ClusterMap before = FetchMap();
    leader->process.Crash();
    for (TestNode& node : nodes) node.process->Crash();
    stored_state = other_stored_state;
    StartController(stored_state);
    for (TestNode& node : nodes) {
      network.RunFor(2s);
      RestartNode(node);
    }
    // The groups have not waited for the last nodes, which get their slots by rebalancing.
    ASSERT_TRUE(GetStatus().IsServing());
    ASSERT_TRUE(WaitUntilStable());
    for (const GroupConfiguration& configuration : FetchMap().groups) {
      EXPECT_GT(configuration.epoch, before.groups[configuration.group].epoch);
      EXPECT_NE(configuration.generation, before.groups[configuration.group].generation);
    }
    for (const TestNode& node : nodes) EXPECT_EQ(GetNodeStatus(node).slot_count, 8);
  }
}

TEST_F(RecoveryTest, WholeClusterRestartMigratesAStoreBelowTheMinimumFeatureLevel) {
  FormCluster(8, 2);
  for (const FeatureLevel level : {FeatureLevel::kLevel1, FeatureLevel::kLevel2}) {
    leader->process.Crash();
    for (TestNode& node : nodes) node.process->Crash();
    StoredState state = *DecodeStoredState(stored_state);
    state.map->feature_level = level;
    stored_state = EncodeStoredState(state);
    StartController(stored_state);
    for (TestNode& node : nodes) RestartNode(node);
    // The state files raise the level further, once a node with a map has reported.
    const auto has_map = [](TestNode& node) { return node.GetTable().HasMap(); };
    ASSERT_TRUE(network.RunUntil([&] { return std::ranges::any_of(nodes, has_map); }, 1min));
    EXPECT_EQ(std::ranges::find_if(nodes, has_map)->GetTable().GetFeatureLevel(), kMinFeatureLevel);
    ASSERT_TRUE(WaitUntilStable());
    EXPECT_EQ(FetchMap().parameters, state.map->parameters);
  }
}

TEST_F(RecoveryTest, RunningClusterBelowTheMinimumFeatureLevelStaysUnchanged) {
  FormCluster(8, 2);
  leader->process.Crash();
  for (TestNode& node : nodes) node.GetTable().SetFeatureLevel(FeatureLevel::kLevel2);
  StoredState state = *DecodeStoredState(stored_state);
  state.map->feature_level = FeatureLevel::kLevel2;
  stored_state = EncodeStoredState(state);
  StartController(stored_state);
  nodes[0].process->Crash();
  network.RunFor(5min);
  EXPECT_EQ(FetchMap().feature_level, FeatureLevel::kLevel2);
  EXPECT_EQ(FetchMap().groups, state.map->groups);
}

TEST_F(RecoveryTest, WholeClusterRestartOnAnOldStoreKeepsTheFeatureLevel) {
  FormCluster(8, 2);
  leader->process.Crash();
  for (TestNode& node : nodes) node.GetTable().SetFeatureLevel(kMinFeatureLevel);
  StoredState state = *DecodeStoredState(stored_state);
  state.map->feature_level = kMinFeatureLevel;
  const std::string old_state = stored_state = EncodeStoredState(state);
  StartController(stored_state);
  network.RunFor(30s);
  ASSERT_EQ(FetchMap().feature_level, kMinFeatureLevel);
  ASSERT_TRUE(CallController(RaiseFeatureLevelRequest()).IsOk());
  network.RunFor(1500ms);

  leader->process.Crash();
  for (TestNode& node : nodes) node.process->Crash();
  stored_state = old_state;
  StartController(stored_state);
  for (TestNode& node : nodes) RestartNode(node);
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_EQ(FetchMap().feature_level, kMaxFeatureLevel);
}

TEST_F(RecoveryTest, TenDeadMembersAreResetOnlyAfterTheirDeclaration) {
  FormCluster(40, 1);
  SaveRecords();
  const std::vector<TestNode*> members = FindMembers();
  DeclareDeadRequest request;
  for (const TestNode* node : std::span(members).last(10)) {
    node->process->Crash();
    request.node_ids.push_back(node->GetId());
  }
  network.RunFor(120s);
  EXPECT_EQ(GetStatus().unavailable_group_count, 1);

  const std::string last_id = request.node_ids.back();
  request.node_ids.pop_back();
  ASSERT_TRUE(CallController(request).IsOk());
  network.RunFor(30s);
  EXPECT_EQ(GetResetCount(), 0);

  // Any other node might know a newer configuration, so the reset also waits for this one.
  members[0]->process->Pause();
  ASSERT_TRUE(CallController(DeclareDeadRequest{{last_id}}).IsOk());
  network.RunFor(30s);
  EXPECT_EQ(GetResetCount(), 0);
  members[0]->process->Resume();

  ASSERT_TRUE(WaitUntilStable());
  EXPECT_EQ(GetResetCount(), 1);
  for (const TestNode* node : FindMembers()) {
    EXPECT_EQ(node->GetStore().GetSummary(0).tombstone_count, 0);
    const Record delayed{{.counter = UINT64_MAX}, RecordKind::kDeleted};
    EXPECT_EQ(node->GetStore().MergeRecord(0, "a", delayed).GetCode(), StatusCode::kFenced);
  }
}

TEST_F(RecoveryTest, ResetCompletesWhileSomeNodeIsAlwaysPaused) {
  FormCluster(40, 1);
  const std::vector<TestNode*> members = FindMembers();
  members[0]->process->Pause();
  network.RunFor(3s);
  for (TestNode* node : std::span(members).last(10)) RestartNode(*node);
  for (size_t index = 0; index < 5; ++index) {
    members[index + 1]->process->Pause();
    network.RunFor(3s);
    members[index]->process->Resume();
  }
  EXPECT_EQ(GetResetCount(), 1);
}

TEST_F(RecoveryTest, ResetsAGroupWhoseLiveMembersCannotObtainTheState) {
  FormCluster(7, 1);
  const std::vector<TestNode*> members = FindMembers();
  GroupConfiguration configuration = FetchMap().groups[0];
  configuration.current.slots[0].join_epoch = {3, configuration.epoch.term, 1};
  configuration.epoch.configuration_number = 4;
  DropRequests<ReadStateRequest>();
  ASSERT_TRUE(SendConfiguration(*members[0], configuration).IsOk());
  StartController(stored_state);
  network.RunFor(3s);

  // Four of seven members survive, but only three have the state, and S is 4.
  for (TestNode* node : std::span(members).last(3)) RestartNode(*node);
  network.SetMessageFilter(nullptr);
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_EQ(GetResetCount(), 1);
}

TEST_F(RecoveryTest, RestartOfNineMembersWithTheControllerKeepsTheRecords) {
  FormCluster(16, 4);
  SaveRecords();
  for (size_t index = 0; index < 9; ++index) RestartNode(nodes[index]);
  StartController(stored_state);
  ASSERT_TRUE(WaitUntilStable());
  ExpectRecordsSaved();
}

TEST_F(RecoveryTest, RestartOfSevenMembersWithTheControllerDuringAChangeKeepsTheRecords) {
  FormCluster(17, 1);
  SaveRecords();
  const std::vector<TestNode*> members = FindMembers();
  DropRequests<ReadStateRequest>();
  ASSERT_TRUE(CallController(DrainRequest{{members.back()->GetId()}}).IsOk());
  ASSERT_TRUE(WaitUntil([&] { return FetchMap().groups[0].next.has_value(); }));
  for (TestNode* node : std::span(members).first(7)) RestartNode(*node);
  StartController(stored_state);
  network.SetMessageFilter(nullptr);
  ASSERT_TRUE(WaitUntilStable());
  ExpectRecordsSaved();
}

TEST_F(RecoveryTest, StateFileAnswersForAnIncarnationFromBeforeACrashLoop) {
  FormCluster(16, 1);
  SaveRecords();
  network.RunFor(10s);
  leader->process.Crash();
  for (int restart = 0; restart < 70; ++restart) {
    for (size_t index = 0; index < 7; ++index) RestartNode(nodes[index]);
    network.RunFor(50ms);
  }
  StartController(stored_state);
  ASSERT_TRUE(WaitUntilStable());
  ExpectRecordsSaved();
}

TEST_F(RecoveryTest, WholeClusterRestartDoesNotWaitForThreeAbsentNodes) {
  FormCluster(16);
  for (size_t index = 0; index < 3; ++index) nodes[index].process->Pause();
  for (size_t index = 3; index < 16; ++index) RestartNode(nodes[index]);
  StartController(stored_state);
  ASSERT_TRUE(WaitUntil([&] { return GetStatus().IsServing() && GetResetCount() == 8; }, 5s));
  EXPECT_TRUE(WaitUntilStable());
}

TEST_F(RecoveryTest, WholeClusterRestartToleratesMissingAndCorruptStateFiles) {
  FormCluster(16);
  for (size_t index = 0; index < 3; ++index) {
    nodes[index].state_file.contents.clear();
    nodes[index + 3].state_file.contents.back() ^= 1;
  }
  for (TestNode& node : nodes) RestartNode(node);
  StartController(stored_state);
  ASSERT_TRUE(WaitUntilStable(5s));
}

TEST_F(RecoveryTest, RestartWithoutAnyStateFileWaitsForTheDeclarationThatTheStatusNames) {
  FormCluster(7);
  for (TestNode& node : nodes) {
    node.state_file.contents.clear();
    RestartNode(node);
  }
  network.RunFor(60s);
  EXPECT_EQ(GetResetCount(), 0);
  EXPECT_EQ(GetStatus().node_ids_to_declare_dead.size(), 7);
  ASSERT_TRUE(CallController(DeclareDeadRequest{GetStatus().node_ids_to_declare_dead}).IsOk());
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_THAT(GetStatus().node_ids_to_declare_dead, testing::IsEmpty());
  for (const TestNode& node : nodes) EXPECT_EQ(GetNodeStatus(node).node.state, NodeState::kUp);
}

TEST_F(RecoveryTest, RestartAtNewAddressesWaitsForTheDeclarationThatTheStatusNames) {
  FormCluster(7);
  for (TestNode& node : nodes) {
    node.process->Crash();
    node.process = &network.AddProcess();
    RestartNode(node);
  }
  network.RunFor(30s);
  EXPECT_EQ(GetResetCount(), 0);
  EXPECT_EQ(GetStatus().node_ids_to_declare_dead.size(), 7);
  ASSERT_TRUE(CallController(DeclareDeadRequest{GetStatus().node_ids_to_declare_dead}).IsOk());
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_THAT(GetStatus().node_ids_to_declare_dead, testing::IsEmpty());
}

TEST_F(RecoveryTest, StatusDoesNotNameASilentNodeThatMayHaveItsStateFile) {
  FormCluster(16, 1);
  SaveRecords();
  DropRequests<SealRequest>();
  for (size_t index = 0; index < 7; ++index) RestartNode(nodes[index]);
  StartController(stored_state);
  network.RunFor(30s);
  EXPECT_THAT(GetStatus().node_ids_to_declare_dead, testing::IsEmpty());
  network.SetMessageFilter(nullptr);
  ASSERT_TRUE(WaitUntilStable());
  ExpectRecordsSaved();
}

TEST_F(RecoveryTest, NodeWhoseStateFileStallsIsReplaced) {
  FormCluster(20);
  SaveRecords();
  nodes[0].state_file.max_write_time = std::chrono::years(1);
  nodes[1].process->Crash();
  network.RunFor(30s);
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_EQ(GetNodeStatus(nodes[0]).slot_count, 0);
  ExpectRecordsSaved();
}

TEST_F(RecoveryTest, DeclareDeadRefusesRunningAndUnknownNodes) {
  FormCluster(8);
  EXPECT_EQ(CallController(DeclareDeadRequest{{"node-0"}}).GetCode(), StatusCode::kRefused);
  EXPECT_EQ(CallController(DeclareDeadRequest{{"other"}}).GetCode(), StatusCode::kInvalidArgument);
  nodes[0].process->Pause();
  EXPECT_TRUE(CallController(DeclareDeadRequest{{"node-0"}}).IsOk());
  EXPECT_EQ(GetNodeStatus(nodes[0]).node.state, NodeState::kDead);
}

TEST_F(RecoveryTest, StandbyServesTheMapAndTakesOverWithTheDrains) {
  FormCluster(20);
  TestController& first = *leader;
  ASSERT_TRUE(CallController(DrainRequest{{"node-0"}}).IsOk());
  StartController(stored_state, 1).store.SetLeadership(false);
  network.RunFor(1s);
  EXPECT_EQ(FetchMap().groups.size(), 8);
  EXPECT_EQ(CallController(GetClusterStatusRequest{}).GetCode(), StatusCode::kNotReady);

  first.process.Crash();
  leader->store.SetLeadership(true);
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_TRUE(GetNodeStatus(nodes[0]).IsDrained());
}

TEST_F(RecoveryTest, LeaderReplacesNodesWhileItsStoreIsDown) {
  FormCluster(20);
  leader->store.SetLeadership(Status(StatusCode::kUnavailable, "connection refused"));
  nodes[0].process->Crash();
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_TRUE(GetNodeStatus(nodes[0]).IsDrained());
}

}  // namespace
}  // namespace stripecache
