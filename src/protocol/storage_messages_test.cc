#include "protocol/storage_messages.h"

#include <gtest/gtest.h>

namespace stripecache {
namespace {

GroupStatistics MakeReport(GroupIndex group, uint64_t configuration_number, uint64_t object_count,
                           uint64_t evicted_object_count) {
  return {group,
          {configuration_number},
          {object_count, 100 * object_count, 130 * object_count, evicted_object_count}};
}

TEST(ClusterTotalsTest, CountsEachGroupOnceAndIgnoresStaleMembers) {
  const std::vector<NodeStatistics> nodes = {
      {.groups = {MakeReport(0, 2, 5, 7), MakeReport(1, 2, 90, 4)}},
      {.groups = {MakeReport(0, 2, 9, 3), MakeReport(1, 2, 90, 4)}},
      {.groups = {MakeReport(0, 2, 5, 7), MakeReport(1, 4, 10, 0)}}};
  const ClusterTotals totals = ComputeClusterTotals(nodes);
  EXPECT_EQ(totals.counted_group_count, 2);
  EXPECT_EQ(totals.objects.object_count, 15);
  EXPECT_EQ(totals.objects.logical_bytes, 1500);
  EXPECT_EQ(totals.objects.coded_bytes, 1950);
  EXPECT_EQ(totals.objects.evicted_object_count, 11);
}

}  // namespace
}  // namespace stripecache
