// Reloads node processes, and watches them until their new programs have proved to work.
#pragma once

#include <deque>
#include <optional>
#include <span>
#include <string>

#include "admin/call_batch.h"
#include "protocol/reload_messages.h"

namespace stripecache {

struct ReloadOptions {
  // How long a node must run the new program before it counts as healthy.
  Duration observation_time = 10s;
  // Limits each wait for health. It must cover the move of a full node's memory.
  Duration health_timeout = 10min;
};

// What a staged reload requires of a node, besides a working process.
struct StageRequirements {
  bool keeps_objects = false;
  bool reaches_peers = false;
  bool reaches_controller = false;
};

// Uses only the node_id and the address of each NodeInfo. No error has the code kInvalidArgument.
class ReloadMonitor {
 public:
  // A node that does not answer for `reply_timeout` has failed.
  ReloadMonitor(EventLoop& loop, const ReloadOptions& options, Duration reply_timeout)
      : loop_(loop), options_(options), reply_timeout_(reply_timeout) {}

  // Fails with kRefused if the release of one of `nodes` lacks StartReloadRequest, and with another
  // code if one does not answer.
  Status ValidateNodes(std::span<const NodeInfo> nodes);

  // Reloads `nodes` at once. Returns when each has its memory and a keeper, and has run for
  // observation_time. Also fails if a node of an earlier call has stopped or restarted.
  Status ReloadNodes(std::span<const NodeInfo> nodes, StageRequirements requirements = {});

  // Polls the nodes of all earlier calls at least once, and fails as ReloadNodes does.
  Status WaitUntilHealthy();

 private:
  struct WatchedNode {
    NodeInfo node;
    TimePoint reply_time;
    std::optional<uint64_t> previous_execution_id;
    StageRequirements requirements;
    std::optional<NodeProcessState> state;  // The latest.
    bool has_accepted_request = false;
    std::optional<TimePoint> reload_time;  // When the new execution first answered.
    std::string obstacle;                  // Empty while the node counts as healthy.
    Status failure;
  };

  void PollNode(CallBatch& batch, WatchedNode& watched);
  Status HandleState(CallBatch& batch, WatchedNode& watched, const NodeProcessState& state);

  EventLoop& loop_;
  const ReloadOptions options_;
  const Duration reply_timeout_;
  std::deque<WatchedNode> watched_nodes_;
};

}  // namespace stripecache
