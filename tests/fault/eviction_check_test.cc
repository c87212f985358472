#include "fault/eviction_check.h"

#include <gtest/gtest.h>

namespace stripecache {
namespace {

TEST(EvictionCheckTest, CountsFromZeroAfterRestartOrReload) {
  const auto make_node = [](uint64_t incarnation, EvictionCounts counts) {
    return NodeStatistics{.incarnation = IncarnationId{incarnation}, .eviction_counts = counts};
  };
  const std::vector before = {make_node(1, {10}), make_node(2, {10}), make_node(3, {10})};
  const std::vector after = {make_node(1, {11, 5}), make_node(2, {2}), make_node(4, {40})};
  EXPECT_EQ(CountEvictions(before, after), (EvictionCounts{43, 5}));
}

TEST(EvictionCheckTest, AcceptsOnlyCausesThatNeededMemory) {
  for (size_t index = 0; index < kEvictionCauseNames.size(); ++index) {
    const auto cause = static_cast<EvictionCause>(index);
    EvictionCounts counts{};
    counts[index] = 1;
    EXPECT_FALSE(CheckEvictions(counts, 0, {.initial_bytes = 1000}).IsOk());
    EXPECT_EQ(CheckEvictions(counts, 0, {.added_bytes = 1}).IsOk(),
              cause == EvictionCause::kWrites);
    EXPECT_EQ(CheckEvictions(counts, 0, {.first_spare_bytes = 1}).IsOk(),
              cause == EvictionCause::kFirstSpare);
  }
}

TEST(EvictionCheckTest, AcceptsRepairOnlyForAbsentNodesAndWithinTheWriteRate) {
  EvictionCounts counts{};
  counts[static_cast<size_t>(EvictionCause::kRepair)] = 1;
  MemoryDemand demand{.initial_bytes = 1000, .absent_share = 0.25, .write_duration = 1min};
  EXPECT_FALSE(CheckEvictions(counts, 0, demand).IsOk());
  demand.added_bytes = 10;
  EXPECT_TRUE(CheckEvictions(counts, 153, demand).IsOk());
  EXPECT_FALSE(CheckEvictions(counts, 154, demand).IsOk());
  EXPECT_FALSE(CheckEvictions({}, 24, demand).IsOk());
  demand.added_bytes = 50;
  EXPECT_TRUE(CheckEvictions(counts, 400, demand).IsOk());
  EXPECT_FALSE(CheckEvictions(counts, 401, demand).IsOk());
}

TEST(EvictionCheckTest, LimitsMissingBytes) {
  EXPECT_FALSE(CheckEvictions({}, 1, {.initial_bytes = 1000}).IsOk());
  EXPECT_TRUE(CheckEvictions({}, 130, {.initial_bytes = 1000, .first_spare_bytes = 100}).IsOk());
  EXPECT_FALSE(CheckEvictions({}, 131, {.initial_bytes = 1000, .first_spare_bytes = 100}).IsOk());
  EXPECT_TRUE(CheckEvictions({}, 140, {.initial_bytes = 1000, .added_bytes = 100}).IsOk());
  EXPECT_FALSE(CheckEvictions({}, 141, {.initial_bytes = 1000, .added_bytes = 100}).IsOk());
}

}  // namespace
}  // namespace stripecache
