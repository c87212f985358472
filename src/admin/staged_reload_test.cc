#include "admin/staged_reload.h"

#include <gmock/gmock.h>

namespace stripecache {
namespace {

using ::testing::ElementsAre;

// Fourteen nodes and m = 3. The even nodes form group 0, and the odd ones group 1.
ClusterObservation MakeObservation(int rack_size) {
  ClusterObservation observation;
  observation.map.groups.resize(2);
  for (uint16_t index = 0; index < 14; ++index) {
    const Member member{IncarnationId{index + 1U}, {.port = index}};
    observation.map.nodes.push_back(
        {std::to_string(index), member, std::to_string(index / rack_size)});
    observation.statistics.push_back({member.incarnation});
    observation.map.groups[index % 2].current.slots.push_back({member});
  }
  return observation;
}

std::vector<int> SelectIndexes(const ClusterObservation& observation) {
  std::vector<int> indexes;
  for (const NodeInfo& node : SelectReloadStage(observation, observation.map.nodes))
    indexes.push_back(node.member.address.port);
  return indexes;
}

TEST(StagedReloadTest, StageIsOneRack) {
  EXPECT_THAT(SelectIndexes(MakeObservation(4)), ElementsAre(0, 1, 2, 3));
}

TEST(StagedReloadTest, StageHasAtMostMHoldersOfEachGroupWithoutUsefulRacks) {
  for (const int rack_size : {1, 14}) {
    EXPECT_THAT(SelectIndexes(MakeObservation(rack_size)), ElementsAre(0, 1, 2, 3, 4, 5));
  }
}

TEST(StagedReloadTest, ChunkSourceCountsAsAHolder) {
  ClusterObservation observation = MakeObservation(14);
  observation.map.groups[0].chunk_sources = {observation.map.nodes[1].member};
  EXPECT_THAT(SelectIndexes(observation), ElementsAre(0, 1, 2, 3, 5));
}

TEST(StagedReloadTest, SilentMemberShrinksTheStage) {
  ClusterObservation observation = MakeObservation(14);
  observation.statistics.pop_back();
  EXPECT_THAT(SelectIndexes(observation), ElementsAre(0, 1, 2, 3, 4));
}

TEST(StagedReloadTest, DegradedObjectsShrinkOrPreventTheStage) {
  ClusterObservation observation = MakeObservation(14);
  observation.redundancy.min_redundancy = 1;
  EXPECT_THAT(SelectIndexes(observation), ElementsAre(0, 1));
  observation.redundancy.min_redundancy = 0;
  EXPECT_THAT(SelectIndexes(observation), ElementsAre());
}

TEST(StagedReloadTest, ClusterWithoutParityReloadsOneNodeAtATime) {
  ClusterObservation observation = MakeObservation(14);
  observation.map.parameters.parity_chunk_count = 0;
  EXPECT_THAT(SelectIndexes(observation), ElementsAre(0));
}

TEST(StagedReloadTest, WaitsForANodeAboveItsLoweredMemoryAndStopsAtAnEviction) {
  ClusterObservation initial = MakeObservation(2);
  for (NodeStatistics& statistics : initial.statistics) {
    statistics.memory_bytes = 1000;
    statistics.used_bytes = 600;
  }
  ClusterObservation current = initial;
  current.statistics[5].eviction_counts[static_cast<size_t>(EvictionCause::kWrites)] = 9;
  EXPECT_TRUE(CheckEvictions(initial, current).IsOk());

  initial = current;
  current.statistics[3].memory_bytes = 500;
  EXPECT_EQ(CheckEvictions(initial, current).GetCode(), StatusCode::kNotReady);
  current.statistics[3].used_bytes = 400;
  EXPECT_TRUE(CheckEvictions(initial, current).IsOk());

  current.statistics[6].eviction_counts[static_cast<size_t>(EvictionCause::kRemovedCapacity)] = 1;
  const Status status = CheckEvictions(initial, current);
  EXPECT_EQ(status.GetCode(), StatusCode::kRefused);
  EXPECT_THAT(status.GetMessage(), testing::HasSubstr("node '3'"));
}

TEST(StagedReloadTest, StopsWhenTheProcessesEvictMoreThanAHundredthOfTheObjects) {
  ClusterObservation initial = MakeObservation(2);
  initial.statistics[0].groups.push_back({.objects = {.object_count = 1000}});
  ClusterObservation current = initial;
  uint64_t& count =
      current.statistics[2].eviction_counts[static_cast<size_t>(EvictionCause::kProcessMemory)];
  count = 10;
  EXPECT_TRUE(CheckEvictions(initial, current).IsOk());
  count = 11;
  EXPECT_EQ(CheckEvictions(initial, current).GetCode(), StatusCode::kRefused);
}

}  // namespace
}  // namespace stripecache
