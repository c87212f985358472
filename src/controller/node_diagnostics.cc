#include "controller/node_diagnostics.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/text.h"

namespace stripecache {
namespace {

// The inverse of the fraction of the nodes that may be quarantined. Slowness can be due to load,
// which a quarantine adds to the other nodes.
constexpr size_t kSlowQuarantineDivisor = 16;
constexpr size_t kUnreachableQuarantineDivisor = 3;
// Fewer unanswered peers do not distinguish a fault of the node from broken links.
constexpr size_t kMinPeerCount = 3;

// A node that pauses answers its peers when it answers the controller, so within this time.
Duration GetMaxPauseDelay(const FailureDetectionOptions& timeouts) {
  return timeouts.probe_delay + timeouts.replacement_timeout;
}

// Returns the delays of the node's own pings to `responsive_nodes`.
std::vector<Duration> ListOutgoingDelays(
    const RegisteredNode& node, const absl::flat_hash_set<IncarnationId>& responsive_nodes) {
  std::vector<Duration> delays;
  for (const auto& [peer, delay] : node.last_report.peer_delays) {
    if (node.IsReachable() && responsive_nodes.contains(peer)) delays.push_back(delay);
  }
  return delays;
}

}  // namespace

void NodeDiagnostics::DiagnoseNodes(std::span<RegisteredNode> nodes, Duration suspicion_increment) {
  UpdateResponsiveness(nodes, suspicion_increment);
  UpdateQuarantine(nodes);
  UpdateHistories(nodes);
  for (RegisteredNode& node : nodes) {
    node.health.time_without_heartbeat =
        node.IsReachable() ? node.health.time_without_heartbeat + options_.tick_interval : 0s;
    node.health.time_without_direct_heartbeat =
        node.IsReachable() ? node.health.time_without_direct_heartbeat + options_.tick_interval
                           : 0s;
    node.health.reachable_time =
        node.IsReachable() ? node.health.reachable_time + options_.tick_interval : 0s;
    node.health.relayed_time = node.relay ? node.health.relayed_time + options_.tick_interval : 0s;
    node.health.timeout_reports.AdvanceTime(options_.tick_interval);
    node.health.slowness_reports.AdvanceTime(options_.tick_interval);
    const std::optional<NodeProblem> problem = ChooseProblem(node);
    if (std::exchange(node.health.problem, problem) != problem && problem) {
      spdlog::warn("node {} {}", QuoteText(node.info.node_id), DescribeNodeProblem(*problem));
    }
  }
}

void NodeDiagnostics::UpdateResponsiveness(std::span<RegisteredNode> nodes,
                                           Duration suspicion_increment) const {
  const FailureDetectionOptions& timeouts = options_.failure_detection;
  absl::flat_hash_map<IncarnationId, std::vector<Duration>> observations;
  for (const RegisteredNode& observer : nodes) {
    // To a slow observer, every peer can look slow.
    if (!observer.IsReachable() || observer.health.responsiveness.IsSlow()) continue;
    for (const auto& [peer, delay] : observer.last_report.peer_delays)
      observations[peer].push_back(delay);
  }
  std::vector<Duration> delays;
  std::vector<Duration> reachable_delays;
  absl::flat_hash_set<IncarnationId> responsive_nodes;
  for (const RegisteredNode& node : nodes) {
    delays.push_back(ComputeMajorityDelay(std::move(observations[node.GetIncarnation()])));
    if (!node.IsReachable()) continue;
    reachable_delays.push_back(delays.back());
    if (delays.back() <= timeouts.probe_delay) responsive_nodes.insert(node.GetIncarnation());
  }
  const Duration typical_delay = ComputeMajorityDelay(std::move(reachable_delays));
  for (size_t index = 0; index < nodes.size(); ++index) {
    RegisteredNode& node = nodes[index];
    const bool is_transfer_overdue = std::exchange(node.health.is_transfer_overdue, false);
    node.health.join_backoff -= std::min(node.health.join_backoff, options_.tick_interval);
    if (node.HasFailed(timeouts)) {
      // A node that returns from an outage is not slow because of it.
      if (!node.health.is_quarantined) node.health.responsiveness = {};
      continue;
    }
    // A node with blocked outgoing links still serves clients, and a quarantine would cost its
    // capacity. It first only gets no new slots, and loses its own if changes remain overdue.
    std::vector<Duration> blocked_delays = ListOutgoingDelays(node, responsive_nodes);
    const size_t working_count = std::erase_if(
        blocked_delays, [&](Duration delay) { return delay <= GetMaxPauseDelay(timeouts); });
    const bool is_mostly_blocked = blocked_delays.size() > std::max<size_t>(working_count, 1);
    if ((is_transfer_overdue && !blocked_delays.empty()) ||
        (!node.CanJoinGroups() && is_mostly_blocked)) {
      if (node.CanJoinGroups()) environment_.CountEvent("controller.join_suspended");
      node.health.join_backoff = timeouts.quarantine_timeout;
    }
    const bool reaches_no_peer = working_count == 0 && blocked_delays.size() >= kMinPeerCount;
    Duration delay = delays[index];
    if (reaches_no_peer || (!node.CanJoinGroups() && is_mostly_blocked))
      delay = std::max(delay, std::ranges::min(blocked_delays));
    const bool blocks_changes =
        is_transfer_overdue || (node.health.is_quarantined && !node.CanJoinGroups());
    node.health.responsiveness.RecordDelay(
        delay, blocks_changes ? delay : delays[index], typical_delay,
        node.IsReachable() ? options_.tick_interval : suspicion_increment, timeouts);
  }
}

void NodeDiagnostics::UpdateQuarantine(std::span<RegisteredNode> nodes) const {
  size_t live_count = 0;
  size_t quarantined_count = 0;
  for (RegisteredNode& node : nodes) {
    node.health.is_quarantined &= node.health.responsiveness.NeedsQuarantine() && !node.IsDead();
    if (node.HasFailed(options_.failure_detection)) continue;
    ++live_count;
    quarantined_count += node.health.is_quarantined;
  }
  for (RegisteredNode& node : nodes) {
    if (node.health.is_quarantined || !node.health.responsiveness.NeedsQuarantine() ||
        node.IsDead())
      continue;
    const size_t divisor =
        IsUnreachableByPeers(node) ? kUnreachableQuarantineDivisor : kSlowQuarantineDivisor;
    if (quarantined_count * divisor >= live_count) continue;
    environment_.CountEvent("controller.node_quarantined");
    spdlog::warn("node {} is quarantined, and loses its slots", QuoteText(node.info.node_id));
    node.health.is_quarantined = true;
    ++quarantined_count;
  }
}

void NodeDiagnostics::UpdateHistories(std::span<RegisteredNode> nodes) {
  using Activity = FailureHistory::Activity;
  size_t current_count = 0;
  for (RegisteredNode& node : nodes) {
    if (node.IsSuperseded()) continue;
    ++current_count;
    Activity activity = node.IsStopping() ? Activity::kStopping : Activity::kRunning;
    if (node.HasFailed(options_.failure_detection)) activity = Activity::kFailed;
    FailureHistory& history = histories_[node.info.node_id];
    // An incarnation from a store or a map may have ended long before this term.
    if (node.HasReported()) {
      history.RecordActivity(node.GetIncarnation(), node.last_report.crash_id, activity,
                             options_.tick_interval, options_.failure_detection);
    }
    node.health.is_unstable = history.IsUnstable();
  }
  if (histories_.size() == current_count) return;
  absl::erase_if(histories_, [&](const auto& entry) {
    return std::ranges::none_of(nodes, [&](const RegisteredNode& node) {
      return !node.IsSuperseded() && node.info.node_id == entry.first;
    });
  });
}

bool NodeDiagnostics::IsUnreachableByPeers(const RegisteredNode& node) const {
  return node.IsReachable() &&
         node.health.responsiveness.GetDelay() > GetMaxPauseDelay(options_.failure_detection);
}

std::optional<NodeProblem> NodeDiagnostics::ChooseProblem(const RegisteredNode& node) const {
  if (node.IsSuperseded()) return std::nullopt;
  if (node.health.is_unstable) return NodeProblem::kUnstable;
  if (node.HasFailed(options_.failure_detection) && !node.health.is_quarantined)
    return std::nullopt;
  if (node.health.responsiveness.IsSlow()) {
    return IsUnreachableByPeers(node) ? NodeProblem::kUnreachableByPeers : NodeProblem::kSlow;
  }
  if (node.health.time_without_direct_heartbeat >= options_.failure_detection.slow_timeout)
    return NodeProblem::kNoHeartbeats;
  // An indirect probe also wins against a direct one that is merely slow, as in a TLS handshake.
  if (node.health.relayed_time > options_.call_timeout && node.IsReachable())
    return NodeProblem::kUnreachableByController;
  if (node.health.timeout_reports.HasTwoClients()) return NodeProblem::kUnreachableByClients;
  if (node.health.slowness_reports.HasTwoClients()) return NodeProblem::kSlowForClients;
  return std::nullopt;
}

}  // namespace stripecache
