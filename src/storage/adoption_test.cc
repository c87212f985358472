#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "storage/arena.h"

namespace stripecache {
namespace {

constexpr uint64_t kRegionBytes = 64 * kKiB;
constexpr uint64_t kRegionCount = 4;
constexpr uint64_t kCapacityBytes = kRegionCount * kRegionBytes;
constexpr uint64_t kAlignment = 256;

class ZeroMemory final : public PreviousMemory {
 public:
  bool ReadBytes(std::span<const AddressRange> /*ranges*/, MutableByteSpan destination) override {
    std::ranges::fill(destination, std::byte{0});
    return true;
  }
  void FreeRegion(AddressRange /*region*/) override {}
  bool HasFailed() const override { return false; }
};

bool OverlapsAny(Extent extent, const std::vector<Extent>& others) {
  return std::ranges::any_of(others, [&](Extent other) {
    return extent.GetOffset() < other.GetEnd() && other.GetOffset() < extent.GetEnd();
  });
}

TEST(AdoptionTest, ClaimsEachByteOnceAndLeavesTheRestFree) {
  std::mt19937_64 generator(1);
  Arena arena(kCapacityBytes, kRegionBytes, kAlignment);
  ASSERT_TRUE(arena.StartAdoption({0, kRegionBytes, kRegionCount}));
  arena.AddSource(std::make_shared<ZeroMemory>(),
                  {0, std::vector(kRegionCount, RegionState::kPresent)});
  std::vector<Extent> claims;
  for (int step = 0; step < 20'000; ++step) {
    const Extent extent(RoundUp(generator() % (kCapacityBytes + kRegionBytes), kAlignment),
                        generator() % (6 * kAlignment));
    const bool is_valid = extent.GetSize() > 0 && extent.GetEnd() <= kCapacityBytes &&
                          extent.GetOffset() % kRegionBytes + extent.GetSize() <= kRegionBytes &&
                          !OverlapsAny(extent, claims);
    ASSERT_EQ(arena.ClaimExtent(extent), is_valid) << "step " << step;
    if (is_valid) claims.push_back(extent);
    if (claims.empty() || generator() % 16 != 0) continue;
    std::swap(claims[generator() % claims.size()], claims.back());
    arena.Free(claims.back());
    claims.pop_back();
  }
  arena.FinishAdoption();

  const auto rest = arena.Allocate(arena.GetFreeBytes(), kAlignment, kCapacityBytes);
  ASSERT_TRUE(rest);
  EXPECT_EQ(arena.GetAllocatedBytes(), kCapacityBytes);
  for (const Extent extent : *rest) {
    EXPECT_FALSE(OverlapsAny(extent, claims));
    arena.Free(extent);
  }
  for (const Extent extent : claims) arena.Free(extent);
  arena.ReleaseEmptyRegions(0);
  EXPECT_EQ(arena.GetCommittedBytes(), 0);
}

}  // namespace
}  // namespace stripecache
