// Starts and signals background processes.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "common/status.h"
#include "common/time.h"

namespace stripecache {

// Identifies one process, even after the kernel has reused its PID. Does not own the process.
struct ProcessId {
  pid_t pid = 0;
  // The boot id and the start time of the process.
  std::string start_stamp;

  auto operator<=>(const ProcessId&) const = default;
};

// Starts `arguments[0]`, searched on PATH, in a new session. The process appends its standard
// output and standard error to `log_path`, inherits no other descriptor and no signal disposition,
// and outlives the caller.
Result<ProcessId> StartProcess(const std::vector<std::string>& arguments,
                               const std::filesystem::path& log_path,
                               const std::filesystem::path& input_path = "/dev/null");

// Runs `arguments` to completion with `input` as standard input, and returns standard output and
// standard error. Fails with that text unless the exit code is 0.
Result<std::string> RunProcess(const std::vector<std::string>& arguments,
                               std::string_view input = "");

// A paused process counts as running.
bool IsProcessRunning(const ProcessId& process);

// Fails with kUnavailable if the process has exited.
Status SendSignal(const ProcessId& process, int signal_number);

// Returns whether the process exited within `timeout`. Reaps it if it is a child of the caller.
bool WaitForExit(const ProcessId& process, Duration timeout);

// Like WaitForExit. The exit code is -1 unless this call reaped a process that exited normally.
std::optional<int> WaitForExitCode(const ProcessId& process, Duration timeout);

// Returns whether the process has exited and its parent has reaped it, so that ps no longer lists
// it.
bool IsProcessReaped(const ProcessId& process);

// Returns the processes called `name` that have one of `arguments` on their command lines.
std::vector<ProcessId> FindProcesses(std::string_view name, const std::set<std::string>& arguments);

// Sends SIGKILL to those of `processes` that are running, and waits until all have exited.
Status KillProcesses(std::span<const ProcessId> processes);

}  // namespace stripecache
