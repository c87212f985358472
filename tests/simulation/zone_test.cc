// Outages, replacements and changes of zones, with the default timeouts.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "node/membership/membership_service.h"
#include "placement/configuration.h"
#include "simulation/full_cache_fixture.h"
#include "simulation/populated_cluster_fixture.h"
#include "simulation/zone_dependence.h"

namespace stripecache {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

std::vector<SimulatedNode*> ListZoneNodes(SimulatedCluster& cluster, int zone_index) {
  std::vector<SimulatedNode*> nodes;
  for (SimulatedNode& node : cluster.GetNodes()) {
    if (node.zone == fmt::format("zone-{}", zone_index)) nodes.push_back(&node);
  }
  return nodes;
}

void IsolateZone(SimulatedCluster& cluster, int zone_index) {
  for (const SimulatedNode* node : ListZoneNodes(cluster, zone_index))
    cluster.GetNetwork().IsolateAddress(node->member.address);
}

void HealZone(SimulatedCluster& cluster, int zone_index) {
  for (const SimulatedNode* node : ListZoneNodes(cluster, zone_index))
    cluster.GetNetwork().HealAddress(node->member.address);
}

class ZoneTest : public PopulatedClusterFixture {
 protected:
  void StartZones(uint32_t count, uint32_t node_count) {
    zone_count = count;
    StartCluster(node_count);
  }

  void WriteObjects(std::string_view label, size_t step = 1) {
    for (size_t index = 0; index < kObjectCount; index += step) WriteObject(index, label);
  }

  void CrashZone(int zone_index) {
    for (SimulatedNode* node : ListZoneNodes(*cluster, zone_index)) node->Crash();
  }

  std::vector<std::string> ListNodeIds(int zone_index) {
    std::vector<std::string> node_ids;
    for (const SimulatedNode* node : ListZoneNodes(*cluster, zone_index))
      node_ids.push_back(node->id);
    return node_ids;
  }

  template <typename Request>
  std::string GetRefusal(const Request& request) {
    return client->process.CallAndWait(GetController().process->GetAddress(), request)
        .status.GetMessage();
  }

  uint64_t CountChanges() { return GetNetwork().GetCounter("controller.change_proposed"); }

  Stripe GetStripe(size_t index) {
    std::string value;
    return cluster
        ->RunOperation<ReadOperation>(*client, fmt::format("key-{}", index), MakeGetOptions(value))
        ->record.stripe;
  }

  // Asks the coordinators, as `status` does when all nodes answer.
  bool IsZoneToleranceReported() {
    RedundancySummary total;
    for (GroupIndex group = 0; group < cluster->GetOptions().parameters.group_count; ++group) {
      const GroupConfiguration configuration = cluster->GetLatestConfiguration(group);
      const auto response =
          client->process.CallAndWait(GetCoordinatorOrder(configuration)[0].address,
                                      GetRedundancyRequest{{{group, configuration.epoch}}});
      if (!response.status.IsOk()) return false;
      total.Add(response.reply);
    }
    return total.degraded_object_count == 0 && total.zone_dependent_object_count == 0 &&
           total.unsurveyed_group_count == 0;
  }

  void ExpectZoneTolerance() {
    ExpectConvergence();
    EXPECT_THAT(ListZoneDependentKeys(*cluster), IsEmpty());
    EXPECT_EQ(CountUnreadableObjects(), 0);
  }
};

struct Topology {
  uint32_t zone_count = 0;
  uint32_t node_count = 0;
  int data_chunk_count = 0;
};

class ZoneOutageTest : public ZoneTest, public testing::WithParamInterface<Topology> {};

TEST_P(ZoneOutageTest, EachZoneInTurnLosesNoObjectAndMovesNoSlot) {
  StartZones(GetParam().zone_count, GetParam().node_count);
  EXPECT_EQ(GetStripe(0).data_chunk_count, GetParam().data_chunk_count);
  const uint64_t change_count = CountChanges();
  for (int zone_index = 0; zone_index < 3; ++zone_index) {
    IsolateZone(*cluster, zone_index);
    EXPECT_EQ(CountUnreadableObjects(), 0);
    WriteObjects(fmt::format("outage {}", zone_index), /*step=*/2);
    WriteObject(1 + 2 * zone_index, "");
    GetNetwork().RunFor(1min);
    EXPECT_EQ(CountUnreadableObjects(), 0);
    HealZone(*cluster, zone_index);
    ExpectZoneTolerance();
  }
  EXPECT_EQ(CountChanges(), change_count);
}

INSTANTIATE_TEST_SUITE_P(Topologies, ZoneOutageTest,
                         testing::Values(Topology{3, 9, 6}, Topology{3, 16, 6}, Topology{4, 16, 9},
                                         Topology{5, 20, 10}, Topology{6, 18, 10}));

TEST_F(ZoneTest, SparesOfPausedMembersKeepTheZoneLimit) {
  StartZones(3, 15);
  for (const size_t paused_count : {1, 2, 3, 4}) {
    ListZoneNodes(*cluster, 0)[paused_count - 1]->process->Pause();
    for (size_t index = 0; index < kObjectCount; ++index) {
      WriteObject(index, fmt::format("{} paused", paused_count));
      ASSERT_THAT(ListZoneDependentKeys(*cluster),
                  testing::Not(testing::Contains(fmt::format("key-{}", index))));
    }
    EXPECT_EQ(GetStripe(kObjectCount - 1).data_chunk_count, std::min<size_t>(6, 8 - paused_count));
  }
}

using ZoneKnownIssueTest = ZoneTest;

// See journal/bugs/zone-tolerance-after-short-outage.md.
TEST_F(ZoneKnownIssueTest, ToleranceIsNotReportedBeforeTheSetsOfAShortOutageHaveMoved) {
  StartZones(3, 15);
  bool is_report_wrong = false;
  for (size_t index = 0; index < kObjectCount && !is_report_wrong; ++index) {
    GetNetwork().RunFor(40s);
    ASSERT_THAT(ListZoneDependentKeys(*cluster), IsEmpty());
    IsolateZone(*cluster, 0);
    WriteObject(index, "outage");
    HealZone(*cluster, 0);
    GetNetwork().RunFor(1s);
    is_report_wrong = IsZoneToleranceReported() && !ListZoneDependentKeys(*cluster).empty();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_report_wrong), "is_report_wrong");
  GetNetwork().RunFor(15s);
  EXPECT_THAT(ListZoneDependentKeys(*cluster), IsEmpty());
}

TEST_F(ZoneTest, OutageGivesEachStripeOneSpareChunk) {
  StartZones(3, 15);
  CrashZone(0);
  GetNetwork().RunFor(45s);
  EXPECT_EQ(GetNetwork().GetCounter("repair.decoded_chunk"), kObjectCount);
  GetNode(1).process->Pause();
  EXPECT_EQ(CountUnreadableObjects(), 0);
  WriteObjects("zone and node");
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

using ZoneKnownIssueTest = ZoneTest;

// Until repair has run, the other zones have exactly k chunks of each stripe.
TEST_F(ZoneKnownIssueTest, GetsDoNotWaitForAPausedNodeEarlyInAnOutage) {
  constexpr Duration kPauseDuration = 500ms;
  StartZones(3, 15);
  CrashZone(0);
  const auto measure_gets = [&] {
    const TimePoint start_time = GetNetwork().GetTime();
    EXPECT_EQ(CountUnreadableObjects(), 0);
    return GetNetwork().GetTime() - start_time;
  };
  const Duration unpaused_duration = measure_gets();
  SimulatedProcess& paused_process = *GetNode(1).process;
  paused_process.Pause();
  const Handle timer = client->process.StartTimer(kPauseDuration, [&] { paused_process.Resume(); });
  const bool has_waited = measure_gets() > unpaused_duration + kPauseDuration / 2;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_waited), "has_waited");
}

TEST_F(ZoneTest, FailedNodesAreReplacedWithinTheirZones) {
  StartZones(3, 21);
  for (const size_t index : {0, 1, 3}) GetNode(index).Crash();
  ExpectZoneTolerance();
  CrashZone(2);
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_F(ZoneTest, SmallClusterLowersAndRaisesTheSlotCount) {
  StartZones(3, 15);
  GetNode(0).Crash();
  ExpectZoneTolerance();
  EXPECT_EQ(cluster->GetLatestConfiguration(0).current.slots.size(), 14);
  cluster->RestartNode(GetNode(0));
  GetNetwork().RunFor(5s);
  ExpectZoneTolerance();
  EXPECT_EQ(cluster->GetLatestConfiguration(0).current.slots.size(), 15);
}

TEST_F(ZoneTest, FirstNodeThatReturnsGetsOnlyItsShare) {
  zone_count = 3;
  StartCluster(30, /*group_count=*/16);
  CrashZone(0);
  GetNetwork().RunFor(20s);
  cluster->RestartNode(GetNode(0));
  GetNetwork().RunFor(40s);
  EXPECT_EQ(GetNodeStatus(0).slot_count, 8);
  for (SimulatedNode* node : ListZoneNodes(*cluster, 0)) {
    if (!node->node) cluster->RestartNode(*node);
  }
  ExpectZoneTolerance();
}

TEST_F(ZoneTest, NewControllerWithoutStoreKeepsTheSlotsOfALostZone) {
  StartZones(3, 18);
  IsolateZone(*cluster, 0);
  GetNetwork().RunFor(10s);
  cluster->GetStoredState().clear();
  cluster->RestartController(GetController());
  GetNetwork().RunFor(1min);
  EXPECT_EQ(CountChanges(), 0);
  HealZone(*cluster, 0);
  GetNode(1).Crash();
  ExpectZoneTolerance();
}

TEST_F(ZoneTest, DeclaredZoneGivesUpItsSlotsUntilItIsReplaced) {
  StartZones(3, 18);
  CrashZone(0);
  GetNetwork().RunFor(10s);
  CallController(DeclareDeadRequest{ListNodeIds(0)});
  ExpectConvergence();
  WriteObjects("two zones", /*step=*/2);
  for (SimulatedNode* node : ListZoneNodes(*cluster, 0)) {
    node->zone = "zone-3";
    cluster->RestartNode(*node);
  }
  GetNetwork().RunFor(5s);
  ExpectZoneTolerance();
}

TEST_F(ZoneTest, NodeThatChangesItsZoneKeepsTheLimit) {
  StartZones(3, 18);
  GetNode(0).zone = "zone-1";
  cluster->RestartNode(GetNode(0), GetNode(0).StopWithMemory(/*is_reload=*/true));
  GetNetwork().RunFor(5s);
  ExpectZoneTolerance();
  CrashZone(1);
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_F(ZoneTest, DrainMayNotLeaveAZoneTooSmall) {
  StartZones(3, 15);
  std::vector<std::string> node_ids = ListNodeIds(0);
  node_ids.resize(3);
  EXPECT_THAT(GetRefusal(DrainRequest{node_ids}), HasSubstr("zone 'zone-0' has too few nodes (2)"));
  EXPECT_EQ(GetRefusal(DrainRequest{ListNodeIds(0)}), "");
  ExpectConvergence();
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_F(ZoneTest, ZonesDoNotMakeGroupsTooSmallForTheirStripes) {
  StartCluster(16);
  for (size_t index = 0; index < 16; ++index) {
    GetNode(index).zone = fmt::format("zone-{}", std::min<size_t>(index / 3, 2));
    cluster->RestartNode(GetNode(index), GetNode(index).StopWithMemory(/*is_reload=*/true));
  }
  GetNetwork().RunFor(5s);
  EXPECT_THAT(GetRefusal(EnableZonesRequest()),
              HasSubstr("11 slots in a group, but stored stripes have 13"));
}

TEST_F(ZoneTest, ClusterThatFormsInOneZoneEnablesZonesWhenTheOthersStart) {
  StartZones(1, 7);
  for (int index = 0; index < 10; ++index) {
    SimulatedNode& node = cluster->AddNode();
    node.zone = fmt::format("zone-{}", 1 + index / 5);
    cluster->RestartNode(node);
    GetNetwork().RunFor(1s);
  }
  GetNetwork().RunFor(5s);
  ExpectZoneTolerance();
}

TEST_F(ZoneTest, ClusterWithoutZonesIsConvertedOnRequest) {
  StartCluster(18);
  EXPECT_THAT(GetRefusal(EnableZonesRequest()), HasSubstr("in 0 zones"));
  for (size_t index = 0; index < 18; ++index) {
    GetNode(index).zone = fmt::format("zone-{}", index % 3);
    cluster->RestartNode(GetNode(index), GetNode(index).StopWithMemory(/*is_reload=*/true));
  }
  GetNetwork().RunFor(10s);
  EXPECT_FALSE(cluster->GetLatestConfiguration(0).current.zones.IsEnabled());
  CallController(EnableZonesRequest());
  GetNetwork().RunFor(5s);
  ExpectConvergence();
  EXPECT_EQ(CountUnreadableObjects(), 0);
  EXPECT_EQ(ListZoneDependentKeys(*cluster).size(), kObjectCount);
  WriteObjects("second");
  ExpectZoneTolerance();
}

class FullZoneTest : public FullCacheFixture {
 protected:
  FullZoneTest() {
    group_count = 12;
    zone_count = 3;
  }
};

TEST_F(FullZoneTest, OutageWithoutWritesEvictsNothing) {
  StartCluster(1.1, 15, 15);
  IsolateZone(*cluster, 0);
  GetNetwork().RunFor(10min);
  HealZone(*cluster, 0);
  ExpectRecovery();
}

TEST_F(FullZoneTest, ObjectsOfTheOutageSurviveTheNextZone) {
  StartCluster(1.1, 15, 15);
  IsolateZone(*cluster, 0);
  WriteObjects(0.1, 5min);
  HealZone(*cluster, 0);
  GetNetwork().RunFor(2min);
  EXPECT_THAT(ListZoneDependentKeys(*cluster), IsEmpty());
  ExpectRecovery(CountEvictions());
}

}  // namespace
}  // namespace stripecache
