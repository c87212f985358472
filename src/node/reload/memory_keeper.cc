#include "node/reload/memory_keeper.h"

#include <fcntl.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "node/reload/keeper_protocol.h"

#ifdef __SANITIZE_THREAD__
#include <sanitizer/tsan_interface.h>

extern "C" void IgnoreThreadAccesses() __asm__("__tsan_ignore_thread_begin");
#endif

// glibc's clone under its other name, because ThreadSanitizer intercepts `clone` as a fork.
extern "C" int CloneProcess(int (*run)(void*), void* stack, int flags, void* argument,
                            ...) __asm__("__clone");

namespace stripecache {
namespace {

constexpr size_t kStackBytes = 512 * kKiB;

#ifdef __SANITIZE_THREAD__
// ThreadSanitizer locks a thread's event trace from time to time, so a killed node can leave that
// of its main thread locked. A keeper therefore runs as a fiber, which has a trace of its own. Its
// accesses are ignored, because the sanitizer cannot see that the node's threads have ended.
void* keeper_fiber = nullptr;

void* CreateKeeperFiber() {
  void* const main_fiber = __tsan_get_current_fiber();
  void* const fiber = __tsan_create_fiber(0);
  __tsan_switch_to_fiber(fiber, __tsan_switch_to_fiber_no_sync);
  IgnoreThreadAccesses();
  __tsan_switch_to_fiber(main_fiber, __tsan_switch_to_fiber_no_sync);
  return fiber;
}
#endif

}  // namespace

MemoryKeeper::MemoryKeeper(std::string base_name, Duration retention, const KeptState& state)
    : base_name_(std::move(base_name)),
      state_(state),
      server_options_{.node_pid = getpid(), .retention = retention},
      stack_(new std::byte[kStackBytes]),
      thread_stack_(stack_.get() + kStackBytes / 2) {
#ifdef __SANITIZE_THREAD__
  keeper_fiber = CreateKeeperFiber();
#endif
}

bool MemoryKeeper::PollProcess() {
  int wait_status = 0;
  if (pid_ == 0 || waitpid(pid_, &wait_status, WNOHANG | WUNTRACED) == 0) return pid_ != 0;
  if (WIFSTOPPED(wait_status)) {
    spdlog::warn("the memory keeper with pid {} was stopped; sending it SIGCONT", pid_);
    kill(pid_, SIGCONT);
  } else {
    pid_ = 0;
  }
  return pid_ != 0;
}

void MemoryKeeper::StopProcess() {
  if (pid_ == 0) return;
  kill(pid_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
  pid_ = 0;
}

Status MemoryKeeper::StartProcess() {
  StopProcess();
  const FileDescriptor listener = CreateKeeperListener(GenerateKeeperName(base_name_));
  std::array<int, 2> pipe_ends{};
  if (!listener.IsValid() || pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    return MakeSystemError("cannot create the socket of the memory keeper");
  }
  const FileDescriptor reader(pipe_ends[0]);
  exit_pipe_writer_ = FileDescriptor(pipe_ends[1]);
  exit_pipe_reader_ = reader.Get();
  server_options_.listener = listener.Get();

  // The keeper must never run the node's signal handlers.
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  // CLONE_VFORK waits until the keeper has closed its copies of the node's descriptors.
  const pid_t pid =
      CloneProcess(RunKeeper, stack_.get() + kStackBytes, CLONE_VM | CLONE_VFORK | SIGCHLD, this);
  Status status = pid > 0 ? Status() : MakeSystemError("cannot start the memory keeper");
  if (status.IsOk()) pid_ = pid;
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
  return status;
}

// The keeper shares the thread-local storage of the node's main thread, so it makes only raw system
// calls while that thread exists.
[[gnu::no_sanitize("address", "thread", "undefined")]] int MemoryKeeper::RunKeeper(void* keeper) {
  const auto* self = static_cast<const MemoryKeeper*>(keeper);
  const int reader = self->exit_pipe_reader_;
  const int listener = self->server_options_.listener;
  const int lower = reader < listener ? reader : listener;
  const int upper = reader + listener - lower;
  syscall(SYS_prctl, PR_SET_NAME, kKeeperProcessName);
  if (lower > 0) syscall(SYS_close_range, 0, lower - 1, 0);
  if (lower + 1 < upper) syscall(SYS_close_range, lower + 1, upper - 1, 0);
  if (syscall(SYS_close_range, upper + 1, ~0U, 0) != 0) return 1;
  // A process whose first thread has exited shows neither a command line nor a size, so `pgrep` and
  // memory monitors do not count the node twice.
  CloneProcess(RunKeeperThread, self->thread_stack_,
               CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD, keeper);
  return 0;
}

[[gnu::no_sanitize("address", "thread", "undefined")]] int MemoryKeeper::RunKeeperThread(
    void* keeper) {
  const auto* self = static_cast<const MemoryKeeper*>(keeper);
  if (char byte = 0; syscall(SYS_read, self->exit_pipe_reader_, &byte, 1) != 0) return 0;
#ifdef __SANITIZE_THREAD__
  __tsan_switch_to_fiber(keeper_fiber, __tsan_switch_to_fiber_no_sync);
#endif
  ServeSuccessors(self->state_, self->server_options_);
  return 0;
}

}  // namespace stripecache
