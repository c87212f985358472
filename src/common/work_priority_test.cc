#include "common/work_priority.h"

#include <gtest/gtest.h>

namespace stripecache {
namespace {

TEST(WorkPriorityTest, OldWorkPassesNewWorkOfMoreThanASixthOfItsSize) {
  const uint64_t priority = ComputeWorkPriority(64 * kMiB, kGiB);
  EXPECT_LT(priority, ComputeWorkPriority(11 * kMiB, 0));
  EXPECT_GT(priority, ComputeWorkPriority(10 * kMiB + 512 * kKiB, 0));
}

TEST(WorkPriorityTest, ShortWaitKeepsTheOrderBySize) {
  EXPECT_GT(ComputeWorkPriority(44 * kMiB, 32 * kMiB), ComputeWorkPriority(40 * kMiB, 0));
}

TEST(WorkPriorityTest, WorkOfUpTo10MiBIsServedStrictlyBySize) {
  EXPECT_GT(ComputeWorkPriority(11 * kMiB, kGiB), ComputeWorkPriority(10 * kMiB, 0));
  EXPECT_GT(ComputeWorkPriority(2 * kMiB, kGiB), ComputeWorkPriority(kMiB, 0));
}

TEST(WorkPriorityTest, EquallyOldWorkKeepsItsOrderBySize) {
  EXPECT_LT(ComputeWorkPriority(12 * kMiB, kGiB), ComputeWorkPriority(20 * kMiB, kGiB));
}

}  // namespace
}  // namespace stripecache
