#include "admin/drain_progress.h"

#include <algorithm>

#include "common/text.h"
#include "common/units.h"

namespace stripecache {

Result<std::vector<std::string>> ListNodesOfDomain(const ClusterStatus& status,
                                                   const FailureDomain& domain) {
  std::vector<std::string> node_ids;
  for (const NodeStatus& entry : status.nodes) {
    if ((domain.rack.empty() || entry.node.rack == domain.rack) &&
        (domain.zone.empty() || entry.node.zone == domain.zone)) {
      node_ids.push_back(entry.node.node_id);
    }
  }
  if (!node_ids.empty()) return node_ids;
  return MakeError(StatusCode::kInvalidArgument, "no node is{}{}",
                   domain.rack.empty() ? "" : " in rack " + QuoteText(domain.rack),
                   domain.zone.empty() ? "" : " in zone " + QuoteText(domain.zone));
}

Result<bool> IsDrainComplete(const ClusterReport& report,
                             const std::vector<std::string>& node_ids) {
  // Without a leader, the map may be from before the drain.
  if (!report.leader_address) return false;
  bool is_complete = true;
  for (const std::string& node_id : node_ids) {
    const auto position = std::ranges::find_if(
        report.nodes, [&](const NodeReport& entry) { return entry.node.node_id == node_id; });
    if (position == report.nodes.end()) {
      return MakeError(StatusCode::kRefused,
                       "the controller does not list node {}, which may still hold data",
                       QuoteText(node_id));
    }
    const NodeReport& entry = *position;
    const NodeInfo& node = entry.node;
    if (node.state == NodeState::kUp || node.state == NodeState::kJoining) {
      return MakeError(StatusCode::kRefused,
                       "node {} is no longer draining: it restarted, or the drain was cancelled",
                       QuoteText(node.node_id));
    }
    if (node.state == NodeState::kDead && entry.may_hold_data &&
        report.redundancy.lost_object_count > 0) {
      return MakeError(StatusCode::kRefused,
                       "node {} is dead, and {} lost objects may need its chunks; restart it, or "
                       "run `declare-dead`",
                       QuoteText(node.node_id), report.redundancy.lost_object_count);
    }
    if ((node.state == NodeState::kDraining || node.state == NodeState::kDead) &&
        !entry.IsDrained() && !report.drain_refusal.empty()) {
      return MakeError(StatusCode::kRefused,
                       "the drain of node {} is suspended until nodes join: {}",
                       QuoteText(node.node_id), EscapeText(report.drain_refusal));
    }
    is_complete &= !entry.may_hold_data;
  }
  return is_complete;
}

void RemoveExpiredNodes(const ClusterReport& report, std::vector<std::string>& node_ids,
                        std::set<std::string>& empty_dead_ids) {
  if (!report.leader_address) return;
  std::set<std::string> expired_ids = empty_dead_ids;
  for (const NodeReport& entry : report.nodes) {
    expired_ids.erase(entry.node.node_id);
    if (entry.node.state == NodeState::kDead && !entry.may_hold_data)
      empty_dead_ids.insert(entry.node.node_id);
  }
  // A node can be listed with several incarnations.
  for (const NodeReport& entry : report.nodes) {
    if (entry.node.state != NodeState::kDead || entry.may_hold_data)
      empty_dead_ids.erase(entry.node.node_id);
  }
  std::erase_if(node_ids, [&](const std::string& id) { return expired_ids.contains(id); });
}

uint64_t EstimateRemainingBytes(const ClusterObservation& observation,
                                const std::vector<std::string>& node_ids) {
  uint64_t stored_bytes = 0;
  uint64_t remaining_bytes = observation.redundancy.move_backlog_bytes;
  for (const NodeInfo& node : observation.map.nodes) {
    if (std::ranges::count(node_ids, node.node_id) == 0) continue;
    const auto statistics = std::ranges::find(observation.statistics, node.member.incarnation,
                                              &NodeStatistics::incarnation);
    if (statistics == observation.statistics.end()) continue;
    stored_bytes += statistics->chunk_bytes;
    // No move has started in a group of which the node is still a member.
    for (const GroupStatistics& group : statistics->groups) {
      if (group.group >= observation.map.groups.size()) continue;
      remaining_bytes +=
          group.objects.coded_bytes / observation.map.groups[group.group].current.slots.size();
    }
  }
  return std::min(stored_bytes, remaining_bytes);
}

std::string DrainProgress::DescribeProgress(TimePoint now, uint64_t remaining_bytes,
                                            uint64_t slot_count) {
  if (!start_time_) start_time_ = now;
  total_bytes_ = std::max(total_bytes_, remaining_bytes);
  std::string text = fmt::format("draining: {} of {} and {} slots remain",
                                 FormatSize(remaining_bytes), FormatSize(total_bytes_), slot_count);
  if (remaining_bytes == 0 || remaining_bytes == total_bytes_) return text;
  const double seconds = ToSeconds(now - *start_time_) * static_cast<double>(remaining_bytes) /
                         static_cast<double>(total_bytes_ - remaining_bytes);
  return seconds < 120 ? fmt::format("{}, about {:.0f} s", text, seconds)
                       : fmt::format("{}, about {:.0f} min", text, seconds / 60);
}

}  // namespace stripecache
