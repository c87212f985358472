#include "admin/cluster_report.h"

#include <gmock/gmock.h>

namespace stripecache {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

// Twelve nodes. The first seven are the members of the only group, whose quorum is four.
ClusterObservation MakeHealthyObservation() {
  ClusterObservation observation{.leader_address = Address(), .leader_status = ClusterStatus()};
  observation.map.parameters.group_count = 1;
  observation.redundancy.min_redundancy = 3;
  MemberSet& members = observation.map.groups.emplace_back().current;
  members.quorum_size = 4;
  for (uint64_t index = 0; index < 12; ++index) {
    const Member member{IncarnationId{index + 1}};
    observation.leader_status->nodes.push_back({{fmt::format("node-{}", index), member}});
    observation.statistics.push_back({member.incarnation});
    if (index >= 7) continue;
    members.slots.push_back({member});
    observation.statistics.back().groups.emplace_back();
  }
  return observation;
}

void SilenceFirstNodes(ClusterObservation& observation, int node_count) {
  observation.statistics.erase(observation.statistics.begin(),
                               observation.statistics.begin() + node_count);
}

TEST(ClusterReportTest, HealthyClusterListsNodesInNumericOrder) {
  const ClusterReport report = BuildClusterReport(MakeHealthyObservation());
  EXPECT_TRUE(report.IsHealthy());
  EXPECT_THAT(report.warnings, ElementsAre());
  EXPECT_EQ(report.nodes[2].node.node_id, "node-2");
  EXPECT_TRUE(report.nodes[2].is_safe_to_stop);
}

TEST(ClusterReportTest, SilentMemberIsUnreachableBeforeTheControllerNotices) {
  ClusterObservation observation = MakeHealthyObservation();
  SilenceFirstNodes(observation, 1);
  const ClusterReport report = BuildClusterReport(observation);
  EXPECT_EQ(report.nodes[0].node.state, NodeState::kUnreachable);
  EXPECT_FALSE(report.IsHealthy());
}

TEST(ClusterReportTest, ClusterIsNotHealthyUntilEveryMemberVotes) {
  ClusterObservation observation = MakeHealthyObservation();
  observation.statistics[6].groups.clear();
  EXPECT_FALSE(BuildClusterReport(observation).IsHealthy());
}

TEST(ClusterReportTest, MemberOfAMinimalQuorumIsNotSafeToStop) {
  ClusterObservation observation = MakeHealthyObservation();
  SilenceFirstNodes(observation, 3);
  const ClusterReport report = BuildClusterReport(observation);
  EXPECT_EQ(report.unavailable_group_count, 0);
  EXPECT_FALSE(report.nodes[6].is_safe_to_stop);
  EXPECT_TRUE(report.nodes[7].is_safe_to_stop);
}

TEST(ClusterReportTest, MemberWithoutTheGroupsStateIsNotPartOfAQuorum) {
  ClusterObservation observation = MakeHealthyObservation();
  for (size_t index = 0; index < 3; ++index) observation.statistics[index].groups.clear();
  EXPECT_EQ(BuildClusterReport(observation).unavailable_group_count, 0);
  EXPECT_FALSE(BuildClusterReport(observation).nodes[6].is_safe_to_stop);
  // This member votes in an epoch from before its slot.
  observation.map.groups[0].current.slots[3].join_epoch.attempt = 1;
  EXPECT_EQ(BuildClusterReport(observation).unavailable_group_count, 1);
}

TEST(ClusterReportTest, MemberIsNotSafeToStopWhileRedundancyIsUnknown) {
  ClusterObservation observation = MakeHealthyObservation();
  observation.redundancy.unsurveyed_group_count = 1;
  EXPECT_FALSE(BuildClusterReport(observation).nodes[0].is_safe_to_stop);
}

TEST(ClusterReportTest, NamesTheRackThatIsTooSmallForTheRackLimit) {
  ClusterObservation observation = MakeHealthyObservation();
  observation.leader_status->max_slots_per_rack = 4;
  for (size_t index = 0; index < 12; ++index) {
    NodeInfo& node = observation.leader_status->nodes[index].node;
    node.rack = index == 0 ? "small" : std::to_string(index % 2);
    node.memory_bytes = 1'000'000;
  }
  EXPECT_THAT(BuildClusterReport(observation).warnings,
              ElementsAre(HasSubstr("rack 'small' has 1 MB")));
}

TEST(ClusterReportTest, DeadChunkSourceCausesAWarningButNoRebalancing) {
  ClusterObservation observation = MakeHealthyObservation();
  NodeInfo& source = observation.leader_status->nodes.back().node;
  source.state = NodeState::kDead;
  observation.statistics.pop_back();
  observation.map.groups[0].chunk_sources = {source.member};
  observation.redundancy.lost_object_count = 5;
  const ClusterReport report = BuildClusterReport(observation);
  EXPECT_FALSE(report.IsRebalancing());
  EXPECT_THAT(report.warnings, ElementsAre(HasSubstr("5 objects are lost")));
  observation.redundancy.lost_object_count = 0;
  EXPECT_TRUE(BuildClusterReport(observation).IsHealthy());
}

TEST(ClusterReportTest, LostObjectsMakeHoldersUnsafeToStopAndTheClusterUnhealthy) {
  ClusterObservation observation = MakeHealthyObservation();
  observation.redundancy.lost_object_count = 1;
  const ClusterReport report = BuildClusterReport(observation);
  EXPECT_FALSE(report.nodes[0].is_safe_to_stop);
  EXPECT_TRUE(report.nodes[7].is_safe_to_stop);
  EXPECT_FALSE(report.IsHealthy());
}

TEST(ClusterReportTest, NodeWithChunksThatNoGroupNamesIsNotEmpty) {
  ClusterObservation observation = MakeHealthyObservation();
  observation.redundancy.min_redundancy = 0;
  observation.leader_status->diagnoses = {{"node-7", NodeProblem::kUnstable}};
  EXPECT_TRUE(BuildClusterReport(observation).IsHealthy());
  observation.statistics[7].chunk_count = 1;
  const ClusterReport report = BuildClusterReport(observation);
  EXPECT_FALSE(report.nodes[7].is_safe_to_stop);
  EXPECT_FALSE(report.IsHealthy());
}

TEST(ClusterReportTest, SilentNodeIsNotEmptyByAnOutdatedMap) {
  ClusterObservation observation = MakeHealthyObservation();
  observation.leader_status->nodes.back().node.member.address.port = 1;
  observation.statistics.pop_back();
  EXPECT_FALSE(BuildClusterReport(observation).nodes.back().may_hold_data);
  observation.statistics[0].groups[0].epoch.attempt = 1;
  EXPECT_TRUE(BuildClusterReport(observation).nodes.back().may_hold_data);
}

TEST(ClusterReportTest, WarnsAboutObjectsThatNeedUnreachableNodes) {
  ClusterObservation observation = MakeHealthyObservation();
  observation.redundancy.min_redundancy = -1;
  EXPECT_THAT(BuildClusterReport(observation).warnings, ElementsAre(HasSubstr("fewer than k")));
}

TEST(ClusterReportTest, WarnsOnceAboutAllNodesWithoutAKeeper) {
  ClusterObservation observation = MakeHealthyObservation();
  observation.processes["node-0"] = {};
  for (const char* id : {"node-1", "node-2"}) observation.processes[id].keeper_error = "no memory";
  EXPECT_THAT(BuildClusterReport(observation).warnings,
              ElementsAre(HasSubstr("no memory keeper is running on node 'node-1' and 1 more")));
}

TEST(ClusterReportTest, NamesTheNodesThatBlockAConfirmation) {
  ClusterObservation observation = MakeHealthyObservation();
  observation.leader_status->node_ids_blocking_confirmation = {"a", "b"};
  EXPECT_THAT(BuildClusterReport(observation).warnings, ElementsAre(HasSubstr("declare-dead a b")));
}

TEST(ClusterReportTest, WarnsAboutAGroupWithoutQuorum) {
  ClusterObservation observation = MakeHealthyObservation();
  SilenceFirstNodes(observation, 4);
  EXPECT_THAT(BuildClusterReport(observation).warnings, ElementsAre(HasSubstr("no quorum")));
}

}  // namespace
}  // namespace stripecache
