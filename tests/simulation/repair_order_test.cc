// The order in which repair decodes chunks, and how much it reads for them.

#include "simulation/full_cache_fixture.h"

namespace stripecache {
namespace {

class RepairOrderTest : public FullCacheFixture {
 protected:
  // Returns the stripes that repair has read k chunks of, over those that were degraded.
  double MeasureReadsPerStripe() {
    StartCluster(0.4, 24, 8);
    PauseRacks(0, 1);
    const auto degraded_count = static_cast<double>(ListKeysBelow(3).size());
    GetNetwork().RunFor(5min);
    EXPECT_THAT(ListKeysBelow(3), testing::IsEmpty());
    const uint64_t read_bytes = GetNetwork().GetCounter("repair.read_bytes");
    // The restored chunks must replace those of three further nodes.
    PauseRacks(1, 1);
    for (size_t index = 0; index < object_count; index += 4) EXPECT_TRUE(ReadObject(index));
    return static_cast<double>(read_bytes) / kDataChunkCount / kChunkBytes / degraded_count;
  }
};

TEST_F(RepairOrderTest, RestoresObjectsInUseFirst) {
  StartCluster(0.5, 24, 24);
  std::set<std::string> used_keys;
  for (size_t index = 0; index < object_count; index += 4) {
    for (int count = 0; count < 2; ++count) ASSERT_TRUE(ReadObject(index));
    used_keys.insert(std::to_string(index));
  }
  PauseRacks(0, 1);
  const auto count_used = [&](const std::set<std::string>& keys) {
    return std::ranges::count_if(keys, [&](const auto& key) { return used_keys.contains(key); });
  };
  const std::set<std::string> degraded_keys = ListKeysBelow(3);
  ASSERT_TRUE(GetNetwork().RunUntil(
      [&] {
        return GetNetwork().GetCounter("repair.decoded_chunk") > degraded_keys.size() * 2 / 3;
      },
      5min));
  EXPECT_LE(count_used(ListKeysBelow(3)), count_used(degraded_keys) / 10);
}

TEST_F(RepairOrderTest, ReadsAStripeOnceForAllItsMissingChunks) {
  EXPECT_LT(MeasureReadsPerStripe(), 1.3);
}

TEST_F(RepairOrderTest, MemberDecodesAChunkThatWasNotDelivered) {
  StartCluster(0.4, 24, 8);
  GetNetwork().SetMessageFilter([](const SentMessage& message) {
    return MessageFault{.is_reset = message.IsRequest<ForwardChunkRequest>()};
  });
  PauseRacks(0, 1);
  GetNetwork().RunFor(8min);
  EXPECT_GT(GetNetwork().GetCounter("repair.forward_failed"), 0);
  EXPECT_THAT(ListKeysBelow(3), testing::IsEmpty());
}

}  // namespace
}  // namespace stripecache
