#include "node/eviction/eviction_policy.h"

#include <gtest/gtest.h>

namespace stripecache {
namespace {

// An object 64 times as large as another outranks it only above this ratio of hit rates.
constexpr double kSizeRatio = 64;

// Writes 1,000 objects in one turnover, and calls after_write(histories) after each.
std::vector<AccessHistory> WriteObjects(EvictionPolicy& policy, const auto& after_write) {
  std::vector<AccessHistory> histories;
  for (int index = 0; index < 1000; ++index) {
    histories.push_back({ConvertToTick(index * 0.001)});
    after_write(histories);
    if (!policy.SetClock((index + 1) * 0.001)) continue;
    std::vector<EvictionPolicy::Sample> samples;
    samples.reserve(histories.size());
    for (const AccessHistory history : histories) samples.push_back({{history}});
    policy.UpdateModel(samples);
  }
  return histories;
}

TEST(EvictionPolicyTest, KeepsObjectsThatAwaitTheirOnlyRead) {
  EvictionPolicy policy;
  const auto histories = WriteObjects(policy, [&](std::vector<AccessHistory>& written) {
    if (written.size() > 400) written.end()[-400] = policy.RecordHit("read", {written.end()[-400]});
  });
  const double awaiting_rate = policy.GetSavingRate({histories.end()[-200]}, 1);
  const double consumed_rate = policy.GetSavingRate({histories.end()[-700]}, 1);
  EXPECT_GT(awaiting_rate, kSizeRatio * consumed_rate);
}

TEST(EvictionPolicyTest, KeepsUnreadObjectWhoseFirstReaderIsLaterThanAnyBefore) {
  EvictionPolicy policy;
  constexpr size_t kLateIndex = 400;
  const auto histories = WriteObjects(policy, [&](std::vector<AccessHistory>& written) {
    if (written.size() < 200 || written.size() - 200 == kLateIndex) return;
    written.end()[-200] = policy.RecordHit("read", {written.end()[-200]});
  });
  EXPECT_GT(policy.GetSavingRate({histories[kLateIndex]}, 1),
            kSizeRatio * policy.GetSavingRate({histories[kLateIndex + 350]}, 1));
}

TEST(EvictionPolicyTest, RanksObjectsThatWereReadAtTheSameTimeByTimeSinceTheirWrite) {
  EvictionPolicy policy;
  // Every object is read after 300 writes, and every second one after 100 as well.
  const auto histories = WriteObjects(policy, [&](std::vector<AccessHistory>& written) {
    for (const int delay : {100, 300}) {
      if (std::ssize(written) < delay || (delay == 100 && written.size() % 2 == 1)) continue;
      written.end()[-delay] = policy.RecordHit("read", {written.end()[-delay]});
    }
  });
  const AccessHistory active = histories.end()[-250];
  const AccessHistory finished = histories.end()[-449];
  ASSERT_EQ(active.read_count, finished.read_count);
  EXPECT_GT(policy.GetSavingRate({active}, 1), kSizeRatio * policy.GetSavingRate({finished}, 1));
}

TEST(EvictionPolicyTest, RanksNewAbovePopularAboveScanned) {
  EvictionPolicy policy;
  const auto histories = WriteObjects(policy, [&](std::vector<AccessHistory>& written) {
    AccessHistory& popular = written[(written.size() - 1) % 100];
    popular = policy.RecordHit("popular", {popular});
  });
  EXPECT_GT(policy.GetSavingRate({histories[950]}, 1),
            kSizeRatio * policy.GetSavingRate({histories[0]}, 1));
  EXPECT_GT(policy.GetSavingRate({histories[0]}, 1),
            kSizeRatio * policy.GetSavingRate({histories[700]}, 1));
}

TEST(EvictionPolicyTest, ReusedObjectsSurviveFirstScanWithoutAnyRead) {
  EvictionPolicy policy;
  const auto histories = WriteObjects(policy, [&](std::vector<AccessHistory>& written) {
    for (size_t count = 0; count < 2500 && written.size() == 500; ++count) {
      written[count % 500] = policy.RecordHit("reused", {written[count % 500]});
    }
  });
  EXPECT_GT(policy.GetSavingRate({histories[0]}, 1), policy.GetSavingRate({histories[850]}, 1));
}

TEST(EvictionPolicyTest, ReadCountSurvivesEvictionAndGrowthOfGhostTable) {
  EvictionPolicy policy;
  policy.RecordHit("key", {});
  policy.RecordMiss("key");
  policy.UpdateModel({{{.object_count = 10'000}}});
  for (int count = 0; count < 2000; ++count) {
    policy.RecordWrite(1, 1);
    ASSERT_EQ(policy.GetGhostCount("key"), 2);
  }
  EXPECT_EQ(policy.GetGhostCount("other"), 0);
}

double GetUnknownCost(const EvictionPolicy& policy) {
  return policy.GetSavingRate({}, std::nullopt) / policy.GetSavingRate({}, 1);
}

TEST(EvictionPolicyTest, UnknownCostCountsAsTypicalKnownCost) {
  EvictionPolicy policy;
  policy.RecordWrite(30, 1000);
  policy.RecordWrite(120, 1000);
  policy.RecordWrite(std::nullopt, 1'000'000);
  EXPECT_NEAR(GetUnknownCost(policy), 60, 0.001);
}

TEST(EvictionPolicyTest, UnknownCostRanksBetweenZeroAndExceptionalCosts) {
  EvictionPolicy policy;
  policy.RecordWrite(0, 1000);
  EXPECT_GT(policy.GetSavingRate({}, 0), 0);
  EXPECT_GT(policy.GetSavingRate({}, std::nullopt), kSizeRatio * policy.GetSavingRate({}, 0));
  policy.RecordWrite(36'000, 1000);
  EXPECT_NEAR(GetUnknownCost(policy), 600, 0.001);
}

TEST(EvictionPolicyTest, HitsOfSmallValuesDoNotRaiseRateOfLargeOnes) {
  EvictionPolicy policy;
  for (int tick = 1; tick <= 32; ++tick) {
    ASSERT_TRUE(policy.SetClock(tick / kTicksPerTurnover));
    for (int count = 0; count < 1000; ++count) policy.RecordHit("key", {.is_small = true});
    policy.UpdateModel({{{{.is_small = true}, 10'000}, {{.is_small = false}, 1000}}});
  }
  EXPECT_GT(policy.GetSavingRate({.is_small = true}, 1),
            kSizeRatio * policy.GetSavingRate({.is_small = false}, 1));
}

// Repair can fill a node whose clock is still zero.
TEST(EvictionPriorTest, RanksByReadCountBeforeTheFirstUpdate) {
  EvictionPolicy policy;
  ASSERT_FALSE(policy.SetClock(0));
  const auto access_tick = static_cast<uint32_t>(-32);
  EXPECT_GT(policy.GetSavingRate({{access_tick, 20, true}}, std::nullopt),
            10 * policy.GetSavingRate({{access_tick}}, std::nullopt));
}

}  // namespace
}  // namespace stripecache
