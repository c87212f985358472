#include "placement/zone_policy.h"

#include <gmock/gmock.h>

#include <random>

#include "placement/configuration.h"
#include "placement/key_placement.h"
#include "placement/slot_planner.h"
#include "placement/zone_limits.h"

namespace stripecache {
namespace {

using testing::FieldsAre;
using testing::HasSubstr;

ZoneSizes MakeZones(const std::vector<size_t>& node_counts) {
  ZoneSizes zones;
  for (const size_t count : node_counts)
    zones.emplace(std::to_string(zones.size()), ZoneSize{count, 100 * count});
  return zones;
}

Result<ZonePolicy> ChoosePolicy(const std::vector<size_t>& node_counts) {
  return ChooseZonePolicy(MakeZones(node_counts), {});
}

// A node's incarnation is its index.
PlannerInput MakeInput(const std::vector<size_t>& node_counts, size_t nodes_per_rack) {
  PlannerInput input{.rack_slot_limit = 3};
  for (const auto& [name, size] : MakeZones(node_counts)) {
    for (size_t index = 0; index < size.node_count; ++index) {
      input.nodes.push_back({.member = {IncarnationId{input.nodes.size()}},
                             .rack = fmt::format("{}/{}", name, index / nodes_per_rack),
                             .memory_bytes = 100,
                             .zone = name});
    }
  }
  input.SetZonePolicy(*ChoosePolicy(node_counts));
  return input;
}

const std::string& GetZone(const PlannerInput& input, const Member& member) {
  return input.nodes[static_cast<size_t>(member.incarnation)].zone;
}

TEST(ZonePolicyTest, MoreZonesAllowWiderStripes) {
  EXPECT_THAT(*ChoosePolicy({3, 3, 3}), FieldsAre(9, 3, 3, 9));
  EXPECT_THAT(*ChoosePolicy({6, 5, 5}), FieldsAre(15, 5, 3, 9));
  EXPECT_THAT(*ChoosePolicy({50, 50, 50, 50}), FieldsAre(16, 4, 3, 12));
  EXPECT_THAT(*ChoosePolicy({40, 40, 40, 40, 40}), FieldsAre(15, 3, 3, 15));
  EXPECT_THAT(*ChoosePolicy({30, 30, 30, 30, 30, 30}), FieldsAre(16, 3, 3, 16));
}

TEST(ZonePolicyTest, SmallAdditionalZoneDoesNotLimitTheCapacity) {
  EXPECT_THAT(*ChoosePolicy({60, 60, 60, 1}), FieldsAre(15, 5, 3, 9));
  EXPECT_THAT(*ChoosePolicy({60, 60, 60, 20}), FieldsAre(16, 5, 3, 10));
}

TEST(ZonePolicyTest, RefusalNamesItsCause) {
  EXPECT_THAT(ChoosePolicy({8, 8}).GetStatus().GetMessage(), HasSubstr("in 2 zones"));
  EXPECT_THAT(ChoosePolicy({8, 2, 8}).GetStatus().GetMessage(), HasSubstr("zone '1' has too few"));
  EXPECT_THAT(ChoosePolicy({45, 45, 10}).GetStatus().GetMessage(), HasSubstr("only 30%"));
}

TEST(ZonePolicyTest, SmallestOfThreeZonesSetsTheCapacity) {
  EXPECT_DOUBLE_EQ(ComputeUsableFraction(MakeZones({50, 30, 20}), 3, 9), 0.6);
  EXPECT_DOUBLE_EQ(ComputeUsableFraction(MakeZones({30, 30, 30, 10}), 3, 10), 1);
}

TEST(ZonePolicyTest, RandomClustersSurviveEachZoneAtNoMoreThanOneAndAHalfTimesTheSize) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  int checked_count = 0;
  for (int trial = 0; trial < 400; ++trial) {
    std::vector<size_t> node_counts(3 + random() % 5);
    for (size_t& count : node_counts) count = 1 + random() % (trial % 2 == 0 ? 6 : 20);
    if (!ChoosePolicy(node_counts).IsOk()) continue;
    SCOPED_TRACE(testing::PrintToString(node_counts));
    ++checked_count;
    const PlannerInput input = MakeInput(node_counts, 1 + random() % 8);
    for (const std::vector<Member>& group : PlanNewGroups(input, 8, trial)) {
      ASSERT_EQ(group.size(), input.slot_count);
      MemberSet members{.quorum_size = ChooseQuorumSize(group.size(), {})};
      std::vector<std::string_view> names;
      for (const Member& member : group) {
        members.slots.push_back({member});
        names.emplace_back(GetZone(input, member));
      }
      members.zones = input.zone_policy.BuildLayout(names);
      const size_t chunk_count = ChooseMaxChunkCount(members, MakeSlotMask(group.size()));
      ASSERT_GE(chunk_count, std::min<size_t>(9, input.nodes.size()));
      const std::string key = std::to_string(random());
      const MemberList permuted = GetPermutedMembers(key, members);
      std::map<std::string, size_t> slot_counts;
      for (size_t position = 0; position < permuted.size(); ++position) {
        ASSERT_EQ(GetPermutedPosition(key, *FindSlotNumber(members, permuted[position])), position);
        ASSERT_LE(++slot_counts[GetZone(input, permuted[position])],
                  position < chunk_count ? 3 : group.size() - members.quorum_size);
      }
    }
  }
  EXPECT_GT(checked_count, 200);
}

TEST(ZonePolicyTest, GrowthIsBalancedInEachZoneAndScansFewSlots) {
  PlannerInput input = MakeInput({60, 80, 100}, /*nodes_per_rack=*/60);
  for (size_t index = 0; index < input.nodes.size(); index += 10)
    input.nodes[index].memory_bytes = 0;
  std::vector<std::vector<Member>> groups = PlanNewGroups(input, 1024, 1);
  for (PlannerNode& node : input.nodes) node.memory_bytes = 100;
  size_t scanned_slot_count = 0;
  size_t move_count = 0;
  const SlotPlan plan = PlanSlotChanges(input, groups, 1, &scanned_slot_count);
  std::vector<int> slot_counts(input.nodes.size());
  for (size_t group = 0; group < groups.size(); ++group) {
    for (const SlotChange& change : plan[group]) {
      ASSERT_EQ(GetZone(input, *change.removed), GetZone(input, *change.added));
      ApplySlotChange(change, groups[group]);
      ++move_count;
    }
    for (const Member& member : groups[group])
      ++slot_counts[static_cast<size_t>(member.incarnation)];
  }
  EXPECT_LE(scanned_slot_count, 256 * move_count);
  for (size_t index = 0; index < 60; ++index) EXPECT_NEAR(slot_counts[index], 5 * 1024 / 60.0, 1.5);
}

TEST(ZonePolicyTest, WriterGivesUpTheLimitOnlyWithoutAWholeZone) {
  const std::vector<std::string_view> names = {"a", "a", "a", "a", "a", "b", "b", "b",
                                               "b", "b", "c", "c", "c", "c", "c"};
  const MemberSet members{std::vector<Slot>(15), 9, ChoosePolicy({5, 5, 5})->BuildLayout(names)};
  std::vector<size_t> chunk_counts;
  for (size_t count = 15; count >= 8; --count)
    chunk_counts.push_back(ChooseMaxChunkCount(members, MakeSlotMask(count)));
  EXPECT_THAT(chunk_counts, testing::ElementsAre(9, 9, 9, 8, 7, 9, 9, 8));
}

TEST(ZonePolicyTest, ZonesSurviveSerialization) {
  const NodeInfo node{.node_id = "node", .rack = "rack", .zone = "zone"};
  EXPECT_EQ(*Deserialize<NodeInfo>(Serialize(node)), node);
  const MemberSet members{std::vector<Slot>(3), 2, {1, 3, 0x210}};
  EXPECT_EQ(*Deserialize<MemberSet>(Serialize(members)), members);
}

}  // namespace
}  // namespace stripecache
