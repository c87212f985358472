#include "admin/failure_tolerance.h"

#include <gmock/gmock.h>

#include "placement/configuration.h"

namespace stripecache {
namespace {

using testing::FieldsAre;
using testing::HasSubstr;

// One group. Each node is a member, and has its own rack.
class FailureToleranceTest : public testing::Test {
 protected:
  void FormCluster(size_t node_count, size_t zone_count, bool enables_zones) {
    MemberSet& members = map.groups.emplace_back().current;
    ZoneSizes zones;
    for (size_t index = 0; index < node_count; ++index) {
      const std::string name = std::to_string(index);
      const NodeInfo node{name,           {IncarnationId{index + 1}},
                          name,           100,
                          NodeState::kUp, zone_count > 0 ? std::to_string(index % zone_count) : ""};
      nodes.push_back({node, /*has_answered=*/true, /*has_slots=*/true});
      members.slots.push_back({node.member});
      zones[node.zone].AddNode(node);
    }
    members.quorum_size = ChooseQuorumSize(node_count, map.parameters);
    if (!enables_zones) return;
    std::vector<std::string_view> names;
    names.reserve(nodes.size());
    for (const ToleranceNode& node : nodes) names.emplace_back(node.info.zone);
    members.zones = ChooseZonePolicy(zones, map.parameters)->BuildLayout(names);
  }

  FailureTolerance ComputeTolerance() const {
    return ComputeFailureTolerance(map, nodes, redundancy,
                                   [&](const GroupConfiguration&, IncarnationId id) {
                                     return nodes[static_cast<size_t>(id) - 1].has_answered;
                                   });
  }
  std::string DescribeRisk() const {
    return DescribeZoneRisk(ComputeTolerance(), map.parameters, redundancy);
  }

  ClusterMap map;
  std::vector<ToleranceNode> nodes;
  RedundancySummary redundancy{.min_redundancy = 3};
};

TEST_F(FailureToleranceTest, ClusterWithoutZonesHasNoWarning) {
  FormCluster(16, 0, /*enables_zones=*/false);
  EXPECT_THAT(*ComputeTolerance().survived, FieldsAre(3, 3, 0));
  EXPECT_EQ(ComputeTolerance().data_chunk_count, 10);
  EXPECT_EQ(DescribeRisk(), "");
}

TEST_F(FailureToleranceTest, RackThatIsAWholeZoneIsSurvived) {
  FormCluster(15, 3, /*enables_zones=*/true);
  for (ToleranceNode& node : nodes) node.info.rack = node.info.zone;
  EXPECT_THAT(*ComputeTolerance().survived, FieldsAre(3, 1, 1));
  EXPECT_EQ(ComputeTolerance().data_chunk_count, 6);
  EXPECT_EQ(DescribeRisk(), "");
  nodes[1].info.rack = nodes[0].info.rack;
  EXPECT_THAT(*ComputeTolerance().survived, FieldsAre(3, 0, 1));
}

TEST_F(FailureToleranceTest, LabelsAloneAreNoProtection) {
  FormCluster(16, 3, /*enables_zones=*/false);
  EXPECT_EQ(ComputeTolerance().survived->zone_count, 0);
  EXPECT_THAT(DescribeRisk(), HasSubstr("formed without zones; run `stripecache enable-zones`"));
  nodes[0].info.zone = "";
  EXPECT_THAT(DescribeRisk(), HasSubstr("1 nodes have no zone"));
}

TEST_F(FailureToleranceTest, TwoZonesAreTooFew) {
  FormCluster(16, 2, /*enables_zones=*/false);
  EXPECT_THAT(DescribeRisk(), HasSubstr("the nodes are in 2 zones"));
}

TEST_F(FailureToleranceTest, NodeThatHasChangedItsZoneEndsTheTolerance) {
  FormCluster(15, 3, /*enables_zones=*/true);
  nodes[0].info.zone = "1";
  EXPECT_EQ(ComputeTolerance().survived->zone_count, 0);
}

TEST_F(FailureToleranceTest, OutageAndItsObjectsEndTheTolerance) {
  FormCluster(15, 3, /*enables_zones=*/true);
  redundancy = {.min_redundancy = 3, .zone_dependent_object_count = 7};
  EXPECT_THAT(DescribeRisk(), HasSubstr("can lose 7 objects"));
  redundancy.min_redundancy = 1;
  for (ToleranceNode& node : nodes) node.has_answered = node.info.zone != "2";
  EXPECT_THAT(*ComputeTolerance().survived, FieldsAre(1, 1, 0));
  EXPECT_THAT(DescribeRisk(), HasSubstr("zone '2' is down"));
}

}  // namespace
}  // namespace stripecache
