#include "node/hot_replicas/burst_detector.h"

#include <gtest/gtest.h>

#include <random>

namespace stripecache {
namespace {

constexpr uint64_t kLargestChunkBytes = 6'700'000;

class BurstDetectorTest : public testing::Test {
 protected:
  int CountBurstReads(int read_count, uint64_t chunk_hash, uint64_t size_bytes) {
    int count = 0;
    for (int i = 0; i < read_count; ++i)
      count += detector.RecordRead(now, chunk_hash, size_bytes) ? 1 : 0;
    return count;
  }

  BurstDetector detector{HotReplicaOptions()};
  TimePoint now = TimePoint() + 1h;
};

TEST_F(BurstDetectorTest, DetectsTheSeventhSimultaneousReadOfALargeChunk) {
  EXPECT_EQ(CountBurstReads(6, 1, kLargestChunkBytes), 0);
  EXPECT_EQ(CountBurstReads(1000, 1, kLargestChunkBytes), 1000);
  EXPECT_EQ(CountBurstReads(6, 2, kLargestChunkBytes), 0);
  now += 100ms;
  EXPECT_EQ(CountBurstReads(6, 1, kLargestChunkBytes), 0);
}

TEST_F(BurstDetectorTest, IgnoresAQueueThatIsShorterThanARedirect) {
  EXPECT_EQ(CountBurstReads(100, 1, 10'000), 0);
}

TEST_F(BurstDetectorTest, OtherChunksDoNotDisplaceABurst) {
  int count = 0;
  for (uint64_t other_hash = 2; other_hash < 10'000; ++other_hash) {
    if (other_hash % 100 == 2) count += CountBurstReads(1, 1, kLargestChunkBytes);
    EXPECT_EQ(CountBurstReads(1, other_hash, kLargestChunkBytes), 0);
  }
  EXPECT_EQ(count, 94);
}

TEST_F(BurstDetectorTest, MostPopularKeyOfZipfTrafficIsRarelyInABurst) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  int count = 0;
  for (int i = 0; i < 100'000; ++i) {
    now += std::chrono::duration_cast<Duration>(1s * std::exponential_distribution(85.0)(random));
    count += CountBurstReads(1, 1, kLargestChunkBytes);
  }
  EXPECT_LT(count, 100);
}

}  // namespace
}  // namespace stripecache
