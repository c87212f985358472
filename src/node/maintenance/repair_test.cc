#include <algorithm>
#include <set>

#include "node/maintenance/group_coordinator.h"
#include "node/maintenance/maintenance_service.h"
#include "node/maintenance/maintenance_test_fixture.h"

namespace stripecache {
namespace {

class RepairTest : public MaintenanceTest {
 protected:
  bool WaitUntilInPosition(const std::vector<TestObject>& objects, Duration timeout) {
    const TimePoint deadline = network.GetTime() + timeout;
    for (const TestObject& object : objects) {
      while (!IsInPosition(object)) {
        if (network.GetTime() > deadline) return false;
        network.RunFor(10ms);
      }
    }
    return true;
  }

  // Does what the status command does.
  RedundancySummary QueryRedundancy() {
    std::vector<IncarnationId> reachable;
    for (size_t node = 0; node < nodes.size(); ++node) {
      if (processes[node]->IsCrashed() || processes[node]->IsPaused()) continue;
      reachable.push_back(GetMember(node).incarnation);
    }
    const auto requests = PlanRedundancyRequests({.groups = {configuration}}, reachable);
    const auto response = client.CallAndWait(requests.at(0).first, requests.at(0).second);
    EXPECT_TRUE(response.status.IsOk()) << response.status.GetMessage();
    return response.reply;
  }

  void CorruptChunk(const TestObject& object, size_t index) {
    const auto buffer = GetStore(FindNode(object, index))
                            .GetChunkStore()
                            .PinChunk(0, object.key, object.GetChunkId(index));
    buffer->segments.back().back() ^= std::byte{1};
  }

  // Runs a second coordinator on node 0, whose reports the test receives.
  void ObserveSourceReleases() { observer.emplace(nodes[0]->GetContext(), 0, release_sources); }

  std::set<IncarnationId> released;
  const SourceReleaseCallback release_sources = [this](GroupIndex, const Epoch&,
                                                       const std::vector<IncarnationId>& sources) {
    released.insert(sources.begin(), sources.end());
  };
  std::optional<GroupCoordinator> observer;
};

TEST_F(RepairTest, RebuildsEverySizeAfterThreeMembersDie) {
  options.maintenance.page_key_count = 5;
  options.maintenance.max_assigned_task_count = 7;
  StartNodes();
  std::vector<TestObject> objects = SaveObjects(30);
  for (const uint64_t size : {0UL, 1UL, 10 * kBlockBytes, 20 * kBlockBytes, 3'000'001UL}) {
    objects.push_back(SaveObject(fmt::format("size{}", size), size, 10));
  }
  for (size_t node = 0; node < 3; ++node) KillAndReplaceMember(node, kMemberCount + node);
  EXPECT_TRUE(WaitUntilInPosition(objects, 10s));
}

TEST_F(RepairTest, DegradedCountIsExactFromTheKillUntilTheRepair) {
  StartNodes();
  const std::vector<TestObject> objects = SaveObjects(50);
  network.RunFor(30s);
  EXPECT_EQ(QueryRedundancy().degraded_object_count, 0);
  EXPECT_EQ(QueryRedundancy().min_redundancy, 3);

  const GroupSummary lost = GetStore(0).GetSummary(0);
  processes[0]->Pause();
  const RedundancySummary summary = QueryRedundancy();
  EXPECT_EQ(summary.degraded_object_count, lost.chunk_count);
  EXPECT_EQ(summary.repair_backlog_bytes, lost.chunk_bytes);
  EXPECT_EQ(summary.min_redundancy, 2);
  KillAndReplaceMember(0, 16);
  EXPECT_EQ(QueryRedundancy().degraded_object_count, lost.chunk_count);

  ASSERT_TRUE(WaitUntilInPosition(objects, 10s));
  EXPECT_EQ(QueryRedundancy().degraded_object_count, 0);
  network.RunFor(2s);
  EXPECT_EQ(nodes[1]->GetMaintenance().GetRedundancy().min_redundancy, 3);
}

TEST_F(RepairTest, LateHolderMakesRedundancyUnknownAndNoObjectDegraded) {
  StartNodes();
  SaveObjects(10);
  processes[15]->Pause();
  const GroupReachability all_reachable{0, configuration.epoch};
  const RedundancySummary summary =
      client.CallAndWait(GetMember(0).address, GetRedundancyRequest{{all_reachable}}).reply;
  EXPECT_EQ(summary.degraded_object_count, 0);
  EXPECT_EQ(summary.unsurveyed_group_count, 1);
}

TEST_F(RepairTest, RedundancyIsUnknownIfOnlyTheSurveyorCannotReachTheHolders) {
  StartNodes();
  SaveObjects(10);
  processes[15]->Pause();
  for (size_t node = 1; node < kMemberCount; ++node)
    network.BlockLink(GetMember(0).address, GetMember(node).address);
  const RedundancySummary summary = QueryRedundancy();
  EXPECT_EQ(summary.min_redundancy, std::nullopt);
  EXPECT_EQ(summary.unsurveyed_group_count, 1);

  // The objects are now unreadable even with a chunk on each of the other members.
  for (size_t node = 9; node < 15; ++node) processes[node]->Pause();
  EXPECT_LT(QueryRedundancy().min_redundancy.value_or(0), 0);
}

TEST_F(RepairTest, ShortPauseCausesNoRebuildAndLongOneUsesSpare) {
  StartNodes();
  const TestObject object = SaveObject("key", 1000, 10);
  SimulatedProcess& paused = *processes[FindNode(object, 2)];
  paused.Pause();
  network.RunFor(50s);
  EXPECT_EQ(network.GetCounter("repair.read_bytes"), 0);
  network.RunFor(40s);
  EXPECT_TRUE(HoldsChunk(FindNode(object, 13), object, 2));
  paused.Resume();
  network.RunFor(20s);
  EXPECT_FALSE(HoldsChunk(FindNode(object, 13), object, 2));
  EXPECT_TRUE(IsInPosition(object));
}

TEST_F(RepairTest, PausedCoordinatorDoesNotBlockRepair) {
  StartNodes();
  const std::vector<TestObject> objects = SaveObjects(40);
  KillAndReplaceMember(5, 16);
  processes[0]->Pause();
  EXPECT_TRUE(WaitUntilInPosition(objects, 6s));
}

TEST_F(RepairTest, HolderThatPausesDuringRepairCostsOneTimeout) {
  StartNodes();
  const std::vector<TestObject> objects = SaveObjects(100);
  KillAndReplaceMember(5, 16);
  ASSERT_TRUE(network.RunUntil([&] { return network.GetCounter("repair.decoded_chunk") > 0; }));
  processes[7]->Pause();
  EXPECT_TRUE(WaitUntilInPosition(
      objects, options.maintenance.busy_round_interval + options.maintenance.call_timeout));
  EXPECT_GT(network.GetCounter("repair.read_timeout"), 0);
}

TEST_F(RepairTest, RepairsObjectWhoseRecordTheCoordinatorMissed) {
  StartNodes();
  const TestObject object = UploadObject("key");
  StoreRecord("key", object.record, 1, 11);
  GetStore(FindNode(object, 1)).GetChunkStore().FreeChunk(0, "key", object.GetChunkId(1));
  processes[std::max(FindNode(object, 14), FindNode(object, 15))]->Pause();
  EXPECT_TRUE(WaitUntilInPosition({object}, 5s));
}

TEST_F(RepairTest, RebuildsLeastRedundantStripesFirstAtTheLimitedRate) {
  options.maintenance.repair_bytes_per_second = 10'000;
  options.maintenance.max_assigned_task_count = 16;
  options.maintenance.page_key_count = 10;
  StartNodes();
  std::vector<TestObject> affected = SaveObjects(100);
  std::erase_if(affected, [&](const TestObject& object) {
    return GetStore(5).GetChunkStore().GetChunks(0, object.key).empty();
  });
  const TestObject& urgent = affected.back();
  const size_t index = FindNode(urgent, 0) == 5 ? 1 : 0;
  GetStore(FindNode(urgent, index))
      .GetChunkStore()
      .FreeChunk(0, urgent.key, urgent.GetChunkId(index));
  KillAndReplaceMember(5, 16);

  // The first round starts after a random delay, which is no part of the rate.
  ASSERT_TRUE(
      network.RunUntil([&] { return processes[16]->GetCounter("repair.read_bytes") > 0; }, 3s));
  const TimePoint start = network.GetTime();
  ASSERT_TRUE(WaitUntilInPosition({urgent}, 2s));
  EXPECT_EQ(GetStore(16).GetSummary(0).chunk_count, 1);
  ASSERT_TRUE(WaitUntilInPosition(affected, 60s));
  const double rate = static_cast<double>(processes[16]->GetCounter("repair.read_bytes")) /
                      ToSeconds(network.GetTime() - start);
  EXPECT_NEAR(rate, 9500, 700);
}

TEST(RepairCostTest, LargeNodeReachesItsByteRateWithCompressedChunks) {
  constexpr uint64_t kChunkBytes = 37'500;
  EXPECT_EQ(GetRepairCost({.memory_bytes = 96'000'000'000}, 1, kChunkBytes), 100us);
  EXPECT_EQ(GetRepairCost({.memory_bytes = 96'000'000'000}, 10, 10 * kChunkBytes), 1ms);
  EXPECT_EQ(GetRepairCost({.memory_bytes = 375'000'000}, 1, kChunkBytes), 4ms);
}

TEST_F(RepairTest, SurveysRarelyWhileTheAssignedTasksRun) {
  options.maintenance.restored_chunks_per_second = 2;
  StartNodes();
  const std::vector<TestObject> objects = SaveObjects(200);
  KillAndReplaceMember(5, 16);
  const uint64_t initial_count = network.GetCounter("repair.survey");
  network.RunFor(40s);
  EXPECT_NEAR(network.GetCounter("repair.decoded_chunk"), 80, 5);
  EXPECT_LE(network.GetCounter("repair.survey") - initial_count, 8);
  EXPECT_TRUE(WaitUntilInPosition(objects, 40s));
}

TEST_F(RepairTest, MovesChunkFromSpareToItsPosition) {
  StartNodes();
  const TestObject object = ReserveObject("key");
  for (size_t index = 0; index < 7; ++index) {
    ASSERT_TRUE(UploadChunk(object, index, FindNode(object, index == 2 ? 9 : index)).IsOk());
  }
  StoreRecord("key", object.record);
  network.RunFor(5s);
  EXPECT_TRUE(IsInPosition(object));
  EXPECT_FALSE(HoldsChunk(FindNode(object, 9), object, 2));
  EXPECT_EQ(network.GetCounter("repair.read_bytes"), object.chunks[2].size());
}

TEST_F(RepairTest, CopiesEachChunkOfSourceOnceAndThenReleasesIt) {
  options.maintenance.repair_chunk_reads_per_second = 5;
  StartNodes();
  const std::vector<TestObject> objects = SaveObjects(80);
  ReplaceMember(5, 16, /*is_source=*/true);
  ObserveSourceReleases();
  ASSERT_TRUE(network.RunUntil([&] { return !released.empty(); }));
  EXPECT_TRUE(WaitUntilInPosition(objects, -1s));
  EXPECT_EQ(released, std::set{GetMember(5).incarnation});
  EXPECT_EQ(network.GetCounter("repair.read_bytes"), GetStore(5).GetSummary(0).chunk_bytes);
}

TEST_F(RepairTest, GroupsOfOneSourceShareItsRateLimit) {
  options.maintenance.repair_chunk_reads_per_second = 20;
  parameters.group_count = 10;
  StartNodes();
  SaveObjects(200);
  ReplaceMember(5, 16, /*is_source=*/true);
  for (GroupConfiguration other = configuration; ++other.group < parameters.group_count;) {
    nodes[5]->GetContext().groups.InstallConfiguration(other);
  }
  // A round assigns up to 10 s of copies at once, so their count at a fixed time varies widely.
  const TimePoint start = network.GetTime();
  ASSERT_TRUE(network.RunUntil([&] { return network.GetCounter("repair.copied_chunk") >= 100; }));
  EXPECT_NEAR(ToSeconds(network.GetTime() - start), 40, 12);
}

TEST_F(RepairTest, KeepsSourceUntilItsPendingChunkIsCommittedOrFenced) {
  StartNodes();
  const TestObject object = UploadObject("key");
  ReplaceMember(std::max(FindNode(object, 0), FindNode(object, 1)), 16, /*is_source=*/true);
  ObserveSourceReleases();
  network.RunFor(2500ms);
  EXPECT_TRUE(released.empty());
  const CommitRequest commit{MakeHeader(0), "key", object.record};
  ASSERT_TRUE(client.CallAndWait(GetMember(0).address, commit).status.IsOk());
  ASSERT_TRUE(network.RunUntil([&] { return !released.empty(); }));
  EXPECT_TRUE(IsInPosition(object));
}

TEST_F(RepairTest, DecodesAndReleasesWhenSourceIsSilent) {
  StartNodes();
  const std::vector<TestObject> objects = SaveObjects(20);
  ReplaceMember(5, 16, /*is_source=*/true);
  processes[5]->Pause();
  ObserveSourceReleases();
  network.RunFor(2s);
  EXPECT_EQ(network.GetCounter("repair.read_bytes"), 0);
  ASSERT_TRUE(network.RunUntil([&] { return !released.empty(); }));
  EXPECT_TRUE(WaitUntilInPosition(objects, -1s));
}

TEST_F(RepairTest, DeclaresStripeLostOnlyWhenEveryMemberAndSourceHasAnswered) {
  StartNodes();
  const TestObject object = SaveObject("key");
  for (size_t index = 0; index < 3; ++index) {
    KillAndReplaceMember(FindNode(object, index), kMemberCount + index);
  }
  const size_t source = FindNode(object, 3);
  ReplaceMember(source, 19, /*is_source=*/true);
  processes[source]->Crash();
  network.RunFor(100s);
  EXPECT_TRUE(GetStore(19).GetRecord(0, "key").IsValue());
  EXPECT_EQ(QueryRedundancy().min_redundancy, -1);

  processes[FindNode(object, 15)]->Pause();
  configuration.chunk_sources.clear();
  PublishConfiguration();
  network.RunFor(100s);
  EXPECT_TRUE(GetStore(19).GetRecord(0, "key").IsValue());

  processes[FindNode(object, 15)]->Resume();
  EXPECT_TRUE(
      network.RunUntil([&] { return GetStore(19).GetRecord(0, "key").kind == RecordKind::kLost; }));
  network.RunFor(5s);
  EXPECT_EQ(QueryRedundancy().degraded_object_count, 0);
  EXPECT_FALSE(HoldsChunk(FindNode(object, 5), object, 5));
}

TEST_F(RepairTest, CorruptRecordOfTheCoordinatorLosesNothing) {
  StartNodes();
  const TestObject object = UploadObject("key");
  Record corrupt = object.record;
  corrupt.stripe.id = StripeId{static_cast<uint64_t>(corrupt.stripe.id) ^ 1};
  StoreRecord("key", corrupt, 0, 1);
  StoreRecord("key", object.record, 1);
  network.RunFor(60s);
  EXPECT_EQ(network.GetCounter("repair.lost_stripe"), 0);
  EXPECT_EQ(GetStore(1).GetRecord(0, "key").stripe, object.record.stripe);
  for (size_t index = 0; index < object.chunks.size(); ++index) {
    const size_t node = FindNode(object, index);
    EXPECT_TRUE(node == 0 || HoldsChunk(node, object, index)) << index;
  }
}

TEST_F(RepairTest, OneSurveyThatOverlooksChunkLosesNothing) {
  StartNodes();
  const TestObject object = SaveObject("key");
  for (size_t index = 0; index < 4; ++index) {
    GetStore(FindNode(object, index)).GetChunkStore().FreeChunk(0, "key", object.GetChunkId(index));
  }
  ASSERT_TRUE(network.RunUntil(
      [&] { return nodes[0]->GetMaintenance().GetRedundancy().min_redundancy == -1; }));
  ASSERT_TRUE(UploadChunk(object, 0, FindNode(object, 0)).IsOk());
  EXPECT_TRUE(WaitUntilInPosition({object}, 5s));
  EXPECT_EQ(network.GetCounter("repair.lost_stripe"), 0);
}

TEST_F(RepairTest, ScrubReplacesCorruptChunks) {
  options.maintenance.page_key_count = 3;
  options.maintenance.scrub_step_bytes = 300'000;
  StartNodes();
  std::vector<TestObject> objects = SaveObjects(10);
  objects.push_back(SaveObject("large", 2'000'000));
  CorruptChunk(objects[3], 0);
  CorruptChunk(objects.back(), 6);
  EXPECT_TRUE(WaitUntilInPosition(objects, 30s));
  EXPECT_EQ(network.GetCounter("scrub.corrupt_chunk"), 2);
}

TEST_F(RepairTest, CorruptSourceIsRebuiltInsteadOfDecoded) {
  options.maintenance.scrub_interval = 1h;
  StartNodes();
  const TestObject object = SaveObject("key");
  CorruptChunk(object, 1);
  KillAndReplaceMember(FindNode(object, 0), 16);
  EXPECT_TRUE(WaitUntilInPosition({object}, 5s));
  EXPECT_EQ(network.GetCounter("repair.corrupt_source"), 1);
}

TEST_F(RepairTest, KeepsTheIntactDuplicateOfACorruptChunkWithoutRedundancy) {
  options.maintenance.scrub_interval = 1h;
  StartNodes();
  const TestObject object = ReserveObject("key");
  for (size_t index = 0; index < 4; ++index) {
    ASSERT_TRUE(UploadChunk(object, index, FindNode(object, index)).IsOk());
  }
  ASSERT_TRUE(UploadChunk(object, 0, FindNode(object, 15)).IsOk());
  StoreRecord("key", object.record);
  CorruptChunk(object, 0);
  EXPECT_TRUE(WaitUntilInPosition({object}, 60s));
}

TEST_F(RepairTest, ReplacesACorruptChunkOfAHealthyStripeWithItsDuplicate) {
  options.maintenance.scrub_interval = 1h;
  StartNodes();
  const TestObject object = UploadObject("key");
  ASSERT_TRUE(UploadChunk(object, 0, FindNode(object, 15)).IsOk());
  StoreRecord("key", object.record);
  CorruptChunk(object, 0);
  EXPECT_TRUE(WaitUntilInPosition({object}, 60s));
}

TEST_F(RepairTest, DiscardsDecodedChunkThatContradictsTheRecord) {
  StartNodes();
  TestObject object = ReserveObject("key");
  object.chunks[4][0] ^= 1;  // A wrong parity chunk with valid block checksums.
  for (size_t index = 1; index < 7; ++index) {
    ASSERT_TRUE(UploadChunk(object, index, FindNode(object, index)).IsOk());
  }
  StoreRecord("key", object.record);
  network.RunFor(3s);
  EXPECT_GT(network.GetCounter("repair.wrong_object_checksum"), 0);
  EXPECT_TRUE(GetStore(FindNode(object, 0)).GetChunkStore().GetChunks(0, "key").empty());
}

TEST_F(RepairTest, IgnoresInvalidTasksAndDuplicatesOfOlderEpoch) {
  StartNodes();
  const TestObject object = SaveObject("key");
  const size_t holder = FindNode(object, 0);
  const RepairNotice stale{MakeHeader(holder), {}, {{"key", object.GetChunkId(0)}}};
  PublishConfiguration();
  EXPECT_EQ(client.CallAndWait(GetMember(holder).address, stale).status.GetCode(),
            StatusCode::kStaleEpoch);

  const size_t spare = FindNode(object, 15);
  const Address address = GetMember(holder).address;
  const RepairNotice invalid{MakeHeader(spare),
                             {{"key", object.record.stripe, 200, 0, {{address, 200}}},
                              {"key", object.record.stripe, 1, 0, {4, {address, 0}}},
                              {"absent", Stripe()}}};
  EXPECT_TRUE(client.CallAndWait(GetMember(spare).address, invalid).status.IsOk());
  network.RunFor(3s);
  EXPECT_TRUE(IsInPosition(object));
  EXPECT_EQ(network.GetCounter("repair.read_bytes"), 0);
}

TEST_F(RepairTest, MemberThatMissedAnOverwriteReportsNoUnreadableObject) {
  StartNodes();
  network.SetMessageFilter([](const SentMessage& message) {
    return MessageFault{.is_dropped = message.IsRequest<CollectRequest>()};
  });
  const auto query_redundancy = [&] {
    return client
        .CallAndWait(GetMember(0).address, GetRedundancyRequest{{{0, configuration.epoch}}})
        .reply;
  };
  StoreRecord("key", ReserveObject("key").record);
  EXPECT_EQ(query_redundancy().min_redundancy, -4);

  const TestObject object = UploadObject("key");
  StoreRecord("key", object.record, /*first_node=*/1);
  const RedundancySummary summary = query_redundancy();
  EXPECT_EQ(summary.min_redundancy, std::nullopt);
  EXPECT_EQ(summary.unsurveyed_group_count, 1);

  StoreRecord("key", object.record);
  EXPECT_EQ(query_redundancy().min_redundancy, 3);
}

}  // namespace
}  // namespace stripecache
