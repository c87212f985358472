#include "client/read/read_test_fixture.h"

namespace stripecache {
namespace {

using SharedTransferTest = LinkReadTest;

// Just above a multiple of k blocks, the last block of the last data chunk is only padding.
TEST_F(SharedTransferTest, FollowersFinishForSizesAroundEveryBoundary) {
  for (const int data_chunk_count : {2, 4, 7, 10}) {
    SimulatedClient& writer = AddWarmClient({.data_chunk_count = data_chunk_count});
    const uint64_t boundary = 3 * kBlockBytes * data_chunk_count;
    for (const uint64_t size_bytes : {boundary - 1, boundary, boundary + 1, boundary + 128}) {
      const std::string value = MakeValue(size_bytes);
      const Write write{kKey, Segments{AsBytes(value)}};
      ASSERT_TRUE(cluster_.RunOperation<WriteOperation>(writer, write).IsOk());
      for (const bool is_degraded : {false, true}) {
        SCOPED_TRACE(fmt::format("k {}, {} bytes, {}", data_chunk_count, size_bytes, is_degraded));
        SimulatedClient& reader = AddLinkClient({.bytes_per_second = 100'000'000}, {});
        if (is_degraded) GetMember(data_chunk_count - 1).Pause();
        for (int count = 0; count < 3; ++count) StartGet(reader);
        for (const Get& get : gets_) EXPECT_TRUE(WaitForValue(get, value));
        gets_.clear();
        if (is_degraded) GetMember(data_chunk_count - 1).Resume();
      }
    }
  }
  EXPECT_GT(network_.GetCounter("get.shared_transfer"), 0);
}

}  // namespace
}  // namespace stripecache
