// Rollouts that replace one node at a time with an empty one, or hand over the memory of many.

#include "node/membership/handover_check.h"
#include "node/membership/readiness_check.h"
#include "simulation/full_cache_fixture.h"

namespace stripecache {
namespace {

class RolloutTest : public FullCacheFixture {
 protected:
  // A repair still takes several times as long as the grace period and the restart.
  RolloutTest() { maintenance_options.repair_bytes_per_second = kMemoryBytes / 32; }

  // Sends SIGTERM, and SIGKILL after `grace_period`.
  void StopNode(SimulatedNode& node, Duration grace_period) {
    bool has_exited = false;
    if (grace_period > 0s) {
      node.node->GetMembership().StartDrain([&](const Status&) { has_exited = true; });
      GetNetwork().RunUntil([&] { return has_exited; }, grace_period);
    }
    node.Crash();
  }

  Status WaitForReadiness(SimulatedNode& node, Duration timeout) {
    const ReadinessCheck check(node.node->GetContext(), node.node->GetMembership());
    GetNetwork().RunUntil([&] { return check.GetStatus().IsOk(); }, timeout);
    return check.GetStatus();
  }

  Status ReplaceNode(size_t index, Duration grace_period, bool has_new_address) {
    SimulatedNode& node = GetNode(index);
    StopNode(node, grace_period);
    GetNetwork().RunFor(3s);
    if (has_new_address) node.process = &GetNetwork().AddProcess();
    cluster->RestartNode(node);
    return WaitForReadiness(node, 30min);
  }

  // Requests the handovers of the first `node_count` nodes at once. Each successor starts a second
  // after its predecessor's exit. Returns how many have started before `timeout` without progress.
  size_t HandOverNodes(size_t node_count, Duration timeout) {
    std::vector<std::optional<HandoverCheck>> checks(node_count);
    std::vector<size_t> passed_indexes;
    for (size_t index = 0; index < node_count; ++index)
      checks[index].emplace(*GetNode(index).node, [&, index] { passed_indexes.push_back(index); });
    size_t count = 0;
    while (count < node_count &&
           GetNetwork().RunUntil([&] { return passed_indexes.size() > count; }, timeout)) {
      const size_t index = passed_indexes[count++];
      checks[index].reset();
      SimulatedNode& node = GetNode(index);
      const Predecessor predecessor = node.StopWithMemory(/*is_reload=*/false);
      EXPECT_THAT(ListKeysBelow(1), testing::IsEmpty()) << index;
      GetNetwork().RunUntil([&] { return passed_indexes.size() > count; }, 1s);
      EXPECT_LE(passed_indexes.size(), count + 1) << "more than two nodes are absent";
      node.process = &GetNetwork().AddProcess();
      cluster->RestartNode(node, predecessor);
    }
    return count;
  }

  uint64_t CountStalls() { return GetNetwork().GetCounter("membership.readiness_despite_stall"); }
};

struct RolloutVariant {
  double fill_fraction = 0;
  Duration grace_period;
  bool has_new_addresses = false;
};

class RolloutVariantTest : public RolloutTest,
                           public testing::WithParamInterface<RolloutVariant> {};

TEST_P(RolloutVariantTest, LosesNoObject) {
  const auto [fill_fraction, grace_period, has_new_addresses] = GetParam();
  StartCluster(fill_fraction, 18, 18);
  for (size_t index = 0; index < 5; ++index) {
    ASSERT_EQ(ReplaceNode(index, grace_period, has_new_addresses).GetMessage(), "") << index;
    ASSERT_THAT(ListKeysBelow(1), testing::IsEmpty()) << index;
    EXPECT_GT(GetNode(index).GetGroups().GetHeldGroups().size(), group_count * 3 / 4) << index;
  }
  ExpectRecovery();
}

INSTANTIATE_TEST_SUITE_P(All, RolloutVariantTest,
                         testing::Values(RolloutVariant{0.3, 5s, true},
                                         RolloutVariant{0.3, 0s, false},
                                         RolloutVariant{1.1, 0s, true},
                                         RolloutVariant{1.1, 5s, false}));

TEST_F(RolloutTest, SimultaneousHandoversTakeTurnsInAFullCache) {
  StartCluster(1.1, 18, 18);
  EXPECT_EQ(HandOverNodes(18, 1min), 18);
  EXPECT_GT(GetNetwork().GetCounter("handover.awaited_turn"), 0);
  ExpectRecovery();
}

TEST_F(RolloutTest, HandoversContinueWithOnePausedNodeButNotWithTwo) {
  StartCluster(0.3, 13, 13);
  for (size_t index = 11; index < 13; ++index) GetNode(index).process->Pause();
  EXPECT_EQ(HandOverNodes(4, 1min), 0);
  GetNode(11).process->Resume();
  EXPECT_EQ(HandOverNodes(4, 5min), 4);
}

TEST_F(RolloutTest, ContinuesDespiteAPermanentFaultInAFullCache) {
  StartCluster(1.1, 20, 20);
  GetNode(19).Crash();
  GetNetwork().RunFor(1min);
  for (size_t index = 0; index < 3; ++index) {
    ASSERT_EQ(ReplaceNode(index, 5s, /*has_new_address=*/true).GetMessage(), "") << index;
    ASSERT_THAT(ListKeysBelow(1), testing::IsEmpty()) << index;
  }
  EXPECT_GT(CountStalls(), 0);
}

TEST_F(RolloutTest, ContinuesDespiteLostObjects) {
  StartCluster(0.3);
  for (size_t index = 18; index < 24; ++index) GetNode(index).Crash();
  GetNetwork().RunFor(1min);
  const std::set<std::string> lost_keys = ListKeysBelow(0);
  ASSERT_FALSE(lost_keys.empty());
  for (size_t index = 0; index < 4; ++index)
    ASSERT_EQ(ReplaceNode(index, 0s, /*has_new_address=*/false).GetMessage(), "") << index;
  EXPECT_EQ(ListKeysBelow(1), lost_keys);
}

TEST_F(RolloutTest, WaitsWhileAnotherFailureWouldLoseObjects) {
  StartCluster(0.3, 13, 13);
  for (size_t index = 10; index < 13; ++index) GetNode(index).process->Pause();
  EXPECT_THAT(WaitForReadiness(GetNode(0), 3min).GetMessage(),
              testing::HasSubstr("36 of them would not survive the loss of another node"));
  GetNode(10).process->Resume();
  EXPECT_EQ(WaitForReadiness(GetNode(0), 15min).GetMessage(), "");
}

TEST_F(RolloutTest, AddedNodeWaitsForTheChunksOfAStoppingOne) {
  StartCluster(0.6, 20, 20);
  GetNode(0).node->GetMembership().StartDrain([](const Status&) {});
  EXPECT_EQ(WaitForReadiness(cluster->AddNode(), 30min).GetMessage(), "");
  GetNode(0).Crash();
  EXPECT_THAT(ListKeysBelow(3), testing::IsEmpty());
}

TEST_F(RolloutTest, LaterFaultLeavesTheOtherNodesReady) {
  StartCluster(0.3);
  const ReadinessCheck check(GetNode(0).node->GetContext(), GetNode(0).node->GetMembership());
  ASSERT_TRUE(GetNetwork().RunUntil([&] { return check.GetStatus().IsOk(); }, 1s));
  PauseRacks(1, 1);
  EXPECT_FALSE(GetNetwork().RunUntil([&] { return !check.GetStatus().IsOk(); }, 1min));
  GetNode(0).node->GetMembership().StartDrain([](const Status&) {});
  EXPECT_EQ(check.GetStatus().GetMessage(), "the node is stopping");
}

}  // namespace
}  // namespace stripecache
