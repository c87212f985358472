#include "history/linearizability.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <vector>

namespace stripecache {
namespace {

using History = std::vector<RecordedCall>;
using std::chrono::seconds;
constexpr StatusCode kUnknown = StatusCode::kOutcomeUnknown;

RecordedCall MakeSet(int start, int end, uint64_t value_id, StatusCode code = StatusCode::kOk,
                     Duration earliest_loss_time = Duration::max()) {
  return {CallType::kSet, code, value_id, seconds(start), seconds(end), earliest_loss_time};
}
RecordedCall MakeDelete(int start, int end, StatusCode code = StatusCode::kOk) {
  return {CallType::kDelete, code, 0, seconds(start), seconds(end)};
}
RecordedCall MakeHit(int start, int end, uint64_t value_id) {
  return {CallType::kGet, StatusCode::kOk, value_id, seconds(start), seconds(end)};
}
RecordedCall MakeMiss(int start, int end) {
  return {CallType::kGet, StatusCode::kMiss, 0, seconds(start), seconds(end)};
}
bool IsLinearizable(const History& history) { return CheckLinearizability(history).IsOk(); }

TEST(LinearizabilityTest, AcceptsSequentialHistory) {
  EXPECT_TRUE(IsLinearizable(
      {MakeMiss(0, 1), MakeSet(2, 3, 1), MakeHit(4, 5, 1), MakeDelete(6, 7), MakeMiss(8, 9)}));
}

TEST(LinearizabilityTest, RejectsStaleValue) {
  EXPECT_FALSE(IsLinearizable({MakeSet(0, 1, 1), MakeSet(2, 3, 2), MakeHit(4, 5, 1)}));
  EXPECT_FALSE(IsLinearizable({MakeSet(0, 1, 1), MakeDelete(2, 3), MakeHit(4, 5, 1)}));
  EXPECT_FALSE(
      IsLinearizable({MakeSet(0, 1, 1), MakeSet(2, 9, 2), MakeHit(3, 4, 2), MakeHit(5, 6, 1)}));
}

TEST(LinearizabilityTest, RejectsRefusedOrUnwrittenValue) {
  EXPECT_FALSE(IsLinearizable({MakeSet(0, 1, 1, StatusCode::kRefused), MakeHit(2, 3, 1)}));
  EXPECT_FALSE(IsLinearizable({MakeHit(0, 1, 1), MakeSet(2, 3, 1)}));
}

TEST(LinearizabilityTest, RequiresOneWinnerOfConcurrentSets) {
  History history = {MakeSet(0, 3, 1), MakeSet(1, 2, 2), MakeHit(4, 5, 2)};
  EXPECT_TRUE(IsLinearizable(history));
  history.push_back(MakeHit(6, 7, 1));
  EXPECT_FALSE(IsLinearizable(history));
}

TEST(LinearizabilityTest, DecidesHundredConcurrentSets) {
  History history = {MakeHit(2, 3, 50)};
  for (int value_id = 1; value_id <= 100; ++value_id) history.push_back(MakeSet(0, 1, value_id));
  EXPECT_TRUE(IsLinearizable(history));
  history.push_back(MakeHit(4, 5, 51));
  EXPECT_FALSE(IsLinearizable(history));
}

TEST(LinearizabilityTest, AcceptsMissOnlyAfterEarliestLossTime) {
  const RecordedCall set = MakeSet(0, 1, 1, StatusCode::kOk, 5s);
  EXPECT_FALSE(IsLinearizable({set, MakeMiss(2, 4)}));
  EXPECT_TRUE(IsLinearizable({set, MakeHit(6, 7, 1), MakeMiss(8, 9)}));
  EXPECT_FALSE(IsLinearizable({set, MakeMiss(6, 7), MakeHit(8, 9, 1)}));
}

TEST(LinearizabilityTest, UnknownSetMayAppearLateButNotOverrideLaterWrite) {
  const RecordedCall set = MakeSet(0, 1, 1, kUnknown);
  EXPECT_TRUE(IsLinearizable({set, MakeMiss(2, 3), MakeHit(4, 5, 1)}));
  EXPECT_FALSE(IsLinearizable({set, MakeSet(2, 3, 2), MakeHit(4, 5, 1)}));
  EXPECT_FALSE(IsLinearizable({set, MakeSet(2, 5, 2), MakeHit(3, 4, 1), MakeHit(6, 7, 1)}));
}

TEST(LinearizabilityTest, RejectsWriteThatTakesEffectTwice) {
  EXPECT_FALSE(
      IsLinearizable({MakeSet(0, 9, 1), MakeHit(1, 2, 1), MakeDelete(3, 4), MakeHit(5, 6, 1)}));
}

// Executes the calls in `order`. A write with an unknown outcome has no effect if its bit in
// `skipped_mask` is set.
bool IsValidOrder(const History& history, const std::vector<int>& order, unsigned skipped_mask) {
  const RecordedCall* current_set = nullptr;
  Duration time{0};
  Duration last_write_start{0};
  for (const int index : order) {
    const RecordedCall& call = history[index];
    if (call.code == kUnknown && (skipped_mask >> index & 1) != 0) continue;
    time = std::max(time, call.start_time);
    if (call.type != CallType::kGet) {
      last_write_start = std::max(last_write_start, call.start_time);
      current_set = call.type == CallType::kSet ? &call : nullptr;
    } else if (call.code == StatusCode::kMiss) {
      if (current_set != nullptr) time = std::max(time, current_set->earliest_loss_time);
      current_set = nullptr;
    } else if (current_set == nullptr || current_set->value_id != call.value_id) {
      return false;
    }
    if ((call.code == kUnknown ? last_write_start : time) > call.end_time) return false;
  }
  return true;
}

bool HasValidOrder(const History& history) {
  std::vector<int> order(history.size());
  std::iota(order.begin(), order.end(), 0);
  do {
    for (unsigned skipped_mask = 0; skipped_mask < 1U << history.size(); ++skipped_mask) {
      if (IsValidOrder(history, order, skipped_mask)) return true;
    }
  } while (std::next_permutation(order.begin(), order.end()));
  return false;
}

TEST(LinearizabilityTest, AgreesWithExhaustiveSearchOnRandomHistories) {
  constexpr int kHistoryCount = 2000;
  int linearizable_count = 0;
  for (int seed = 0; seed < kHistoryCount; ++seed) {
    std::mt19937 random(seed);
    const auto draw_integer = [&](int limit) { return static_cast<int>(random() % limit); };
    History history;
    for (int index = 0; index < 6; ++index) {
      const int start = draw_integer(8) + index;
      const int end = start + draw_integer(6);
      const StatusCode code = draw_integer(3) == 0 ? kUnknown : StatusCode::kOk;
      const int value_id = draw_integer(3);
      if (index < 2) {
        history.push_back(MakeSet(start, end, index + 1, code));
        if (draw_integer(2) == 0) history.back().earliest_loss_time = seconds(draw_integer(20));
      } else if (index == 2) {
        history.push_back(MakeDelete(start, end, code));
      } else {
        history.push_back(value_id == 0 ? MakeMiss(start, end) : MakeHit(start, end, value_id));
      }
    }
    const bool expected = HasValidOrder(history);
    ASSERT_EQ(IsLinearizable(history), expected) << "seed " << seed;
    linearizable_count += expected ? 1 : 0;
  }
  EXPECT_GT(linearizable_count, kHistoryCount / 10);
  EXPECT_LT(linearizable_count, kHistoryCount * 9 / 10);
}

}  // namespace
}  // namespace stripecache
