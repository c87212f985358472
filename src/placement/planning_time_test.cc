// The controller answers nothing while it computes a plan. See
// journal/bugs/planner-blocks-controller.md.

#include <gtest/gtest.h>

#include "placement/slot_planner.h"

namespace stripecache {
namespace {

constexpr size_t kGroupCount = 4096;
constexpr size_t kInitialNodeCount = 16;

// The parameter is the number of racks.
class PlanningTimeTest : public testing::TestWithParam<size_t> {
 protected:
  PlanningTimeTest() {
    for (size_t index = 0; index < kInitialNodeCount; ++index) {
      const Member member = AddNode().member;
      for (std::vector<Member>& members : groups) members.push_back(member);
    }
  }

  PlannerNode& AddNode() {
    const size_t index = input.nodes.size();
    return input.nodes.emplace_back(
        PlannerNode{{IncarnationId{index}}, std::to_string(index % GetParam()), 100});
  }

  // Expects that the work for one move does not grow with kGroupCount.
  std::vector<SlotChange> PlanMoves() {
    size_t scanned_slot_count = 0;
    std::vector<SlotChange> moves;
    for (const auto& changes : PlanSlotChanges(input, groups, /*seed=*/1, &scanned_slot_count))
      moves.insert(moves.end(), changes.begin(), changes.end());
    EXPECT_GT(scanned_slot_count, 0);
    EXPECT_LE(scanned_slot_count, 256 * moves.size());
    return moves;
  }

  PlannerInput input{.slot_count = kInitialNodeCount, .rack_slot_limit = 3};
  std::vector<std::vector<Member>> groups{kGroupCount};
};

TEST_P(PlanningTimeTest, GrowthScansFewSlotsForEachMove) {
  for (int count = 0; count < 4; ++count) AddNode();
  // With 6 racks, the rack limit leaves each of the 4 nodes of a rack only 3/4 of the groups.
  EXPECT_GE(PlanMoves().size(), 3 * kGroupCount);
}

TEST_P(PlanningTimeTest, FormerMemberGetsGroupsOutsideTheScanWindow) {
  PlannerNode& node = AddNode();
  node.memory_bytes /= 4;
  // The slot index does not exist, so only the search for rebalancing moves finds these groups.
  for (GroupIndex group = kGroupCount / 2; group < kGroupCount; ++group)
    node.former_slots.push_back({group, kInitialNodeCount});
  for (const SlotChange& move : PlanMoves()) ASSERT_EQ(move.reason, ChangeReason::kReturn);
}

INSTANTIATE_TEST_SUITE_P(RackCounts, PlanningTimeTest, testing::Values(1, 6, 20));

}  // namespace
}  // namespace stripecache
