// Groups of different sizes, whose slots do not fit on every node.

#include "placement/key_placement.h"
#include "simulation/full_cache_fixture.h"
#include "simulation/slot_snapshot.h"

namespace stripecache {
namespace {

class SlotSizeTest : public FullCacheFixture {
 protected:
  // Each stripe has a chunk on every member.
  void StartEmptyCluster(uint32_t initial_group_count, uint32_t node_count) {
    group_count = initial_group_count;
    controller_options.max_slot_count = 13;
    maintenance_options.repair_bytes_per_second = kMemoryBytes;
    StartCluster(0, node_count, node_count);
  }

  void FillGroup(GroupIndex group, double memory_fraction) {
    const std::string value = MakeValue(0);
    auto count = static_cast<int>(memory_fraction * kMemoryBytes / kChunkBytes);
    for (int index = 0; count > 0; ++index) {
      const std::string key = std::to_string(index);
      if (GetGroupIndex(key, group_count) != group) continue;
      Write write{.key = key, .value = Segments(1, AsBytes(value))};
      ASSERT_TRUE(cluster->RunOperation<WriteOperation>(*client, std::move(write)).IsOk());
      --count;
    }
  }

  SimulatedNode& FindNodeWithMostSlots() {
    return *std::ranges::max_element(cluster->GetNodes(), {}, [](const SimulatedNode& node) {
      return node.GetGroups().GetHeldGroups().size();
    });
  }
};

// 38 nodes have 39 slots. Only the two smaller groups fit on one node.
TEST_F(SlotSizeTest, SlotThatDoesNotFitMovesToANodeWithMemory) {
  StartEmptyCluster(3, 38);
  for (GroupIndex group = 0; group < group_count; ++group) {
    FillGroup(group, FindNodeWithMostSlots().GetGroups().IsVoter(group) ? 0.35 : 0.7);
  }
  for (int count = 0; count < 6; ++count) {
    SimulatedNode& node = FindNodeWithMostSlots();
    node.Crash();
    cluster->RestartNode(node);
    GetNetwork().RunFor(5s);
    ExpectConvergence(5min);
  }
  EXPECT_EQ(CountEvictions(), 0);
}

// The small node has the fewest slots for its memory, but the members of group 1 store nothing.
TEST_F(SlotSizeTest, RepairUsesNodesWithMoreSlotsAndFreeMemory) {
  StartEmptyCluster(2, 26);
  FillGroup(0, 0.7);
  SimulatedNode& small_node = cluster->AddNode();
  small_node.memory_bytes = kMemoryBytes / 2;
  cluster->RestartNode(small_node);
  GetNetwork().RunFor(30s);
  cluster->FindNode(cluster->GetLatestConfiguration(0).current.slots[0].member.incarnation)
      ->Crash();
  GetNetwork().RunFor(5min);
  EXPECT_EQ(ListKeysBelow(3).size(), 0);
}

// Repair puts the chunks that do not fit on spare members, so no node reports a stall.
TEST_F(SlotSizeTest, OverwritesEvictNothingWhileOtherNodesAreEmpty) {
  group_count = 3;
  maintenance_options.repair_bytes_per_second = kMemoryBytes;
  StartCluster(0, 48, 48);
  const auto write_values = [this] {
    for (const GroupIndex group : {0, 1}) FillGroup(group, 0.8);
  };
  write_values();
  GetNetwork().RunFor(1min);
  write_values();
  ASSERT_EQ(CountEvictions(), 0);
  for (int count = 0; count < 6 && CountEvictions() == 0; ++count) {
    cluster->FindNode(cluster->GetLatestConfiguration(0).current.slots[count].member.incarnation)
        ->Crash();
    GetNetwork().RunFor(1min);
    write_values();
  }
  EXPECT_EQ(CountEvictions(), 0);
}

TEST_F(SlotSizeTest, SlotMovesBeforeGrowingGroupsFillTheirNode) {
  StartEmptyCluster(3, 38);
  const auto groups = FindNodeWithMostSlots().GetGroups().GetHeldGroups();
  for (const double memory_fraction : {0.45, 0.7}) {
    for (const GroupIndex group : groups) FillGroup(group, memory_fraction);
    GetNetwork().RunFor(1min);
  }
  ExpectConvergence(1min);
  EXPECT_EQ(CountEvictions(), 0);
}

TEST_F(SlotSizeTest, OnlyWritesMoveSlotsDuringAPartitionOfTheController) {
  StartEmptyCluster(3, 38);
  const auto groups = FindNodeWithMostSlots().GetGroups().GetHeldGroups();
  for (const GroupIndex group : groups) FillGroup(group, 0.35);
  SlotMoveRecorder moves(*cluster, client->process);
  const auto count_changes = [&] { return GetNetwork().GetCounter("controller.change_proposed"); };
  const uint64_t change_count = count_changes();
  SimulatedController& controller = cluster->GetControllers()[0];
  for (size_t index = 0; index < 30; ++index) {
    GetNetwork().BlockLink(controller.process->GetAddress(), GetNode(index).member.address);
    GetNetwork().BlockLink(GetNode(index).member.address, controller.process->GetAddress());
  }
  cluster->RestartController(controller);
  GetNetwork().RunFor(1min);
  EXPECT_EQ(count_changes(), change_count);

  for (const GroupIndex group : groups) FillGroup(group, 0.45);
  GetNetwork().RunFor(1min);
  EXPECT_EQ(count_changes(), change_count + 1);
  EXPECT_THAT(moves.FindUnjustifiedMoves(), testing::IsEmpty());
}

TEST_F(SlotSizeTest, SizesDoNotJustifyTheReplacementOfAnEvenlyLoadedNode) {
  group_count = 3;
  for (const double fill_fraction : {0.05, 0.7}) {
    StartCluster(fill_fraction, 24, 24);
    SlotMoveRecorder moves(*cluster, client->process);
    const auto groups = GetNode(0).GetGroups().GetHeldGroups();
    PauseRacks(0, 1);
    GetNetwork().RunFor(15s);
    EXPECT_THAT(moves.FindUnjustifiedMoves(), testing::UnorderedElementsAreArray(groups));
  }
}

TEST_F(SlotSizeTest, NoControllerReturnsASlotThatDoesNotFit) {
  StartEmptyCluster(2, 26);
  SimulatedNode& small_node =
      *cluster->FindNode(cluster->GetLatestConfiguration(0).current.slots[1].member.incarnation);
  small_node.memory_bytes = kMemoryBytes / 2;
  cluster->RestartNode(small_node, small_node.StopWithMemory(/*is_reload=*/true));
  ExpectConvergence();
  FillGroup(0, 0.45);
  GetNetwork().RunFor(1min);
  for (int count = 0; count < 3; ++count) {
    ASSERT_FALSE(GetNetwork().RunUntil([&] { return small_node.GetGroups().IsVoter(0); }, 1min));
    cluster->RestartController(cluster->GetControllers()[0]);
  }
  ExpectConvergence(1min);
  EXPECT_EQ(CountEvictions(), 0);
}

}  // namespace
}  // namespace stripecache
