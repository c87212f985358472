#include "fault/history_check.h"

#include <gtest/gtest.h>

namespace stripecache {
namespace {

// The initial set of one key precedes an outage from 10 s to 100 s.
class OutageHistoryTest : public testing::Test {
 protected:
  OutageHistoryTest() { AddCall(1s, CallType::kSet, /*value_id=*/1); }

  void AddCall(Duration time, CallType type, uint64_t value_id) {
    calls_.push_back({.call = {type, StatusCode::kOk, value_id, time, time + 1s}});
  }
  void AddMiss(Duration time, RecordKind kind = RecordKind::kLost) {
    calls_.push_back(
        {.call = {CallType::kGet, StatusCode::kMiss, 0, time, time + 1s}, .miss_kind = kind});
  }
  bool IsAccepted() const {
    return CheckHistory(calls_, {.allows_eviction = allows_eviction_,
                                 .eviction_end_time = eviction_end_time_,
                                 .outage = outage_})
        .IsOk();
  }

  bool allows_eviction_ = false;
  Duration eviction_end_time_ = Duration::max();
  Outage outage_{10s, 11s, 100s};
  std::vector<KeyedCall> calls_;
};

TEST_F(OutageHistoryTest, AcceptsValueThatReturnsWithItsHolders) {
  AddMiss(50s);
  AddCall(101s, CallType::kGet, /*value_id=*/1);
  EXPECT_TRUE(IsAccepted());
}

TEST_F(OutageHistoryTest, RejectsMissAfterOutage) {
  AddMiss(101s);
  EXPECT_FALSE(IsAccepted());
}

TEST_F(OutageHistoryTest, RejectsMissWithOtherReason) {
  AddMiss(50s, RecordKind::kEvicted);
  EXPECT_FALSE(IsAccepted());
}

TEST_F(OutageHistoryTest, RejectsMissOfValueWithEnoughHolders) {
  outage_.is_key_affected = [](uint64_t) { return false; };
  AddMiss(50s);
  EXPECT_FALSE(IsAccepted());
}

TEST_F(OutageHistoryTest, RejectsMissOfValueThatWasSetDuringOutage) {
  AddCall(20s, CallType::kSet, /*value_id=*/2);
  AddMiss(50s);
  EXPECT_FALSE(IsAccepted());
}

TEST_F(OutageHistoryTest, RejectsReturnOfValueThatWasDeletedDuringOutage) {
  AddCall(20s, CallType::kDelete, /*value_id=*/0);
  AddCall(101s, CallType::kGet, /*value_id=*/1);
  EXPECT_FALSE(IsAccepted());
}

TEST_F(OutageHistoryTest, AcceptsOnlyPermanentMissAsEviction) {
  allows_eviction_ = true;
  AddMiss(50s, RecordKind::kEvicted);
  EXPECT_TRUE(IsAccepted());
  AddCall(101s, CallType::kGet, /*value_id=*/1);
  EXPECT_FALSE(IsAccepted());
}

TEST_F(OutageHistoryTest, RejectsLossInFullCache) {
  allows_eviction_ = true;
  AddMiss(101s);
  EXPECT_FALSE(IsAccepted());
}

TEST_F(OutageHistoryTest, RejectsEvictionOfValueThatOutlastedTheEvictions) {
  allows_eviction_ = true;
  eviction_end_time_ = 3s;
  AddMiss(101s, RecordKind::kNoRecord);
  EXPECT_TRUE(IsAccepted());
  AddCall(4s, CallType::kGet, /*value_id=*/1);
  EXPECT_FALSE(IsAccepted());
}

TEST_F(OutageHistoryTest, RejectsDeleteOrExpiryWithoutCauseInFullCache) {
  allows_eviction_ = true;
  AddMiss(101s, RecordKind::kDeleted);
  EXPECT_FALSE(IsAccepted());
  calls_.back().miss_kind = RecordKind::kExpired;
  EXPECT_FALSE(IsAccepted());
  calls_.front().call.earliest_loss_time = 100s;
  EXPECT_TRUE(IsAccepted());
}

TEST_F(OutageHistoryTest, RejectsErrorAfterReplacementOfAbsentMembers) {
  outage_.lacks_quorum = [](uint64_t) { return true; };
  outage_.get_replacement_time = [](uint64_t) { return Duration(60s); };
  calls_.push_back({.call = {CallType::kGet, StatusCode::kUnavailable, 0, 59s, 69s}});
  EXPECT_TRUE(IsAccepted());
  calls_.push_back({.call = {CallType::kGet, StatusCode::kUnavailable, 0, 61s, 62s}});
  EXPECT_FALSE(IsAccepted());
}

TEST_F(OutageHistoryTest, AcceptsErrorOnlyWhileGroupOfKeyLacksQuorum) {
  calls_.push_back({.call = {CallType::kGet, StatusCode::kUnavailable, 0, 50s, 51s}});
  EXPECT_FALSE(IsAccepted());
  outage_.lacks_quorum = [](uint64_t key_index) { return key_index == 1; };
  EXPECT_FALSE(IsAccepted());
  outage_.lacks_quorum = [](uint64_t key_index) { return key_index == 0; };
  EXPECT_TRUE(IsAccepted());
  calls_.push_back({.call = {CallType::kGet, StatusCode::kUnavailable, 0, 101s, 102s}});
  EXPECT_FALSE(IsAccepted());
}

}  // namespace
}  // namespace stripecache
