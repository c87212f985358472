#include "node/maintenance/stripe_plan.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace stripecache {
namespace {

TEST(StripePlanTest, RandomLayoutsConvergeWithoutLosingAnIndex) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto draw_integer = [&](int minimum, int maximum) {
    return std::uniform_int_distribution(minimum, maximum)(random);
  };
  for (int trial = 0; trial < 40'000; ++trial) {
    SCOPED_TRACE(trial);
    const Stripe stripe{.data_chunk_count = static_cast<uint8_t>(draw_integer(1, 10)),
                        .parity_chunk_count = 3};
    const int member_count = draw_integer(7, 16);
    std::vector<Holding> holdings(member_count);
    holdings.resize(member_count + draw_integer(0, 3), {HolderState::kGone});
    for (Holding& holding : holdings) {
      holding.index = std::max(kNoChunk, draw_integer(-3, stripe.GetChunkCount() - 1));
      holding.has_room = trial % 2 == 0 || draw_integer(0, 1) == 0;
    }

    StripePlan plan = PlanStripe(stripe, holdings);
    const int reachable_count = static_cast<int>(plan.reachable_indexes.count());
    const int expected_count = std::min(
        reachable_count < stripe.data_chunk_count ? reachable_count : stripe.GetChunkCount(),
        member_count);
    for (int round = 0; !plan.restores.empty() || !plan.duplicate_positions.empty(); ++round) {
      ASSERT_LT(round, 2 * kMaxChunkCount);
      // One round frees the duplicates, and the next fills the members that held them. A narrow
      // group copies from its sources only after that.
      const bool defers_copies =
          member_count < stripe.GetChunkCount() && std::ssize(holdings) > member_count;
      if (round >= (defers_copies ? 3 : 2)) {
        ASSERT_EQ(plan.indexes_on_voters.count(), expected_count);
      }
      for (const auto& [position, index] : plan.restores) {
        ASSERT_LT(position, member_count);
        ASSERT_EQ(std::exchange(holdings[position].index, index), kNoChunk);
      }
      for (const size_t position : plan.duplicate_positions) holdings[position].index = kNoChunk;
      const StripePlan previous = std::exchange(plan, PlanStripe(stripe, holdings));
      ASSERT_TRUE((previous.indexes_on_voters & ~plan.indexes_on_voters).none());
    }
    ASSERT_EQ(plan.indexes_on_voters.count(), expected_count);
  }
}

// A set put chunks 0 and 1 on spares in each other's zones. Repair rebuilt chunk 1 in position
// during an outage of zone 0, which has now returned.
TEST(StripePlanTest, DuplicateThatHidesAZoneDependenceStaysUntilTheMoveHasEnded) {
  constexpr size_t kZoneChunkLimit = 3;
  const Stripe stripe{.data_chunk_count = 6, .parity_chunk_count = 3};
  std::vector<Holding> holdings(15);
  for (int position = 0; position < std::ssize(holdings); ++position) {
    holdings[position].zone = static_cast<ZoneIndex>(position % 3);
    if (position < stripe.GetChunkCount()) holdings[position].index = position;
  }
  holdings[0].index = kNoChunk;
  holdings[9].index = 1;
  holdings[10].index = 0;

  StripePlan plan = PlanStripe(stripe, holdings, kZoneChunkLimit);
  EXPECT_TRUE(plan.depends_on_zone);
  EXPECT_TRUE(plan.duplicate_positions.empty());
  ASSERT_EQ(plan.restores.size(), 1);
  ASSERT_EQ(plan.restores[0].position, 0);

  holdings[0].index = 0;
  plan = PlanStripe(stripe, holdings, kZoneChunkLimit);
  EXPECT_FALSE(plan.depends_on_zone);
  EXPECT_EQ(plan.duplicate_positions, (decltype(plan.duplicate_positions){9, 10}));
}

TEST(StripePlanTest, ChunkOfFullMemberGoesToSpareWithRoomAndStaysThere) {
  const Stripe stripe{.data_chunk_count = 1, .parity_chunk_count = 1};
  std::vector<Holding> holdings = {{.index = 0}, {.has_room = false}, {.has_room = false}, {}};
  const StripePlan plan = PlanStripe(stripe, holdings);
  ASSERT_EQ(plan.restores.size(), 1);
  EXPECT_EQ(plan.restores[0].position, 3);
  holdings[3].index = 1;
  EXPECT_TRUE(PlanStripe(stripe, holdings).restores.empty());
}

TEST(StripePlanTest, NarrowGroupDecodesBeforeItCopiesFromSources) {
  const Stripe stripe{.data_chunk_count = 1, .parity_chunk_count = 3};
  std::vector<Holding> holdings = {
      {.index = 0}, {}, {}, {HolderState::kGone, 2}, {HolderState::kGone, 3}};
  const StripePlan plan = PlanStripe(stripe, holdings);
  ASSERT_EQ(plan.restores.size(), 1);
  EXPECT_EQ(plan.restores[0].index, 1);
  holdings[plan.restores[0].position].index = 1;
  EXPECT_EQ(PlanStripe(stripe, holdings).restores.size(), 1);
}

TEST(StripePlanTest, CopyOnMemberOfAnotherEpochDoesNotMakeDuplicate) {
  const Stripe stripe{.data_chunk_count = 1, .parity_chunk_count = 1};
  const std::vector<Holding> holdings = {
      {HolderState::kUnavailable, 0}, {HolderState::kVoter, 1}, {HolderState::kVoter, 0}};
  EXPECT_TRUE(PlanStripe(stripe, holdings).duplicate_positions.empty());
}

}  // namespace
}  // namespace stripecache
