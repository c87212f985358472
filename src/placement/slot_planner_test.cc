#include "placement/slot_planner.h"

#include <absl/algorithm/container.h>
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>
#include <span>

namespace stripecache {
namespace {

class SlotPlannerTest : public ::testing::Test {
 protected:
  // A node's incarnation is its index in input.nodes.
  static size_t GetIndex(const Member& member) { return static_cast<size_t>(member.incarnation); }

  void AddRacks(int rack_count, int nodes_per_rack, uint64_t memory_bytes = 100) {
    for (int rack = 0; rack < rack_count; ++rack) {
      const std::string name = std::to_string(input.nodes.size());
      for (int index = 0; index < nodes_per_rack; ++index) {
        input.nodes.push_back({{IncarnationId{input.nodes.size()}}, name, memory_bytes});
      }
    }
  }

  // Returns the changes that it applied.
  std::vector<SlotChange> ApplyPlansUntilStable() {
    std::vector<SlotChange> applied;
    for (int pass = 0; pass < 10; ++pass) {
      const size_t previous_count = applied.size();
      const SlotPlan plan = PlanSlotChanges(input, groups, pass);
      for (size_t group = 0; group < groups.size(); ++group) {
        for (const SlotChange& change : plan[group]) {
          ApplySlotChange(applied.emplace_back(change), groups[group]);
        }
      }
      if (applied.size() == previous_count) return applied;
    }
    ADD_FAILURE() << "the plans do not converge";
    return applied;
  }

  std::vector<int> CountSlots() const {
    std::vector<int> counts(input.nodes.size());
    for (const std::vector<Member>& members : groups) {
      for (const Member& member : members) ++counts[GetIndex(member)];
    }
    return counts;
  }

  size_t GetMaxSlotsPerRack() const {
    size_t maximum = 0;
    for (const std::vector<Member>& members : groups) {
      std::map<std::string, size_t> counts;
      for (const Member& member : members) {
        maximum = std::max(maximum, ++counts[input.nodes[GetIndex(member)].rack]);
      }
    }
    return maximum;
  }

  void ExpectProportionalSlots() const {
    double total_memory = 0;
    for (const PlannerNode& node : input.nodes)
      total_memory += node.IsEligible() * node.memory_bytes;
    const std::vector<int> counts = CountSlots();
    for (const PlannerNode& node : input.nodes) {
      const double share = node.IsEligible() * node.memory_bytes / total_memory;
      EXPECT_NEAR(counts[GetIndex(node.member)], share * groups.size() * input.slot_count, 1.5);
    }
    EXPECT_LE(GetMaxSlotsPerRack(), 3);
  }

  PlannerInput input{.slot_count = 16, .rack_slot_limit = 3};
  std::vector<std::vector<Member>> groups;
};

TEST_F(SlotPlannerTest, NewClusterIsProportionalToMemoryAndNeedsNoMoves) {
  AddRacks(5, 20, 100);
  AddRacks(5, 20, 250);
  groups = PlanNewGroups(input, 1024, 1);
  ExpectProportionalSlots();
  EXPECT_EQ(ApplyPlansUntilStable().size(), 0);
}

TEST_F(SlotPlannerTest, GrowthMovesSlotsOnlyToTheNewNodes) {
  AddRacks(10, 20);
  groups = PlanNewGroups(input, 1024, 1);
  AddRacks(1, 20);
  for (const SlotChange& change : ApplyPlansUntilStable()) {
    EXPECT_LT(GetIndex(change.removed.value()), 200);
    EXPECT_GE(GetIndex(change.added.value()), 200);
  }
  ExpectProportionalSlots();
}

TEST_F(SlotPlannerTest, DrainMovesAtMostOnePercentMoreThanTheDrainedSlots) {
  AddRacks(10, 20);
  groups = PlanNewGroups(input, 1024, 1);
  for (size_t index = 0; index < 200; index += 10) {
    input.nodes[index].disposition = NodeDisposition::kDraining;
  }
  EXPECT_LE(ApplyPlansUntilStable().size(), 1.01 * 1024 * 16 / 10);
  ExpectProportionalSlots();
}

TEST_F(SlotPlannerTest, RebuildIsSpreadEvenIfAnEmptyNodeExists) {
  AddRacks(10, 20);
  groups = PlanNewGroups(input, 1024, 1);
  input.nodes[0].disposition = NodeDisposition::kFailed;
  AddRacks(1, 1);
  std::vector<int> rebuild_counts(input.nodes.size());
  for (const SlotChange& change : ApplyPlansUntilStable()) {
    rebuild_counts[GetIndex(change.added.value())] += change.reason == ChangeReason::kFailure;
  }
  EXPECT_LE(*absl::c_max_element(rebuild_counts), 2);
  ExpectProportionalSlots();
}

TEST_F(SlotPlannerTest, EmptyNodesRebuildLittleMoreOfARackThanTheOthers) {
  AddRacks(10, 20);
  groups = PlanNewGroups(input, 1024, 1);
  for (PlannerNode& node : std::span(input.nodes).first(20))
    node.disposition = NodeDisposition::kFailed;
  AddRacks(10, 2);
  std::vector<int> rebuild_counts(input.nodes.size());
  for (const SlotChange& change : ApplyPlansUntilStable()) {
    rebuild_counts[GetIndex(change.added.value())] += change.reason == ChangeReason::kFailure;
  }
  // The mean is 8.2.
  EXPECT_LE(*absl::c_max_element(rebuild_counts), 13);
  ExpectProportionalSlots();
}

TEST_F(SlotPlannerTest, ReturningRackGetsAlmostOnlyItsFormerSlots) {
  AddRacks(10, 20);
  const std::vector<std::vector<Member>> original = groups = PlanNewGroups(input, 1024, 1);
  const std::span rack(input.nodes.data(), 20);
  for (PlannerNode& node : rack) node.disposition = NodeDisposition::kFailed;
  ApplyPlansUntilStable();
  for (PlannerNode& node : rack) node.disposition = NodeDisposition::kStaying;
  for (GroupIndex group = 0; group < groups.size(); ++group) {
    for (uint8_t index = 0; index < 16; ++index) {
      if (groups[group][index] == original[group][index]) continue;
      input.nodes[GetIndex(original[group][index])].former_slots.push_back({group, index});
    }
  }
  ApplyPlansUntilStable();
  int changed_count = 0;
  for (GroupIndex group = 0; group < groups.size(); ++group) {
    for (size_t index = 0; index < 16; ++index) {
      changed_count += groups[group][index] != original[group][index];
    }
  }
  EXPECT_LE(changed_count, 20);  // Of the rack's 1,638.
  ExpectProportionalSlots();
}

TEST_F(SlotPlannerTest, NodesWithFreeMemoryInheritSlotsFirst) {
  AddRacks(64, 1);
  groups = PlanNewGroups(input, 32, 1);
  input.nodes[0].disposition = NodeDisposition::kFailed;
  for (size_t index = 0; index < 32; ++index) input.nodes[index].is_full = true;
  const std::vector<SlotChange> changes = ApplyPlansUntilStable();
  EXPECT_EQ(changes.size(), 8);
  for (const SlotChange& change : changes) EXPECT_GE(GetIndex(change.added.value()), 32);
}

TEST_F(SlotPlannerTest, RackLimitTakesPrecedenceOverASmallImbalance) {
  AddRacks(5, 10);
  AddRacks(1, 3);
  groups = PlanNewGroups(input, 300, 1);
  EXPECT_EQ(GetMaxSlotsPerRack(), 3);
  EXPECT_NEAR(CountSlots().back(), 100, 1);
}

TEST_F(SlotPlannerTest, OnlyNodeOfARackGetsItsProportionalShare) {
  for (const int rack_count : {3, 5}) {
    input.nodes.clear();
    AddRacks(rack_count, 60 / rack_count);
    groups = PlanNewGroups(input, 244, 1);
    const size_t expected_maximum = GetMaxSlotsPerRack();
    AddRacks(1, 1);
    EXPECT_EQ(ApplyPlansUntilStable().size(), 64);
    EXPECT_EQ(CountSlots(), std::vector(61, 64));
    EXPECT_EQ(GetMaxSlotsPerRack(), expected_maximum);
  }
}

TEST_F(SlotPlannerTest, UnevenRacksRaiseNoNodesLoadByMoreThanAnEighth) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 50; ++trial) {
    SCOPED_TRACE(trial);
    input.nodes.clear();
    while (input.nodes.size() < 40) AddRacks(1, 1 + random() % (1 + random() % 30));
    groups = PlanNewGroups(input, 100, trial);
    for (PlannerNode& node : input.nodes) {
      if (random() % 8 == 0) node.disposition = NodeDisposition::kFailed;
    }
    ApplyPlansUntilStable();
    const double mean =
        1600.0 / absl::c_count_if(input.nodes, std::mem_fn(&PlannerNode::IsEligible));
    EXPECT_LE(std::ranges::max(CountSlots()), 1.125 * mean + 1);
  }
}

TEST_F(SlotPlannerTest, RackLimitRisesWithTooFewRacksAndReturnsWithMore) {
  AddRacks(4, 10);
  groups = PlanNewGroups(input, 100, 1);
  EXPECT_EQ(GetMaxSlotsPerRack(), 4);
  AddRacks(2, 10);
  ApplyPlansUntilStable();
  ExpectProportionalSlots();
}

TEST_F(SlotPlannerTest, RandomTopologiesConvergeToDistinctEligibleMembers) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    SCOPED_TRACE(trial);
    input = {.slot_count = 16, .rack_slot_limit = 3};
    while (input.nodes.size() < 16 + random() % 40) AddRacks(1, 1 + random() % 8, 1 + random() % 4);
    groups = PlanNewGroups(input, 1 + random() % 50, trial);
    for (PlannerNode& node : input.nodes) {
      if (random() % 3 == 0) node.disposition = static_cast<NodeDisposition>(random() % 3);
    }
    AddRacks(1, random() % 5);
    input.slot_count =
        std::min<size_t>(16, absl::c_count_if(input.nodes, std::mem_fn(&PlannerNode::IsEligible)));
    ApplyPlansUntilStable();
    for (const std::vector<Member>& members : groups) {
      std::set<size_t> eligible;
      for (const Member& member : members) {
        if (input.nodes[GetIndex(member)].IsEligible()) eligible.insert(GetIndex(member));
      }
      ASSERT_EQ(members.size(), input.slot_count);
      ASSERT_EQ(eligible.size(), input.slot_count);
    }
  }
}

TEST_F(SlotPlannerTest, SizesKeepNoSurplusSlotOnAnOvercommittedNode) {
  AddRacks(1, 1, 30);
  AddRacks(1, 1, 100);
  input.slot_count = 1;
  input.rack_slot_limit = 1;
  for (PlannerNode& node : input.nodes) node.capacity_bytes = node.memory_bytes;
  groups = {{input.nodes[0].member}, {input.nodes[1].member}};
  input.slot_bytes = {25, 70};
  EXPECT_TRUE(ApplyPlansUntilStable().empty());

  input.nodes[0].is_overcommitted = true;
  EXPECT_EQ(ApplyPlansUntilStable().size(), 1);
}

TEST_F(SlotPlannerTest, OvercommittedNodeGivesUpASlotThatOverloadsAnotherNodeLess) {
  AddRacks(1, 1, 50);
  AddRacks(1, 1, 100);
  input.slot_count = 1;
  input.rack_slot_limit = 1;
  for (PlannerNode& node : input.nodes) node.capacity_bytes = node.memory_bytes;
  groups = {{input.nodes[0].member}, {input.nodes[1].member}};
  input.slot_bytes = {60, 42};
  EXPECT_TRUE(ApplyPlansUntilStable().empty());

  input.nodes[0].is_overcommitted = true;
  ApplyPlansUntilStable();
  EXPECT_EQ(groups[0], std::vector{input.nodes[1].member});

  input.nodes[0].is_overcommitted = false;
  EXPECT_TRUE(ApplyPlansUntilStable().empty());
}

TEST_F(SlotPlannerTest, StalledNodeKeepsASlotThatFillsAnotherNodeAsMuch) {
  AddRacks(2, 1);
  input.slot_count = 1;
  input.rack_slot_limit = 1;
  for (PlannerNode& node : input.nodes) node.capacity_bytes = 90;
  groups = {{input.nodes[0].member}};
  input.slot_bytes = {88};
  input.nodes[0].is_stalled = true;
  input.nodes[0].slot_sizes = {{0, 88}};
  input.nodes[1].unassigned_bytes = 90;
  EXPECT_TRUE(ApplyPlansUntilStable().empty());

  input.nodes[1].capacity_bytes = 95;
  EXPECT_EQ(ApplyPlansUntilStable().size(), 1);
}

TEST_F(SlotPlannerTest, StalledNodeGivesUpASlotOnlyIfItFitsAndKeepsTheBalance) {
  AddRacks(3, 1);
  input.slot_count = 1;
  input.rack_slot_limit = 1;
  const auto get_member = [&](size_t index) { return input.nodes[index].member; };
  groups = {{get_member(0)}, {get_member(0)}, {get_member(1)}, {get_member(1)}, {get_member(2)}};
  input.nodes[0].is_stalled = true;
  input.nodes[0].slot_sizes = {{0, 70}, {1, 40}};
  input.nodes[1].unassigned_bytes = 90;
  input.nodes[2].unassigned_bytes = 39;
  EXPECT_TRUE(ApplyPlansUntilStable().empty());

  input.nodes[2].unassigned_bytes = 40;
  EXPECT_EQ(ApplyPlansUntilStable().size(), 1);
  EXPECT_EQ(groups[1], std::vector{get_member(2)});
}

}  // namespace
}  // namespace stripecache
