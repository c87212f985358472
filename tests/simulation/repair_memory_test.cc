// Full chunk sources, copies whose originals may return, and the permission to evict.

#include <gtest/gtest-spi.h>

#include "controller/stored_state.h"
#include "node/membership/membership_service.h"
#include "placement/configuration.h"
#include "simulation/full_cache_fixture.h"

namespace stripecache {
namespace {

class RepairMemoryTest : public FullCacheFixture {
 protected:
  struct Replacement {
    GroupIndex group = 0;
    const SimulatedNode* removed = nullptr;
    const SimulatedNode* added = nullptr;
  };

  // Each node has one slot in one of two groups, and each stripe has a chunk on every member.
  void StartTwoGroups(double fill_fraction) {
    group_count = 2;
    controller_options.max_slot_count = 13;
    StartCluster(fill_fraction, 26, 26);
  }
  SimulatedNode& GetMember(GroupIndex group, size_t slot_index = 0) {
    return *cluster->FindNode(
        cluster->GetLatestConfiguration(group).current.slots[slot_index].member.incarnation);
  }
  SimulatedNode& AddNodeWithoutSlots(uint64_t memory_bytes) {
    SimulatedNode& node = cluster->AddNode();
    node.memory_bytes = memory_bytes;
    cluster->RestartNode(node);
    GetNetwork().RunFor(30s);
    EXPECT_TRUE(node.GetGroups().GetHeldGroups().empty());
    return node;
  }

  StoredState ReadStore() { return *DecodeStoredState(cluster->GetStoredState()); }
  void RestartController(const StoredState& state) {
    cluster->GetStoredState() = EncodeStoredState(state);
    cluster->RestartController(cluster->GetControllers()[0]);
  }
  // Makes the controller complete changes that an earlier term seems to have started.
  void ReplaceMembers(const std::vector<Replacement>& replacements) {
    StoredState state = ReadStore();
    for (const auto& [group, removed, added] : replacements) {
      GroupConfiguration& configuration = state.map->groups[group];
      if (!configuration.next) configuration.next = configuration.current;
      configuration.epoch.configuration_number |= 1;
      configuration.epoch.attempt = 1;
      *std::ranges::find(configuration.next->slots, removed->member, &Slot::member) = {
          added->member, configuration.epoch};
    }
    RestartController(state);
    for (const Replacement& replacement : replacements) {
      WaitUntilChunkSource(*replacement.removed, replacement.group);
    }
  }
  void WaitUntilChunkSource(const SimulatedNode& node, GroupIndex group) {
    ASSERT_TRUE(GetNetwork().RunUntil(
        [&] { return node.GetGroups().GetRole(group) == GroupRole::kChunkSource; }, 2min));
  }
  bool IsEvictionPermittedWithin(Duration duration) {
    const GroupTable& groups = cluster->GetNodes().back().GetGroups();
    return GetNetwork().RunUntil([&] { return groups.GetCapacityState().has_shrunk; }, duration);
  }
};

TEST_F(RepairMemoryTest, NewTermDoesNotRepeatACompletedShrink) {
  StartCluster(0.05);
  const StoredState initial_state = ReadStore();
  CallController(DrainRequest{{GetNode(0).id}});
  GetNode(1).Crash();
  GetNode(2).memory_bytes = kMemoryBytes / 2;
  cluster->RestartNode(GetNode(2), GetNode(2).StopWithMemory(/*is_reload=*/true));
  EXPECT_TRUE(IsEvictionPermittedWithin(5s));
  GetNetwork().RunFor(5s);
  CallController(DeclareDeadRequest{{GetNode(1).id}});
  ExpectRecovery();
  GetNetwork().RunFor(30s);

  for (const StoredState& state : {ReadStore(), initial_state}) {
    RestartController(state);
    EXPECT_FALSE(IsEvictionPermittedWithin(30s));
  }
  CallController(DeclareDeadRequest{{GetNode(1).id}});
  EXPECT_FALSE(IsEvictionPermittedWithin(30s));
}

TEST_F(RepairMemoryTest, OldStoreDoesNotResumeACancelledDrainAfterAReload) {
  StartCluster(0.05);
  CallController(DrainRequest{{GetNode(0).id}});
  GetNetwork().RunFor(2s);
  const StoredState old_state = ReadStore();
  CallController(DrainRequest{{GetNode(0).id}, /*is_cancellation=*/true});
  GetNetwork().RunFor(2s);
  cluster->RestartNode(GetNode(0), GetNode(0).StopWithMemory(/*is_reload=*/true));
  ExpectRecovery();
  GetNetwork().RunFor(30s);
  const uint64_t change_count = GetNetwork().GetCounter("controller.change_proposed");
  RestartController(old_state);
  EXPECT_FALSE(IsEvictionPermittedWithin(30s));
  EXPECT_EQ(GetNetwork().GetCounter("controller.change_proposed"), change_count);
}

TEST_F(RepairMemoryTest, DrainOutlastsAReloadWithoutAController) {
  StartCluster(0.05);
  CallController(DrainRequest{{GetNode(0).id}});
  GetNetwork().RunFor(2s);
  cluster->GetControllers()[0].Crash();
  cluster->RestartNode(GetNode(0), GetNode(0).StopWithMemory(/*is_reload=*/true));
  RestartController(ReadStore());
  ExpectRecovery();
  EXPECT_TRUE(GetNode(0).GetGroups().GetHeldGroups().empty());
}

TEST_F(RepairMemoryTest, OldStoreEvictsNothingForTheCancelledDrainOfASilentNode) {
  StartCluster(0.05, 24, 24);
  CallController(DrainRequest{{GetNode(0).id}});
  GetNetwork().RunFor(2s);
  const StoredState old_state = ReadStore();
  CallController(DrainRequest{{GetNode(0).id}, /*is_cancellation=*/true});
  ExpectRecovery();
  WriteObjects(1, 20s);
  GetNetwork().RunFor(30s);
  const uint64_t eviction_count = CountEvictions();
  PauseRacks(0, 1);
  RestartController(old_state);
  GetNetwork().RunFor(5min);
  ResumeNodes();
  ExpectRecovery(eviction_count);
}

TEST_F(RepairMemoryTest, FullNodesThatAreEachOthersSourcesExchangeTheirChunks) {
  StartTwoGroups(0.8);
  ReplaceMembers({{0, &GetMember(0), &GetMember(1)}, {1, &GetMember(1), &GetMember(0)}});
  ExpectRecovery();
}

using ExchangeKnownIssueTest = RepairMemoryTest;

// See journal/simulator-slow-rebalance.md.
TEST_F(ExchangeKnownIssueTest, FullNodesWithLoweredMemoryContinueTheirExchangeWithinTwoMinutes) {
  StartTwoGroups(0.8);
  const std::array nodes = {&GetMember(0), &GetMember(1)};
  ReplaceMembers({{0, nodes[0], nodes[1]}, {1, nodes[1], nodes[0]}});
  for (SimulatedNode* node : nodes) {
    node->memory_bytes = node->GetStore().GetStatistics().used_bytes * 4 / 5;
    cluster->RestartNode(*node, node->StopWithMemory(/*is_reload=*/true));
  }
  GetNetwork().RunFor(30s);
  const uint64_t copied_count = GetNetwork().GetCounter("repair.copied_chunk");
  GetNetwork().RunFor(2min);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(GetNetwork().GetCounter("repair.copied_chunk"), copied_count),
                          "copied_count");
  ExpectConvergence();
}

TEST_F(RepairMemoryTest, FullSourceFreesOnlyDeletedAndCopiedChunks) {
  StartTwoGroups(0.8);
  SimulatedNode& source = GetMember(0);
  GetNetwork().SetMessageFilter([&](const SentMessage& message) {
    return MessageFault{.is_reset = message.IsRequest<ReadChunkRequest>() &&
                                    Deserialize<ReadChunkRequest>(message.body)->group == 0};
  });
  ReplaceMembers({{0, &source, &GetMember(1)}, {1, &GetMember(1), &source}});
  const std::vector<ChunkInfo> chunks = source.ReadGroup(0).chunks;
  constexpr size_t kDeletedCount = 50;
  for (const ChunkInfo& chunk : std::span(chunks).first(kDeletedCount)) {
    ASSERT_TRUE(cluster->RunOperation<WriteOperation>(*client, Write{.key = chunk.key}).IsOk());
  }
  GetNetwork().RunFor(3min);
  const std::vector<ChunkInfo> remaining_chunks = source.ReadGroup(0).chunks;
  ASSERT_EQ(remaining_chunks.size(), chunks.size() - kDeletedCount);
  EXPECT_EQ(remaining_chunks.front().key, chunks[kDeletedCount].key);
}

TEST_F(RepairMemoryTest, SlotLeavesAStalledNodeAlthoughItsGroupHasASource) {
  StartTwoGroups(0.8);
  const SimulatedNode& small_node = AddNodeWithoutSlots(kMemoryBytes / 8);
  ReplaceMembers({{0, &GetMember(0), &small_node}, {1, &GetMember(1), &GetMember(0)}});
  ExpectRecovery();
  EXPECT_TRUE(small_node.GetGroups().GetHeldGroups().empty());
}

// The decodes are more urgent than the copies, so the node receives no other tasks.
TEST_F(RepairMemoryTest, SlotLeavesANodeThatStallsOnChunksWhichTheSourceLacks) {
  maintenance_options.max_assigned_task_count = 16;
  StartTwoGroups(0.8);
  const SimulatedNode& small_node = AddNodeWithoutSlots(kMemoryBytes / 8);
  SimulatedNode& source = GetMember(0);
  ReplaceMembers({{0, &source, &small_node}, {1, &GetMember(1), &source}});
  const std::vector<ChunkInfo> chunks = source.ReadGroup(0).chunks;
  for (const ChunkInfo& chunk : std::span(chunks).last(80)) {
    source.node->GetContext().store.GetChunkStore().FreeChunk(0, chunk.key, chunk.id);
  }
  ExpectRecovery(/*max_eviction_count=*/0, /*timeout=*/30min);
  EXPECT_TRUE(small_node.GetGroups().GetHeldGroups().empty());
}

TEST_F(RepairMemoryTest, FullMemberDelaysNoCopiesToOtherMembers) {
  StartTwoGroups(0.5);
  const SimulatedNode& small_node = AddNodeWithoutSlots(kMemoryBytes / 8);
  const SimulatedNode& empty_node = AddNodeWithoutSlots(kMemoryBytes);
  const size_t chunk_count = GetMember(0).ReadGroup(0).chunks.size();
  // Without heartbeats, the sources cannot ask for their former slots.
  const Address controller = cluster->GetControllers()[0].process->GetAddress();
  GetNetwork().SetMessageFilter([&](const SentMessage& message) {
    return MessageFault{
        .is_dropped =
            message.destination == controller && message.IsRequest<HeartbeatRequest>() &&
            !Deserialize<HeartbeatRequest>(message.body)->report.memory.former_slots.empty()};
  });
  ReplaceMembers({{0, &GetMember(0, 0), &small_node}, {0, &GetMember(0, 1), &empty_node}});
  cluster->GetControllers()[0].Crash();
  GetNetwork().RunFor(10min);
  EXPECT_EQ(empty_node.ReadGroup(0).chunks.size(), chunk_count);
}

class FullChunkSourceTest : public RepairMemoryTest {
 protected:
  // Lowers the memory of a member to its contents, and crashes a member of the other group.
  void FailMemberBesideFullSource(double fill_fraction) {
    StartTwoGroups(fill_fraction);
    AddNodeWithoutSlots(kMemoryBytes);
    SimulatedNode& source = GetMember(0);
    source.memory_bytes = source.GetStore().GetStatistics().resident_bytes;
    cluster->RestartNode(source, source.StopWithMemory(/*is_reload=*/true));
    WaitUntilChunkSource(source, 0);
    SimulatedNode& failed = GetMember(1);
    failed.Crash();
    GetNetwork().RunFor(20s);
    EXPECT_EQ(FindSlot(cluster->GetLatestConfiguration(1), failed.member.incarnation), nullptr);
    EXPECT_FALSE(source.GetGroups().IsVoter(1));
    WriteObjects(0.02, 1s);
  }
};

TEST_F(FullChunkSourceTest, DoesNotReplaceAFailedMember) {
  FailMemberBesideFullSource(0.3);
  ExpectRecovery();
}

// The source's share now rounds up to one slot, which would fill it.
TEST_F(FullChunkSourceTest, EvictsNothingWhileOtherNodesHaveRoom) {
  FailMemberBesideFullSource(0.4);
  // Decoding reads ten times 40% of a node's memory, which takes 17 minutes.
  GetNetwork().RunFor(19min);
  EXPECT_TRUE(ListKeysBelow(3).empty());
  // The replacement is over 3/4 full, so its group retains the crashed node until that is removed.
  for (const SimulatedNode& node : cluster->GetNodes()) {
    if (!node.node) CallController(DeclareDeadRequest{{node.id}});
  }
  ExpectRecovery(0, 1min);
}

TEST_F(FullChunkSourceTest, ConvergesWithoutAnOperator) {
  FailMemberBesideFullSource(0.4);
  GetNetwork().RunFor(19min);
  EXPECT_TRUE(ListKeysBelow(3).empty());
  EXPECT_FALSE(cluster->GetControllers()[0].controller->GetStatus().IsRebalancing());
  // Only the crashed node is still a source. It has the originals of substitutes.
  EXPECT_TRUE(cluster->GetLatestConfiguration(0).chunk_sources.empty());
  EXPECT_EQ(cluster->GetLatestConfiguration(1).chunk_sources.size(), 1);
  ExpectRecovery(0, controller_options.failure_detection.dead_timeout - 19min + 30s);
}

TEST_F(RepairMemoryTest, WritesTakeTheMemoryOfCopiesFromANodeThatRestarts) {
  StartTwoGroups(0.4);
  SimulatedNode& stopping = GetMember(0);
  const size_t chunk_count = stopping.ReadGroup(0).chunks.size();
  stopping.node->GetMembership().StartDrain([](const Status&) {});
  ASSERT_TRUE(GetNetwork().RunUntil(
      [&] { return GetNetwork().GetCounter("repair.copied_chunk") >= chunk_count - 10; }, 4min));
  const Predecessor predecessor = stopping.StopWithMemory(/*is_reload=*/true);
  GetNetwork().RunFor(40s);
  WriteObjects(0.2, 10s);
  EXPECT_TRUE(ListKeysBelow(2).empty());
  cluster->RestartNode(stopping, predecessor);
  ExpectRecovery();
}

TEST_F(RepairMemoryTest, CopiesDoNotDelayTheReleaseOfAStoppingNode) {
  StartTwoGroups(0.4);
  SimulatedNode& stopping = GetMember(0);
  stopping.node->GetMembership().StartDrain([](const Status&) {});
  EXPECT_TRUE(
      GetNetwork().RunUntil([&] { return stopping.GetGroups().GetHeldGroups().empty(); }, 4min));
}

TEST_F(RepairMemoryTest, WritesTakeTheMemoryOfChunksOfAQuarantinedNode) {
  for (const bool is_unreachable : {false, true}) {
    SCOPED_TRACE(is_unreachable);
    StartTwoGroups(0.4);
    const Address address = GetMember(0).member.address;
    const Address controller = cluster->GetControllers()[0].process->GetAddress();
    GetNetwork().SetMessageFilter([&](const SentMessage& message) {
      if (message.is_reply || message.destination != address || message.source == controller) {
        return MessageFault();
      }
      return MessageFault{.is_dropped = is_unreachable, .extra_delay = 600ms};
    });
    GetNetwork().RunFor(is_unreachable ? 25min : 6min);
    WriteObjects(0.2, 10s);
    EXPECT_TRUE(ListKeysBelow(3).empty());
    GetNetwork().SetMessageFilter(nullptr);
    GetNetwork().RunFor(1min);
    ExpectRecovery();
  }
}

// See journal/bugs/drain-during-outage-evicts.md.
class OutageDrainTest : public RepairMemoryTest {
 protected:
  void SetUp() override {
    group_count = 24;
    maintenance_options.repair_bytes_per_second = kMemoryBytes;
  }
  void DrainNodeDuringOutage(double fill_fraction, size_t node_index = 0) {
    StartCluster(fill_fraction);
    PauseRacks(1, 1);
    GetNetwork().RunFor(40s);
    CallController(DrainRequest{{GetNode(node_index).id}});
    GetNetwork().RunFor(1min);
    ResumeNodes();
    EXPECT_TRUE(GetNetwork().RunUntil(
        [&] { return GetNode(node_index).GetGroups().GetHeldGroups().empty(); }, 5min));
  }
};

TEST_F(OutageDrainTest, DrainDuringAnOutageEvictsNothingThatFitsAfterIt) {
  DrainNodeDuringOutage(0.87);
  EXPECT_EQ(CountEvictions(), 0);
}

// Without the outage, this drain evicts nothing.
TEST_F(OutageDrainTest, FullerCacheEvictsNothing) {
  for (const size_t node_index : {0, 2, 3}) {
    DrainNodeDuringOutage(0.9, node_index);
    ExpectRecovery();
  }
}

TEST_F(OutageDrainTest, DrainOfThreeNodesDuringAnOutageEvictsNothingThatFitsAfterIt) {
  group_count = 96;
  maintenance_options.repair_bytes_per_second = kMemoryBytes / 64;
  StartCluster(0.8, 24, 8);
  PauseRacks(1, 1);
  GetNetwork().RunFor(40s);
  CallController(DrainRequest{{GetNode(0).id, GetNode(10).id, GetNode(19).id}});
  GetNetwork().RunFor(3min);
  ResumeNodes();
  ExpectRecovery();
}

TEST_F(RepairMemoryTest, DrainDoesNotWaitForANodeThatAnEarlierTermDrained) {
  group_count = 4;
  maintenance_options.repair_bytes_per_second = kMemoryBytes;
  StartCluster(0.85, 16, 16);
  const auto drain_node = [&](size_t index) {
    CallController(DrainRequest{{GetNode(index).id}});
    return GetNetwork().RunUntil([&] { return GetNode(index).GetGroups().GetHeldGroups().empty(); },
                                 5min);
  };
  ASSERT_TRUE(drain_node(0));
  GetNode(0).Crash();
  GetNetwork().RunFor(20s);
  RestartController(ReadStore());
  GetNetwork().RunFor(20s);
  ASSERT_EQ(CountEvictions(), 0);
  EXPECT_TRUE(drain_node(1));
  EXPECT_TRUE(drain_node(2));
  EXPECT_GT(CountEvictions(), 0);
}

TEST_F(RepairMemoryTest, DrainEvictsOnceTheAbsentNodeIsDeclaredDead) {
  group_count = 4;
  maintenance_options.repair_bytes_per_second = kMemoryBytes;
  StartCluster(0.9, 16, 16);
  GetNode(1).Crash();
  GetNode(2).Crash();
  GetNetwork().RunFor(20s);
  CallController(DrainRequest{{GetNode(0).id}});
  GetNetwork().RunFor(1min);
  EXPECT_EQ(CountEvictions(), 0);
  CallController(DeclareDeadRequest{{GetNode(1).id, GetNode(2).id}});
  EXPECT_TRUE(
      GetNetwork().RunUntil([&] { return GetNode(0).GetGroups().GetHeldGroups().empty(); }, 5min));
  EXPECT_GT(CountEvictions(), 0);
}

}  // namespace
}  // namespace stripecache
