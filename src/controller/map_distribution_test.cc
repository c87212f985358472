#include "client/runtime/cluster_view.h"
#include "controller/controller_test_fixture.h"
#include "protocol/map_messages.h"

namespace stripecache {
namespace {

class MapDistributionTest : public ControllerTestFixture {
 protected:
  MapDistributionTest() { options.map_block_size = 16; }

  void ExpectCurrentMaps() {
    const std::string expected = EncodeClusterMap(FetchMap());
    for (const TestNode& node : nodes) {
      if (node.process == outdated_process) continue;
      EXPECT_TRUE(EncodeClusterMap(FetchMap(node.GetMember().address)) == expected) << node.GetId();
    }
  }

  // Returns the bytes that the controller sends until the cluster has grown.
  size_t GrowCluster(size_t node_count, const std::function<bool(const SentMessage&)>& is_dropped) {
    size_t sent_bytes = 0;
    network.SetMessageFilter([&](const SentMessage& message) {
      if (message.source == leader->process.GetAddress()) sent_bytes += message.body.size();
      return MessageFault{.is_dropped = is_dropped && is_dropped(message)};
    });
    while (nodes.size() < node_count) AddNode();
    EXPECT_TRUE(WaitUntilStable());
    network.RunFor(4s);
    network.SetMessageFilter(nullptr);
    return sent_bytes;
  }

  GetMapChangesRequest::Reply RefreshView(const Address& source, ClusterView& view,
                                          const std::map<GroupIndex, Epoch>& failing_epochs = {}) {
    GetMapChangesRequest request{.known = view.GetVersion()};
    for (const auto& [group, epoch] : failing_epochs) request.required_groups.push_back(group);
    const auto [map, version, update, level] = client.CallAndWait(source, request).reply;
    EXPECT_TRUE((map ? view.MergeMap(*map, failing_epochs)
                     : view.MergeUpdate(update.value(), level, failing_epochs))
                    .IsOk());
    view.RecordVersion(request.known, version);
    return {map, version, update, level};
  }

  void ExpectCurrentView(const ClusterView& view) {
    const ClusterMap map = FetchMap();
    EXPECT_EQ(view.GetNodeCount(), map.nodes.size());
    for (const GroupConfiguration& configuration : map.groups)
      EXPECT_EQ(*view.GetConfiguration(configuration.group), configuration);
  }

  const SimulatedProcess* outdated_process = nullptr;
};

TEST_F(MapDistributionTest, GrowthCostsTheControllerLittleForEachMove) {
  constexpr size_t kGroupCount = 64;
  FormCluster(32, kGroupCount);
  const size_t sent_bytes = GrowCluster(64, nullptr);
  // Half of the slots move. Whole configurations would take 60 kB for each.
  EXPECT_LT(sent_bytes / (kGroupCount * kMaxSlotCount / 2), 10'000);
  ExpectCurrentMaps();
}

TEST_F(MapDistributionTest, StepsOfManyChangesShareTheirMessages) {
  options.min_batched_change_count = 4;
  FormCluster(32, 128);
  size_t request_count = 0;
  GrowCluster(64, [&](const SentMessage& message) {
    request_count += message.IsRequest<ConfigureRequest>();
    return false;
  });
  // A message for each step would make 46 for each change.
  EXPECT_LT(request_count, 20 * network.GetCounter("controller.change_proposed"));
  ExpectCurrentMaps();
}

TEST_F(MapDistributionTest, NewNodesGetTheirFirstMapFromOtherNodes) {
  FormCluster(32, 16);
  size_t whole_map_count = 0;
  GrowCluster(48, [&](const SentMessage& message) {
    if (message.IsReplyTo<HeartbeatRequest>() && !message.is_error) {
      const HeartbeatReply reply = *Deserialize<HeartbeatReply>(message.body);
      whole_map_count +=
          reply.map_update && reply.map_update->has_all_nodes && !reply.is_map_distributor;
    }
    return false;
  });
  EXPECT_EQ(whole_map_count, 0);
  ExpectCurrentMaps();
  EXPECT_EQ(nodes.back().GetTable().GetFeatureLevel(), kMaxFeatureLevel);
}

TEST_F(MapDistributionTest, FirstMapHasNoUnpublishedConfiguration) {
  FormCluster(16);
  const ClusterMap map = FetchMap();
  GroupConfiguration amended = map.groups[3];
  amended.epoch = {3, nodes[0].node->GetMembership().GetConfigurations().GetPromisedTerm(), 1};
  ASSERT_TRUE(SendConfiguration(nodes[0], amended).IsOk());
  const auto updates =
      client.CallAndWait(nodes[0].GetMember().address, GetForwardedUpdatesRequest{}).reply;
  ASSERT_EQ(updates.size(), 1);
  EXPECT_EQ(Deserialize<MapUpdate>(updates[0].encoded_update)->groups.configurations, map.groups);
}

TEST_F(MapDistributionTest, NodeGetsTheUpdatesThatItsDistributorHasDiscarded) {
  constexpr uint64_t kMemoryBytesWithoutSlots = 512 * kKiB;
  options.max_direct_map_change_count = 0;
  FormCluster(28, 16);
  // Its id is the last, so it is no distributor.
  SimulatedProcess& follower = *nodes[9].process;
  follower.Pause();
  AddNode(kMemoryBytesWithoutSlots);
  network.RunFor(5s);
  AddNode(kMemoryBytesWithoutSlots);
  network.RunFor(1500ms);
  follower.Resume();
  ASSERT_TRUE(WaitUntilStable());
  network.RunFor(4s);
  ExpectCurrentMaps();
}

TEST_F(MapDistributionTest, NodesGetTheMapIfNoDistributorAnswers) {
  FormCluster(32, 16);
  size_t dropped_count = 0;
  GrowCluster(40, [&](const SentMessage& message) {
    return message.IsRequest<GetForwardedUpdatesRequest>() && ++dropped_count > 0;
  });
  EXPECT_GT(dropped_count, 0);
  ExpectCurrentMaps();
}

TEST_F(MapDistributionTest, NodesGetTheMapIfTheirDistributorGetsNoReplies) {
  FormCluster(32, 16);
  outdated_process = nodes[0].process;
  GrowCluster(40, [&](const SentMessage& message) {
    return message.IsReplyTo<HeartbeatRequest>() &&
           message.destination == outdated_process->GetAddress();
  });
  ExpectCurrentMaps();
}

TEST_F(MapDistributionTest, ClientGetsOnlyTheChangesFromAnyServer) {
  constexpr size_t kGroupCount = 32;
  FormCluster(48, kGroupCount);
  const std::array sources = {leader->process.GetAddress(), nodes[0].GetMember().address,
                              nodes[1].GetMember().address};
  std::array<ClusterView, sources.size()> views;
  for (ClusterView& view : views) EXPECT_TRUE(RefreshView(sources[0], view).map);

  AddNode();
  ASSERT_TRUE(WaitUntilStable());
  network.RunFor(2s);
  for (size_t index = 0; index < sources.size(); ++index) {
    const MapUpdate update = RefreshView(sources.at(index), views.at(index)).update.value();
    EXPECT_EQ(update.nodes.size(), 1);
    EXPECT_LT(update.groups.configurations.size(), kGroupCount / 2);
    ExpectCurrentView(views.at(index));
    const MapUpdate repeated = RefreshView(sources.at(index), views.at(index)).update.value();
    EXPECT_TRUE(repeated.nodes.empty() && repeated.groups.configurations.empty());
  }

  StartController(stored_state);
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_TRUE(RefreshView(sources[2], views[0]).map) << "revisions are valid within a term";
}

TEST_F(MapDistributionTest, UnchangedGroupReplacesAFailingEpoch) {
  FormCluster(16);
  ClusterView view;
  RefreshView(nodes[0].GetMember().address, view);
  GroupConfiguration unpublished = *view.GetConfiguration(3);
  ++unpublished.epoch.attempt;
  view.MergeConfiguration(unpublished);
  EXPECT_TRUE(RefreshView(nodes[0].GetMember().address, view, {{3, unpublished.epoch}}).update);
  ExpectCurrentView(view);
}

TEST_F(MapDistributionTest, NodeServesAConfigurationThatIsAheadOfTheMap) {
  FormCluster(16);
  ClusterView view;
  RefreshView(leader->process.GetAddress(), view);
  GroupConfiguration amended = *view.GetConfiguration(3);
  amended.epoch = {3, nodes[0].node->GetMembership().GetConfigurations().GetPromisedTerm(), 1};
  ASSERT_TRUE(SendConfiguration(nodes[0], amended).IsOk());
  EXPECT_TRUE(RefreshView(nodes[0].GetMember().address, view).update);
  EXPECT_EQ(*view.GetConfiguration(3), amended);
}

}  // namespace
}  // namespace stripecache
