// What a controller knows of one incarnation.
#pragma once

#include <optional>
#include <vector>

#include "controller/responsiveness.h"
#include "controller/stored_state.h"
#include "protocol/capacity_messages.h"

namespace stripecache {

// Where the value of is_draining comes from. A store can be older than a drain or its cancellation,
// and a map also lists stopping nodes as draining, so the node's first report corrects both.
enum class DrainSource : uint8_t { kStore, kMap, kThisTerm };

struct RegisteredNode : StoredNode {
  // Time without a sign of life. It is counted in ticks, so a pause of the controller adds nothing.
  Duration silence{0};
  // The silence beyond probe_delay, discounted while many other nodes were silent too.
  Duration suspicion{0};
  int refusal_count = 0;  // Consecutive probes whose connection was refused.
  // Since its last sign of life, a relay has failed to reach it, or its address has given a useless
  // answer. Until then, the fault may be in the controller's own links.
  bool is_failure_confirmed = false;
  // The node that carries the controller's calls, while this one answers only indirect probes.
  std::optional<Address> relay;
  // A call to the node failed, so its heartbeats count only after it has answered a probe.
  bool needs_probe = false;
  bool has_reported = false;  // In this term. Until then, its stored state may be outdated.
  TimePoint report_time;      // Of the latest report. Unlike `silence`, it ages during a pause.
  bool has_map = false;       // Only then can it complete a state transfer without the controller.
  bool is_joining = false;    // It has not yet received its share of the slots.
  bool is_stopping = false;
  DrainSource drain_source = DrainSource::kStore;
  bool may_have_inherited_chunks = true;  // From its last report.
  bool has_drain_turn = false;            // It is stopping, and its drain may proceed.
  bool is_declared_dead = false;          // By an operator.
  bool has_stored_declaration = false;    // It sets is_declared_dead once the store proves current.
  // A running or later incarnation has its node_id, so the map does not list it.
  bool is_superseded = false;
  // Its id has returned to an address that had it earlier, so it may still be running.
  bool is_displaced = false;
  bool may_exit = false;  // It is stopping, and has been told that its drain is complete.
  uint8_t max_stripe_chunk_count = 0;
  uint64_t crash_id = 0;  // From its last report.
  TimePoint join_time;
  std::vector<PeerDelay> peer_delays;       // From its last report.
  MapVersion map_version;                   // From its last report.
  bool reports_drain = false;               // From its last report.
  MemoryReport memory;                      // From its last report.
  std::vector<IncarnationId> predecessors;  // From its last report.

  Responsiveness responsiveness;
  Duration time_without_heartbeat{0};  // While it answers probes.
  // The same, but a heartbeat through a relay counts only while the controller needs one too.
  Duration time_without_direct_heartbeat{0};
  bool is_quarantined = false;       // It runs, but its slots must be reassigned.
  bool is_unstable = false;          // It gets slots only if the cluster needs it.
  bool is_transfer_overdue = false;  // As of the previous tick.
  // While positive, it keeps its slots but gets no others, because it reaches too few peers.
  Duration join_backoff{0};
  Duration reachable_time{0};  // Since it was last unreachable.
  ClientReports silence_reports;
  ClientReports slowness_reports;
  std::optional<NodeProblem> problem;

  IncarnationId GetIncarnation() const { return info.member.incarnation; }
  // Only a presumption, unless is_proven_dead: a firewall can also refuse connections.
  bool IsDead() const { return info.state == NodeState::kDead; }
  bool IsReachable() const { return !IsDead() && info.state != NodeState::kUnreachable; }
  bool HasFailed(const FailureDetectionOptions& options) const {
    return is_proven_dead ||
           (is_failure_confirmed && (IsDead() || suspicion >= options.replacement_timeout));
  }
  bool CanJoinGroups() const { return join_backoff == 0s; }
  // Whether it gets slots only if the cluster needs it.
  bool IsHeldBack() const { return is_unstable || !CanJoinGroups(); }
  // Whether it runs, but stays a chunk source of its former groups until a fault ends.
  bool IsSuspended() const { return is_quarantined || !CanJoinGroups(); }
  bool IsLeaving() const { return is_draining || is_stopping; }
};

}  // namespace stripecache
