// The load of the nodes after a cluster has grown. See journal/group-count.md.

#include <gtest/gtest.h>

#include <cmath>
#include <random>
#include <set>

#include "common/bytes.h"
#include "placement/configuration.h"
#include "placement/key_placement.h"
#include "placement/slot_planner.h"

namespace stripecache {
namespace {

class GrowthTest : public testing::Test {
 protected:
  void AddNodes(size_t node_count) {
    for (size_t index = input.nodes.size(); index < node_count; ++index) {
      const size_t rack = index < kMaxSlotCount ? index : index / 20;
      input.nodes.push_back({{IncarnationId{index}}, std::to_string(rack), kNodeMemoryBytes});
    }
  }

  // Like the controller, plans again until nothing changes. Returns the first plan.
  SlotPlan ApplyPlans() {
    SlotPlan first_plan = PlanSlotChanges(input, groups, /*seed=*/1);
    for (SlotPlan plan = first_plan; !std::ranges::all_of(plan, &SlotPlan::value_type::empty);) {
      for (GroupIndex group = 0; group < groups.size(); ++group) {
        for (const SlotChange& change : plan[group]) ApplySlotChange(change, groups[group]);
      }
      plan = PlanSlotChanges(input, groups, /*seed=*/1);
    }
    return first_plan;
  }

  // Places objects of 1 to 64 MiB, and returns the bytes of the fullest node over the mean.
  double MeasureImbalance(size_t object_count) {
    std::vector<MemberSet> member_sets(groups.size());
    for (GroupIndex group = 0; group < groups.size(); ++group) {
      for (const Member& member : groups[group]) member_sets[group].slots.push_back({member});
    }
    std::vector<double> node_bytes(input.nodes.size());
    double total_bytes = 0;
    std::mt19937_64 random(object_count);
    for (size_t index = 0; index < object_count; ++index) {
      const std::string key = std::to_string(index);
      const double size_bytes = kMiB * std::pow(64, std::uniform_real_distribution<>()(random));
      const int k = ChooseDataChunkCount(std::llround(size_bytes), {}, kMaxSlotCount);
      const MemberList members =
          GetPermutedMembers(key, member_sets[GetGroupIndex(key, groups.size())]);
      for (const Member& holder : std::span(members).first(k + 3)) {
        node_bytes[static_cast<size_t>(holder.incarnation)] += size_bytes / k;
        total_bytes += size_bytes / k;
      }
    }
    return std::ranges::max(node_bytes) * static_cast<double>(node_bytes.size()) / total_bytes;
  }

  static constexpr uint64_t kNodeMemoryBytes = 96'000'000'000;
  PlannerInput input{.slot_count = kMaxSlotCount, .rack_slot_limit = 3};
  std::vector<std::vector<Member>> groups;
};

TEST_F(GrowthTest, DefaultClusterGrowsFrom16To1000NodesWithEvenLoadAndParallelRepair) {
  AddNodes(16);
  groups = PlanNewGroups(input, ChooseGroupCount(kNodeMemoryBytes), /*seed=*/1);
  for (const size_t node_count : {200, 1000}) {
    AddNodes(node_count);
    size_t scanned_slot_count = 0;
    size_t move_count = 0;
    for (const auto& changes : PlanSlotChanges(input, groups, /*seed=*/1, &scanned_slot_count))
      move_count += changes.size();
    EXPECT_LE(scanned_slot_count, 40 * move_count);
    ApplyPlans();
  }
  // A quarter of the objects of 60 TB, so the bytes of a node vary twice as much.
  EXPECT_LE(MeasureImbalance(1'000'000), 1.07);

  input.nodes[500].disposition = NodeDisposition::kFailed;
  std::set<IncarnationId> receivers;
  for (const std::vector<SlotChange>& changes : ApplyPlans()) {
    for (const SlotChange& change : changes) {
      if (change.reason == ChangeReason::kFailure) receivers.insert(change.added->incarnation);
    }
  }
  EXPECT_GE(receivers.size(), 64);
}

}  // namespace
}  // namespace stripecache
