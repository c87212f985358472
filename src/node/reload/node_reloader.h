// Replaces a running node with the installed program and its current configuration, on SIGHUP or a
// StartReloadRequest.
#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>
#include <string>

#include "common/file_descriptor.h"
#include "net/loop/event_loop.h"
#include "node/reload/cluster_link_probe.h"
#include "node/reload/restartable_node.h"
#include "protocol/reload_messages.h"

namespace stripecache {

// Runs the program as a dry run in a child process, and then calls exec, so the process id stays.
class NodeReloader {
 public:
  // The references must outlive the object. Every thread but that of `loop` must block the node's
  // signals. `request` is the one that started this program. No reload completes once
  // `is_exiting`.
  NodeReloader(EventLoop& loop, RestartableNode& node, const std::optional<ReloadRequest>& request,
               std::vector<std::string> token_options, std::function<bool()> is_exiting);
  NodeReloader(const NodeReloader&) = delete;
  NodeReloader& operator=(const NodeReloader&) = delete;
  ~NodeReloader();

 private:
  NodeProcessState GetProcessState();
  void RequestReload(bool must_keep_objects);
  uint64_t ComputeMinMemoryBytes() const;
  void AdvanceReload();
  Status StartDryRun();
  void PollDryRun();
  Result<std::string> ReadDryRunResult(int wait_status) const;
  // Returns only after a failure.
  Status ExecuteProgram(const std::string& dry_run_result);
  void FailReload(const Status& status);

  EventLoop& loop_;
  RestartableNode& node_;
  const uint64_t execution_id_;
  const std::function<bool()> is_exiting_;
  const std::vector<std::string> token_options_;  // For ReloadRequest::required_token_options.
  std::optional<ClusterLinkProbe> link_probe_;    // Present after a reload.
  bool is_requested_ = false;
  bool must_keep_objects_ = false;  // Of the latest request.
  bool is_running_ = false;         // From the start of the dry run until a failure.
  std::string error_message_;
  pid_t previous_keeper_pid_ = 0;  // Until it has exited.
  pid_t dry_run_pid_ = 0;
  TimePoint dry_run_deadline_;
  FileDescriptor dry_run_output_;
  FileDescriptor dry_run_result_;
  Handle timer_;
};

}  // namespace stripecache
