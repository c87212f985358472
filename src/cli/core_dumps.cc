#include "cli/core_dumps.h"

#include <execinfo.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>

namespace stripecache {
namespace {

// The dumpable flag is not cleared earlier, because profilers and /proc/PID/smaps need it.
void HandleFatalSignal(int signal_number) {
  prctl(PR_SET_DUMPABLE, 0);
  alarm(3);  // Unwinding can wait for a lock that this thread holds.
  std::array<void*, 64> frames{};
  backtrace_symbols_fd(frames.data(), backtrace(frames.data(), frames.size()), STDERR_FILENO);
  std::signal(signal_number, SIG_DFL);
  raise(signal_number);
}

}  // namespace

void DisableCoreDumps() {
  // Covers the threads that block all signals. Unlike 0, a limit of 1 also stops a dump to a pipe.
  rlimit limit{};
  getrlimit(RLIMIT_CORE, &limit);
  limit.rlim_cur = std::min<rlim_t>(1, limit.rlim_max);
  setrlimit(RLIMIT_CORE, &limit);

  // Before Linux 5.16, a fault that bypasses the handler, such as a stack overflow, kills every
  // process in a dumpable address space whatever the limit, including a memory keeper.
  utsname system{};
  uname(&system);
  if (strverscmp(system.release, "5.16") < 0) prctl(PR_SET_DUMPABLE, 0);

  void* frame = nullptr;
  backtrace(&frame, 1);  // The first call allocates, which a signal handler must not.
  for (const int signal_number :
       {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU, SIGXFSZ}) {
    struct sigaction action {};
    sigaction(signal_number, nullptr, &action);
    // An ignored signal dumps no core, and neither does the handler of a sanitizer.
    if (action.sa_handler == SIG_DFL) std::signal(signal_number, HandleFatalSignal);
  }
}

}  // namespace stripecache
