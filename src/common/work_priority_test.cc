#include "common/work_priority.h"

#include <gtest/gtest.h>

namespace stripecache {
namespace {

TEST(WorkPriorityTest, OldWorkPassesNewWorkOfMoreThanAQuarterOfItsSize) {
  const uint64_t priority = ComputeWorkPriority(64 * kMiB, kGiB);
  EXPECT_LT(priority, ComputeWorkPriority(17 * kMiB, 0));
  EXPECT_GT(priority, ComputeWorkPriority(15 * kMiB, 0));
}

TEST(WorkPriorityTest, WorkOfUpTo8MiBIsServedStrictlyBySize) {
  EXPECT_GT(ComputeWorkPriority(9 * kMiB, kGiB), ComputeWorkPriority(8 * kMiB, 0));
  EXPECT_GT(ComputeWorkPriority(2 * kMiB, kGiB), ComputeWorkPriority(kMiB, 0));
}

TEST(WorkPriorityTest, EquallyOldWorkKeepsItsOrderBySize) {
  EXPECT_LT(ComputeWorkPriority(12 * kMiB, kGiB), ComputeWorkPriority(20 * kMiB, kGiB));
}

}  // namespace
}  // namespace stripecache
