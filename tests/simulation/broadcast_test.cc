// Many hosts get one object at once. Sizes and rates are 1/32 of the real ones.
#include "simulation/broadcast.h"

#include <gtest/gtest.h>

#include <numeric>

namespace stripecache {
namespace {

constexpr int kHostCount = 40;

class BroadcastTest : public testing::Test {
 protected:
  static void SetUpTestSuite() { spdlog::set_level(spdlog::level::off); }

  // A chunk has 4 blocks, of which a node can replicate 2.
  Broadcast broadcast{{.node_count = 56,
                       .host_count = kHostCount,
                       .size_bytes = 2 * kMiB + 1,
                       .scale_divisor = 32,
                       .host_bytes_per_second = 40'000'000,
                       .node_bytes_per_second = 40'000'000,
                       .replica_limit_bytes = 128 * kKiB}};
  SimulatedNetwork& network = broadcast.GetCluster().GetNetwork();
};

// The holders alone would need 4 times as long as for one get.
TEST_F(BroadcastTest, SpreadsOverReplicasThatHaveMemoryOnlyForSlices) {
  const Duration lone_latency = broadcast.RunGets(1, 0s).latencies.back();
  EXPECT_EQ(network.GetCounter("hot.redirect"), 0);
  const BroadcastResult result = broadcast.RunGets(kHostCount, 2ms);
  EXPECT_EQ(result.correct_count, kHostCount);
  EXPECT_LT(result.latencies.back(), lone_latency * 5 / 2);
  const auto& sent = result.node_sent_bytes;
  EXPECT_LT(std::accumulate(sent.begin(), sent.begin() + 13, 0.0),
            0.4 * std::accumulate(sent.begin(), sent.end(), 0.0));
  EXPECT_EQ(network.GetCounter("hot.fill_failed"), 0);

  network.RunFor(5s);
  EXPECT_EQ(network.GetCounter("hot.dropped"), network.GetCounter("hot.fill"));
  const uint64_t redirect_count = network.GetCounter("hot.redirect");
  EXPECT_EQ(broadcast.RunGets(6, 0s).correct_count, 6);
  EXPECT_EQ(network.GetCounter("hot.redirect"), redirect_count);
}

TEST_F(BroadcastTest, SurvivesPausedAndDeadReplicasAndHolders) {
  const std::vector<SimulatedNode*> others = broadcast.ListOtherNodes();
  others[0]->process->Pause();
  others[1]->Crash();
  const Handle timer = network.AddProcess().StartTimer(15ms, [&] {
    others[2]->process->Pause();
    for (int i = 0; i < 3; ++i) broadcast.GetHolder(i).process->Pause();
  });
  EXPECT_EQ(broadcast.RunGets(kHostCount, 2ms).correct_count, kHostCount);
}

TEST_F(BroadcastTest, DoesNotWaitForTheFillsOfAPausedHolder) {
  const Handle timer =
      network.AddProcess().StartTimer(15ms, [&] { broadcast.GetHolder(0).process->Pause(); });
  const BroadcastResult result = broadcast.RunGets(kHostCount, 2ms);
  EXPECT_EQ(result.correct_count, kHostCount);
  EXPECT_LT(result.latencies.back(), HotReplicaOptions().fill_timeout / 2);
}

TEST_F(BroadcastTest, SpreadsTheParityChunkThatReplacesAPausedHolder) {
  broadcast.GetHolder(0).process->Pause();
  const BroadcastResult result = broadcast.RunGets(kHostCount, 2ms);
  EXPECT_EQ(result.correct_count, kHostCount);
  const uint64_t chunk_bytes = 2 * kMiB / 10;
  EXPECT_LT(result.node_sent_bytes[0], chunk_bytes * kHostCount * 2 / 3);
}

TEST_F(BroadcastTest, ReturnsOneCurrentVersionDespiteOverwritesAndCorruptSlices) {
  network.SetMessageFilter([&](const SentMessage& message) {
    MessageFault fault;
    const bool has_blocks = message.request_type == ReadReplicaRequest::kType ||
                            message.request_type == ReadChunkRequest::kType;
    if (message.is_reply && has_blocks && network.DrawBoolean(0.01)) fault.corrupt_offset = 7;
    return fault;
  });
  for (int round = 0; round < 3; ++round) {
    const Handle timer = network.AddProcess().StartTimer(10ms, [&] { broadcast.StartOverwrite(); });
    EXPECT_EQ(broadcast.RunGets(kHostCount, 100ms).correct_count, kHostCount);
  }
  EXPECT_GT(network.GetCounter("get.replica_read"), 1000);
  EXPECT_GT(network.GetCounter("get.corrupt_chunk"), 0);
  EXPECT_GT(network.GetCounter("hot.fill_failed"), 0);
}

}  // namespace
}  // namespace stripecache
