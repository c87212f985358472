// Listings that report the keys whose values expired or were lost, after their tombstones are gone.

#include "client/listing/entry_list_operation.h"
#include "client/write/delete_prefix_operation.h"
#include "simulation/populated_cluster_fixture.h"

namespace stripecache {
namespace {

class LossListingTest : public PopulatedClusterFixture {
 protected:
  using KindMap = std::map<std::string, RecordKind>;

  void WriteKey(const std::string& key, RecordKind final_kind) {
    Write write{.key = key};
    if (final_kind != RecordKind::kDeleted) write.value.emplace();
    if (final_kind == RecordKind::kExpired) write.options.time_to_live = 1s;
    ASSERT_TRUE(cluster->RunOperation<WriteOperation>(*client, std::move(write)).IsOk());
    expected_kinds[key] = final_kind;
    if (final_kind == RecordKind::kDeleted) expected_kinds.erase(key);
  }
  void WriteDataset(size_t key_count) {
    using enum RecordKind;
    for (size_t index = 0; index < key_count; ++index) {
      WriteKey(fmt::format("table/{}", index), std::array{kExpired, kValue, kDeleted}[index % 3]);
    }
    WaitForCheckpoints();
  }
  void WaitForCheckpoints() {
    GetNetwork().RunFor(30s);
    ExpectConvergence();
  }

  Listing ListDataset() {
    return *cluster->RunOperation<EntryListOperation>(*client,
                                                      ListOptions{"table/", ListScope::kEntries});
  }
  KindMap ListKinds() {
    KindMap kinds;
    for (const ListEntry& entry : ListDataset().entries) {
      EXPECT_TRUE(kinds.emplace(entry.key, entry.kind).second);
    }
    return kinds;
  }

  Status DeleteDataset() {
    std::optional<Status> status;
    DeletePrefixOperation operation(client->GetContext(), "table/");
    operation.Start([&](const Result<uint64_t>& count) { status = count.GetStatus(); });
    CHECK(GetNetwork().RunUntil([&] { return status.has_value(); }));
    return *status;
  }

  // Leaves node 0 with a marker of "table/", as if it had missed the prefix delete.
  void DeletePrefixWithoutFirstNode() {
    const LossPage page{.markers = {{.prefix = "\5table", .directory_time = 1s}}};
    for (size_t index = 1; index < 7; ++index)
      GetNode(index).GetStore().GetLossTracker().MergeLosses(0, page);
    WriteKey("table/appended", RecordKind::kValue);
    GetNode(0).process->Pause();
    EXPECT_EQ(ListDataset().incomplete_directory, "table/");
    GetNode(0).process->Resume();
    const ListOptions prefix_delete{.prefix = "table/", .removes_losses = true};
    ASSERT_TRUE(cluster->RunOperation<EntryListOperation>(*client, prefix_delete).IsOk());
    GetNetwork().RunFor(1s);
    GetNode(0).GetStore().GetLossTracker().MergeLosses(0, page);
  }

  KindMap expected_kinds;
};

TEST_F(LossListingTest, ListsSeveralPagesOfLossesUntilTheyAreWrittenOrDeleted) {
  StartCluster(7, /*group_count=*/1);
  WriteDataset(3 * kMaxListedKeyCount + 30);
  ASSERT_EQ(GetNode(0).GetStore().GetTotals().tombstone_count, 0);
  EXPECT_EQ(ListKinds(), expected_kinds);

  GetNode(0).process->Pause();
  WriteKey("table/0", RecordKind::kValue);
  WriteKey("table/3", RecordKind::kDeleted);
  GetNode(0).process->Resume();
  EXPECT_EQ(ListKinds(), expected_kinds);
  WaitForCheckpoints();
  EXPECT_EQ(ListKinds(), expected_kinds);
  EXPECT_EQ(ListDataset().loss_times.direct_time, 0s);
}

TEST_F(LossListingTest, LossesSurviveReloadsAndTheReplacementOfEveryMember) {
  StartCluster(7);
  WriteDataset(30);
  for (SimulatedNode& node : cluster->GetNodes()) {
    cluster->RestartNode(node, node.StopWithMemory(/*is_reload=*/true));
  }
  EXPECT_EQ(ListKinds(), expected_kinds);
  for (SimulatedNode& node : cluster->GetNodes()) {
    cluster->RestartNode(node);
    WaitForCheckpoints();
  }
  EXPECT_EQ(ListKinds(), expected_kinds);
  EXPECT_EQ(ListDataset().loss_times.direct_time, 0s);
  EXPECT_FALSE(ListDataset().resets.HasReset());
}

TEST_F(LossListingTest, DirectoryWithOnlyLostKeysIsListed) {
  StartCluster(7, /*group_count=*/2);
  for (int index = 0; index < 1000; ++index)
    WriteKey(fmt::format("table/{}", index), RecordKind::kExpired);
  WaitForCheckpoints();
  // The first listing builds the directory filters, which must then get a copied key too.
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(ListKinds(), expected_kinds);
    GetNetwork().RunFor(1s);
  }
  const LossPage page{.keys = {{"copied/a", RecordKind::kLost, 1s}}};
  for (SimulatedNode& node : cluster->GetNodes())
    node.GetStore().GetLossTracker().MergeLosses(cluster->GetGroup("copied/a"), page);
  const ListOptions options{"copied/", ListScope::kEntries};
  EXPECT_EQ(cluster->RunOperation<EntryListOperation>(*client, options)->entries.size(), 1);
}

TEST_F(LossListingTest, ResetCountsAsALossAtItsTimeEvenForLaterMembers) {
  StartCluster(7);
  const Duration start_time = client->process.GetWallTime().time_since_epoch();
  for (SimulatedNode& node : cluster->GetNodes()) cluster->RestartNode(node);
  WaitForCheckpoints();
  ASSERT_GT(GetNetwork().GetCounter("controller.group_reset"), 0);
  const Duration end_time = client->process.GetWallTime().time_since_epoch();
  for (SimulatedNode& node : cluster->GetNodes()) {
    cluster->RestartNode(node);
    WaitForCheckpoints();
  }
  const Duration reset_time = ListDataset().resets.latest_time;
  EXPECT_GE(reset_time, start_time);
  EXPECT_LT(reset_time, end_time);
}

TEST_F(LossListingTest, ValueOfAWriterWhoseClockIsAheadPrecedesALaterReset) {
  StartCluster(7);
  const Duration start_time = client->process.GetWallTime().time_since_epoch();
  client->process.JumpWallClock(1h);
  WriteKey("table/0", RecordKind::kValue);
  const Duration creation_time = ListDataset().entries.at(0).details.creation_time;
  EXPECT_GE(creation_time, start_time);
  for (SimulatedNode& node : cluster->GetNodes()) cluster->RestartNode(node);
  WaitForCheckpoints();
  EXPECT_LE(creation_time, ListDataset().resets.latest_time);
}

TEST_F(LossListingTest, ClockOfOneNodeDoesNotChangeTheCreationTime) {
  StartCluster(7);
  const Duration start_time = client->process.GetWallTime().time_since_epoch();
  GetNode(0).process->JumpWallClock(-1h);
  for (int index = 0; index < 20; ++index) {
    WriteKey("table/0", RecordKind::kValue);
    EXPECT_GE(ListDataset().entries.at(0).details.creation_time, start_time);
  }
}

class ResetClockTest : public LossListingTest {
 protected:
  // Returns the moment of a new value in the cluster's present state.
  WriteMoment WriteValue(const std::string& key) {
    WriteKey(key, RecordKind::kValue);
    const ListEntry entry =
        cluster->RunOperation<EntryListOperation>(*client, ListOptions{key, ListScope::kOneEntry})
            ->entries.at(0);
    return {entry.details.creation_time - entry.clock_lead, entry.map_stamp};
  }
  // Restarts all nodes without their memory. Returns the moment of an earlier value.
  WriteMoment ResetWithClocks(size_t shifted_node_count, bool is_controller_shifted,
                              Duration shift = -1h) {
    StartCluster(7);
    const WriteMoment moment = WriteValue("table/0");
    if (is_controller_shifted) GetController().process->JumpWallClock(shift);
    for (size_t index = 0; index < 7; ++index) {
      cluster->RestartNode(GetNode(index));
      if (index < shifted_node_count) GetNode(index).process->JumpWallClock(shift);
    }
    WaitForCheckpoints();
    return moment;
  }
  bool MayPrecedeReset(const WriteMoment& moment) { return ListDataset().resets.MayFollow(moment); }
};

TEST_F(ResetClockTest, ValueWithoutAStampPrecedesAResetIfAnyClockIsRight) {
  for (const auto& [node_count, is_controller_shifted] :
       {std::pair(1, false), {7, false}, {0, true}})
    EXPECT_TRUE(MayPrecedeReset({ResetWithClocks(node_count, is_controller_shifted).time}));
}

TEST_F(ResetClockTest, OrdersValuesAndAResetAfterAllClocksWereSetBackOrForward) {
  for (const Duration shift : {-1h, 1h}) {
    EXPECT_TRUE(MayPrecedeReset(ResetWithClocks(7, /*is_controller_shifted=*/true, shift)));
    EXPECT_FALSE(MayPrecedeReset(WriteValue("table/1")));
  }
}

TEST_F(ResetClockTest, OrderSurvivesANewTermAndASecondReset) {
  const WriteMoment first = ResetWithClocks(7, /*is_controller_shifted=*/true);
  cluster->RestartController(GetController());
  WaitForCheckpoints();
  const WriteMoment second = WriteValue("table/1");
  ASSERT_NE(second.stamp.revision.term_hash, ListDataset().resets.stamp.revision.term_hash);
  EXPECT_TRUE(MayPrecedeReset(first));
  EXPECT_FALSE(MayPrecedeReset(second));
  for (SimulatedNode& node : cluster->GetNodes()) {
    cluster->RestartNode(node);
    node.process->JumpWallClock(-2h);
  }
  WaitForCheckpoints();
  EXPECT_TRUE(MayPrecedeReset(first));
  EXPECT_TRUE(MayPrecedeReset(second));
  EXPECT_FALSE(MayPrecedeReset(WriteValue("table/2")));
}

TEST_F(ResetClockTest, MomentBetweenAFailureAndItsResetFollowsItAlsoAfterReloadsAndRestarts) {
  StartCluster(16);
  const WriteMoment before = WriteValue("table/0");
  for (size_t index = 0; index < 12; ++index) cluster->RestartNode(GetNode(index));
  for (size_t index = 12; index < 16; ++index) GetNode(index).process->Pause();
  GetNetwork().RunFor(60s);
  ASSERT_EQ(GetNetwork().GetCounter("controller.group_reset"), 0);
  const WriteMoment between{.stamp = GetNode(0).GetGroups().GetMapStamp()};
  for (size_t index = 12; index < 16; ++index) cluster->RestartNode(GetNode(index));
  WaitForCheckpoints();
  EXPECT_FALSE(MayPrecedeReset(between));
  for (SimulatedNode& node : cluster->GetNodes())
    cluster->RestartNode(node, node.StopWithMemory(/*is_reload=*/true));
  for (SimulatedNode& node : cluster->GetNodes()) {
    cluster->RestartNode(node);
    WaitForCheckpoints();
  }
  EXPECT_FALSE(MayPrecedeReset(between));
  EXPECT_TRUE(MayPrecedeReset(before));
}

TEST_F(LossListingTest, DelayedResetIsDatedByTheRestartsThatEndedTheQuorum) {
  StartCluster(16);
  const Duration start_time = client->process.GetWallTime().time_since_epoch();
  for (size_t index = 0; index < 12; ++index) cluster->RestartNode(GetNode(index));
  for (size_t index = 12; index < 16; ++index) GetNode(index).process->Pause();
  GetNetwork().RunFor(60s);
  ASSERT_EQ(GetNetwork().GetCounter("controller.group_reset"), 0);
  for (size_t index = 12; index < 16; ++index) cluster->RestartNode(GetNode(index));
  WaitForCheckpoints();
  const Duration loss_time = ListDataset().resets.latest_time;
  EXPECT_GE(loss_time, start_time);
  EXPECT_LT(loss_time, start_time + 10s);
}

TEST_F(LossListingTest, OneSurvivorOfAResetGivesTheNamesToEveryMember) {
  StartCluster(7, /*group_count=*/1);
  WriteDataset(2 * kMaxListedKeyCount);
  for (size_t index = 1; index < 7; ++index) cluster->RestartNode(GetNode(index));
  WaitForCheckpoints();
  ASSERT_GT(GetNetwork().GetCounter("controller.group_reset"), 0);
  for (auto& [key, kind] : expected_kinds) {
    if (kind == RecordKind::kValue) kind = RecordKind::kLost;
  }
  GetNode(0).process->Pause();
  EXPECT_EQ(ListKinds(), expected_kinds);
}

TEST_F(LossListingTest, InheritedChunksNameTheKeysAfterACrashOfAllNodes) {
  StartCluster(7);
  WriteKey("table/0", RecordKind::kLost);
  for (SimulatedNode& node : cluster->GetNodes()) {
    cluster->RestartNode(node, node.StopWithMemory(/*is_reload=*/false));
  }
  WaitForCheckpoints();
  ASSERT_GT(GetNetwork().GetCounter("controller.group_reset"), 0);
  EXPECT_EQ(ListKinds(), expected_kinds);
}

TEST_F(LossListingTest, PrefixDeleteEndsAnUnnamedLossAlthoughAMemberMissesIt) {
  StartCluster(7, /*group_count=*/1);
  DeletePrefixWithoutFirstNode();
  GetNode(1).process->Pause();
  const Listing listing = ListDataset();
  EXPECT_EQ(listing.loss_times.direct_time, 1s);
  EXPECT_EQ(listing.incomplete_directory, std::nullopt);
}

TEST_F(LossListingTest, NewMembersDoNotCopyTheMarkerOfAMemberThatMissedAPrefixDelete) {
  StartCluster(7, /*group_count=*/1);
  DeletePrefixWithoutFirstNode();
  for (size_t index = 1; index < 7; ++index) {
    cluster->RestartNode(GetNode(index));
    WaitForCheckpoints();
  }
  EXPECT_EQ(ListDataset().incomplete_directory, std::nullopt);
}

// The members of group 1 date the delete later than those of group 0 date a loss that follows it.
TEST_F(LossListingTest, CopiedDeleteEndsNoLossOfAnotherGroup) {
  const LossPage deletion{.prefix_deletes = {{"table/", 100s}}};
  for (const LossMarker& marker : {LossMarker{.prefix = "\5table", .directory_time = 50s},
                                   LossMarker{.prefix = "\5ta", .subtree_time = 50s}}) {
    for (const bool is_marker_first : {true, false}) {
      StartCluster(7, /*group_count=*/2);
      LossTracker& losses = GetNode(0).GetStore().GetLossTracker();
      if (is_marker_first) losses.MergeLosses(0, {.markers = {marker}});
      losses.MergeLosses(1, deletion);
      if (!is_marker_first) losses.MergeLosses(0, {.markers = {marker}});
      EXPECT_EQ(losses.GetTable().GetMarkers().FindKeyLossTime(0, "table/part"), 50s);
    }
  }
}

TEST_F(LossListingTest, MergedMarkerCoversADirectoryUntilItsDeleteAlsoAfterReloadsAndRestarts) {
  StartCluster(7, /*group_count=*/1);
  const LossPage page{.markers = {{.prefix = "\5ta", .subtree_time = 1s}}};
  for (SimulatedNode& node : cluster->GetNodes())
    node.GetStore().GetLossTracker().MergeLosses(0, page);
  EXPECT_EQ(ListDataset().loss_times.direct_time, 1s);
  const ListOptions prefix_delete{.prefix = "table/", .removes_losses = true};
  ASSERT_TRUE(cluster->RunOperation<EntryListOperation>(*client, prefix_delete).IsOk());
  EXPECT_EQ(ListDataset().loss_times.direct_time, 0s);
  for (SimulatedNode& node : cluster->GetNodes()) {
    cluster->RestartNode(node, node.StopWithMemory(/*is_reload=*/true));
  }
  EXPECT_EQ(ListDataset().loss_times.direct_time, 0s);
  for (SimulatedNode& node : cluster->GetNodes()) {
    cluster->RestartNode(node);
    WaitForCheckpoints();
  }
  EXPECT_EQ(ListDataset().loss_times.direct_time, 0s);
  const ListOptions sibling{"tasks/", ListScope::kEntries};
  EXPECT_EQ(cluster->RunOperation<EntryListOperation>(*client, sibling)->loss_times.direct_time,
            1s);
}

TEST_F(LossListingTest, MarkersOfSiblingsDoNotCoverANamespace) {
  StartCluster(7, /*group_count=*/1);
  CallController(ChangeNamespaceRequest{ChangeNamespaceRequest::Change::kCreate, "team-10500/"});
  GetNetwork().RunFor(10s);
  LossTracker& losses = GetNode(0).GetStore().GetLossTracker();
  for (int team = 10'000; team < 20'000; ++team) {
    if (team != 10'500) losses.RecordLoss(0, fmt::format("team-{}/0", team), RecordKind::kEvicted);
  }
  const LossMarkers& markers = losses.GetTable().GetMarkers();
  EXPECT_GT(markers.FindKeyLossTime(0, "team-10600/other/0"), 0s);
  EXPECT_EQ(markers.FindKeyLossTime(0, "team-10500/0"), 0s);
}

TEST_F(LossListingTest, PrefixDeleteRemovesLostKeysThatOnlyMembersOutsideItsQuorumHave) {
  StartCluster(7, /*group_count=*/1);
  for (size_t index = 0; index < 7; ++index) {
    GetNode(index).GetStore().GetLossTracker().MergeLosses(
        0, {.keys = {{fmt::format("table/{}", index), RecordKind::kExpired, 1s}}});
  }
  EXPECT_FALSE(ListDataset().entries.empty());
  ASSERT_TRUE(DeleteDataset().IsOk());
  GetNetwork().RunFor(1s);
  for (SimulatedNode& node : cluster->GetNodes()) EXPECT_TRUE(node.GetStore().GetLosses().empty());
}

TEST_F(LossListingTest, FailedPrefixDeleteKeepsTheLostKeysAndMarkers) {
  StartCluster(7, /*group_count=*/1);
  WriteDataset(2);
  const LossPage page{.markers = {{.prefix = "\5table", .directory_time = 1s}}};
  for (SimulatedNode& node : cluster->GetNodes())
    node.GetStore().GetLossTracker().MergeLosses(0, page);
  GetNetwork().SetMessageFilter([](const SentMessage& message) {
    return MessageFault{.is_dropped = message.IsRequest<CommitRequest>() &&
                                      message.body.find("table/1") != std::string_view::npos};
  });
  ASSERT_FALSE(DeleteDataset().IsOk());
  EXPECT_EQ(ListKinds(), expected_kinds);
  EXPECT_EQ(ListDataset().incomplete_directory, "table/");

  GetNetwork().SetMessageFilter(nullptr);
  ASSERT_TRUE(DeleteDataset().IsOk());
  EXPECT_EQ(ListKinds(), KindMap());
  EXPECT_EQ(ListDataset().incomplete_directory, std::nullopt);
}

TEST_F(LossListingTest, PrefixDeleteThatFailsAfterItsDeletesHasAnUnknownOutcome) {
  StartCluster(7, /*group_count=*/1);
  WriteKey("table/0", RecordKind::kValue);
  GetNetwork().SetMessageFilter([has_committed = false](const SentMessage& message) mutable {
    has_committed = has_committed || message.IsRequest<CommitRequest>();
    return MessageFault{.is_dropped = has_committed && (message.IsRequest<ListRequest>() ||
                                                        message.IsRequest<ListGroupsRequest>())};
  });
  EXPECT_EQ(DeleteDataset().GetCode(), StatusCode::kOutcomeUnknown);
  GetNetwork().SetMessageFilter(nullptr);
  EXPECT_EQ(ListKinds(), KindMap());
}

}  // namespace
}  // namespace stripecache
