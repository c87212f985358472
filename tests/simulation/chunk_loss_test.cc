// Chunks that a node loses while it stays a reachable member.

#include "protocol/chunk_loss_messages.h"
#include "protocol/maintenance_messages.h"
#include "simulation/populated_cluster_fixture.h"
#include "simulation/simulated_predecessor.h"

namespace stripecache {
namespace {

class ChunkLossTest : public PopulatedClusterFixture {
 protected:
  // Leaves one group whose coordinator has a healthy survey, and returns another member.
  SimulatedNode& StartSurveyedCluster() {
    StartCluster(7, 1);
    for (size_t index = 0; index < kObjectCount; ++index)
      WriteObject(index, std::string(600'000, 'a'));
    ExpectConvergence();
    GetNetwork().RunFor(1min);
    EXPECT_EQ(CountDegradedObjects(), 0);
    return *cluster->FindNode(
        GetCoordinatorOrder(cluster->GetLatestConfiguration(0))[1].incarnation);
  }
  uint64_t CountDegradedObjects() {
    const GroupConfiguration configuration = cluster->GetLatestConfiguration(0);
    const auto response =
        client->process.CallAndWait(GetCoordinatorOrder(configuration)[0].address,
                                    GetRedundancyRequest{{{0, configuration.epoch}}});
    EXPECT_EQ(response.status.GetMessage(), "");
    return response.reply.degraded_object_count;
  }
  void KillKeeperDuringReload(SimulatedNode& node) {
    cluster->RestartNode(node, node.StopWithMemory(/*is_reload=*/true));
    node.keepers[0].lock()->node.reset();
  }
  void DropRepairs() {
    GetNetwork().SetMessageFilter([this](const SentMessage& message) {
      return MessageFault{.is_dropped =
                              message.IsRequest<RepairNotice>() ||
                              (drops_reports && message.IsRequest<ReportChunkLossRequest>())};
    });
  }

  bool drops_reports = false;
};

TEST_F(ChunkLossTest, RedundancyCountsTheChunksOfAFailedKeeperAtOnce) {
  SimulatedNode& node = StartSurveyedCluster();
  DropRepairs();
  KillKeeperDuringReload(node);
  for (int count = 0; count < 100; ++count) {
    GetNetwork().RunFor(50ms);
    ASSERT_EQ(CountDegradedObjects(), kObjectCount) << count;
  }
  GetNetwork().SetMessageFilter(nullptr);
  ExpectConvergence();
  EXPECT_EQ(CountDegradedObjects(), 0);
}

TEST_F(ChunkLossTest, RedundancyCountsACorruptChunkOnceItIsFreed) {
  SimulatedNode& node = StartSurveyedCluster();
  DropRepairs();
  const ChunkInfo chunk = node.ReadGroup(0).chunks[0];
  node.GetStore().GetChunkStore().PinChunk(0, chunk.key, chunk.id)->segments[0][0] ^= std::byte{1};
  client->process.CallAndWait(node.member.address, CorruptChunkNotice{0, chunk.key, chunk.id});
  GetNetwork().RunFor(50ms);
  EXPECT_EQ(CountDegradedObjects(), 1);
}

TEST_F(ChunkLossTest, UnansweredReportIsRepeated) {
  SimulatedNode& node = StartSurveyedCluster();
  drops_reports = true;
  DropRepairs();
  KillKeeperDuringReload(node);
  GetNetwork().RunFor(50ms);
  drops_reports = false;
  GetNetwork().RunFor(1s);
  EXPECT_EQ(CountDegradedObjects(), kObjectCount);
}

}  // namespace
}  // namespace stripecache
