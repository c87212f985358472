#include "bench/link_report.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace stripecache {
namespace {

TEST(LinkReportTest, RelatesCallsAndCountersToTheLink) {
  const BenchOptions options{.warm_up = 0s, .client_link = {8'000'000}, .client_host_count = 1};
  const std::vector<Sample> samples = {
      {.return_time = TimePoint(2s), .size_bytes = 1'000'000},
      {.return_time = TimePoint(1s), .size_bytes = 400'000, .type = OperationType::kSet},
      {.size_bytes = 400'000, .type = OperationType::kSet, .phase = SamplePhase::kPreload}};
  const NetworkCounters counters{.to_clients = {1'226'000, 1'000, 3},
                                 .from_clients = {666'000, 1'000, 0}};
  const auto link =
      BuildLinkReport(options, {.samples = samples,
                                .redundancy_factors = {1.5},
                                .network = NetworkMeasurement{.final_counters = counters}});
  EXPECT_EQ(link["useful_share_in"], 0.5);
  EXPECT_EQ(link["useful_share_out"], 0.3);
  EXPECT_EQ(link["wasted_bytes"], 160'000);
  EXPECT_EQ(link["wasted_fraction"], 0.1);
  EXPECT_EQ(link["drops"], 3);
  EXPECT_EQ(link["get"]["link_time_ms"]["p50"], 1000);
  EXPECT_EQ(link["get"]["over_link_time"]["p99"], 2);
}

TEST(LinkRateTest, AcceptsOnlyBitsPerSecond) {
  EXPECT_EQ(*ParseLinkRate("10Gbit"), 10'000'000'000);
  EXPECT_EQ(*ParseLinkRate("50mbit"), 50'000'000);
  EXPECT_EQ(FormatLinkRate(*ParseLinkRate("2.5 Gbit/s")), "2.5 Gbit/s");
  for (const char* text : {"", "10", "10GB", "0Gbit", "-1Gbit", "bit", "1001Gbit"}) {
    EXPECT_EQ(ParseLinkRate(text).GetCode(), StatusCode::kInvalidArgument) << text;
  }
}

}  // namespace
}  // namespace stripecache
