// The choice of holders for the blocks of a get.
#include "client/read/read_test_fixture.h"

namespace stripecache {
namespace {

class HolderChoiceTest : public LinkReadTest {
 protected:
  using LinkReadTest::LinkReadTest;

  // Returns a client that has measured its link.
  SimulatedClient& AddMeasuredClient(uint64_t bytes_per_second) {
    DisableRandomPieces();
    SimulatedClient& client = AddLinkClient({.bytes_per_second = bytes_per_second});
    EXPECT_EQ(ReadValue(client, value_), "hit");
    return client;
  }

  const std::string value_ = StoreValue(16 * kMiB);
};

TEST_F(HolderChoiceTest, SlowHoldersSupplyLessThanTheirChunks) {
  constexpr uint64_t kLinkRate = 4000 * kBytesPerSecondPerMbit;
  SimulatedClient& client = AddMeasuredClient(kLinkRate);
  const Duration healthy_latency = latency_;
  for (const size_t position : {2, 5}) GetMember(position).SetLink({kLinkRate / 16});
  const uint64_t initial_bytes = client.process.GetIncomingLink().GetByteCount();
  const uint64_t initial_hedge_count = network_.GetCounter("get.hedge");

  ASSERT_EQ(ReadValue(client, value_), "hit");

  EXPECT_LT(latency_, healthy_latency * 11 / 10);
  EXPECT_LT(GetMember(2).GetOutgoingLink().GetByteCount(), value_.size() / 10 * 3 / 4);
  EXPECT_EQ(network_.GetCounter("get.hedge"), initial_hedge_count);
  EXPECT_LT(client.process.GetIncomingLink().GetByteCount() - initial_bytes,
            value_.size() * 103 / 100);
}

TEST_F(HolderChoiceTest, GetsOnSlowAndVeryFastLinksDecodeNothing) {
  for (const uint64_t megabits_per_second : {200, 100'000}) {
    SimulatedClient& client = AddMeasuredClient(megabits_per_second * kBytesPerSecondPerMbit);
    for (int count = 0; count < 3; ++count) ASSERT_EQ(ReadValue(client, value_), "hit");
    const uint64_t initial_count = network_.GetCounter("get.decoded_row");
    ASSERT_EQ(ReadValue(client, value_), "hit");
    EXPECT_EQ(network_.GetCounter("get.decoded_row"), initial_count) << megabits_per_second;
  }
}

class LocalHolderChoiceTest : public HolderChoiceTest {
 protected:
  LocalHolderChoiceTest() : HolderChoiceTest(/*one_way_delay=*/50us) {}
};

TEST_F(LocalHolderChoiceTest, GetSpreadsOnlyBesideASlowHolder) {
  constexpr uint64_t kLinkRate = 10'000 * kBytesPerSecondPerMbit;
  SimulatedClient& client = AddMeasuredClient(kLinkRate);
  const uint64_t initial_count = network_.GetCounter("get.decoded_row");
  ASSERT_EQ(ReadValue(client, value_), "hit");
  EXPECT_EQ(network_.GetCounter("get.decoded_row"), initial_count);

  GetMember(2).SetLink({kLinkRate / 25});
  ASSERT_EQ(ReadValue(client, value_), "hit");
  EXPECT_LT(GetMember(2).GetOutgoingLink().GetByteCount(), value_.size() / 10 * 3 / 4);
}

}  // namespace
}  // namespace stripecache
