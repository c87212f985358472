#include "admin/reload_monitor.h"

#include <algorithm>
#include <thread>

#include "admin/admin_client.h"
#include "common/text.h"
#include "common/units.h"

namespace stripecache {
namespace {

constexpr Duration kPollInterval = 200ms;

Status MakeNodeError(const NodeInfo& node, const Status& cause) {
  const StatusCode code = cause.GetCode();
  return MakeError(code == StatusCode::kInvalidArgument ? StatusCode::kRefused : code,
                   "node {}: {}", QuoteText(node.node_id), cause.GetMessage());
}

std::string FindLinkError(const NodeProcessState& state, StageRequirements requirements) {
  if (requirements.reaches_peers && !state.peer_error.empty()) {
    return "it does not reach the other nodes; check its --node-secret-file: " +
           EscapeText(state.peer_error);
  }
  if (requirements.reaches_controller && !state.controller_error.empty()) {
    return "it does not reach the leading controller; check its --controllers: " +
           EscapeText(state.controller_error);
  }
  return "";
}

}  // namespace

Status ReloadMonitor::ValidateNodes(std::span<const NodeInfo> nodes) {
  std::vector<Status> outcomes(
      nodes.size(),
      MakeError(StatusCode::kUnavailable, "no reply within {}", FormatDuration(reply_timeout_)));
  CallBatch batch(loop_, reply_timeout_);
  for (size_t index = 0; index < nodes.size(); ++index) {
    batch.AddCall(nodes[index].member.address, GetProcessStateRequest(),
                  [&outcomes, index](const auto& response) { outcomes[index] = response.status; });
  }
  batch.WaitForResponses();
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (outcomes[index].GetCode() == StatusCode::kInvalidArgument) {
      outcomes[index] = MakeUpgradeRequiredError("its release is too old for this command");
    }
    if (!outcomes[index].IsOk()) return MakeNodeError(nodes[index], outcomes[index]);
  }
  return {};
}

Status ReloadMonitor::ReloadNodes(std::span<const NodeInfo> nodes, StageRequirements requirements) {
  for (const NodeInfo& node : nodes) {
    watched_nodes_.push_back({.node = node,
                              .reply_time = std::chrono::steady_clock::now(),
                              .requirements = requirements});
  }
  return WaitUntilHealthy();
}

Status ReloadMonitor::WaitUntilHealthy() {
  const TimePoint deadline =
      std::chrono::steady_clock::now() + options_.observation_time + options_.health_timeout;
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    const TimePoint poll_time = std::chrono::steady_clock::now();
    CallBatch batch(loop_, reply_timeout_);
    for (WatchedNode& watched : watched_nodes_) PollNode(batch, watched);
    batch.WaitForResponses();
    const TimePoint now = std::chrono::steady_clock::now();
    bool is_healthy = true;
    for (const WatchedNode& watched : watched_nodes_) {
      if (!watched.failure.IsOk()) return MakeNodeError(watched.node, watched.failure);
      if (watched.obstacle.empty()) continue;
      is_healthy = false;
      const bool is_silent =
          watched.reply_time < poll_time && now - watched.reply_time >= reply_timeout_;
      if (is_silent || now >= deadline) {
        return MakeError(StatusCode::kUnavailable, "node {} is not healthy after {}: {}",
                         QuoteText(watched.node.node_id),
                         FormatDuration(is_silent ? reply_timeout_ : options_.health_timeout),
                         watched.obstacle);
      }
    }
    if (is_healthy) return {};
  }
}

void ReloadMonitor::PollNode(CallBatch& batch, WatchedNode& watched) {
  watched.obstacle = "it does not answer";
  const auto handle_response = [this, &batch, &watched](const auto& response) {
    const StatusCode code = response.status.GetCode();
    if (code == StatusCode::kOk) {
      watched.reply_time = std::chrono::steady_clock::now();
      watched.failure = HandleState(batch, watched, response.reply);
    } else if (response.is_connection_refused) {
      // The listener stays open throughout a reload.
      watched.failure = {StatusCode::kUnavailable,
                         "its process has exited; to keep its memory, start a working program "
                         "within its --crash-retention"};
    } else if (!IsTransientError(code)) {
      watched.failure = response.status;
    }
  };
  batch.AddCall(watched.node.member.address, GetProcessStateRequest(), handle_response);
}

Status ReloadMonitor::HandleState(CallBatch& batch, WatchedNode& watched,
                                  const NodeProcessState& state) {
  const NodeProcessState earlier = std::exchange(watched.state, state).value_or(state);
  if (state.incarnation != earlier.incarnation ||
      (watched.reload_time && state.execution_id != earlier.execution_id)) {
    return {StatusCode::kUnavailable, "its process has restarted; its log has the cause"};
  }
  if (!watched.previous_execution_id) watched.previous_execution_id = state.execution_id;
  if (state.execution_id == watched.previous_execution_id) {
    watched.obstacle = "its reload has not finished";
    if (watched.has_accepted_request) {
      if (state.is_reloading) return {};
      return MakeError(StatusCode::kRefused, "the reload failed, and it continues unchanged: {}",
                       state.reload_error);
    }
    // After a transient error, the next poll repeats the request or finds that it took effect.
    batch.AddCall(watched.node.member.address,
                  StartReloadRequest{state.execution_id, watched.requirements.keeps_objects},
                  [&watched](const auto& response) {
                    watched.has_accepted_request = response.status.IsOk();
                    if (!IsTransientError(response.status.GetCode()))
                      watched.failure = response.status;
                  });
    return {};
  }
  // A supervisor has restarted a node whose new program failed at startup.
  if (!state.reload_error.empty()) return {StatusCode::kRefused, state.reload_error};
  if (!watched.reload_time) watched.reload_time = watched.reply_time;
  if (std::string error = FindLinkError(state, watched.requirements); !error.empty()) {
    if (watched.reply_time - *watched.reload_time >= reply_timeout_)
      return {StatusCode::kUnavailable, std::move(error)};
    watched.obstacle = std::move(error);
  } else if (!state.has_all_memory) {
    watched.obstacle = "its memory has not moved to the new program";
  } else if (!state.keeper_error.empty()) {
    watched.obstacle = "it has no memory keeper: " + state.keeper_error;
  } else if (watched.reply_time - *watched.reload_time < options_.observation_time) {
    watched.obstacle = "--observation-time has not passed";
  } else {
    watched.obstacle.clear();
  }
  return {};
}

}  // namespace stripecache
