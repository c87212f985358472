// A forked process that cleans up if this one crashes or receives SIGKILL.
#pragma once

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <functional>

namespace stripecache {

class CleanupProcess {
 public:
  // `clean_up` runs on a copy of this process's memory as of now, and only if this process ends
  // before the destructor runs. The process must have no other thread.
  explicit CleanupProcess(const std::function<void()>& clean_up) {
    const pid_t parent_pid = getpid();
    pid_ = fork();
    if (pid_ != 0) return;
    setsid();  // Survives a signal to the parent's process group.
    sigset_t signals;
    sigfillset(&signals);
    sigprocmask(SIG_BLOCK, &signals, nullptr);
    prctl(PR_SET_PDEATHSIG, SIGUSR1);
    while (getppid() == parent_pid) sigwaitinfo(&signals, nullptr);
    clean_up();
    _exit(EXIT_SUCCESS);
  }
  CleanupProcess(const CleanupProcess&) = delete;
  CleanupProcess& operator=(const CleanupProcess&) = delete;
  ~CleanupProcess() {
    if (pid_ < 0) return;
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }

 private:
  pid_t pid_ = -1;
};

}  // namespace stripecache
