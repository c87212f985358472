// Nodes that reload, or that restart after a crash with the memory of their predecessors.

#include "client/lease/lease_operations.h"
#include "node/membership/membership_service.h"
#include "protocol/membership_messages.h"
#include "simulation/populated_cluster_fixture.h"
#include "simulation/simulated_predecessor.h"

namespace stripecache {
namespace {

class ReloadTest : public PopulatedClusterFixture {
 protected:
  void ReloadNode(size_t index) {
    cluster->RestartNode(GetNode(index), GetNode(index).StopWithMemory(/*is_reload=*/true));
  }
  void ReloadAllNodes() {
    for (size_t index = 0; index < cluster->GetNodes().size(); ++index) ReloadNode(index);
  }

  // Crashes the first nodes, runs `during_outage`, and restarts them with their memory.
  void CrashAndRestart(size_t node_count, absl::FunctionRef<void()> during_outage) {
    std::vector<Predecessor> predecessors;
    while (predecessors.size() < node_count) {
      predecessors.push_back(GetNode(predecessors.size()).StopWithMemory(/*is_reload=*/false));
    }
    during_outage();
    for (size_t index = 0; index < node_count; ++index) {
      cluster->RestartNode(GetNode(index), predecessors[index]);
    }
    GetNetwork().RunFor(5s);
    ExpectConvergence();
  }

  // Gives each of 7 nodes several regions of small chunks and of large ones.
  void WriteLargerObjects(char fill) {
    for (size_t index = 0; index < kObjectCount; ++index) {
      WriteObject(index, std::string(index % 4 == 0 ? 600'000 : 100'000, fill));
    }
  }

  MemoryUsage GetMemoryUsage(size_t index) {
    return GetNode(index).GetStore().GetMemory().GetPool()->GetUsage();
  }
  uint64_t GetRepairedBytes() { return GetNetwork().GetCounter("repair.read_bytes"); }
};

TEST_F(ReloadTest, ReloadOfAllNodesChangesNoGroupAndMovesNoChunk) {
  StartCluster(20);
  ExpectConvergence();
  WriteObject(0, "");
  const GroupConfiguration configuration = cluster->GetLatestConfiguration(0);
  const NodeStatistics before = GetNode(0).node->GetStatistics();
  const uint64_t repaired_bytes = GetRepairedBytes();
  ReloadAllNodes();
  const NodeStatistics after = GetNode(0).node->GetStatistics();
  EXPECT_EQ(after.incarnation, before.incarnation);
  EXPECT_EQ(after.record_count, before.record_count);
  EXPECT_EQ(after.used_bytes, before.used_bytes);
  EXPECT_EQ(CountUnreadableObjects(), 0);
  GetNetwork().RunFor(1min);
  ExpectConvergence();
  EXPECT_EQ(cluster->GetLatestConfiguration(0), configuration);
  EXPECT_EQ(GetRepairedBytes(), repaired_bytes);
}

TEST_F(ReloadTest, ReloadKeepsThePendingChunksAndTheLeaseOfAWrite) {
  StartCluster(7, 1);
  const Result<LeaseGrant> grant = cluster->RunOperation<AcquireLeaseOperation>(*client, "leased");
  ASSERT_TRUE(grant.IsOk());
  GetController().Crash();
  ReloadAllNodes();
  GetNetwork().SetMessageFilter([](const SentMessage& message) {
    return MessageFault{.is_held = message.IsRequest<CommitRequest>()};
  });
  WriteOperation write(client->GetContext(),
                       {"leased", Segments{AsBytes("result")}, {}, grant->lease_id});
  write.Start();
  GetNetwork().RunFor(50ms);
  ASSERT_NE(write.GetCommittedRecord(), nullptr);
  ReloadAllNodes();
  GetNetwork().SetMessageFilter(nullptr);
  GetNetwork().ReleaseHeldMessages();
  ASSERT_TRUE(GetNetwork().RunUntil([&] { return write.IsDone(); }));
  EXPECT_EQ(write.TakeOutcome().GetCode(), StatusCode::kOk);
  std::string value;
  EXPECT_TRUE(
      cluster->RunOperation<ReadOperation>(*client, "leased", MakeGetOptions(value)).IsOk());
  EXPECT_EQ(value, "result");
}

TEST_F(ReloadTest, NewMemberRepeatsItsStateTransferAfterAReload) {
  StartCluster(7, 1);
  GetNetwork().SetMessageFilter([](const SentMessage& message) {
    return MessageFault{.is_dropped = message.IsRequest<ReadStateRequest>()};
  });
  const SimulatedNode& node = cluster->AddNode();
  ASSERT_TRUE(WaitUntil([&] { return node.GetGroups().GetRole(0) == GroupRole::kJoining; }, 1min));
  GetController().Crash();
  ReloadAllNodes();
  EXPECT_EQ(node.GetGroups().GetRole(0), GroupRole::kJoining);
  GetNetwork().SetMessageFilter(nullptr);
  EXPECT_TRUE(WaitUntil([&] { return node.GetGroups().IsVoter(0); }, 10s));
  EXPECT_EQ(node.GetStore().GetSummary(0).objects.object_count, kObjectCount);
}

TEST_F(ReloadTest, PromptRestartReusesEveryChunkInItsSlot) {
  StartCluster(30, 16);
  ExpectConvergence();
  const uint64_t chunk_bytes = GetNode(0).node->GetStatistics().chunk_bytes;
  const uint64_t repaired_bytes = GetRepairedBytes();
  CrashAndRestart(1, [] {});
  EXPECT_EQ(GetNetwork().GetCounter("handover.reused_bytes"), chunk_bytes);
  EXPECT_EQ(GetRepairedBytes(), repaired_bytes);
}

TEST_F(ReloadTest, CrashOfMoreThanMNodesLosesNothingAndRevivesNoOldValue) {
  for (const uint32_t node_count : {16, 24}) {
    for (const Duration outage : {0s, 5s, 50s}) {
      SCOPED_TRACE(fmt::format("{} nodes, {} s", node_count, ToSeconds(outage)));
      StartCluster(node_count);
      CrashAndRestart(6, [&] {
        WriteObject(0, "second");
        WriteObject(1, "");
        GetNetwork().RunFor(outage);
      });
      EXPECT_EQ(CountUnreadableObjects(), 0);
    }
  }
}

TEST_F(ReloadTest, CrashOfNineNodesAndTheControllerLosesNothing) {
  StartCluster(16);
  CrashAndRestart(9, [&] { cluster->RestartController(GetController()); });
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_F(ReloadTest, StoppingNodeHandsOverInheritedChunksThatNoGroupNamesYet) {
  StartCluster(20);
  size_t exit_count = 0;
  for (size_t index = 0; index < 6; ++index) {
    SimulatedNode& node = GetNode(index);
    cluster->RestartNode(node, node.StopWithMemory(/*is_reload=*/false));
    node.node->GetMembership().StartDrain(
        [&node, &exit_count](const Status& status) {
          exit_count += status.IsOk();
          node.process->Pause();
        },
        5min);
  }
  ASSERT_TRUE(WaitUntil([&] { return exit_count == 6; }, 5min));
  for (size_t index = 0; index < 6; ++index) GetNode(index).Crash();
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_F(ReloadTest, SmallestClusterGivesSlotsToAStoppingNodeWithInheritedChunks) {
  StartCluster(7);
  SimulatedNode& node = GetNode(0);
  cluster->RestartNode(node, node.StopWithMemory(/*is_reload=*/false));
  bool has_exited = false;
  node.node->GetMembership().StartDrain([&](const Status& status) { has_exited = status.IsOk(); });
  EXPECT_TRUE(WaitUntil([&] { return has_exited; }, 1min));
}

TEST_F(ReloadTest, ControllerWithAnEmptyStoreRecoversTheMapFromReloadedNodes) {
  StartCluster(7);
  GetController().Crash();
  ReloadAllNodes();
  cluster->GetStoredState().clear();
  cluster->RestartController(GetController());
  ExpectConvergence();
}

TEST_F(ReloadTest, ChunksThatTheClusterNoLongerNeedsAreFreed) {
  StartCluster(30, 16);
  CrashAndRestart(1, [&] { GetNetwork().RunFor(50s); });
  EXPECT_GT(GetNetwork().GetCounter("handover.group_dropped"), 0);
  for (size_t index = 0; index < kObjectCount; ++index) WriteObject(index, "");
  ExpectConvergence();
  EXPECT_EQ(GetNode(0).node->GetStatistics().used_bytes, 0);
}

TEST_F(ReloadTest, ReloadMovesNoRegionBeforeItServesAndLaterFreesItsRowCopies) {
  StartCluster(7);
  WriteLargerObjects('a');
  GetNetwork().RunFor(1min);
  const MemoryUsage before = GetMemoryUsage(0);
  ReloadAllNodes();
  EXPECT_GE(GetMemoryUsage(0).absent_bytes, before.allocated_bytes);
  const uint64_t region_bytes = GetMemoryUsage(0).absent_bytes;
  EXPECT_LE(GetMemoryUsage(0).committed_bytes, region_bytes + 2 * before.row_bytes);
  GetNetwork().RunFor(5s);
  EXPECT_EQ(GetMemoryUsage(0).absent_bytes, 0);
  EXPECT_LE(GetMemoryUsage(0).committed_bytes, region_bytes);
  EXPECT_EQ(CountUnreadableObjects(), 0);
}

TEST_F(ReloadTest, StopsWhileMemoryIsMovingKeepEveryRecordAndChunk) {
  StartCluster(7);
  WriteLargerObjects('a');
  const IncarnationId incarnation = GetNode(0).member.incarnation;
  const uint64_t repaired_bytes = GetRepairedBytes();
  size_t unfinished_count = 0;
  for (size_t round = 0; round < 30; ++round) {
    ReloadAllNodes();
    if (round % 3 == 0) WriteObject(round, std::string(round % 2 * 50'000, 'b'));
    GetNetwork().RunFor(round % 4 * 1ms);
    unfinished_count += !GetNode(0).node->HasAllMemory();
  }
  EXPECT_GE(unfinished_count, 10);
  EXPECT_EQ(CountUnreadableObjects(), 0);
  ExpectConvergence();
  EXPECT_EQ(GetNode(0).member.incarnation, incarnation);
  EXPECT_EQ(GetRepairedBytes(), repaired_bytes);
}

TEST_F(ReloadTest, CrashesWhileMemoryIsMovingKeepEveryChunk) {
  StartCluster(7);
  WriteLargerObjects('a');
  ExpectConvergence();
  SimulatedNode& node = GetNode(0);
  const uint64_t chunk_bytes = node.node->GetStatistics().chunk_bytes;
  const uint64_t repaired_bytes = GetRepairedBytes();
  ReloadNode(0);
  for (int round = 0; round < 20; ++round) {
    GetNetwork().RunFor(round % 4 * 1ms);
    ASSERT_FALSE(node.node->HasAllMemory());
    cluster->RestartNode(node, node.StopWithMemory(/*is_reload=*/false));
    ASSERT_EQ(node.node->GetStatistics().chunk_bytes, chunk_bytes);
  }
  GetNetwork().RunFor(5s);
  ExpectConvergence();
  EXPECT_EQ(GetRepairedBytes(), repaired_bytes);
  EXPECT_TRUE(std::ranges::all_of(node.keepers, &std::weak_ptr<SimulatedKeeper>::expired));
}

TEST_F(ReloadTest, ChunksOfAFailedKeeperAreNotCountedAndAreRebuilt) {
  for (const bool has_crash : {false, true}) {
    SCOPED_TRACE(has_crash);
    StartCluster(7);
    WriteLargerObjects('a');
    ExpectConvergence();
    SimulatedNode& node = GetNode(0);
    ReloadNode(0);
    node.keepers[0].lock()->node.reset();
    if (has_crash) {
      cluster->RestartNode(node, node.StopWithMemory(/*is_reload=*/false));
    } else {
      GetNetwork().RunFor(3ms);
      EXPECT_EQ(node.node->GetStatistics().record_count, kObjectCount);
    }
    EXPECT_EQ(node.node->GetStatistics().chunk_count, 0);
    GetNetwork().RunFor(5s);
    ExpectConvergence();
    EXPECT_EQ(node.node->GetStatistics().chunk_count, kObjectCount);
    EXPECT_EQ(CountUnreadableObjects(), 0);
  }
}

class CorruptingMemory final : public PreviousMemory {
 public:
  CorruptingMemory(SimulatedNetwork& network, std::shared_ptr<PreviousMemory> memory)
      : network_(network), memory_(std::move(memory)) {}

  bool ReadBytes(std::span<const AddressRange> ranges, MutableByteSpan destination) override {
    if (!memory_->ReadBytes(ranges, destination)) return false;
    for (size_t count = 0; count < destination.size() / 500; ++count) {
      destination[network_.DrawInteger(0, destination.size() - 1)] ^=
          static_cast<std::byte>(1 << network_.DrawInteger(0, 7));
    }
    return true;
  }
  void FreeRegion(AddressRange region) override { memory_->FreeRegion(region); }
  bool HasFailed() const override { return false; }

 private:
  SimulatedNetwork& network_;
  const std::shared_ptr<PreviousMemory> memory_;
};

TEST_F(ReloadTest, CorruptMemoryAndInventoryOfACrashedNodeGiveNoWrongAnswer) {
  // The simulated memory cannot reject a wrong address, so the layout before this offset is intact.
  constexpr size_t kLayoutEnd = 60;
  StartCluster(16);
  for (int round = 0; round < 20; ++round) {
    SimulatedNode& node = GetNode(round % 16);
    Predecessor predecessor = node.StopWithMemory(/*is_reload=*/false);
    std::shared_ptr<PreviousMemory>& memory = predecessor.sources[0].memory;
    memory = std::make_shared<CorruptingMemory>(GetNetwork(), memory);
    predecessor.inventory[GetNetwork().DrawInteger(kLayoutEnd, predecessor.inventory.size() - 1)]++;
    cluster->RestartNode(node, predecessor);
    EXPECT_EQ(node.node->GetStatistics().record_count, 0);
    GetNetwork().RunFor(2s);
    EXPECT_EQ(CountUnreadableObjects(), 0);
    // A chunk whose version has become higher is never fenced, so the cluster cannot converge.
    GetNetwork().RunFor(1min);
  }
  for (size_t index = 0; index < 3; ++index) GetNode(index).Crash();
  EXPECT_EQ(CountUnreadableObjects(), 0);
  EXPECT_GT(GetNetwork().GetCounter("scrub.corrupt_chunk"), 0);
}

}  // namespace
}  // namespace stripecache
