#include "admin/drain_progress.h"

#include <gtest/gtest.h>

namespace stripecache {
namespace {

TEST(DrainProgressTest, CopiedChunksDoNotRemainAlthoughTheSourceStillStoresThem) {
  ClusterObservation observation;
  observation.map.nodes = {{"draining", {IncarnationId{1}}}, {"other", {IncarnationId{2}}}};
  observation.map.groups.emplace_back().current.slots.resize(16);
  for (const NodeInfo& node : observation.map.nodes) {
    observation.statistics.push_back({.incarnation = node.member.incarnation,
                                      .chunk_bytes = 1000,
                                      .groups = {{.objects = {.coded_bytes = 1600}}}});
  }
  observation.redundancy.move_backlog_bytes = 250;
  EXPECT_EQ(EstimateRemainingBytes(observation, {"draining"}), 350);
  observation.redundancy.move_backlog_bytes = 5000;
  EXPECT_EQ(EstimateRemainingBytes(observation, {"draining"}), 1000);
}

TEST(DrainProgressTest, DrainIsCompleteOnlyWithoutChunks) {
  const Member node{IncarnationId{1}, {.port = 1}};
  ClusterObservation observation{.leader_address = Address(), .leader_status = ClusterStatus()};
  observation.leader_status->nodes = {{{"node", node, "rack", 1, NodeState::kDraining}}};
  observation.statistics = {{.incarnation = node.incarnation, .chunk_count = 1}};
  const auto check_drain = [&] {
    return IsDrainComplete(BuildClusterReport(observation), {"node"});
  };
  EXPECT_FALSE(*check_drain());
  observation.statistics[0].chunk_count = 0;
  EXPECT_TRUE(*check_drain());
  // An old store may lack a node.
  EXPECT_EQ(IsDrainComplete(BuildClusterReport(observation), {"node", "other"}).GetCode(),
            StatusCode::kRefused);

  // A dead node may return with the chunks of its predecessor.
  observation.statistics.clear();
  observation.leader_status->nodes[0].node.state = NodeState::kDead;
  EXPECT_TRUE(*check_drain());
  observation.map.groups.emplace_back().chunk_sources = {{IncarnationId{2}, node.address}};
  EXPECT_FALSE(*check_drain());
  observation.redundancy.lost_object_count = 1;
  EXPECT_EQ(check_drain().GetCode(), StatusCode::kRefused);
}

TEST(DrainProgressTest, SuspendedDrainFailsWithItsCause) {
  const Member node{IncarnationId{1}};
  ClusterObservation observation{.leader_address = Address(),
                                 .leader_status = ClusterStatus{.drain_refusal = "the cause"}};
  observation.leader_status->nodes = {{{"node", node, "rack", 1, NodeState::kDraining}}};
  observation.statistics = {{node.incarnation}};
  observation.map.groups.emplace_back().current.slots = {{node}};
  EXPECT_TRUE(IsDrainComplete(BuildClusterReport(observation), {"node"})
                  .GetStatus()
                  .GetMessage()
                  .ends_with("the cause"));
}

TEST(DrainProgressTest, SuspendedDrainOfAChunkSourceFails) {
  const Member node{IncarnationId{1}};
  ClusterObservation observation{.leader_address = Address(),
                                 .leader_status = ClusterStatus{.drain_refusal = "the cause"}};
  observation.leader_status->nodes = {{{"node", node, "rack", 1, NodeState::kDraining}}};
  observation.statistics = {{.incarnation = node.incarnation, .chunk_count = 1}};
  observation.map.groups.emplace_back().chunk_sources = {node};
  for (const NodeState state : {NodeState::kDraining, NodeState::kDead}) {
    observation.leader_status->nodes[0].node.state = state;
    EXPECT_EQ(IsDrainComplete(BuildClusterReport(observation), {"node"}).GetCode(),
              StatusCode::kRefused);
  }
}

TEST(DrainProgressTest, DeadNodeHoldsNoDataOnceAnotherAnswersAtItsAddress) {
  const Address address{.port = 1};
  const Member successor{IncarnationId{2}, address};
  ClusterObservation observation{.leader_address = Address(), .leader_status = ClusterStatus()};
  observation.leader_status->nodes = {
      {{"dead", {IncarnationId{1}, address}, "rack", 1, NodeState::kDead}}};
  observation.map.groups.emplace_back().chunk_sources = {successor};
  EXPECT_FALSE(*IsDrainComplete(BuildClusterReport(observation), {"dead"}));
  observation.leader_status->nodes.push_back({{"successor", successor, "other-rack"}});
  observation.statistics = {{successor.incarnation}};
  observation.incarnations[address] = successor.incarnation;
  EXPECT_TRUE(*IsDrainComplete(BuildClusterReport(observation), {"dead"}));
}

TEST(DrainProgressTest, SilentNodeMayBeAMemberThatAnOldStoreKnowsOnlyByItsAddress) {
  const Address stored_address{.port = 1};
  for (const Address& address : {stored_address, Address{.port = 2}}) {
    const Member member{IncarnationId{2}, address};
    ClusterObservation observation{.leader_address = Address(), .leader_status = ClusterStatus()};
    observation.leader_status->nodes = {{{"node", {IncarnationId{1}, stored_address}, "rack", 1}},
                                        {{FormatAddress(address), member}}};
    observation.map.groups.emplace_back().chunk_sources = {member};
    observation.statistics = {{.incarnation = member.incarnation, .chunk_count = 1}};
    observation.incarnations[address] = member.incarnation;
    EXPECT_FALSE(*IsDrainComplete(BuildClusterReport(observation), {"node"}));
  }
}

TEST(DrainProgressTest, UnlistedNodeIsDrainedOnlyIfItWasDeadAndEmpty) {
  for (const bool may_hold_data : {false, true}) {
    ClusterReport report;
    report.leader_address = Address();
    NodeReport& entry = report.nodes.emplace_back();
    entry.node = {"dead", {}, "rack", 1, NodeState::kDead};
    entry.may_hold_data = may_hold_data;
    std::vector<std::string> node_ids{"dead"};
    std::set<std::string> empty_dead_ids;
    RemoveExpiredNodes(report, node_ids, empty_dead_ids);
    EXPECT_EQ(node_ids.size(), 1);
    report.nodes.clear();
    RemoveExpiredNodes(report, node_ids, empty_dead_ids);
    EXPECT_EQ(IsDrainComplete(report, node_ids).IsOk(), !may_hold_data);
  }
}

TEST(DrainProgressTest, RackIncludesItsDeadNodes) {
  const ClusterStatus status{.nodes = {{{"dead", {}, "rack", 1, NodeState::kDead}},
                                       {{"other", {}, "other-rack"}},
                                       {{"up", {}, "rack"}}}};
  EXPECT_EQ(*ListNodesOfDomain(status, {.rack = "rack"}), (std::vector<std::string>{"dead", "up"}));
}

TEST(DrainProgressTest, EstimatesTheTimeOnceBytesHaveMoved) {
  DrainProgress progress;
  EXPECT_EQ(progress.DescribeProgress(TimePoint(5s), 900, 8),
            "draining: 900 B of 900 B and 8 slots remain");
  EXPECT_EQ(progress.DescribeProgress(TimePoint(15s), 600, 7),
            "draining: 600 B of 900 B and 7 slots remain, about 20 s");
  EXPECT_EQ(progress.DescribeProgress(TimePoint(305s), 450, 4),
            "draining: 450 B of 900 B and 4 slots remain, about 5 min");
}

}  // namespace
}  // namespace stripecache
