// Decides when a node that has asked to be drained may exit.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "node/membership/exit_check.h"
#include "node/membership/inherited_groups.h"
#include "protocol/membership_messages.h"

namespace stripecache {

// If a drain lacks nodes, free memory, time or a controller, the exit costs each stripe a chunk
// until the node returns. Such nodes exit one at a time, each after the previous one has returned
// or repair has finished or stalled, and only if every object stays readable.
//
// A node sets its claim before it polls its peers, and proceeds only if none of them has one. Of
// two nodes, the later one therefore sees the other's claim, or does not count on the other's
// chunks.
class ExitDrain {
 public:
  ExitDrain(NodeContext& context, const InheritedGroups& inherited);

  // See the methods of MembershipService that have these names.
  void StartDrain(std::function<void(Status)> on_finished, Duration timeout);
  void EndDrain();
  void SetHandoverClaim(bool has_claim) { has_handover_claim_ = has_claim; }

  bool HasGroups() const;
  bool HasStarted() const { return has_started_; }
  bool IsRunning() const { return on_finished_ != nullptr; }
  // Whether a drain that starts later could still finish well within the timeout.
  bool CanPostponeDrain() const;
  bool KeepsSlots() const { return keeps_slots_; }
  void HandleHeartbeatReply(const HeartbeatReply& reply);

 private:
  Duration EstimateCopyTime() const;
  // Whether the chunks of all stopping nodes fit on the others, if those are as full as this one.
  // The counts are of this node and its peers.
  bool HasMemoryForDrain(size_t stopping_count, size_t staying_count) const;
  // Repeats until the node gives up the drain, since further nodes can get their signal later.
  void ScheduleDrainEstimate();
  void EstimateDrain(const std::vector<ExitState>& peers);
  // Starts the checks for an exit without a drain, unless they are running.
  void StartChecks(std::string_view reason);
  void StartCheck();
  void HandlePeerStates(const std::vector<ExitState>& peers);
  void HandleSurvey(const Result<RedundancySummary>& summary);
  void ScheduleCheck(const std::string& blocking_reason);
  void RestartControllerTimer();
  void CancelChecks();
  void CancelDrainMonitoring();
  void FinishDrain(Status status);

  NodeContext& context_;
  const InheritedGroups& inherited_;
  std::function<void(Status)> on_finished_;
  Duration timeout_{0};
  TimePoint deadline_;
  bool has_started_ = false;
  bool has_timed_out_ = false;
  bool has_claim_ = false;
  bool has_handover_claim_ = false;
  bool keeps_slots_ = false;
  bool is_drain_infeasible_ = false;  // It lacks memory or time, whatever the controller replies.
  std::optional<ExitCheck> estimate_poll_;
  Handle estimate_timer_;
  std::optional<ExitCheck> check_;  // Present while the node waits for its turn.
  std::string logged_blocking_reason_;
  // Since the node has had the only claim.
  uint64_t lowest_backlog_bytes_ = UINT64_MAX;
  TimePoint progress_time_;
  Handle check_timer_;
  Handle controller_timer_;
};

}  // namespace stripecache
