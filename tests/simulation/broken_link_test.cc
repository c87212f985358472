// Maintenance while two nodes cannot reach each other, and every other link works.

#include <set>

#include "node/maintenance/chunk_restore.h"
#include "protocol/maintenance_messages.h"
#include "simulation/populated_cluster_fixture.h"

namespace stripecache {
namespace {

class BrokenLinkTest : public PopulatedClusterFixture {
 protected:
  // One group, and one node without a slot.
  void SetUp() override {
    StartCluster(17, 1);
    ExpectConvergence();
    for (const Member& member : GetCoordinatorOrder(cluster->GetLatestConfiguration(0))) {
      members.push_back(cluster->FindNode(member.incarnation));
    }
    spare = &*std::ranges::find_if(cluster->GetNodes(), [](const SimulatedNode& node) {
      return !node.GetGroups().IsVoter(0);
    });
  }

  void BreakLink(const SimulatedNode* left, const SimulatedNode* right) {
    GetNetwork().BlockLink(left->member.address, right->member.address);
    GetNetwork().BlockLink(right->member.address, left->member.address);
  }
  void ExpectDrain(const SimulatedNode* node) {
    CallController(DrainRequest{{node->id}});
    EXPECT_TRUE(WaitUntil([&] { return node->GetGroups().GetHeldGroups().empty(); }, 2min));
    ExpectConvergence();
    EXPECT_EQ(CountUnreadableObjects(), 0);
  }
  size_t CountDistinctChunks() {
    std::set<std::pair<std::string, int>> chunks;
    for (const SimulatedNode& node : cluster->GetNodes()) {
      if (!node.node) continue;
      for (const ChunkInfo& chunk : node.ReadGroup(0).chunks)
        chunks.emplace(chunk.key, chunk.id.index);
    }
    return chunks.size();
  }

  std::vector<SimulatedNode*> members;  // In the order in which they become the coordinator.
  SimulatedNode* spare = nullptr;
};

TEST_F(BrokenLinkTest, LinkOfTheCoordinatorBlocksNoDrain) {
  BreakLink(members[0], members[1]);
  ExpectDrain(members[8]);
}

TEST_F(BrokenLinkTest, LinksOfSeveralCandidatesBlockNoCheckpoint) {
  BreakLink(members[0], members[9]);
  BreakLink(members[1], members[10]);
  BreakLink(members[2], members[3]);
  WriteObject(0, "");
  EXPECT_EQ(WaitForConvergence(*cluster, 2min).GetMessage(), "");
}

TEST_F(BrokenLinkTest, LinkOfTheCoordinatorCausesNoDecoding) {
  BreakLink(members[0], members[5]);
  GetNetwork().RunFor(5min);
  const uint64_t decoded_count = GetNetwork().GetCounter("repair.decoded_chunk");
  GetNetwork().RunFor(5min);
  EXPECT_EQ(GetNetwork().GetCounter("repair.decoded_chunk"), decoded_count);
  EXPECT_EQ(WaitForConvergence(*cluster, 1s).GetMessage(), "");

  GetNetwork().HealAllLinks();
  GetNetwork().RunFor(1min);
  std::set<Address> coordinators;
  GetNetwork().SetMessageFilter([&](const SentMessage& message) {
    if (message.IsRequest<ProbeRequest>()) coordinators.insert(message.source);
    return MessageFault();
  });
  GetNetwork().RunFor(1min);
  GetNetwork().SetMessageFilter(nullptr);
  EXPECT_EQ(coordinators, std::set{members[0]->member.address});
}

TEST_F(BrokenLinkTest, MemberThatNobodyReachesCausesNoTakeover) {
  GetController().Crash();
  members[5]->process->Pause();
  const uint64_t takeover_count = GetNetwork().GetCounter("repair.takeover");
  GetNetwork().RunFor(5min);
  EXPECT_EQ(GetNetwork().GetCounter("repair.takeover"), takeover_count);
}

TEST_F(BrokenLinkTest, LinkBetweenASourceAndItsReplacementBlocksNoDrain) {
  BreakLink(members[8], spare);
  ExpectDrain(members[8]);
}

TEST_F(BrokenLinkTest, LinkToAHolderBlocksNoDecoding) {
  BreakLink(members[8], spare);
  // As with long tasks, a round comes only when the replacement no longer avoids the holder.
  TimePoint next_round_time;
  GetNetwork().SetMessageFilter([&](const SentMessage& message) {
    if (!message.IsRequest<RepairNotice>() || message.destination != spare->member.address)
      return MessageFault();
    const bool is_early = GetNetwork().GetTime() < next_round_time;
    if (!is_early) next_round_time = GetNetwork().GetTime() + 10s;
    return MessageFault{.is_dropped = is_early};
  });
  members[12]->Crash();
  GetNetwork().RunFor(5s);
  EXPECT_EQ(WaitForConvergence(*cluster, 2min).GetMessage(), "");
  GetNetwork().SetMessageFilter(nullptr);
}

TEST_F(BrokenLinkTest, OtherMembersDecodeForAReplacementThatReachesTooFewHolders) {
  for (size_t index = 6; index < 10; ++index) BreakLink(members[index], spare);
  members[12]->Crash();
  GetNetwork().RunFor(3min);
  EXPECT_EQ(CountDistinctChunks(), kObjectCount * 13);
}

// Only the coordinator reaches both halves, and it already has a chunk of most stripes.
TEST_F(BrokenLinkTest, RepairCompletesIfNoSpareReachesEnoughHolders) {
  members.push_back(spare);
  for (size_t left = 1; left < 9; ++left) {
    for (size_t right = 9; right < members.size(); ++right)
      BreakLink(members[left], members[right]);
  }
  members[12]->Crash();
  GetNetwork().RunFor(5min);
  EXPECT_EQ(CountUnreadableObjects(), 0);
  EXPECT_EQ(CountDistinctChunks(), kObjectCount * 13);
  GetNetwork().HealAllLinks();
  ExpectConvergence();
}

TEST_F(BrokenLinkTest, RelaysCarryChunksOfSeveralWindows) {
  const std::string value(25 * ChunkRestore::kWindowBytes, 'x');
  ASSERT_TRUE(
      cluster->RunOperation<WriteOperation>(*client, Write{"large", Segments{AsBytes(value)}})
          .IsOk());
  const MemberList holders =
      GetPermutedMembers("large", cluster->GetLatestConfiguration(0).current);
  GetNetwork().SetMessageFilter([relay = holders[1].address](const SentMessage& message) {
    return MessageFault{.is_dropped =
                            message.IsRequest<ReadChunkRequest>() && message.source != relay};
  });
  cluster->FindNode(holders[0].incarnation)->Crash();
  EXPECT_TRUE(WaitUntil([&] { return CountDistinctChunks() == (kObjectCount + 1) * 13; }, 10min));
  GetNetwork().SetMessageFilter(nullptr);
  ExpectConvergence();
}

TEST_F(BrokenLinkTest, StatusSurveyUsesTheRelaysOfTheCoordinator) {
  BreakLink(members[0], members[5]);
  GetNetwork().RunFor(1min);
  // An unreachable node makes the coordinator survey again.
  std::vector<IncarnationId> reachable;
  for (const SimulatedNode* member : std::span(members).first(15))
    reachable.push_back(member->member.incarnation);
  const auto [address, request] =
      PlanRedundancyRequests({.groups = {cluster->GetLatestConfiguration(0)}}, reachable).at(0);
  const RedundancySummary summary = client->process.CallAndWait(address, request).reply;
  EXPECT_EQ(summary.min_redundancy, 2);
  EXPECT_EQ(summary.degraded_object_count, members[15]->ReadGroup(0).chunks.size());
}

TEST_F(BrokenLinkTest, SaturatedLinkOfAReplacementOnlyDelaysRepair) {
  const std::string value(10 * ChunkRestore::kWindowBytes, 'x');
  ASSERT_TRUE(
      cluster->RunOperation<WriteOperation>(*client, Write{"large", Segments{AsBytes(value)}})
          .IsOk());
  // One window of the ten holders takes 2.5 s.
  spare->process->SetLink({.bytes_per_second = value.size() * 2 / 5, .window_bytes = 16 * kKiB});
  const MemberList holders =
      GetPermutedMembers("large", cluster->GetLatestConfiguration(0).current);
  cluster->FindNode(holders.front().incarnation)->Crash();
  GetNetwork().RunFor(5s);
  ExpectConvergence();
}

}  // namespace
}  // namespace stripecache
