#include "placement/cluster_map.h"

#include <gtest/gtest.h>

#include "placement/configuration.h"

namespace stripecache {
namespace {

// Group 0 is joint and has a chunk source.
ClusterMap MakeMap(uint16_t node_count, uint32_t group_count) {
  ClusterMap map{{ClusterId{1}, group_count}, {Address{.port = 7400}}};
  for (uint16_t index = 1; index <= node_count; ++index) {
    map.nodes.push_back({fmt::format("node-{}", index), {IncarnationId{index}, {.port = index}}});
  }
  for (GroupIndex group = 0; group < group_count; ++group) {
    MemberSet members{.quorum_size = 10};
    for (uint32_t slot = 0; slot < 16; ++slot) {
      members.slots.push_back({map.nodes[(group + slot) % node_count].member, {slot, 9, 1}});
    }
    map.groups.push_back({group, {20, 9, 0}, group, members});
  }
  map.groups[0].next = map.groups[1].current;
  map.groups[0].chunk_sources = {map.nodes.back().member};
  return map;
}

TEST(ClusterMapTest, ThousandNodeMapRoundTripsInUnder150Kilobytes) {
  const ClusterMap map = MakeMap(1000, 1024);
  const std::string encoded = Serialize(map);
  EXPECT_LT(encoded.size(), 150'000);
  const Result<ClusterMap> decoded = Deserialize<ClusterMap>(encoded);
  ASSERT_TRUE(decoded.IsOk());
  EXPECT_EQ(decoded->parameters, map.parameters);
  EXPECT_EQ(decoded->controllers, map.controllers);
  EXPECT_EQ(decoded->nodes, map.nodes);
  EXPECT_EQ(decoded->groups, map.groups);
}

TEST(ClusterMapTest, CorruptMapIsRejectedOrStructurallyValid) {
  const std::string encoded = Serialize(MakeMap(20, 3));
  for (size_t bit = 0; bit < 8 * encoded.size(); ++bit) {
    std::string corrupt = encoded;
    corrupt[bit / 8] = static_cast<char>(corrupt[bit / 8] ^ (1 << bit % 8));
    const Result<ClusterMap> map = Deserialize<ClusterMap>(corrupt);
    if (!map.IsOk()) continue;
    ASSERT_EQ(map->groups.size(), map->parameters.group_count);
    for (const GroupConfiguration& group : map->groups) ASSERT_TRUE(IsValidConfiguration(group));
  }
}

TEST(ClusterMapTest, RejectsRepeatedMemberAndMinorityQuorum) {
  ClusterMap repeated = MakeMap(20, 2);
  repeated.groups[1].current.slots[3] = repeated.groups[1].current.slots[4];
  EXPECT_FALSE(Deserialize<ClusterMap>(Serialize(repeated)).IsOk());
  ClusterMap minority = MakeMap(20, 2);
  minority.groups[0].next->quorum_size = 8;
  EXPECT_FALSE(Deserialize<ClusterMap>(Serialize(minority)).IsOk());
}

TEST(ClusterMapTest, QuorumIsAMajorityThatSurvivesParityCountFailures) {
  EXPECT_EQ(ChooseQuorumSize(16, {}), 10);
  for (uint8_t parity = 1; parity <= 7; ++parity) {
    const ClusterParameters parameters{.parity_chunk_count = parity};
    for (size_t count = GetMinSlotCount(parameters); count <= kMaxSlotCount; ++count) {
      EXPECT_GT(2 * ChooseQuorumSize(count, parameters), count);
      EXPECT_LE(ChooseQuorumSize(count, parameters), count - parity);
    }
  }
}

}  // namespace
}  // namespace stripecache
