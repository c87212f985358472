#include "admin/report_format.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/table.h"
#include "common/text.h"
#include "common/units.h"
#include "protocol/seed_survey.h"

namespace stripecache {
namespace {

using Json = nlohmann::ordered_json;

uint64_t SumStatistic(const ClusterReport& report, uint64_t NodeStatistics::*field) {
  uint64_t sum = 0;
  for (const NodeReport& entry : report.nodes)
    sum += entry.statistics ? *entry.statistics.*field : 0;
  return sum;
}

std::string FormatNodeTable(const ClusterReport& report) {
  Table rows = {
      {"NODE", "STATE", "RACK", "ADDRESS", "USED", "LIMIT", "SENT", "SLOTS", "SAFE TO STOP"}};
  for (const NodeReport& entry : report.nodes) {
    const NodeInfo& node = entry.node;
    std::string state(GetNodeStateName(node.state));
    if (entry.problem) state += fmt::format(",{}", GetNodeProblemName(*entry.problem));
    const char* stop_advice = entry.is_safe_to_stop ? "yes" : "NO";
    rows.push_back({EscapeText(node.node_id), state, EscapeText(node.rack),
                    FormatAddress(node.member.address),
                    entry.statistics ? FormatSize(entry.statistics->used_bytes) : "-",
                    FormatSize(node.memory_bytes),
                    entry.statistics ? FormatSize(entry.statistics->sent_bytes) : "-",
                    std::to_string(entry.slot_count),
                    entry.may_hold_data ? stop_advice : "yes, holds no data"});
  }
  constexpr size_t kZoneColumn = 2;
  for (size_t row = 0; row < rows.size() && !report.tolerance.zones.empty(); ++row) {
    const std::string zone = row == 0 ? "ZONE" : EscapeText(report.nodes[row - 1].node.zone);
    rows[row].insert(rows[row].begin() + kZoneColumn, zone.empty() ? "-" : zone);
  }
  return FormatTable(rows);
}

std::string DescribeHealth(const ClusterReport& report) {
  if (report.IsHealthy()) return "healthy";
  if (report.unavailable_group_count > 0) return "UNAVAILABLE for some keys";
  const RedundancySummary& redundancy = report.redundancy;
  if (report.leader_address &&
      redundancy.degraded_object_count + redundancy.lost_object_count == 0) {
    if (report.IsRebalancing()) return "serving, rebalancing";
    if (redundancy.unsurveyed_group_count > 0) return "serving, redundancy unknown";
  }
  return "serving, degraded";
}

std::string DescribeNodeStates(const ClusterReport& report) {
  std::string text;
  for (const NodeState state : kNodeStates) {
    const auto count =
        std::count_if(report.nodes.begin(), report.nodes.end(),
                      [state](const NodeReport& entry) { return entry.node.state == state; });
    if (count > 0)
      text += fmt::format("{}{} {}", text.empty() ? "" : ", ", count, GetNodeStateName(state));
  }
  return text;
}

std::string DescribeRedundancy(const RedundancySummary& redundancy) {
  std::string text = fmt::format("{} degraded", redundancy.degraded_object_count);
  if (redundancy.lost_object_count > 0)
    text += fmt::format(", {} lost", redundancy.lost_object_count);
  if (redundancy.repair_backlog_bytes > 0) {
    text += fmt::format(", {} to rebuild", FormatSize(redundancy.repair_backlog_bytes));
  }
  if (redundancy.unsurveyed_group_count > 0)
    text += fmt::format(", unknown in {} groups", redundancy.unsurveyed_group_count);
  if (!redundancy.min_redundancy) return text;
  if (*redundancy.min_redundancy < 0) return text + "; some objects have too few reachable chunks";
  return text + fmt::format("; every {}object can lose {} more of its chunks",
                            redundancy.unsurveyed_group_count > 0 ? "other " : "",
                            *redundancy.min_redundancy);
}

double GetCodedSizeFactor(const ClusterReport& report) {
  return 1 + static_cast<double>(report.parameters.parity_chunk_count) /
                 std::max(1, report.tolerance.data_chunk_count);
}

std::string DescribeSurvivedFailures(const FailureTolerance& tolerance) {
  if (!tolerance.survived) return "unknown";
  const auto format_count = [](int count, std::string_view noun) {
    return count == 0 ? fmt::format("no {}", noun)
                      : fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
  };
  return fmt::format("the loss of {}, {}, {}{}",
                     format_count(tolerance.survived->node_count, "node"),
                     format_count(tolerance.survived->rack_count, "rack"),
                     format_count(tolerance.survived->zone_count, "zone"),
                     tolerance.zones.empty() ? " (no node has --zone)" : "");
}

std::string DescribeCost(const ClusterReport& report) {
  const FailureTolerance& tolerance = report.tolerance;
  std::string text = fmt::format("{:.3g}x coded size for large values (k={}{})",
                                 GetCodedSizeFactor(report), tolerance.data_chunk_count,
                                 tolerance.are_zones_enabled ? ", placed by zone" : "");
  if (const double percent = 100 * (1 - tolerance.usable_memory_fraction); percent >= 1)
    text += fmt::format("; uneven zones leave {:.0f}% of the memory unused", percent);
  return text;
}

Json FormatFailureTolerance(const ClusterReport& report) {
  const FailureTolerance& tolerance = report.tolerance;
  const auto format_count = [&](int SurvivedFailures::*count) {
    return tolerance.survived ? Json(*tolerance.survived.*count) : Json();
  };
  return {{"nodes", format_count(&SurvivedFailures::node_count)},
          {"racks", format_count(&SurvivedFailures::rack_count)},
          {"zones", format_count(&SurvivedFailures::zone_count)},
          {"zones_enabled", tolerance.are_zones_enabled},
          {"zone_dependent_object_count", report.redundancy.zone_dependent_object_count},
          {"k", tolerance.data_chunk_count},
          {"coded_size_factor", GetCodedSizeFactor(report)},
          {"usable_memory_fraction", tolerance.usable_memory_fraction}};
}

std::string DescribeRebalancing(const ClusterReport& report) {
  if (!report.IsRebalancing()) return "no";
  return fmt::format("{} groups changing with {} to move; {} more slots queued",
                     report.changing_group_count, FormatSize(report.redundancy.move_backlog_bytes),
                     report.pending_move_count);
}

std::string DescribeDaemonReleases(const ClusterReport& report) {
  std::map<Release, int> daemon_counts;
  for (const auto& [address, release] : report.daemon_releases) ++daemon_counts[release];
  std::string text = fmt::format("feature level {}", static_cast<int>(report.feature_level));
  for (const auto& [release, count] : daemon_counts)
    text += fmt::format(", {} on {} daemons", FormatRelease(release), count);
  if (report.feature_level < kMaxFeatureLevel) text += "; `upgrade finalize` is pending";
  return text;
}

std::string DescribeClientReleases(const ClusterReport& report) {
  std::string text;
  for (const auto& [release, idle_time] : report.client_idle_times) {
    text += fmt::format("{}{} seen {:.0f} s ago", text.empty() ? "" : ", ", FormatRelease(release),
                        ToSeconds(idle_time));
  }
  return text.empty() ? "none seen" : text;
}

Json SumEvictionCounts(const ClusterReport& report) {
  Json counts;
  for (size_t index = 0; index < kEvictionCauseNames.size(); ++index) {
    uint64_t count = 0;
    for (const NodeReport& entry : report.nodes) {
      if (entry.statistics) count += entry.statistics->eviction_counts[index];
    }
    counts[kEvictionCauseNames[index]] = count;
  }
  return counts;
}

}  // namespace

std::string FormatReportAsJson(const ClusterReport& report) {
  const RedundancySummary& redundancy = report.redundancy;
  Json json = {
      {"cluster_id", FormatClusterId(report.parameters.cluster_id)},
      {"healthy", report.IsHealthy()},
      {"warnings", report.warnings},
      {"controller", report.leader_address ? Json(FormatAddress(*report.leader_address)) : Json()},
      {"m", report.parameters.parity_chunk_count},
      {"group_count", report.parameters.group_count},
      {"unavailable_group_count", report.unavailable_group_count},
      {"object_count", report.objects.object_count},
      {"logical_bytes", report.objects.logical_bytes},
      {"stored_bytes", report.objects.stored_bytes},
      {"coded_bytes", report.objects.coded_bytes},
      {"evicted_object_count", report.objects.evicted_object_count},
      {"evictions_by_cause", SumEvictionCounts(report)},
      {"degraded_object_count", redundancy.degraded_object_count},
      {"unknown_group_count", redundancy.unsurveyed_group_count},
      {"lost_object_count", redundancy.lost_object_count},
      {"min_redundancy", redundancy.min_redundancy ? Json(*redundancy.min_redundancy) : Json()},
      {"repair_backlog_bytes", redundancy.repair_backlog_bytes},
      {"failure_tolerance", FormatFailureTolerance(report)},
      {"rebalancing", report.IsRebalancing()},
      {"changing_group_count", report.changing_group_count},
      {"pending_move_count", report.pending_move_count},
      {"move_backlog_bytes", redundancy.move_backlog_bytes},
      {"feature_level", static_cast<int>(report.feature_level)},
      {"daemon_versions", Json::object()},
      {"client_versions", Json::array()},
      {"nodes", Json::array()}};
  for (const auto& [address, release] : report.daemon_releases) {
    json["daemon_versions"][FormatAddress(address)] = FormatRelease(release);
  }
  for (const auto& [release, idle_time] : report.client_idle_times) {
    json["client_versions"].push_back(
        {{"version", FormatRelease(release)}, {"idle_seconds", ToSeconds(idle_time)}});
  }
  for (const NodeReport& entry : report.nodes) {
    const NodeStatistics statistics = entry.statistics.value_or(NodeStatistics());
    json["nodes"].push_back(
        {{"id", entry.node.node_id},
         {"state", GetNodeStateName(entry.node.state)},
         {"problem", entry.problem ? Json(GetNodeProblemName(*entry.problem)) : Json()},
         {"address", FormatAddress(entry.node.member.address)},
         {"rack", entry.node.rack},
         {"zone", entry.node.zone.empty() ? Json() : Json(entry.node.zone)},
         {"memory_bytes", entry.node.memory_bytes},
         {"resident_bytes", statistics.resident_bytes},
         {"used_bytes", statistics.used_bytes},
         {"capacity_bytes", statistics.capacity_bytes},
         {"sent_bytes", statistics.sent_bytes},
         {"chunk_bytes", statistics.chunk_bytes},
         {"chunk_count", statistics.chunk_count},
         {"record_count", statistics.record_count},
         {"slot_count", entry.slot_count},
         {"drained", !entry.may_hold_data},
         {"safe_to_stop", entry.is_safe_to_stop}});
  }
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

std::string FormatReportAsText(const ClusterReport& report) {
  const ObjectTotals& objects = report.objects;
  const Table summary = {
      {"cluster", fmt::format("{}, m={}, {} groups", FormatClusterId(report.parameters.cluster_id),
                              report.parameters.parity_chunk_count, report.parameters.group_count)},
      {"health", DescribeHealth(report)},
      {"controller", report.leader_address ? FormatAddress(*report.leader_address) : "unreachable"},
      {"nodes", DescribeNodeStates(report)},
      {"versions", DescribeDaemonReleases(report)},
      {"clients", DescribeClientReleases(report)},
      {"objects",
       fmt::format("{}: {} logical, {} stored, {} coded; {} evicted", objects.object_count,
                   FormatSize(objects.logical_bytes), FormatSize(objects.stored_bytes),
                   FormatSize(objects.coded_bytes), objects.evicted_object_count)},
      {"memory",
       fmt::format("{} used of {}", FormatSize(SumStatistic(report, &NodeStatistics::used_bytes)),
                   FormatSize(SumStatistic(report, &NodeStatistics::memory_bytes)))},
      {"redundancy", DescribeRedundancy(report.redundancy)},
      {"survives", DescribeSurvivedFailures(report.tolerance)},
      {"cost", DescribeCost(report)},
      {"rebalancing", DescribeRebalancing(report)}};
  std::string text = FormatNodeTable(report) + "\n" + FormatTable(summary);
  for (const std::string& warning : report.warnings) text += fmt::format("warning: {}\n", warning);
  return text;
}

}  // namespace stripecache
