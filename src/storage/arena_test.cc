#include "storage/arena.h"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

namespace stripecache {
namespace {

using ::testing::ElementsAre;

constexpr uint64_t kRegionBytes = 64 * kKiB;
constexpr uint64_t kCapacityBytes = 16 * kRegionBytes;

class ArenaTest : public ::testing::Test {
 protected:
  Extent AllocateContiguous(uint64_t size) {
    return arena.Allocate(size, size, kCapacityBytes)->front();
  }
  bool IsRegionResident(uint64_t region_index) {
    std::vector<unsigned char> pages(kRegionBytes / getpagesize());
    EXPECT_EQ(mincore(arena.GetBytes({region_index * kRegionBytes, 0}).data(), kRegionBytes,
                      pages.data()),
              0);
    return std::count(pages.begin(), pages.end(), 1) > 0;
  }

  Arena arena{kCapacityBytes, kRegionBytes, 8};
};

TEST_F(ArenaTest, PrefersSmallestHoleThatFits) {
  const Extent large = AllocateContiguous(4000);
  AllocateContiguous(8);
  const Extent small = AllocateContiguous(1000);
  AllocateContiguous(8);
  arena.Free(large);
  arena.Free(small);
  EXPECT_EQ(AllocateContiguous(900), Extent(small.GetOffset(), 900));
}

TEST_F(ArenaTest, ScattersOverHolesOfAtLeastMinimumSize) {
  const Extent first = AllocateContiguous(4000);
  AllocateContiguous(kRegionBytes - 6000);
  arena.Free(first);
  EXPECT_FALSE(arena.Allocate(5000, 4096, kRegionBytes));
  EXPECT_THAT(*arena.Allocate(5000, 512, kRegionBytes),
              ElementsAre(first, Extent(kRegionBytes - 2000, 1000)));
}

TEST_F(ArenaTest, FailedAllocationKeepsNoExtent) {
  const Extent first = AllocateContiguous(4000);
  AllocateContiguous(kRegionBytes - 4208);
  const Extent second = AllocateContiguous(104);
  AllocateContiguous(8);
  arena.Free(first);
  arena.Free(second);
  EXPECT_FALSE(arena.Allocate(4200, 512, kRegionBytes));
  EXPECT_EQ(arena.GetFreeBytes(), 4200);
}

TEST_F(ArenaTest, CoalescesHolesAndReleasesEmptyRegion) {
  const ExtentList extents = {AllocateContiguous(1001), AllocateContiguous(2002),
                              AllocateContiguous(3003)};
  ASSERT_TRUE(IsRegionResident(0));
  arena.Free(extents[0]);
  arena.Free(extents[2]);
  arena.Free(arena.Shrink(extents[1], 7));
  arena.ReleaseEmptyRegions(0);
  EXPECT_EQ(arena.GetCommittedBytes(), 0);
  EXPECT_FALSE(IsRegionResident(0));
}

TEST_F(ArenaTest, EvacuatesEmptiestRegion) {
  const ExtentList regions = *arena.Allocate(2 * kRegionBytes, kRegionBytes, kCapacityBytes);
  arena.Shrink(regions[0], 2000);
  const Extent sparse = arena.Shrink(regions[1], 1000);
  ASSERT_TRUE(arena.StartEvacuation(0));
  EXPECT_TRUE(arena.IsEvacuating(sparse));
  EXPECT_EQ(AllocateContiguous(1000), Extent(2000, 1000));
  arena.Free(sparse);
  EXPECT_EQ(arena.GetCommittedBytes(), kRegionBytes);
  EXPECT_FALSE(IsRegionResident(1));
}

TEST_F(ArenaTest, UnfinishedEvacuationMakesHolesUsableAgain) {
  const ExtentList regions = *arena.Allocate(2 * kRegionBytes, kRegionBytes, kCapacityBytes);
  for (const Extent region : regions) arena.Shrink(region, 1000);
  ASSERT_TRUE(arena.StartEvacuation(0));
  EXPECT_FALSE(arena.Allocate(arena.GetFreeBytes(), 512, 0));
  arena.FinishEvacuation();
  EXPECT_TRUE(arena.Allocate(arena.GetFreeBytes(), 512, 0));
}

}  // namespace
}  // namespace stripecache
