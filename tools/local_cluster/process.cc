#include "local_cluster/process.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "common/file.h"
#include "common/file_descriptor.h"
#include "common/text.h"
#include "common/units.h"
#include "local_cluster/network_namespace.h"

namespace stripecache {
namespace {

// A process frees its memory before it exits, which takes seconds for a large node.
constexpr Duration kKillTimeout = 60s;

// Returns an empty string if no process has `pid`.
std::string ReadStartStamp(pid_t pid) {
  static const Result<std::string> boot_id = ReadFile("/proc/sys/kernel/random/boot_id");
  const Result<std::string> stat = ReadFile(fmt::format("/proc/{}/stat", pid));
  if (!boot_id.IsOk() || !stat.IsOk()) return "";
  // The command name, in parentheses, may contain spaces. The start time is the 20th field after
  // it.
  constexpr size_t kStartTimeIndex = 19;
  const std::vector<std::string> fields =
      absl::StrSplit(stat->substr(stat->rfind(')') + 1), ' ', absl::SkipEmpty());
  if (fields.size() <= kStartTimeIndex) return "";
  return fmt::format("{}/{}", TrimWhitespace(*boot_id), fields[kStartTimeIndex]);
}

// Returns an invalid descriptor if the process has been reaped. The start stamp is compared after
// the descriptor is open, so the descriptor cannot refer to a later owner of the PID.
FileDescriptor OpenProcess(const ProcessId& process) {
  FileDescriptor descriptor(static_cast<int>(syscall(SYS_pidfd_open, process.pid, 0)));
  if (IsProcessReaped(process)) return {};
  return descriptor;
}

// Reads the command line through each thread, because one that has exited has none.
bool HasAnyArgument(const std::filesystem::path& process_directory,
                    const std::set<std::string>& arguments) {
  std::error_code error;
  for (std::filesystem::directory_iterator thread(process_directory / "task", error), end;
       thread != end; thread.increment(error)) {
    const Result<std::string> command_line = ReadFile(thread->path() / "cmdline");
    if (!command_line.IsOk()) continue;
    for (const auto argument : absl::StrSplit(*command_line, '\0')) {
      if (arguments.contains(std::string(argument))) return true;
    }
  }
  return false;
}

}  // namespace

Result<ProcessId> StartProcess(const std::vector<std::string>& arguments,
                               const std::filesystem::path& log_path,
                               const std::filesystem::path& input_path) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  const absl::Cleanup destroy_arguments = [&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  };
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, input_path.c_str(), O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0666);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  std::vector<char*> pointers(arguments.size() + 1, nullptr);
  std::transform(arguments.begin(), arguments.end(), pointers.begin(),
                 [](const std::string& argument) { return const_cast<char*>(argument.c_str()); });
  pid_t pid = 0;
  errno = posix_spawnp(&pid, pointers[0], &actions, &attributes, pointers.data(), environ);
  if (errno != 0) {
    return MakeSystemError(fmt::format("cannot start {} with the log {}", QuoteText(arguments[0]),
                                       QuoteText(log_path.native())));
  }
  return ProcessId{pid, ReadStartStamp(pid)};
}

Result<std::string> RunProcess(const std::vector<std::string>& arguments, std::string_view input) {
  const FileDescriptor input_file(memfd_create("input", MFD_CLOEXEC));
  const FileDescriptor output_file(memfd_create("output", MFD_CLOEXEC));
  RETURN_IF_ERROR(WriteAllBytes(input_file.Get(), input, "the input of " + arguments[0]));
  const std::string output_path = GetDescriptorPath(output_file);
  ASSIGN_OR_RETURN(const ProcessId process,
                   StartProcess(arguments, output_path, GetDescriptorPath(input_file)));
  int wait_status = -1;
  TEMP_FAILURE_RETRY(waitpid(process.pid, &wait_status, 0));
  ASSIGN_OR_RETURN(std::string output, ReadFile(output_path));
  if (wait_status == 0) return output;
  return MakeError(StatusCode::kSystemError, "{} failed: {}", arguments[0], EscapeText(output));
}

bool IsProcessRunning(const ProcessId& process) { return !WaitForExit(process, 0s); }

Status SendSignal(const ProcessId& process, int signal_number) {
  const FileDescriptor descriptor = OpenProcess(process);
  pollfd exit_event{descriptor.Get(), POLLIN};
  if (!descriptor.IsValid() || poll(&exit_event, 1, 0) == 1) {
    return MakeError(StatusCode::kUnavailable, "process {} is not running", process.pid);
  }
  if (syscall(SYS_pidfd_send_signal, descriptor.Get(), signal_number, nullptr, 0) != 0 &&
      errno != ESRCH) {
    return MakeSystemError(fmt::format("cannot signal process {}", process.pid));
  }
  return {};
}

bool WaitForExit(const ProcessId& process, Duration timeout) {
  return WaitForExitCode(process, timeout).has_value();
}

std::optional<int> WaitForExitCode(const ProcessId& process, Duration timeout) {
  const FileDescriptor descriptor = OpenProcess(process);
  if (!descriptor.IsValid()) return -1;
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  pollfd exit_event{descriptor.Get(), POLLIN};
  while (poll(&exit_event, 1, std::chrono::ceil<std::chrono::milliseconds>(timeout).count()) != 1) {
    timeout = deadline - std::chrono::steady_clock::now();
    if (timeout <= 0s) return std::nullopt;
  }
  // Fails with ECHILD if the parent is another process, which then does the reaping.
  siginfo_t exit_information{};
  waitid(P_PIDFD, descriptor.Get(), &exit_information, WEXITED | WNOHANG);
  return exit_information.si_code == CLD_EXITED ? exit_information.si_status : -1;
}

bool IsProcessReaped(const ProcessId& process) {
  return process.start_stamp.empty() || ReadStartStamp(process.pid) != process.start_stamp;
}

std::vector<ProcessId> FindProcesses(std::string_view name,
                                     const std::set<std::string>& arguments) {
  std::vector<ProcessId> processes;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    pid_t pid = 0;
    if (!absl::SimpleAtoi(entry.path().filename().native(), &pid)) continue;
    const Result<std::string> command = ReadFile(entry.path() / "comm");
    if (!command.IsOk() || TrimWhitespace(*command) != name) continue;
    ProcessId process{pid, ReadStartStamp(pid)};
    if (HasAnyArgument(entry.path(), arguments)) processes.push_back(std::move(process));
  }
  return processes;
}

Status KillProcesses(std::span<const ProcessId> processes) {
  Status first_error;
  for (const ProcessId& process : processes) {
    const Status status = SendSignal(process, SIGKILL);
    if (first_error.IsOk() && status.GetCode() == StatusCode::kSystemError) first_error = status;
  }
  RETURN_IF_ERROR(first_error);
  for (const ProcessId& process : processes) {
    if (!WaitForExit(process, kKillTimeout)) {
      return MakeError(StatusCode::kUnavailable, "process {} still runs {} after SIGKILL",
                       process.pid, FormatDuration(kKillTimeout));
    }
  }
  return {};
}

}  // namespace stripecache
