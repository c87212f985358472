// What a controller knows of one incarnation.
#pragma once

#include <optional>

#include "controller/controller_options.h"
#include "controller/responsiveness.h"
#include "protocol/membership_messages.h"

namespace stripecache {

// Whether the node has reported in this term. Until then, its stored state may be outdated.
enum class ReportState : uint8_t {
  kNone,
  kWithoutMap,
  kWithMap,  // Only then can it complete a state transfer without the controller.
};

// Whether the map lists this incarnation under its node_id.
enum class IdOwnership : uint8_t {
  kCurrent,
  kSuperseded,  // A running or later incarnation has the id.
  kDisplaced,   // The id has returned to an address that had it earlier, so this one may still run.
};

// An operator's `declare-dead`.
enum class Declaration : uint8_t {
  kNone,
  kStored,  // From the store. It takes effect once the store proves current.
  kEffective,
};

// The drain after SIGTERM.
enum class StopState : uint8_t { kRunning, kAwaitingTurn, kDraining };

// Where the value of is_requested comes from. A store can be older than a drain or its
// cancellation, and a map also lists stopping nodes as draining, so the node's first report
// corrects both.
enum class DrainSource : uint8_t { kStore, kMap, kThisTerm };

// The state of FailureDetector. Each sign of life resets it.
struct FailureEvidence {
  // Also since a probe's reply. It is counted in ticks, so a pause of the controller adds nothing.
  Duration time_since_heartbeat{0};
  // The part beyond probe_delay, discounted while many other nodes were silent too.
  Duration suspicion{0};
  int refusal_count = 0;  // Consecutive probes whose connection was refused.
  // A relay has failed to reach the node, or its address has given a useless answer. Until then,
  // the fault may be in the controller's own links.
  bool is_confirmed = false;
  // A call to the node failed, so its heartbeats count only after it has answered a probe.
  bool needs_probe = false;
};

// The state of DrainTracker.
struct DrainState {
  bool is_requested = false;  // By an operator.
  DrainSource source = DrainSource::kStore;
  StopState stop_state = StopState::kRunning;
  bool may_exit = false;  // It is stopping, and has been told that its drain is complete.
};

// The state of NodeDiagnostics.
struct NodeHealth {
  Responsiveness responsiveness;
  Duration time_without_heartbeat{0};  // While it answers probes.
  // The same, but a heartbeat through a relay counts only while the controller needs one too.
  Duration time_without_direct_heartbeat{0};
  Duration relayed_time{0};          // Since the controller last called it without a relay.
  bool is_quarantined = false;       // It runs, but its slots must be reassigned.
  bool is_unstable = false;          // It gets slots only if the cluster needs it.
  bool is_transfer_overdue = false;  // As of the previous tick.
  // While positive, it keeps its slots but gets no others, because it reaches too few peers.
  Duration join_backoff{0};
  Duration reachable_time{0};  // Since it was last unreachable.
  ClientReports timeout_reports;
  ClientReports slowness_reports;
  std::optional<NodeProblem> problem;
};

struct RegisteredNode {
  NodeInfo info;
  bool is_proven_dead = false;
  Declaration declaration = Declaration::kNone;
  IdOwnership id_ownership = IdOwnership::kCurrent;
  bool is_joining = false;  // It has not yet received its share of the slots.
  TimePoint join_time;
  ReportState report_state = ReportState::kNone;
  SelfReport last_report;
  TimePoint report_time;  // Unlike time_since_heartbeat, it ages during a pause.
  // The node that carries the controller's calls, while this one answers only indirect probes.
  std::optional<Address> relay;
  FailureEvidence failure;
  DrainState drain;
  NodeHealth health;

  IncarnationId GetIncarnation() const { return info.member.incarnation; }
  bool HasReported() const { return report_state != ReportState::kNone; }
  bool MayHaveInheritedChunks() const { return !HasReported() || last_report.has_inherited_chunks; }
  // Whether the map omits it. This includes IdOwnership::kDisplaced.
  bool IsSuperseded() const { return id_ownership != IdOwnership::kCurrent; }
  bool IsDeclaredDead() const { return declaration == Declaration::kEffective; }
  // Only a presumption, unless is_proven_dead: a firewall can also refuse connections.
  bool IsDead() const { return info.state == NodeState::kDead; }
  bool IsReachable() const { return !IsDead() && info.state != NodeState::kUnreachable; }
  bool HasFailed(const FailureDetectionOptions& options) const {
    return is_proven_dead ||
           (failure.is_confirmed && (IsDead() || failure.suspicion >= options.replacement_timeout));
  }
  bool CanJoinGroups() const { return health.join_backoff == 0s; }
  // Whether it gets slots only if the cluster needs it.
  bool IsAssignmentDeferred() const { return health.is_unstable || !CanJoinGroups(); }
  // Whether it runs, but stays a chunk source of its former groups until a fault ends.
  bool IsSuspended() const { return health.is_quarantined || !CanJoinGroups(); }
  bool IsStopping() const { return drain.stop_state != StopState::kRunning; }
  bool HasDrainTurn() const { return drain.stop_state == StopState::kDraining; }
  bool IsLeaving() const { return drain.is_requested || IsStopping(); }
};

}  // namespace stripecache
