// Runs the command of --run as a child process that shares the standard streams.
#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <string>

#include "bench/cleanup_process.h"
#include "bench/client_host.h"
#include "common/status.h"

namespace stripecache {

// The command's process group is killed when this object is destroyed or this process ends.
class ShellCommand {
 public:
  ~ShellCommand();

  // Adds the non-empty values of `environment` to the command's environment, and removes the empty
  // ones. The caller must have no other thread.
  Status Start(const std::string& command, const ClientHost& host,
               const std::map<std::string, std::string>& environment);
  // Returns whether the command has ended, without waiting. Fails unless its exit code was 0.
  Result<bool> PollExit() const;

 private:
  pid_t pid_ = -1;
  std::optional<CleanupProcess> cleanup_process_;
};

}  // namespace stripecache
