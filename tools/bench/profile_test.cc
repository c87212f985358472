#include "bench/profile.h"

#include <gmock/gmock.h>

#include "common/bytes.h"

namespace stripecache {
namespace {

constexpr MachineSize kSmallMachine{2, 24 * kGiB};

TEST(ProfileTest, KeepsItsSizeOnALargeMachine) {
  BenchOptions options;
  EXPECT_THAT(*ApplyProfile({32, 120 * kGiB}, options), testing::IsEmpty());
  EXPECT_EQ(options.node_count, 200);
  EXPECT_EQ(options.logical_bytes, 47'000'000'000);
  EXPECT_EQ(options.rate, 2'500);
}

TEST(ProfileTest, ShrinksToFitASmallMachineAndSaysSo) {
  for (const char* name : {"scaled", "full-size", "large"}) {
    BenchOptions options{.profile = name};
    EXPECT_THAT(*ApplyProfile(kSmallMachine, options),
                testing::Contains(testing::HasSubstr("to fit 2 cores")));
    const uint64_t capacity_bytes = options.node_count * options.node_memory_bytes;
    EXPECT_LT(capacity_bytes, kSmallMachine.available_memory_bytes) << name;
    EXPECT_LT(options.logical_bytes * 3 / 2, capacity_bytes) << name;
    EXPECT_GE(options.node_count, 16) << name;
  }
}

TEST(ProfileTest, ShrinksTheNetworkOnlyOnASmallMachine) {
  BenchOptions large{.profile = "network"};
  BenchOptions small = large;
  EXPECT_THAT(*ApplyProfile({32, 120 * kGiB}, large), testing::IsEmpty());
  EXPECT_EQ(large.client_host_count, 4);
  EXPECT_EQ(large.client_link.bits_per_second, 10'000'000'000);
  EXPECT_THAT(*ApplyProfile(kSmallMachine, small),
              testing::Contains(testing::HasSubstr("to 2 at 2.5 Gbit/s to fit 2 cores")));
}

TEST(ProfileTest, NeverChangesAnExplicitValue) {
  BenchOptions options{
      .node_count = 300, .node_memory_bytes = kGiB, .logical_bytes = 99 * kGiB, .rate = 9'000};
  EXPECT_THAT(*ApplyProfile(kSmallMachine, options), testing::IsEmpty());
  EXPECT_EQ(options.node_count, 300);
  EXPECT_EQ(options.node_memory_bytes, kGiB);
  EXPECT_EQ(options.logical_bytes, 99 * kGiB);
  EXPECT_EQ(options.rate, 9'000);
}

TEST(ProfileTest, RejectsContradictoryOptions) {
  for (BenchOptions options : std::vector<BenchOptions>{
           {.profile = "unknown"},
           {.min_size_bytes = 2, .max_size_bytes = 1},
           {.max_size_bytes = 2 * kGiB},
           {.duration = 0s},
           {.event_time = 1h},
           {.node_count = 16, .killed_node_count = 16},
           {.reconnect = true},
           {.hot_burst_factor = 3},
           {.copy_count = 3},
       }) {
    EXPECT_EQ(ApplyProfile(kSmallMachine, options).GetCode(), StatusCode::kInvalidArgument);
  }
}

}  // namespace
}  // namespace stripecache
