#include "cli/node_supervisor.h"

#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <thread>

#include "cli/daemon.h"
#include "common/text.h"
#include "node/reload/reload_request.h"

namespace stripecache {
namespace {

constexpr int kUnavailableExitCode = 3;
constexpr int kSignalExitCodeOffset = 128;
// A node that returns within 2 s keeps its slots.
constexpr Duration kRestartDelay = 200ms;
// After this many consecutive short runs, the container ends, so that its platform sees the fault.
constexpr int kMaxShortRunCount = 10;
constexpr Duration kShortRunLimit = 10s;
// The supervisor sets it for each node: to 1 after kHandoverExitCode, and otherwise to 0.
constexpr const char* kHandoverVariable = "STRIPECACHE_HAS_HANDED_OVER";

// Runs the installed program, since a reload may have upgraded the previous process.
Result<pid_t> SpawnNode(char** arguments, bool has_handed_over) {
  setenv(kHandoverVariable, has_handed_over ? "1" : "0", /*replace=*/1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  // In this process group, the node would get a SIGTERM twice, which ends its drain.
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETPGROUP);
  const sigset_t blocked_signals = GetNodeSignals();
  posix_spawnattr_setsigmask(&attributes, &blocked_signals);
  pid_t pid = 0;
  const int error = posix_spawn(&pid, GetProgramPath(), nullptr, &attributes, arguments, environ);
  posix_spawnattr_destroy(&attributes);
  errno = error;
  if (error != 0) return MakeSystemError("cannot run " + QuoteText(GetProgramPath()));
  return pid;
}

struct NodeExit {
  int exit_code = 0;
  bool was_requested = false;
};

// Requires that the caller blocks `signals`.
NodeExit ForwardSignalsUntilExit(pid_t node_pid, const sigset_t& signals) {
  for (bool is_stop_requested = false;;) {
    const int number = sigwaitinfo(&signals, nullptr);
    is_stop_requested |= number == SIGTERM || number == SIGINT || number == SIGQUIT;
    if (number > 0 && number != SIGCHLD) kill(node_pid, number);
    int status = 0;
    for (pid_t pid = 0; (pid = waitpid(-1, &status, WNOHANG)) > 0;) {
      if (pid != node_pid) continue;
      return {WIFEXITED(status) ? WEXITSTATUS(status) : kSignalExitCodeOffset + WTERMSIG(status),
              is_stop_requested};
    }
  }
}

// This process adopts the keepers of a node that has ended.
bool HasRunningChild() {
  pid_t pid = 0;
  while ((pid = waitpid(-1, nullptr, WNOHANG)) > 0) {
  }
  return pid == 0;
}

}  // namespace

bool NeedsNodeSupervisor() { return getpid() == 1 && !HasReloadRequest(); }

bool HasNodeSupervisor() { return getppid() == 1 && std::getenv(kHandoverVariable) != nullptr; }

bool HasHandedOver() { return HasNodeSupervisor() && *std::getenv(kHandoverVariable) == '1'; }

int SuperviseNode(char** arguments) {
  // The first process receives only the signals that it blocks or handles.
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  std::signal(SIGCHLD, SIG_DFL);
  InitializeDaemonProcess({});
  bool has_handed_over = false;
  for (int short_run_count = 0;;) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    const Result<pid_t> pid = SpawnNode(arguments, has_handed_over);
    if (!pid.IsOk()) {
      spdlog::error("{}", pid.GetStatus().GetMessage());
      return kUnavailableExitCode;
    }
    const auto [exit_code, was_requested] = ForwardSignalsUntilExit(*pid, signals);
    has_handed_over = exit_code == kHandoverExitCode;
    if (has_handed_over && !was_requested) continue;
    if (has_handed_over) {
      // The end of the container would kill a keeper whose memory is still moving.
      while (TEMP_FAILURE_RETRY(wait(nullptr)) > 0) {
      }
      return 0;
    }
    const bool was_short = std::chrono::steady_clock::now() - start_time < kShortRunLimit;
    short_run_count = was_short ? short_run_count + 1 : 0;
    if (exit_code == 0 || was_requested || short_run_count == kMaxShortRunCount) return exit_code;
    std::this_thread::sleep_for(kRestartDelay);
    if (!HasRunningChild()) return exit_code;
    spdlog::warn("the node has ended with exit code {}; restarting it with its memory", exit_code);
  }
}

}  // namespace stripecache
