#include "net/connection/receive_rate.h"

#include <gtest/gtest.h>

namespace stripecache {
namespace {

ReceiveRate SimulateLink(double bytes_per_second) {
  constexpr Duration kInterval = 50us;
  ReceiveRate rate;
  for (int index = 1; index <= 1000; ++index) {
    rate.RecordBytes(TimePoint(index * kInterval),
                     static_cast<uint64_t>(bytes_per_second * ToSeconds(kInterval)));
  }
  return rate;
}

TEST(ReceiveRateTest, ThresholdFollowsTheRateAndNeverExceedsTheFrame) {
  EXPECT_EQ(SimulateLink(12.5e6).ChooseThreshold(kMiB), 1);
  EXPECT_NEAR(SimulateLink(1e9).ChooseThreshold(kMiB), 500'000, 60'000);
  EXPECT_EQ(SimulateLink(1e10).ChooseThreshold(100'000), 100'000);
  EXPECT_EQ(SimulateLink(1e10).ChooseThreshold(0), 1);
}

TEST(ReceiveRateTest, EncryptedFrameWakesTheLoopSoonerButNotForEachBurst) {
  constexpr bool kIsEncrypted = true;
  EXPECT_EQ(SimulateLink(12.5e6).ChooseThreshold(kMiB, kIsEncrypted), 1);
  EXPECT_EQ(SimulateLink(0.4e9).ChooseThreshold(kMiB, kIsEncrypted), 128 * kKiB);
  EXPECT_NEAR(SimulateLink(4e9).ChooseThreshold(kMiB, kIsEncrypted), 500'000, 60'000);
  EXPECT_EQ(SimulateLink(1e10).ChooseThreshold(100'000, kIsEncrypted), 100'000);
}

TEST(ReceiveRateTest, IdlenessEndsTheThreshold) {
  ReceiveRate rate = SimulateLink(1e10);
  rate.RecordBytes(TimePoint(1s), kKiB);
  EXPECT_EQ(rate.ChooseThreshold(kMiB), 1);
}

}  // namespace
}  // namespace stripecache
