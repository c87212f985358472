// Decides when a node that has asked to be drained may exit.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "node/node_context.h"
#include "protocol/maintenance_messages.h"
#include "protocol/membership_messages.h"

namespace stripecache {

// If the cluster is too small to drain the node, the exit costs each stripe a chunk. The node then
// waits until no stripe lacks one, so that a rolling restart never outruns repair.
class ExitDrain {
 public:
  // `on_finished` runs at most once. See MembershipService::StartDrain.
  ExitDrain(NodeContext& context, std::function<void(Status)> on_finished);

  bool IsFinished() const { return !on_finished_; }
  void HandleHeartbeatReply(const HeartbeatReply& reply);

 private:
  void StartSurvey();
  void HandleSurveyResponse(const Response<GetRedundancyRequest>& response);
  void RestartStallTimer();
  void FinishDrain(Status status);

  NodeContext& context_;
  std::function<void(Status)> on_finished_;
  std::optional<Status> refusal_;  // From the last heartbeat.
  std::vector<Handle> survey_calls_;
  size_t pending_call_count_ = 0;
  RedundancySummary survey_;
  uint64_t lowest_backlog_bytes_ = UINT64_MAX;
  Handle stall_timer_;
};

}  // namespace stripecache
