#include "bench/staleness_check.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace stripecache {
namespace {

using enum SampleOutcome;

Sample MakeSample(OperationType type, int start, int end, uint64_t value_id,
                  SampleOutcome outcome) {
  return {.call_time = TimePoint(start * 1ms),
          .return_time = TimePoint(end * 1ms),
          .value_id = value_id,
          .size_bytes = 100,
          .type = type,
          .outcome = outcome};
}

Sample MakeSet(int start, int end, uint64_t value_id, SampleOutcome outcome = kOk) {
  return MakeSample(OperationType::kSet, start, end, value_id, outcome);
}

Sample MakeDelete(int start, int end) {
  return MakeSample(OperationType::kDelete, start, end, 0, kOk);
}

// Returns the outcome of a get from time 50 to 60. A `value_id` of 0 is a miss.
SampleOutcome CheckGet(uint64_t value_id, std::vector<Sample> samples) {
  samples.push_back(MakeSample(OperationType::kGet, 50, 60, value_id, value_id == 0 ? kMiss : kOk));
  MarkStaleReads(samples);
  return std::ranges::find(samples, OperationType::kGet, &Sample::type)->outcome;
}

TEST(StalenessCheckTest, AcceptsOnlyTheLastOfSequentialSets) {
  const std::vector<Sample> writes = {MakeSet(0, 10, 1), MakeSet(20, 30, 2)};
  EXPECT_EQ(CheckGet(2, writes), kOk);
  EXPECT_EQ(CheckGet(1, writes), kStale);
  EXPECT_EQ(CheckGet(0, writes), kUnexpectedMiss);
}

TEST(StalenessCheckTest, AcceptsEitherOfConcurrentSets) {
  const std::vector<Sample> writes = {MakeSet(0, 25, 1), MakeSet(20, 30, 2)};
  EXPECT_EQ(CheckGet(1, writes), kOk);
  EXPECT_EQ(CheckGet(2, writes), kOk);
}

TEST(StalenessCheckTest, AcceptsASetThatOverlapsTheGetButNotALaterOne) {
  const std::vector<Sample> writes = {MakeSet(0, 10, 1), MakeSet(55, 70, 2), MakeSet(65, 70, 3)};
  EXPECT_EQ(CheckGet(1, writes), kOk);
  EXPECT_EQ(CheckGet(2, writes), kOk);
  EXPECT_EQ(CheckGet(3, writes), kStale);
}

TEST(StalenessCheckTest, RejectsARefusedSet) {
  const std::vector<Sample> writes = {MakeSet(0, 10, 1), MakeSet(20, 30, 2, kRefused)};
  EXPECT_EQ(CheckGet(1, writes), kOk);
  EXPECT_EQ(CheckGet(2, writes), kStale);
}

TEST(StalenessCheckTest, AcceptsAFailedSetUntilALaterSetIsAcknowledged) {
  std::vector<Sample> writes = {MakeSet(0, 10, 1), MakeSet(20, 30, 2, kError)};
  EXPECT_EQ(CheckGet(1, writes), kOk);
  EXPECT_EQ(CheckGet(2, writes), kOk);
  writes.push_back(MakeSet(35, 40, 3));
  EXPECT_EQ(CheckGet(2, writes), kStale);
}

TEST(StalenessCheckTest, RequiresAMissAfterADelete) {
  const std::vector<Sample> writes = {MakeSet(0, 10, 1), MakeDelete(20, 30)};
  EXPECT_EQ(CheckGet(0, writes), kMiss);
  EXPECT_EQ(CheckGet(1, writes), kStale);
}

TEST(StalenessCheckTest, AcceptsASlowDeleteThatStartedBeforeAReplacedOne) {
  EXPECT_EQ(CheckGet(0, {MakeDelete(0, 45), MakeDelete(5, 10), MakeSet(20, 30, 1)}), kMiss);
}

TEST(StalenessCheckTest, AcceptsAValueOfAnEarlierRunUntilTheFirstWriteOfItsKey) {
  Sample set = MakeSet(0, 10, 1);
  EXPECT_EQ(CheckGet(9, {set}), kStale);
  set.key_index = 1;
  EXPECT_EQ(CheckGet(9, {set}), kOk);
}

}  // namespace
}  // namespace stripecache
