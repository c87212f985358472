#include "bench/shell_command.h"

#include "bench/progress.h"

namespace stripecache {

ShellCommand::~ShellCommand() {
  if (pid_ < 0) return;
  kill(-pid_, SIGKILL);
  kill(pid_, SIGKILL);
  cleanup_process_.reset();
  waitpid(pid_, nullptr, 0);
}

Status ShellCommand::Start(const std::string& command, const ClientHost& host,
                           const std::map<std::string, std::string>& environment) {
  pid_ = fork();
  if (pid_ < 0) return MakeSystemError("cannot start the command of --run");
  if (pid_ > 0) {
    cleanup_process_.emplace([this] { kill(-pid_, SIGKILL); });
    return {};
  }
  setsid();
  if (const Status status = host.EnterNamespaces(); !status.IsOk()) {
    PrintProgress("{}", status.GetMessage());
    _exit(EXIT_FAILURE);
  }
  sigset_t signals;
  sigemptyset(&signals);
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  for (const auto& [name, value] : environment) {
    value.empty() ? unsetenv(name.c_str()) : setenv(name.c_str(), value.c_str(), /*replace=*/1);
  }
  execl("/bin/sh", "sh", "-c", command.c_str(), nullptr);
  _exit(EXIT_FAILURE);
}

Result<bool> ShellCommand::PollExit() const {
  // The process stays a zombie until the destructor, so that its group's id cannot be reused.
  siginfo_t information{};
  waitid(P_PID, pid_, &information, WEXITED | WNOHANG | WNOWAIT);
  if (information.si_status == 0) return information.si_pid != 0;
  return MakeError(StatusCode::kSystemError, "the command of --run ended with {} {}",
                   information.si_code == CLD_EXITED ? "exit code" : "signal",
                   information.si_status);
}

}  // namespace stripecache
