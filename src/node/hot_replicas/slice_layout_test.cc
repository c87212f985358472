#include "node/hot_replicas/slice_layout.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "protocol/data_messages.h"

namespace stripecache {
namespace {

TEST(SliceLayoutTest, UsesSlicesOnlyToLimitCopiesOrMemory) {
  EXPECT_EQ(ChooseSliceLayout(6'700'000, 4, 4, kGiB).slice_count, 1);
  EXPECT_EQ(ChooseSliceLayout(6'700'000, 18, 4, kGiB).slice_count, 4);
  EXPECT_EQ(ChooseSliceLayout(6'700'000, 18, 4, kMiB).slice_count, 7);
  EXPECT_EQ(ChooseSliceLayout(6'700'000, 18, 4, 0).slice_count, 4);
  EXPECT_EQ(ChooseSliceLayout(kBlockBytes, 18, 4, kGiB).slice_count, 1);
}

TEST(SliceLayoutTest, EverySliceHasABlockAndStaysWithinItsSize) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int i = 0; i < 2000; ++i) {
    const uint64_t chunk_bytes = (random() % kGiB) >> (random() % 20);
    const size_t node_count = random() % 250;
    const SliceLayout layout = ChooseSliceLayout(chunk_bytes, node_count, 1 + random() % 8,
                                                 (random() % kGiB) >> (random() % 20));
    ASSERT_LE(layout.slice_count, std::clamp<size_t>(node_count, 1, kMaxSliceCount));
    if (layout.slice_count == 1) continue;
    std::vector<uint64_t> sizes(layout.slice_count);
    for (uint64_t block = 0; block < GetBlockCount(chunk_bytes); ++block) {
      sizes[block / layout.segment_block_count % layout.slice_count] += kBlockBytes;
    }
    ASSERT_GT(std::ranges::min(sizes), 0);
    ASSERT_LE(std::ranges::max(sizes), layout.max_slice_bytes);
  }
}

}  // namespace
}  // namespace stripecache
