#include "node/hot_replicas/read_rate_tracker.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace stripecache {
namespace {

constexpr uint64_t kLargestChunkBytes = 6'700'000;

class ReadRateTrackerTest : public ::testing::Test {
 protected:
  // Returns the chunk's share count. The holder serves one share of the reads.
  size_t ReadChunk(uint64_t key_hash, uint64_t size_bytes) {
    const size_t count = tracker.RecordRead(now, key_hash, 200).share_count;
    if (++total_read_count % count == 0) {
      tracker.RecordSentBytes(key_hash, size_bytes);
    } else {
      tracker.RecordRedirect(key_hash);
    }
    return count;
  }

  // Sends Poisson reads of `key_count` largest chunks at `rate` each, and of distinct 1.9 MB chunks
  // at `other_rate`. Returns the fraction of the former reads that were hot.
  double RunReads(Duration duration, double rate, uint64_t key_count = 1, double other_rate = 90) {
    const double total_rate = rate * static_cast<double>(key_count) + other_rate;
    double read_count = 0;
    double hot_count = 0;
    for (const TimePoint end = now + duration; now < end;) {
      now += std::chrono::duration_cast<Duration>(
          1s * std::exponential_distribution(total_rate)(random));
      if (std::bernoulli_distribution(other_rate / total_rate)(random)) {
        EXPECT_EQ(ReadChunk(random(), 1'900'000), 1);
      } else {
        ++read_count;
        share_count = ReadChunk(random() % key_count, kLargestChunkBytes);
        hot_count += share_count > 1 ? 1 : 0;
      }
    }
    return hot_count / read_count;
  }

  ReadRateTracker tracker{HotReplicaOptions()};
  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  TimePoint now = TimePoint() + 1h;
  size_t share_count = 0;
  size_t total_read_count = 0;
};

TEST_F(ReadRateTrackerTest, DetectsHeatWithinOneSecondAndForgetsIt) {
  RunReads(10s, 1);
  RunReads(1100ms, 417, 1, 45);
  EXPECT_EQ(RunReads(10s, 417, 1, 45), 1);
  EXPECT_GE(share_count, 20);
  RunReads(3s, 5);
  EXPECT_EQ(RunReads(10s, 5), 0);
}

TEST_F(ReadRateTrackerTest, MostPopularKeyOfZipfTrafficIsNotHot) {
  RunReads(10s, 1);
  EXPECT_EQ(RunReads(300s, 85), 0);
}

TEST_F(ReadRateTrackerTest, HotChunksOnOneNodeDoNotMaskEachOther) {
  RunReads(2s, 80, 3, 9);
  EXPECT_EQ(RunReads(10s, 80, 3, 9), 1);
}

TEST_F(ReadRateTrackerTest, EvenLoadIsHotOnlyIfOneChunkOverloadsTheLink) {
  EXPECT_EQ(RunReads(10s, 50, 20), 0);
  RunReads(2s, 300, 20);
  EXPECT_EQ(RunReads(5s, 300, 20), 1);
}

TEST_F(ReadRateTrackerTest, FindsHotKeyAmongMoreKeysThanItTracks) {
  RunReads(2s, 2000, 1, 20'000);
  EXPECT_EQ(RunReads(1s, 2000, 1, 20'000), 1);
}

}  // namespace
}  // namespace stripecache
