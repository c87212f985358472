#include "protocol/storage_messages.h"

#include <algorithm>
#include <map>
#include <tuple>

namespace stripecache {
namespace {

using Reports = std::vector<GroupStatistics>;

// Uses the median report of the newest epoch, because a minority of members may have missed writes.
void AddObjectTotals(Reports& reports, ObjectTotals& totals) {
  uint64_t evicted_object_count = 0;
  Epoch newest_epoch;
  for (const GroupStatistics& report : reports) {
    evicted_object_count = std::max(evicted_object_count, report.objects.evicted_object_count);
    newest_epoch = std::max(newest_epoch, report.epoch);
  }
  std::erase_if(reports, [&](const auto& report) { return report.epoch != newest_epoch; });
  std::ranges::sort(reports, {}, [](const auto& report) {
    return std::tie(report.objects.object_count, report.objects.logical_bytes);
  });
  const ObjectTotals& median = reports[reports.size() / 2].objects;
  totals.object_count += median.object_count;
  totals.logical_bytes += median.logical_bytes;
  totals.stored_bytes += median.stored_bytes;
  totals.coded_bytes += median.coded_bytes;
  totals.evicted_object_count += evicted_object_count;
}

}  // namespace

ClusterTotals ComputeClusterTotals(std::span<const NodeStatistics> nodes) {
  std::map<GroupIndex, Reports> reports_by_group;
  for (const NodeStatistics& node : nodes) {
    for (size_t index = 0; index < node.groups.size(); ++index) {
      const GroupStatistics& report = node.groups[index];
      reports_by_group[report.group].emplace_back(report).objects.stored_bytes =
          index < node.group_stored_bytes.size() ? node.group_stored_bytes[index]
                                                 : report.objects.logical_bytes;
    }
  }
  ClusterTotals totals;
  for (auto& [group, reports] : reports_by_group) {
    AddObjectTotals(reports, totals.objects);
    ++totals.counted_group_count;
  }
  return totals;
}

}  // namespace stripecache
