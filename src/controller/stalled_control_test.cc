// Faults that leave a controller running, but must not stop its replacements and drains.

#include "controller/controller_test_fixture.h"

namespace stripecache {
namespace {

// Elects one of the controllers that share `lease`, as etcd does.
class LeaseStore final : public StateStore {
 public:
  struct Lease {
    const LeaseStore* holder = nullptr;
    Duration expiry_time{0};
  };

  LeaseStore(const SimulatedNetwork& network, Environment& environment, std::string& state,
             Lease& lease)
      : network_(network), store_(environment, state), lease_(lease) {}

  void AcquireLeadership(std::function<void(Result<bool>)> callback) override {
    const Duration now = network_.GetElapsedTime();
    if (lease_.holder == this || now >= lease_.expiry_time) lease_ = {this, now + 5s};
    store_.SetLeadership(lease_.holder == this);
    store_.AcquireLeadership(std::move(callback));
  }
  void LoadState(std::function<void(Result<std::string>)> callback) override {
    store_.LoadState(std::move(callback));
  }
  void SaveState(std::string state, std::function<void(Status)> callback) override {
    store_.SaveState(std::move(state), std::move(callback));
  }

 private:
  const SimulatedNetwork& network_;
  MemoryStateStore store_;
  Lease& lease_;
};

using StalledControlTest = ControllerTestFixture;

TEST_F(StalledControlTest, StandbyReplacesALeaderThatReachesOnlyTheStore) {
  FormCluster(20);
  LeaseStore::Lease lease;
  std::deque<LeaseStore> stores;
  std::deque<Controller> replicas;
  for (SimulatedProcess*& host : controller_hosts) {
    host = &network.RestartProcess(*host);
    host->ServeRequests(replicas.emplace_back(
        *host, stores.emplace_back(network, *host, stored_state, lease), options));
    network.RunFor(30s);
  }
  EXPECT_TRUE(replicas[0].IsLeader());

  network.IsolateAddress(options.controllers[0]);
  nodes[0].process->Crash();
  network.RunFor(30s);
  EXPECT_FALSE(replicas[0].IsLeader());
  EXPECT_TRUE(replicas[1].GetStatus().IsServing());
  for (const GroupConfiguration& configuration : FetchMap(nodes[1].GetMember().address).groups) {
    EXPECT_EQ(FindSlot(configuration, nodes[0].GetMember().incarnation), nullptr);
  }
  network.CrashAllProcesses();
}

TEST_F(StalledControlTest, FormerAddressesDoNotStopFailureDetection) {
  FormCluster(10);
  for (size_t round = 0; round < 32; ++round) {
    TestNode& node = nodes[round % 10];
    node.process->Crash();
    network.IsolateAddress(node.GetMember().address);
    StartNode(node, network.AddProcess(), node.node->GetContext().options);
    ASSERT_TRUE(WaitUntil([&] { return GetNodeStatus(node).node.member == node.GetMember(); }));
    ASSERT_TRUE(WaitUntilStable()) << round;
    network.RunFor(40s);
  }
  nodes[0].process->Crash();
  network.RunFor(3s);
  EXPECT_EQ(GetNodeStatus(nodes[0]).node.state, NodeState::kDead);
}

TEST_F(StalledControlTest, DrainCompletesWhileNodesCannotCallTheController) {
  FormCluster(20, /*group_count=*/32);
  std::vector<Address> sources;
  for (size_t index = 5; index < 9; ++index) sources.push_back(nodes[index].GetMember().address);
  network.SetMessageFilter(
      [sources, controller = options.controllers[0]](const SentMessage& message) {
        return MessageFault{.is_dropped = !message.is_reply && message.destination == controller &&
                                          absl::c_linear_search(sources, message.source)};
      });
  ASSERT_TRUE(CallController(DrainRequest{{"node-0", "node-1"}}).IsOk());
  EXPECT_TRUE(WaitUntil(
      [&] { return GetNodeStatus(nodes[0]).IsDrained() && GetNodeStatus(nodes[1]).IsDrained(); }));
}

TEST_F(StalledControlTest, StatusNamesTheCauseOfASuspendedDrain) {
  FormCluster(8);
  DropRequests<ConfigureRequest>();
  ASSERT_TRUE(CallController(DrainRequest{{"node-0"}}).IsOk());
  EXPECT_EQ(GetStatus().drain_refusal, "");
  nodes[1].process->Crash();
  network.RunFor(5s);
  EXPECT_THAT(GetStatus().drain_refusal, testing::HasSubstr("would leave 6 nodes"));
}

TEST_F(StalledControlTest, StatusNamesTheCauseOfADeadChunkSourcesSuspendedDrain) {
  FormCluster(8);
  ASSERT_TRUE(CallController(DrainRequest{{"node-0"}}).IsOk());
  DropRequests<ReleaseSourcesNotice>();
  nodes[0].process->Crash();
  nodes[1].process->Crash();
  network.RunFor(5s);
  ASSERT_GT(GetNodeStatus(nodes[0]).chunk_source_count, 0);
  EXPECT_THAT(GetStatus().drain_refusal, testing::HasSubstr("would leave 6 nodes"));
}

TEST_F(StalledControlTest, NodeThatReturnsAfterAnotherTookItsIdIsListed) {
  FormCluster(20);
  nodes[0].process->Pause();
  network.RunFor(12s);
  StartNode(nodes.emplace_back(), network.AddProcess(), nodes[0].node->GetContext().options);
  ASSERT_TRUE(WaitUntilStable());
  nodes[0].process->Resume();
  const std::string listed_id = "node-0@" + FormatAddress(nodes[0].GetMember().address);
  for (int term = 0; term < 2; ++term) {
    ASSERT_TRUE(WaitUntilStable());
    const std::vector<NodeInfo> listed = FetchMap(nodes[1].GetMember().address).nodes;
    ASSERT_EQ(listed.size(), 21);
    EXPECT_EQ(listed[0].member, nodes.back().GetMember());
    EXPECT_EQ(listed[1].node_id, listed_id);
    StartController(other_stored_state);
  }
  ASSERT_TRUE(WaitUntilStable());
  ASSERT_TRUE(CallController(DrainRequest{{listed_id}}).IsOk());
  ASSERT_TRUE(WaitUntilStable());
  EXPECT_TRUE(nodes[0].GetTable().GetHeldGroups().empty());
}

}  // namespace
}  // namespace stripecache
