// Nodes that receive SIGTERM together, and cannot all be drained.

#include <gmock/gmock.h>

#include "node/membership/membership_service.h"
#include "simulation/populated_cluster_fixture.h"
#include "simulation/scripted_test_fixture.h"

namespace stripecache {
namespace {

class ExitTest : public PopulatedClusterFixture {
 protected:
  void StopNodes(size_t count, Duration interval = 0s) {
    for (size_t index = 0; index < count; ++index) {
      GetNode(index).node->GetMembership().StartDrain(
          [this, index](const Status& status) { outcomes[index] = status.GetCode(); },
          drain_timeout);
      GetNetwork().RunFor(interval);
    }
  }

  // Ends each process whose drain has finished, until `count` have or `timeout` passes.
  void RunExits(size_t count, bool restarts_nodes, Duration timeout = 5min) {
    const auto apply_exits = [&] {
      for (const auto& [index, code] : std::exchange(outcomes, {})) {
        exit_codes.push_back(code);
        restarts_nodes ? cluster->RestartNode(GetNode(index)) : GetNode(index).Crash();
      }
      for (const SimulatedNode& node : cluster->GetNodes()) {
        if (!node.node) continue;
        max_slot_count =
            std::max<uint32_t>(max_slot_count, node.GetGroups().GetHeldGroups().size());
      }
      size_t staying_slot_count = 0;
      for (size_t index = count; index < cluster->GetNodes().size(); ++index) {
        if (!GetNode(index).node) continue;
        staying_slot_count += GetNode(index).GetGroups().GetHeldGroups().size();
      }
      max_staying_slot_count = std::max(max_staying_slot_count, staying_slot_count);
      return exit_codes.size() >= count;
    };
    WaitUntil(apply_exits, timeout);
  }

  void EndDrains(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      if (GetNode(index).node) GetNode(index).node->GetMembership().EndDrain();
    }
    RunExits(count, /*restarts_nodes=*/false, 2100ms);
  }

  Duration drain_timeout = kDefaultDrainTimeout;
  uint32_t max_slot_count = 0;        // Of any node, during RunExits.
  size_t max_staying_slot_count = 0;  // The same for the sum over the nodes from index `count`.
  std::map<size_t, StatusCode> outcomes;
  std::vector<StatusCode> exit_codes;
};

TEST_F(ExitTest, RestartOfEveryNodeAtOnceLosesNothing) {
  for (const uint32_t node_count : {7, 16}) {
    for (const Duration interval : {0us, 300us, 1'000'000us}) {
      exit_codes.clear();
      StartCluster(node_count);
      StopNodes(node_count, interval);
      RunExits(node_count, /*restarts_nodes=*/true);
      EXPECT_EQ(exit_codes, std::vector(node_count, StatusCode::kOk));
      EXPECT_EQ(CountUnreadableObjects(), 0);
    }
  }
}

TEST_F(ExitTest, DrainsTakeTurnsUnlessTheTimeoutIsShort) {
  for (const Duration timeout : {5min, 0min}) {
    drain_timeout = timeout;
    exit_codes.clear();
    StartCluster(40, /*group_count=*/30);
    StopNodes(20);
    RunExits(20, /*restarts_nodes=*/true);
    EXPECT_EQ(exit_codes, std::vector(20, StatusCode::kOk));
    // It starts with 12 slots, and has 24 without any of the stopping nodes.
    EXPECT_EQ(max_slot_count <= 16, timeout > 0s) << max_slot_count;
    EXPECT_EQ(max_staying_slot_count <= size_t{16} * 20, timeout > 0s) << max_staying_slot_count;
  }
}

TEST_F(ExitTest, NodesThatObjectsNeedStayUntilTheTimeoutAndThenFail) {
  StartCluster(16);
  StopNodes(8);
  RunExits(8, /*restarts_nodes=*/false);
  EXPECT_EQ(std::exchange(exit_codes, {}), std::vector(6, StatusCode::kOk));
  EXPECT_EQ(CountUnreadableObjects(), 0);
  EndDrains(8);
  EXPECT_EQ(exit_codes, std::vector(2, StatusCode::kUnavailable));
}

TEST_F(ExitTest, NodesTakeTurnsWithoutAController) {
  StartCluster(16);
  GetController().Crash();
  StopNodes(8);
  RunExits(8, /*restarts_nodes=*/true);
  EXPECT_GE(exit_codes.size(), 3);
  EXPECT_LE(exit_codes.size(), 6);
  EXPECT_EQ(CountUnreadableObjects(), 0);

  cluster->RestartController(GetController());
  RunExits(8, /*restarts_nodes=*/true);
  EXPECT_EQ(exit_codes, std::vector(8, StatusCode::kOk));
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_F(ExitTest, EmptyMemberStaysForTheQuorumOfASetThatItMissed) {
  cluster.emplace(SimulatedClusterOptions{.node_count = 3});
  ExpectConvergence();
  client = &cluster->AddClient();
  GetController().Crash();
  const auto members = GetCoordinatorOrder(cluster->GetLatestConfiguration(0));
  GetNetwork().SetMessageFilter([&](const SentMessage& message) {
    const bool is_write = message.IsRequest<UploadRequest>() || message.IsRequest<CommitRequest>();
    return MessageFault{.is_dropped = message.IsRequest<CollectRequest>() ||
                                      (is_write && message.destination == members[0].address)};
  });
  WriteObject(0, "first");
  cluster->FindNode(members[1].incarnation)->Crash();
  SimulatedNode& node = *cluster->FindNode(members[0].incarnation);
  ASSERT_EQ(node.GetStore().GetSummary(0).objects.object_count, 0);

  bool has_exited = false;
  node.node->GetMembership().StartDrain([&](const Status&) { has_exited = true; }, drain_timeout);
  GetNetwork().RunFor(1min);
  EXPECT_FALSE(has_exited);
  GetNetwork().SetMessageFilter(nullptr);
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_F(ExitTest, DrainedNodeDoesNotReplaceAFailedOne) {
  StartCluster(8);
  StopNodes(1);
  ASSERT_TRUE(WaitUntil([&] { return !outcomes.empty(); }, 1min));
  GetNode(1).Crash();
  GetNetwork().RunFor(20s);
  EXPECT_TRUE(GetNodeStatus(0).IsDrained());
}

TEST_F(ExitTest, WaitingNodesReplaceThoseThatHaveExited) {
  StartCluster(20, /*group_count=*/10);
  StopNodes(19);
  RunExits(10, /*restarts_nodes=*/false);
  EXPECT_EQ(exit_codes, std::vector(10, StatusCode::kOk));
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_F(ExitTest, ExitWaitsForPausedHolders) {
  StartCluster(7);
  for (size_t index = 4; index < 7; ++index) GetNode(index).process->Pause();
  StopNodes(1);
  RunExits(1, /*restarts_nodes=*/false);
  EXPECT_TRUE(exit_codes.empty());
  for (size_t index = 4; index < 7; ++index) GetNode(index).process->Resume();
  RunExits(1, /*restarts_nodes=*/false, 5s);
  EXPECT_EQ(exit_codes, std::vector(1, StatusCode::kOk));
}

TEST_F(ExitTest, ExitWaitsForObjectsThatNeedDeadNodes) {
  StartCluster(16);
  for (size_t index = 1; index <= 4; ++index) GetNode(index).Crash();
  GetNetwork().RunFor(30s);
  StopNodes(1);
  RunExits(1, /*restarts_nodes=*/false, 2min);
  EXPECT_TRUE(exit_codes.empty());
  for (size_t index = 1; index <= 4; ++index)
    CallController(DeclareDeadRequest{{GetNode(index).id}});
  RunExits(1, /*restarts_nodes=*/false, 1min);
  EXPECT_EQ(exit_codes, std::vector(1, StatusCode::kOk));
}

TEST_F(ExitTest, IncompleteDrainSucceedsOnlyIfNoObjectIsLost) {
  for (const size_t count : {3, 4}) {
    exit_codes.clear();
    StartCluster(16);
    StopNodes(count);
    EndDrains(count);
    EXPECT_EQ(exit_codes,
              std::vector(count, count == 3 ? StatusCode::kOk : StatusCode::kUnavailable));
    EXPECT_EQ(CountUnreadableObjects() == 0, count == 3);
  }
}

// Nodes that are 85% full, and copy 1/256 of their memory per second.
class LoadedExitTest : public ExitTest {
 protected:
  static constexpr uint32_t kNodeCount = 32;
  static constexpr uint64_t kMemoryBytes = 4 * kMiB;

  void StartLoadedCluster(uint64_t used_percent = 85) {
    SimulatedClusterOptions options{.node_count = kNodeCount, .parameters = {.group_count = 32}};
    options.node.memory_bytes = kMemoryBytes;
    options.node.maintenance.repair_bytes_per_second = kMemoryBytes / 256;
    cluster.emplace(options);
    ExpectConvergence();
    client = &cluster->AddClient(10s, {.data_chunk_count = 10});
    const auto is_loaded = [&](const SimulatedNode& node) {
      return node.GetStore().GetStatistics().used_bytes * 100 >= kMemoryBytes * used_percent;
    };
    for (object_count_ = 0; std::ranges::none_of(cluster->GetNodes(), is_loaded); ++object_count_) {
      Write write{.key = std::to_string(object_count_)};
      write.options.compression = Compression::kNone;
      write.value.emplace(1, AsBytes(value_));
      ASSERT_TRUE(cluster->RunOperation<WriteOperation>(*client, std::move(write)).IsOk());
    }
  }

  // Restarts each node with its memory, 0.5 s after its exit.
  void RunRestarts(size_t count) {
    exit_codes.clear();
    while (exit_codes.size() < count) {
      ASSERT_TRUE(WaitUntil([&] { return !outcomes.empty(); }, drain_timeout));
      ASSERT_EQ(outcomes.size(), 1);
      SimulatedNode& node = GetNode(outcomes.begin()->first);
      exit_codes.push_back(std::exchange(outcomes, {}).begin()->second);
      const Predecessor predecessor = node.StopWithMemory(/*is_reload=*/true);
      GetNetwork().RunFor(500ms);
      ASSERT_TRUE(outcomes.empty());
      cluster->RestartNode(node, predecessor);
    }
  }

  void ExpectAllObjects() {
    for (size_t index = 0; index < object_count_; ++index) {
      std::string value;
      ASSERT_TRUE(
          cluster
              ->RunOperation<ReadOperation>(*client, std::to_string(index), MakeGetOptions(value))
              .IsOk());
      ASSERT_TRUE(value == value_) << index;
    }
  }

 private:
  const std::string value_ = std::string(100'000, 'x');
  size_t object_count_ = 0;
};

TEST_F(LoadedExitTest, RestartOfManyNodesTakesTurnsAndCostsNoObject) {
  for (const size_t count : {kNodeCount / 2, kNodeCount}) {
    StartLoadedCluster();
    const Duration deadline = cluster->GetElapsedTime() + drain_timeout;
    StopNodes(count, 10ms);
    RunRestarts(count);
    EXPECT_LT(cluster->GetElapsedTime(), deadline);
    EXPECT_EQ(exit_codes, std::vector(count, StatusCode::kOk));
    ExpectAllObjects();
  }
}

TEST_F(LoadedExitTest, NodesThatDoNotReturnLeaveEveryObjectReadableUntilTheTimeout) {
  StartLoadedCluster();
  StopNodes(16);
  RunExits(16, /*restarts_nodes=*/false, drain_timeout);
  ExpectAllObjects();
  std::vector expected(exit_codes.size(), StatusCode::kOk);
  expected.resize(16, StatusCode::kUnavailable);
  EndDrains(16);
  EXPECT_EQ(exit_codes, expected);
  EXPECT_EQ(exit_codes.front(), StatusCode::kOk);
  EXPECT_EQ(exit_codes.back(), StatusCode::kUnavailable);
}

TEST_F(LoadedExitTest, OneNodeDrainsIntoFreeMemory) {
  StartLoadedCluster(70);
  StopNodes(1);
  ASSERT_TRUE(WaitUntil([&] { return !outcomes.empty(); }, drain_timeout));
  EXPECT_TRUE(GetNodeStatus(0).IsDrained());
}

TEST_F(LoadedExitTest, DrainsThatLackTimeEndOneAtATime) {
  StartLoadedCluster(50);
  drain_timeout = 1min;
  const Duration deadline = cluster->GetElapsedTime() + drain_timeout;
  StopNodes(5);
  RunRestarts(5);
  EXPECT_LT(cluster->GetElapsedTime(), deadline);
  EXPECT_EQ(GetNetwork().GetCounter("membership.drain_lacked_memory"), 0);
  ExpectAllObjects();
}

using FinalExitCheckTest = ScriptedTestFixture;

TEST_F(FinalExitCheckTest, FailsIfASetThatCommitsAfterTheSurveyNeedsTheNode) {
  StartCluster(/*slot_count=*/7);
  ASSERT_EQ(DeleteKey(), StatusCode::kOk);
  ExpectConvergence();
  AddRule<CommitRequest>(kHold);
  WriteOperation& write = StartWrite("v2");
  WaitUntil([&] { return held_count == 7; });

  // Each has one of the three chunks, of which a get needs two. No survey can see the record.
  std::vector<Status> outcomes;
  for (SimulatedNode* node : {members[0], members[1]}) {
    ASSERT_EQ(node->GetStore().GetChunkStore().GetChunks(0, kKey).size(), 1);
    node->node->GetMembership().StartDrain(
        [&](const Status& status) { outcomes.push_back(status); });
    node->node->GetMembership().EndDrain();
  }
  WaitUntil([&] { return outcomes.size() == 2; });
  ReleaseMessages();
  EXPECT_EQ(FinishWrite(write), StatusCode::kOk);
  for (const Status& outcome : outcomes) {
    EXPECT_THAT(outcome.GetMessage(), testing::HasSubstr("a set in progress may need this node"));
  }
}

}  // namespace
}  // namespace stripecache
