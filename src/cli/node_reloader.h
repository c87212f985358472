// Replaces a running node with the installed program and its current configuration, on SIGHUP.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "common/file_descriptor.h"
#include "net/loop/event_loop.h"
#include "node/node.h"
#include "node/reload/memory_keeper.h"

namespace stripecache {

// The options that the next program compares with its own.
struct ReloadedOptions {
  std::string node_id;
  std::string listen_address;
  std::string advertised_address;
  std::string state_file;
  std::string metrics_address;

  STRIPECACHE_SIZED_FIELDS(node_id, listen_address, advertised_address, state_file, metrics_address)
};

// What a node passes to the next program.
struct ReloadRequest {
  // The program must only check that it could start, while the node continues to serve.
  bool is_trial = false;
  ReloadedOptions options;
  uint16_t advertised_port = 0;
  // A trial gets an unbound socket, so that it never holds the port after a crash of the node.
  int listener_descriptor = -1;
  pid_t keeper_pid = 0;
  Duration pause_start_time{0};  // Since the epoch of TimePoint.
  std::string snapshot;

  STRIPECACHE_FIELDS(is_trial, options, advertised_port, listener_descriptor, keeper_pid,
                     pause_start_time, snapshot)
};

// Returns nothing unless a reload started this process. Call once, before any thread starts.
// Blocks the signals that a node handles, until a NodeReloader exists.
Result<std::optional<ReloadRequest>> ReceiveReloadRequest();

// Fails with kInvalidArgument if an option has changed that identifies the node.
Status ValidateReloadedOptions(const ReloadedOptions& previous, const ReloadedOptions& current);

// Tells the running node that the trial has succeeded.
Status ConfirmReloadTrial();

// Runs the program as a trial in a child process, and then calls exec, so the process id stays.
class NodeReloader {
 public:
  // The references must outlive the object. Call it after the other signal handlers are installed.
  NodeReloader(EventLoop& loop, Node& node, MemoryKeeper& keeper, ReloadedOptions options,
               const std::optional<ReloadRequest>& request);
  NodeReloader(const NodeReloader&) = delete;
  NodeReloader& operator=(const NodeReloader&) = delete;
  ~NodeReloader();

 private:
  void AdvanceReload();
  Status StartTrial();
  // Returns nothing while the trial is running.
  std::optional<Status> PollTrial();
  // Returns only after a failure.
  Status ExecuteProgram();

  EventLoop& loop_;
  Node& node_;
  MemoryKeeper& keeper_;
  const ReloadedOptions options_;
  bool is_requested_ = false;
  pid_t previous_keeper_pid_ = 0;  // Until it has exited.
  pid_t trial_pid_ = 0;
  TimePoint trial_deadline_;
  FileDescriptor trial_output_;
  Handle timer_;
};

}  // namespace stripecache
