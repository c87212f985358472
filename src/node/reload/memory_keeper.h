// Keeps a node's private memory alive after its process has ended or called exec.
#pragma once

#include <sys/types.h>

#include <memory>
#include <string>

#include "common/file_descriptor.h"
#include "common/status.h"
#include "node/reload/keeper_server.h"

namespace stripecache {

// The keeper is a child process that shares the node's address space (CLONE_VM), so it uses no
// memory of its own. It sleeps until the node is gone, and then runs ServeSuccessors.
// journal/reload.md compares the alternatives.
class MemoryKeeper {
 public:
  // `base_name` is from GetKeeperBaseName. `state` must outlive the object.
  MemoryKeeper(std::string base_name, Duration retention, const KeptState& state);
  MemoryKeeper(const MemoryKeeper&) = delete;
  MemoryKeeper& operator=(const MemoryKeeper&) = delete;
  // Kills the keeper, so that the exit of the node frees the memory.
  ~MemoryKeeper() { StopProcess(); }

  // Replaces the keeper if one is running. Call it on the main thread.
  Status StartProcess();
  // Reaps the keeper if it has exited, or continues it if it was stopped, because the next process
  // would wait for it. Returns whether it is still running.
  bool PollProcess();
  void StopProcess();
  pid_t GetPid() const { return pid_; }

 private:
  static int RunKeeper(void* keeper);
  static int RunKeeperThread(void* keeper);

  const std::string base_name_;
  const KeptState& state_;
  KeeperServerOptions server_options_;
  const std::unique_ptr<std::byte[]> stack_;  // NOLINT(*-avoid-c-arrays)
  std::byte* const thread_stack_;             // The top of the lower half of `stack_`.
  pid_t pid_ = 0;
  FileDescriptor exit_pipe_writer_;  // Closes when the node ends or calls exec.
  int exit_pipe_reader_ = -1;        // Open only in the keeper.
};

}  // namespace stripecache
