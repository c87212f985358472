#include "controller/controller_test_fixture.h"

namespace stripecache {
namespace {

using ::testing::HasSubstr;
using FormationTest = ControllerTestFixture;

TEST_F(FormationTest, WaitsForTheStatedNodeCount) {
  options.formation = {20, {.group_count = 10}};
  StartController(stored_state);
  while (nodes.size() < 19) AddNode();
  network.RunFor(10s);
  EXPECT_FALSE(GetStatus().is_formed);
  EXPECT_EQ(GetStatus().nodes.size(), 19);
  EXPECT_EQ(CallController(GetMapRequest{}).GetCode(), StatusCode::kNotReady);
  EXPECT_FALSE(nodes[0].node->GetMembership().HasGroupStates());

  AddNode();
  ASSERT_TRUE(WaitUntil([&] { return GetStatus().IsServing(); }, 2s));
  for (const TestNode& node : nodes) {
    EXPECT_TRUE(node.node->GetMembership().HasGroupStates());
    EXPECT_EQ(node.GetTable().GetHeldGroups().size(), 8);
    EXPECT_EQ(FetchMap(node.GetMember().address).groups, FetchMap().groups);
  }
  EXPECT_LE(GetStatus().max_slots_per_rack, 3);
}

TEST_F(FormationTest, DefaultGroupCountFollowsTheSmallestNode) {
  EXPECT_EQ(ChooseGroupCount(64 * kMiB), 1024);
  EXPECT_EQ(ChooseGroupCount(96 * kGiB), 4096);
  options.formation = {3, {.parity_chunk_count = 1}, /*has_default_group_count=*/true};
  StartController(stored_state);
  for (const uint64_t memory_bytes : {5 * kGiB, 3 * kGiB, 5 * kGiB}) AddNode(memory_bytes);
  ASSERT_TRUE(WaitUntil([&] { return GetStatus().is_formed; }));
  EXPECT_EQ(FetchMap().groups.size(), 2048);
}

TEST_F(FormationTest, EmptyStoreStartsNoClusterImplicitly) {
  StartController(stored_state);
  while (nodes.size() < 16) AddNode();
  network.RunFor(60s);
  EXPECT_FALSE(GetStatus().is_formed);
}

TEST_F(FormationTest, RequestFormsOneClusterAndEndsWithTheProcess) {
  StartController(stored_state);
  network.RunFor(1s);
  const FormClusterRequest request{7, {.group_count = 2}};
  EXPECT_EQ(CallController(FormClusterRequest{6}).GetCode(), StatusCode::kInvalidArgument);
  ASSERT_TRUE(CallController(request).IsOk());
  while (nodes.size() < 7) AddNode();
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_EQ(FetchMap().groups.size(), 2);
  EXPECT_EQ(CallController(request).GetCode(), StatusCode::kRefused);

  for (const TestNode& node : nodes) network.IsolateAddress(node.GetMember().address);
  StartController(other_stored_state);
  while (nodes.size() < 14) AddNode();
  network.RunFor(30s);
  EXPECT_EQ(GetStatus().nodes.size(), 7);
  EXPECT_FALSE(GetStatus().is_formed);
}

TEST_F(FormationTest, FormationOptionAdoptsAnExistingCluster) {
  FormCluster(7);
  const ClusterMap expected = FetchMap();
  options.formation = {7, {.group_count = 2}};
  StartController(other_stored_state);
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_EQ(FetchMap().parameters, expected.parameters);
  EXPECT_EQ(FetchMap().groups, expected.groups);
}

TEST_F(FormationTest, ReelectionOnAnEmptiedStoreFormsNoSecondCluster) {
  FormCluster(7);
  leader->store.SetLeadership(false);
  network.RunFor(2s);
  stored_state.clear();
  for (const TestNode& node : nodes) network.IsolateAddress(node.GetMember().address);
  while (nodes.size() < 14) AddNode();
  leader->store.SetLeadership(true);
  network.RunFor(30s);
  EXPECT_EQ(GetStatus().nodes.size(), 7);
  EXPECT_FALSE(GetStatus().is_formed);
}

TEST_F(FormationTest, SmallClusterUsesEveryNodeInEveryGroup) {
  FormCluster(7);
  for (const GroupConfiguration& configuration : FetchMap().groups) {
    EXPECT_EQ(configuration.current.slots.size(), 7);
    EXPECT_EQ(configuration.current.quorum_size, 4);
  }
}

TEST_F(FormationTest, RejectsImpossibleParameters) {
  const auto get_message = [](FormClusterRequest formation) {
    return ValidateControllerOptions({.formation = formation}).GetMessage();
  };
  EXPECT_THAT(get_message({6, {}}), HasSubstr("at least 2m+1 = 7 nodes"));
  EXPECT_THAT(get_message({99, {.parity_chunk_count = 8}}), HasSubstr("m must be 1 to 7"));
  EXPECT_THAT(get_message({99, {.parity_chunk_count = 0}}), HasSubstr("m must be 1 to 7"));
  EXPECT_THAT(get_message({99, {.group_count = 0}}), HasSubstr("group count"));
  EXPECT_THAT(get_message({99, {.scale_divisor = 0}}), HasSubstr("scale divisor"));
  EXPECT_EQ(get_message({3, {.parity_chunk_count = 1}}), "");
}

TEST_F(FormationTest, DuplicateNodeIdJoinsOnlyAfterTheFirstNodeStops) {
  FormCluster(7);
  TestNode& duplicate = nodes.emplace_back();
  StartNode(duplicate, network.AddProcess(), nodes[0].node->GetContext().options);
  network.RunFor(10s);
  EXPECT_FALSE(duplicate.GetTable().HasMap());

  nodes[0].process->Crash();
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_EQ(GetNodeStatus(duplicate).node.member, duplicate.GetMember());
  EXPECT_EQ(GetNodeStatus(duplicate).slot_count, 8);
}

TEST_F(FormationTest, RejectsNodeOfAnotherCluster) {
  FormCluster(7);
  const SelfReport report{.cluster_id = ClusterId{2}, .promised_term = UINT64_MAX};
  EXPECT_EQ(CallController(HeartbeatRequest{report}).GetCode(), StatusCode::kNotMember);
  EXPECT_TRUE(leader->controller.IsLeader());
}

}  // namespace
}  // namespace stripecache
