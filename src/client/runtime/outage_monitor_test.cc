#include "client/client_test_fixture.h"

namespace stripecache {
namespace {

using OutageTest = ClientTest;

TEST_F(OutageTest, CallsAfterTheFirstFailQuicklyUntilTheClusterReturns) {
  const std::string value = StoreValue(kSmallSize);
  for (SimulatedNode& node : cluster_.GetNodes()) node.process->Pause();
  SimulatedClient& client_without_map = cluster_.AddClient();
  for (SimulatedClient* client : {&client_, &client_without_map}) {
    EXPECT_EQ(ReadValue(*client, value), "unavailable");
    EXPECT_GE(latency_, 10s);
    EXPECT_EQ(ReadValue(*client, value), "unavailable");
    EXPECT_LT(latency_, 100ms);
  }
  network_.RunFor(10min);
  EXPECT_EQ(SetValue("new").GetCode(), StatusCode::kRefused);
  EXPECT_LT(latency_, 100ms);

  for (SimulatedNode& node : cluster_.GetNodes()) node.process->Resume();
  EXPECT_EQ(ReadValue(client_, value), "hit");
  network_.RunFor(1s);
  network_.GetOptions().min_delay = network_.GetOptions().max_delay = 200ms;
  EXPECT_EQ(ReadValue(client_without_map, value), "hit");
}

TEST(KnownOutageTest, CallAwaitsAControllerThatAnswersLaterThanAnother) {
  SimulatedCluster cluster({.node_count = 3, .controller_count = 2});
  SimulatedNetwork& network = cluster.GetNetwork();
  SimulatedClient& client = cluster.AddClient();
  ASSERT_TRUE(cluster.RunOperation<WriteOperation>(client, Write{"key"}).IsOk());
  network.RunFor(20s);
  for (SimulatedNode& node : cluster.GetNodes()) node.process->Pause();
  ASSERT_FALSE(cluster.RunOperation<ReadOperation>(client, "key").IsOk());
  network.RunFor(20s);

  network.SetMessageFilter([leader = cluster.GetControllers().front().process->GetAddress()](
                               const SentMessage& message) {
    return MessageFault{.extra_delay = message.source == leader ? 300ms : 0ms};
  });
  ReadOperation read(client.GetContext(), "key");
  read.Start();
  network.RunFor(250ms);
  EXPECT_FALSE(read.IsDone());
  network.RunFor(250ms);
  EXPECT_TRUE(read.IsDone());
}

TEST_F(OutageTest, StalledCallsShareFewMapTransfers) {
  for (size_t position = 0; position < 8; ++position) GetMember(position).Pause();
  GetMember(8).Crash();
  int map_count = 0;
  network_.SetMessageFilter([&](const SentMessage& message) {
    if (message.IsReplyTo<GetMapRequest>() && message.destination == client_.process.GetAddress())
      ++map_count;
    return MessageFault();
  });
  std::deque<ReadOperation> reads;
  for (int count = 0; count < 50; ++count) reads.emplace_back(client_.GetContext(), kKey).Start();
  network_.RunFor(9s);
  EXPECT_GT(map_count, 0);
  EXPECT_LT(map_count, 15);
}

TEST_F(OutageTest, NewClientAsksEachSeedOnceWhileTheFirstMapIsOnItsWay) {
  const std::string value = StoreValue(kSmallSize);
  SimulatedClient& client = cluster_.AddClient();
  size_t map_count = 0;
  network_.SetMessageFilter([&](const SentMessage& message) {
    if (!message.IsReplyTo<GetMapRequest>() || message.destination != client.process.GetAddress())
      return MessageFault();
    ++map_count;
    return MessageFault{.extra_delay = 2s};
  });
  EXPECT_EQ(ReadValue(client, value), "hit");
  EXPECT_LE(map_count, client.GetContext().state.seeds.GetAddresses().size());
}

}  // namespace
}  // namespace stripecache
