#include "client/read/read_operation.h"

#include "client/client_test_fixture.h"

namespace stripecache {
namespace {

class ReadOperationTest : public ClientTest {
 protected:
  void SetReplyFault(size_t position, const MessageFault& fault) {
    network_.SetMessageFilter(
        [address = GetMember(position).GetAddress(), fault](const SentMessage& message) {
          return message.source == address && message.payload_size > 0 ? fault : MessageFault();
        });
  }

  // Changes every node's map as the controller does when heartbeats stop.
  void MarkUnreachable(std::initializer_list<size_t> positions) {
    for (const size_t position : positions) {
      for (const SimulatedNode& node : cluster_.GetNodes()) {
        for (NodeInfo info : std::vector(node.GetGroups().GetNodes())) {
          if (info.member.address != GetMember(position).GetAddress()) continue;
          info.state = NodeState::kUnreachable;
          node.GetGroups().UpdateNode(info);
        }
      }
    }
  }
};

TEST_F(ReadOperationTest, HealthyGetTakesOneRoundTrip) {
  for (const uint64_t size_bytes : {uint64_t{0}, uint64_t{1}, kSmallSize, kLargeSize}) {
    EXPECT_EQ(ReadValue(client_, StoreValue(size_bytes)), "hit") << size_bytes;
    EXPECT_LT(latency_, 1500us);
  }
  EXPECT_EQ(network_.GetCounter("get.hedge"), 0);
}

TEST_F(ReadOperationTest, TwoUnsuspectedPausedHoldersDoNotDelayASmallGet) {
  const std::string value = StoreValue(kSmallSize);
  GetMember(0).Pause();
  GetMember(7).Pause();
  EXPECT_EQ(ReadValue(client_, value), "hit");
  EXPECT_LT(latency_, 1500us);
}

TEST_F(ReadOperationTest, HedgesAroundPausedHoldersOnceAndThenAvoidsThem) {
  const std::string value = StoreValue(kLargeSize);
  SimulatedClient& client = AddWarmClient();
  for (const size_t position : {0, 4, 9}) GetMember(position).Pause();
  EXPECT_EQ(ReadValue(client, value), "hit");
  EXPECT_LT(latency_, 4ms);
  EXPECT_EQ(ReadValue(client, value), "hit");
  EXPECT_LT(latency_, 1500us);
}

TEST_F(ReadOperationTest, AsksForASpareChunkAsSoonAsEveryRemainingHolderIsNeeded) {
  for (const size_t position : {3, 8}) network_.IsolateAddress(GetMember(position).GetAddress());
  const std::string value = StoreValue(kSmallSize);
  for (const size_t position : {3, 8}) network_.HealAddress(GetMember(position).GetAddress());
  SimulatedClient& client = AddWarmClient();
  GetMember(0).Pause();
  const uint64_t block_request_count = network_.GetCounter("get.block_request");
  EXPECT_EQ(ReadValue(client, value), "hit");
  EXPECT_LT(latency_, 2200us);
  EXPECT_EQ(network_.GetCounter("get.block_request"), block_request_count);
}

TEST_F(ReadOperationTest, AsksNoSuspectedMemberForASpareChunk) {
  const std::string value = StoreValue(kSmallSize);
  SimulatedClient& client = AddWarmClient();
  for (const size_t position : {0, 4, 9}) GetMember(position).Pause();
  EXPECT_EQ(ReadValue(client, value), "hit");
  const uint64_t request_count = network_.GetCounter("get.spare_request");
  EXPECT_EQ(ReadValue(client, value), "hit");
  EXPECT_EQ(network_.GetCounter("get.spare_request"), request_count + 1);
}

TEST_F(ReadOperationTest, AsksEveryHolderAtOnceWhileTheGroupHasAChunkSource) {
  const std::string value = StoreValue(kSmallSize);
  cluster_.AddNode();
  cluster_.RestartController(cluster_.GetControllers().front());
  GetMember(15).Pause();
  ASSERT_TRUE(network_.RunUntil([&] {
    const GroupConfiguration configuration = cluster_.GetLatestConfiguration(0);
    return !configuration.next && !configuration.chunk_sources.empty();
  }));
  network_.RunFor(2ms);
  cluster_.GetControllers().front().Crash();
  SimulatedClient& client = AddWarmClient();
  for (const size_t position : {0, 4, 9}) GetMember(position).Pause();
  EXPECT_EQ(ReadValue(client, value), "hit");
  EXPECT_LT(latency_, 1500us);
}

TEST_F(ReadOperationTest, WaitsForTheLastOfKHoldersDoNotRaiseTheReplyTimeout) {
  const std::string value = StoreValue(kSmallSize);
  SimulatedClient& client = AddWarmClient();
  for (const size_t position : {10, 11, 12}) GetMember(position).Crash();
  for (size_t position = 0; position < 10; ++position) {
    SimulatedProcess& holder = GetMember(position);
    holder.Pause();
    const Handle timer = client.process.StartTimer(300ms, [&] { holder.Resume(); });
    EXPECT_EQ(ReadValue(client, value), "hit");
    EXPECT_GE(latency_, 300ms);
  }
  EXPECT_LT(client.state.hedge_policy.GetReplyTimeout(), 15ms);
}

TEST_F(ReadOperationTest, StopsDecodingAfterAHolderResumes) {
  const std::string value = StoreValue(kLargeSize);
  GetMember(2).Pause();
  EXPECT_EQ(ReadValue(client_, value), "hit");
  GetMember(2).Resume();
  network_.RunFor(10ms);
  EXPECT_EQ(ReadValue(client_, value), "hit");
  EXPECT_EQ(network_.GetCounter("get.decode"), 1);
}

TEST_F(ReadOperationTest, ReplacesOnlyTheRestOfAStalledChunk) {
  const std::string value = StoreValue(kLargeSize);
  SetReplyFault(3, {.stall_offset = 5 * kBlockBytes + 100});
  EXPECT_EQ(ReadValue(AddWarmClient(), value), "hit");
  EXPECT_LT(latency_, 6ms);
  EXPECT_EQ(network_.GetCounter("get.block_request"), 1);
}

TEST_F(ReadOperationTest, HitsWhenThreeChunksStallAtAnyOffsets) {
  const std::string value = StoreValue(kLargeSize);
  for (int trial = 0; trial < 20; ++trial) {
    std::map<Address, MessageFault> faults;
    while (faults.size() < 3) {
      faults[GetMember(network_.DrawInteger(0, 12)).GetAddress()] = {
          .stall_offset = network_.DrawInteger(0, 8 * kBlockBytes),
          .piece_interval = network_.DrawDuration(0s, 2ms)};
    }
    network_.SetMessageFilter(
        [faults](const SentMessage& message) mutable { return faults[message.source]; });
    EXPECT_EQ(ReadValue(AddWarmClient(), value), "hit");
    EXPECT_LT(latency_, 50ms) << "trial " << trial;
  }
}

TEST_F(ReadOperationTest, ReplacesATricklingChunk) {
  const std::string value = StoreValue(kLargeSize);
  SetReplyFault(3, {.max_piece_bytes = 16 * kKiB, .piece_interval = 1ms});
  EXPECT_EQ(ReadValue(AddWarmClient(), value), "hit");
  EXPECT_LT(latency_, 8ms);
}

TEST_F(ReadOperationTest, SlowLinkThatKeepsDeliveringDoesNotTimeOut) {
  const std::string value = StoreValue(kLargeSize);
  network_.GetOptions().max_piece_bytes = 8 * kKiB;
  network_.GetOptions().piece_interval = 120ms;
  EXPECT_EQ(ReadValue(client_, value), "hit");
  EXPECT_GT(latency_, client_.state.timeout);
}

TEST_F(ReadOperationTest, ReplacesACorruptChunk) {
  const std::string value = StoreValue(kLargeSize);
  SetReplyFault(1, {.corrupt_offset = kBlockBytes + 5});
  EXPECT_EQ(ReadValue(client_, value), "hit");
  EXPECT_EQ(network_.GetCounter("get.corrupt_chunk"), 1);
}

TEST_F(ReadOperationTest, MissesOnlyAfterMoreThanMHoldersCrash) {
  const std::string value = StoreValue(kSmallSize);
  for (const size_t position : {0, 1, 2}) GetMember(position).Crash();
  EXPECT_EQ(ReadValue(client_, value), "hit");
  GetMember(3).Crash();
  EXPECT_EQ(ReadValue(client_, value), "lost");
  EXPECT_LT(latency_, 100ms);
}

TEST_F(ReadOperationTest, ReportsSilentHoldersAsLostOnceTheMembersConfirmIt) {
  const std::string value = StoreValue(kSmallSize);
  for (const size_t position : {0, 1, 2, 3}) GetMember(position).Pause();
  EXPECT_EQ(ReadValue(client_, value), "lost");
  EXPECT_GT(latency_, 2s);

  MarkUnreachable({0, 1, 2, 3});
  EXPECT_EQ(ReadValue(cluster_.AddClient(), value), "lost");
  EXPECT_EQ(ReadValue(client_, value), "lost");
  EXPECT_LT(latency_, 100ms);

  GetMember(3).Resume();
  EXPECT_EQ(ReadValue(client_, value), "hit");
}

TEST_F(ReadOperationTest, HoldersThatOnlyTheClientCannotReachAreNoMiss) {
  const std::string value = StoreValue(kSmallSize);
  MarkUnreachable({0, 1, 2, 3});
  std::set<Address> holders;
  for (const size_t position : {0, 1, 2, 3}) holders.insert(GetMember(position).GetAddress());
  const Address client_address = client_.process.GetAddress();
  const auto read_with_fault = [&](const MessageFault& fault) {
    network_.SetMessageFilter([=](const SentMessage& message) {
      const bool is_affected =
          holders.contains(message.source) && message.destination == client_address;
      return is_affected ? fault : MessageFault();
    });
    return ReadValue(client_, value);
  };
  EXPECT_EQ(read_with_fault({.extra_delay = 8s}), "hit");
  EXPECT_EQ(read_with_fault({.is_dropped = true}), "unavailable");
  EXPECT_EQ(read_with_fault({.is_reset = true}), "unavailable");
  for (const Address& holder : holders) {
    network_.RejectLink(client_address, holder, ConnectionError::kRefused);
  }
  EXPECT_EQ(read_with_fault({}), "unavailable");
}

TEST_F(ReadOperationTest, MinorityOfMembersCannotConfirmALoss) {
  const std::string value = StoreValue(kSmallSize);
  for (const size_t position : {0, 1, 2, 3}) {
    const Address holder = GetMember(position).GetAddress();
    network_.RejectLink(client_.process.GetAddress(), holder, ConnectionError::kRefused);
    for (size_t witness = 4; witness < 12; ++witness) {
      network_.RejectLink(GetMember(witness).GetAddress(), holder, ConnectionError::kRefused);
    }
  }
  EXPECT_EQ(ReadValue(client_, value), "unavailable");
}

TEST_F(ReadOperationTest, WaitsOutAShortDelayOfMoreThanMHolders) {
  const std::string value = StoreValue(kSmallSize);
  std::set<Address> delayed;
  for (const size_t position : {0, 1, 2, 3, 4}) delayed.insert(GetMember(position).GetAddress());
  network_.SetMessageFilter([&](const SentMessage& message) {
    return MessageFault{.extra_delay = delayed.contains(message.source) ? 1500ms : 0ms};
  });
  EXPECT_EQ(ReadValue(client_, value), "hit");
  network_.SetMessageFilter(nullptr);
}

TEST_F(ReadOperationTest, IsUnavailableWithoutAQuorum) {
  const std::string value = StoreValue(1);
  for (size_t position = 9; position < 16; ++position) GetMember(position).Crash();
  EXPECT_EQ(ReadValue(client_, value), "unavailable");
}

TEST_F(ReadOperationTest, ShortBufferNamesTheRequiredSize) {
  StoreValue(1000);
  const ReadOptions options{[](const Record&) { return MutableByteSpan(); }};
  EXPECT_EQ(cluster_.RunOperation<ReadOperation>(client_, kKey, options).GetStatus().GetMessage(),
            "buffer of 0 bytes is too short: the value requires 1000 bytes");
}

TEST_F(ReadOperationTest, DeferredAllocationKeepsThePrefix) {
  for (const uint64_t size_bytes : {uint64_t{0}, kSmallSize, kLargeSize}) {
    const std::string value = StoreValue(size_bytes);
    std::optional<std::string> buffer;
    const auto allocate_buffer = [&](const Record&) -> Result<MutableByteSpan> {
      if (!buffer) return Status(StatusCode::kNotReady, "pending");
      return std::as_writable_bytes(std::span(*buffer));
    };
    ReadOperation get(client_.GetContext(), kKey,
                      {.allocate_buffer = allocate_buffer, .max_prefix_bytes = kMiB});
    get.Start();
    network_.RunFor(10ms);
    EXPECT_FALSE(get.IsDone());
    EXPECT_EQ(network_.GetCounter("get.block_request"), 0);
    buffer.emplace(size_bytes, '\0');
    get.RetryAllocation();
    ASSERT_TRUE(network_.RunUntil([&] { return get.IsDone(); }));
    EXPECT_TRUE(get.TakeOutcome().IsOk() && buffer == value) << size_bytes;
  }
}

}  // namespace
}  // namespace stripecache
