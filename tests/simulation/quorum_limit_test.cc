// Two requirements that conflict with the others: journal/bugs/get-needs-quorum.md and
// journal/bugs/failed-set-becomes-visible.md.

#include <gtest/gtest-spi.h>

#include "simulation/populated_cluster_fixture.h"

namespace stripecache {
namespace {

using QuorumLimitKnownIssueTest = PopulatedClusterFixture;

TEST_F(QuorumLimitKnownIssueTest, GetHitsWhileOnlyMembersWithoutAChunkHaveFailed) {
  StartCluster(16, 1);
  client = &cluster->AddClient(/*timeout=*/2s, {.data_chunk_count = 4});
  WriteObject(kObjectCount, "narrow");
  ExpectConvergence();
  const std::string key = fmt::format("key-{}", kObjectCount);
  int paused_count = 0;
  for (SimulatedNode& node : cluster->GetNodes()) {
    if (paused_count == 7 || !node.GetStore().GetChunkStore().GetChunks(0, key).empty()) continue;
    node.process->Pause();
    ++paused_count;
  }
  ASSERT_EQ(paused_count, 7);
  const StatusCode code =
      cluster->RunOperation<ReadOperation>(*client, key, ReadOptions()).GetCode();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(code, StatusCode::kUnavailable), "kUnavailable");
}

TEST_F(QuorumLimitKnownIssueTest, FailedSetLeavesTheOldValueOrAMiss) {
  StartCluster(7, 1);
  GetNetwork().SetMessageFilter([](const SentMessage& message) {
    return MessageFault{.is_held = message.IsRequest<CommitRequest>()};
  });
  client = &cluster->AddClient(/*timeout=*/100ms);
  const Write write{"key-0", Segments(1, AsBytes("failed"))};
  ASSERT_EQ(cluster->RunOperation<WriteOperation>(*client, write).GetCode(),
            StatusCode::kOutcomeUnknown);
  GetNetwork().SetMessageFilter(nullptr);
  GetNetwork().ReleaseHeldMessages();
  GetNetwork().RunFor(10ms);
  std::string value;
  ASSERT_TRUE(cluster->RunOperation<ReadOperation>(*client, "key-0", MakeGetOptions(value)).IsOk());
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(value, "failed"), "failed");
}

}  // namespace
}  // namespace stripecache
