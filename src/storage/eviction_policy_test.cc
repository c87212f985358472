#include "storage/eviction_policy.h"

#include <gtest/gtest.h>

namespace stripecache {
namespace {

// An object 64 times as large as another outranks it only above this ratio of hit rates.
constexpr double kSizeRatio = 64;

// Writes 1,000 objects in one turnover, and calls after_write(histories) after each.
std::vector<AccessHistory> WriteObjects(EvictionPolicy& policy, const auto& after_write) {
  std::vector<AccessHistory> histories;
  for (int index = 0; index < 1000; ++index) {
    histories.push_back(policy.RecordWrite(std::to_string(index), {}));
    after_write(histories);
    if (policy.AdvanceClock(0.001)) policy.UpdateModel(histories, histories.size());
  }
  return histories;
}

TEST(EvictionPolicyTest, KeepsObjectsThatAwaitTheirOnlyRead) {
  EvictionPolicy policy;
  const auto histories = WriteObjects(policy, [&](std::vector<AccessHistory>& written) {
    if (written.size() > 400) written.end()[-400] = policy.RecordHit("read", written.end()[-400]);
  });
  const double awaiting_rate = policy.GetHitRate(histories.end()[-200]);
  const double consumed_rate = policy.GetHitRate(histories.end()[-700]);
  EXPECT_GT(awaiting_rate, kSizeRatio * consumed_rate);
}

TEST(EvictionPolicyTest, KeepsUnreadObjectWhoseFirstReaderIsLaterThanAnyBefore) {
  EvictionPolicy policy;
  constexpr size_t kLateIndex = 400;
  const auto histories = WriteObjects(policy, [&](std::vector<AccessHistory>& written) {
    if (written.size() < 200 || written.size() - 200 == kLateIndex) return;
    written.end()[-200] = policy.RecordHit("read", written.end()[-200]);
  });
  EXPECT_GT(policy.GetHitRate(histories[kLateIndex]),
            kSizeRatio * policy.GetHitRate(histories[kLateIndex + 350]));
}

TEST(EvictionPolicyTest, RanksObjectsThatWereReadAtTheSameTimeByTimeSinceTheirWrite) {
  EvictionPolicy policy;
  // Every object is read after 300 writes, and every second one after 100 as well.
  const auto histories = WriteObjects(policy, [&](std::vector<AccessHistory>& written) {
    for (const int delay : {100, 300}) {
      if (std::ssize(written) < delay || (delay == 100 && written.size() % 2 == 1)) continue;
      written.end()[-delay] = policy.RecordHit("read", written.end()[-delay]);
    }
  });
  const AccessHistory active = histories.end()[-250];
  const AccessHistory finished = histories.end()[-449];
  ASSERT_EQ(active.read_count, finished.read_count);
  EXPECT_GT(policy.GetHitRate(active), kSizeRatio * policy.GetHitRate(finished));
}

TEST(EvictionPolicyTest, RanksNewAbovePopularAboveScanned) {
  EvictionPolicy policy;
  const auto histories = WriteObjects(policy, [&](std::vector<AccessHistory>& written) {
    AccessHistory& popular = written[(written.size() - 1) % 100];
    popular = policy.RecordHit("popular", popular);
  });
  EXPECT_GT(policy.GetHitRate(histories[950]), kSizeRatio * policy.GetHitRate(histories[0]));
  EXPECT_GT(policy.GetHitRate(histories[0]), kSizeRatio * policy.GetHitRate(histories[700]));
}

TEST(EvictionPolicyTest, ReusedObjectsSurviveFirstScanWithoutAnyRead) {
  EvictionPolicy policy;
  const auto histories = WriteObjects(policy, [&](std::vector<AccessHistory>& written) {
    for (size_t count = 0; count < 2500 && written.size() == 500; ++count) {
      written[count % 500] = policy.RecordHit("reused", written[count % 500]);
    }
  });
  EXPECT_GT(policy.GetHitRate(histories[0]), policy.GetHitRate(histories[850]));
}

TEST(EvictionPolicyTest, ReadCountSurvivesEvictionAndOverwrite) {
  EvictionPolicy policy;
  const AccessHistory read_once = policy.RecordHit("key", policy.RecordWrite("key", {}));
  policy.RecordMiss("key");
  EXPECT_EQ(policy.RecordWrite("key", {}).read_count, 2);
  EXPECT_EQ(policy.RecordWrite("other", {}).read_count, 0);
  EXPECT_EQ(policy.RecordWrite("other", read_once).read_count, 1);
}

}  // namespace
}  // namespace stripecache
