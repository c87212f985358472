#include "client/runtime/statistics_recorder.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace stripecache {
namespace {

TEST(LatencyHistogramTest, PercentilesAreAtMostOneSixteenthTooHigh) {
  std::mt19937_64 random(1);
  for (int bit_count = 10; bit_count < 50; ++bit_count) {
    LatencyHistogram histogram;
    std::vector<Duration> latencies(1000);
    for (Duration& latency : latencies)
      histogram.AddLatency(latency = Duration(random() >> (64 - bit_count)));
    std::ranges::sort(latencies);
    const LatencySummary summary = histogram.ComputeSummary();
    for (const auto& [actual, exact] : {std::pair(summary.p50, latencies[499]),
                                        {summary.p99, latencies[989]},
                                        {summary.p999, latencies[998]}}) {
      EXPECT_GE(actual, exact);
      EXPECT_LE(actual, exact + exact / 16 + 1us);
    }
    EXPECT_EQ(summary.max, latencies.back());
  }
}

}  // namespace
}  // namespace stripecache
