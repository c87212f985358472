#include "controller/drain_tracker.h"

#include <absl/algorithm/container.h>

namespace stripecache {
namespace {

// After SIGTERM, one node drains at a time for this many that stay. That bounds the chunks that
// move while the nodes restart.
constexpr size_t kDrainTurnDivisor = 8;

}  // namespace

void DrainTracker::SetDraining(const std::vector<std::string>& node_ids, bool is_draining) {
  for (RegisteredNode& node : table_.GetMutableNodes()) {
    if (!absl::c_linear_search(node_ids, node.info.node_id)) continue;
    node.drain.is_requested = is_draining;
    node.drain.source = DrainSource::kThisTerm;
    table_.UpdateState(node);
  }
  table_.RaiseRevision();
}

void DrainTracker::RecordExitPermission(IncarnationId incarnation) {
  if (RegisteredNode* node = table_.FindMutableNode(incarnation))
    table_.SetStoredField(node->drain.may_exit, true);
}

void DrainTracker::ResolveDrain(RegisteredNode& node, const SelfReport& report) {
  const DrainSource source = std::exchange(node.drain.source, DrainSource::kThisTerm);
  const bool is_store_older = report.map_version > stored_version_;
  if (source == DrainSource::kMap || (source == DrainSource::kStore && is_store_older))
    table_.SetStoredField(node.drain.is_requested, report.is_draining);
}

void DrainTracker::RecordReport(RegisteredNode& node, const SelfReport& report) {
  ResolveDrain(node, report);
  StopState& state = node.drain.stop_state;
  if (!report.is_stopping) table_.SetStoredField(node.drain.may_exit, false);
  if (report.is_stopping && state == StopState::kRunning) state = StopState::kAwaitingTurn;
  if (report.keeps_slots) {
    if (state == StopState::kDraining) state = StopState::kAwaitingTurn;
  } else if (report.is_stopping && state == StopState::kAwaitingTurn &&
             (!report.can_await_turn || IsDrainTurnFree())) {
    state = StopState::kDraining;
  }
}

bool DrainTracker::IsDrainTurnFree() const {
  size_t staying_count = 0;
  size_t turn_count = 0;
  for (const RegisteredNode& node : table_.GetNodes()) {
    staying_count += node.IsReachable() && !node.IsLeaving();
    turn_count += node.IsReachable() && node.HasDrainTurn();
  }
  return turn_count * kDrainTurnDivisor < staying_count;
}

}  // namespace stripecache
