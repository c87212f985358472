// Long outages of more than m nodes, in which no process ends.

#include "node/maintenance/maintenance_service.h"
#include "simulation/populated_cluster_fixture.h"

namespace stripecache {
namespace {

constexpr size_t kNodeCount = 20;
constexpr size_t kAbsentCount = 6;

class OutageTest : public PopulatedClusterFixture {
 protected:
  void SetUp() override { StartCluster(kNodeCount); }

  // Visits both directions between the first kAbsentCount nodes and the controller, and unless
  // `is_controller_only`, the client and the other nodes.
  void VisitCutLinks(bool is_controller_only,
                     absl::FunctionRef<void(const Address&, const Address&)> visit) {
    std::vector<Address> others = {GetController().process->GetAddress()};
    if (!is_controller_only) {
      others.push_back(client->process.GetAddress());
      for (size_t index = kAbsentCount; index < kNodeCount; ++index) {
        others.push_back(GetNode(index).member.address);
      }
    }
    for (size_t index = 0; index < kAbsentCount; ++index) {
      for (const Address& other : others) {
        visit(GetNode(index).member.address, other);
        visit(other, GetNode(index).member.address);
      }
    }
  }

  // Without `error`, the links drop messages silently.
  void CutLinks(std::optional<ConnectionError> error, bool is_controller_only = false) {
    VisitCutLinks(is_controller_only, [&](const Address& source, const Address& destination) {
      error ? GetNetwork().RejectLink(source, destination, *error)
            : GetNetwork().BlockLink(source, destination);
    });
  }

  void HealAndExpectNoLoss() {
    VisitCutLinks(false, std::bind_front(&SimulatedNetwork::HealLink, &GetNetwork()));
    EXPECT_EQ(CountUnreadableObjects(), 0);
    GetNetwork().RunFor(10s);
    ExpectConvergence();
    EXPECT_EQ(CountUnreadableObjects(), 0);
    EXPECT_GT(GetNodeStatus(0).slot_count, 0);
  }

  RedundancySummary SumRedundancy() {
    RedundancySummary total;
    for (size_t index = kAbsentCount; index < kNodeCount; ++index) {
      total.Add(GetNode(index).node->GetMaintenance().GetRedundancy());
    }
    return total;
  }
};

class PartitionTest : public OutageTest,
                      public testing::WithParamInterface<std::optional<ConnectionError>> {};

TEST_P(PartitionTest, HealedPartitionLeavesNothingLostOrStale) {
  CutLinks(GetParam());
  GetNetwork().RunFor(1min);
  for (size_t index = 0; index < 20; ++index) WriteObject(index, index % 2 ? "second" : "");
  GetNetwork().RunFor(9min);
  EXPECT_GT(CountUnreadableObjects(), 0);
  HealAndExpectNoLoss();
}

TEST_P(PartitionTest, NodesThatOnlyTheControllerCannotReachKeepServingChunks) {
  CutLinks(GetParam(), /*is_controller_only=*/true);
  for (int round = 0; round < 20; ++round) {
    GetNetwork().RunFor(5s);
    EXPECT_EQ(CountUnreadableObjects(), 0);
  }
  EXPECT_EQ(GetNetwork().GetCounter("controller.change_proposed"), 0);
  HealAndExpectNoLoss();
}

constexpr std::array kErrorNames = {"Silence", "NoRoute", "Refusal"};
INSTANTIATE_TEST_SUITE_P(ConnectionErrors, PartitionTest,
                         testing::Values(std::nullopt, ConnectionError::kNoRoute,
                                         ConnectionError::kRefused),
                         [](const auto& info) { return kErrorNames.at(info.index); });

TEST_F(OutageTest, PauseBeyondEveryTimeoutLosesNothingAndCausesNoSurveys) {
  // With this many silent nodes, dead_timeout takes four times as long.
  controller_options.failure_detection = {.dead_timeout = 210s, .removal_timeout = 5min};
  StartCluster(kNodeCount);
  for (size_t index = 0; index < kAbsentCount; ++index) GetNode(index).process->Pause();
  GetNetwork().RunFor(3min);
  const size_t unreadable_count = CountUnreadableObjects();
  EXPECT_GT(unreadable_count, 0);
  EXPECT_EQ(SumRedundancy().degraded_object_count, unreadable_count);
  const uint64_t survey_count = GetNetwork().GetCounter("repair.survey");
  GetNetwork().RunFor(10min);
  EXPECT_EQ(GetNetwork().GetCounter("repair.survey"), survey_count);

  ASSERT_TRUE(WaitUntil([&] { return GetNodeStatus(0).node.state == NodeState::kDead; }, 5min));
  GetNetwork().RunFor(1min);
  EXPECT_EQ(SumRedundancy().lost_object_count, unreadable_count);
  for (size_t index = 0; index < kAbsentCount; ++index) GetNode(index).process->Resume();
  HealAndExpectNoLoss();
}

TEST_F(OutageTest, DrainMovesTheChunksOfUnreadableStripes) {
  CutLinks(std::nullopt);
  GetNetwork().RunFor(1min);
  CallController(DrainRequest{{GetNode(kAbsentCount).id}});
  ASSERT_TRUE(WaitUntil([&] { return GetNodeStatus(kAbsentCount).IsDrained(); }, 1min));
  GetNode(kAbsentCount).Crash();
  // Each stripe now needs the chunk that the drained node had.
  for (size_t index = 1; index <= 3; ++index) GetNode(index).Crash();
  HealAndExpectNoLoss();
}

TEST_F(OutageTest, ControllerWithAnEmptyStoreKeepsAbsentSources) {
  CutLinks(ConnectionError::kRefused);
  GetNetwork().RunFor(1min);
  cluster->GetStoredState().clear();
  cluster->RestartController(GetController());
  GetNetwork().RunFor(1min);
  HealAndExpectNoLoss();
}

TEST_F(OutageTest, ProofOfDeathFreesTheLostObjects) {
  for (size_t index = 0; index < kAbsentCount; ++index) GetNode(index).Crash();
  GetNetwork().RunFor(1min);
  const size_t lost_count = CountUnreadableObjects();
  EXPECT_GT(lost_count, 0);
  EXPECT_EQ(SumRedundancy().lost_object_count, lost_count);
  EXPECT_EQ(SumRedundancy().degraded_object_count, 0);
  EXPECT_FALSE(GetController().controller->GetStatus().IsRebalancing());
  EXPECT_EQ(GetNetwork().GetCounter("repair.lost_stripe"), 0);

  for (size_t index = 0; index < kAbsentCount; index += 2) {
    CallController(DeclareDeadRequest{{GetNode(index).id}});
    cluster->RestartNode(GetNode(index + 1));
  }
  ExpectConvergence();
  EXPECT_EQ(GetNetwork().GetCounter("repair.lost_stripe"), lost_count);
  EXPECT_EQ(CountUnreadableObjects(), lost_count);
}

}  // namespace
}  // namespace stripecache
