#include "protocol/storage_messages.h"

#include <algorithm>
#include <map>
#include <tuple>

namespace stripecache {
namespace {

using Reports = std::vector<const GroupStatistics*>;

// Uses the median report of the newest epoch, because a minority of members may have missed writes.
void AddObjectTotals(Reports reports, ObjectTotals& totals) {
  uint64_t evicted_object_count = 0;
  Epoch newest_epoch;
  for (const GroupStatistics* report : reports) {
    evicted_object_count = std::max(evicted_object_count, report->objects.evicted_object_count);
    newest_epoch = std::max(newest_epoch, report->epoch);
  }
  std::erase_if(reports, [&](const auto* report) { return report->epoch != newest_epoch; });
  std::sort(reports.begin(), reports.end(), [](const auto* left, const auto* right) {
    return std::tie(left->objects.object_count, left->objects.logical_bytes) <
           std::tie(right->objects.object_count, right->objects.logical_bytes);
  });
  const ObjectTotals& median = reports[reports.size() / 2]->objects;
  totals.object_count += median.object_count;
  totals.logical_bytes += median.logical_bytes;
  totals.coded_bytes += median.coded_bytes;
  totals.evicted_object_count += evicted_object_count;
}

}  // namespace

ClusterTotals ComputeClusterTotals(std::span<const NodeStatistics> nodes) {
  std::map<GroupIndex, Reports> reports_by_group;
  for (const NodeStatistics& node : nodes) {
    for (const GroupStatistics& report : node.groups) {
      reports_by_group[report.group].push_back(&report);
    }
  }
  ClusterTotals totals;
  for (const auto& [group, reports] : reports_by_group) {
    AddObjectTotals(reports, totals.objects);
    ++totals.counted_group_count;
  }
  return totals;
}

}  // namespace stripecache
