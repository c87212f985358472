#include "cli/node_reloader.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "common/file.h"
#include "common/text.h"
#include "common/units.h"
#include "node/membership/membership_service.h"
#include "protocol/state_envelope.h"

namespace stripecache {
namespace {

constexpr StateEnvelope kEnvelope{"stripecache reload\n", kHandoverFormat, "reload"};
constexpr const char* kDescriptorVariable = "STRIPECACHE_RELOAD_DESCRIPTOR";
constexpr std::string_view kTrialConfirmation = "the reload can proceed\n";
constexpr Duration kTrialTimeout = 30s;
constexpr Duration kPollInterval = 10ms;
constexpr Duration kReloadRetention = 5min;

Result<std::string> ReadDescriptor(std::string_view number) {
  return ReadFile(fmt::format("/proc/self/fd/{}", number));
}

// Until their handlers are installed, also across exec, these signals stay pending.
void SetSignalsBlocked(bool is_blocked) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGHUP, SIGINT, SIGTERM, SIGUSR1}) sigaddset(&signals, number);
  pthread_sigmask(is_blocked ? SIG_BLOCK : SIG_UNBLOCK, &signals, nullptr);
}

std::vector<char*> ListPointers(std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(), [](std::string& text) { return text.data(); });
  return pointers;
}

// This process's command line and environment, with a request.
struct Invocation {
  // As it was started, so that a replaced file or symbolic link takes effect.
  const char* program_path =
      reinterpret_cast<const char*>(getauxval(AT_EXECFN));  // NOLINT(performance-no-int-to-ptr)
  std::vector<std::string> arguments;
  std::vector<std::string> environment;
  FileDescriptor request_file{memfd_create("reload-request", MFD_CLOEXEC)};
};

Result<Invocation> PrepareInvocation(const ReloadRequest& request) {
  Invocation invocation;
  RETURN_IF_ERROR(WriteAllBytes(invocation.request_file.Get(), kEnvelope.EncodeState(request),
                                "the reload request"));
  ASSIGN_OR_RETURN(const std::string command_line, ReadFile("/proc/self/cmdline"));
  invocation.arguments = absl::StrSplit(command_line, '\0');
  invocation.arguments.pop_back();
  for (char** variable = environ; *variable != nullptr; ++variable) {
    invocation.environment.emplace_back(*variable);
  }
  invocation.environment.push_back(
      fmt::format("{}={}", kDescriptorVariable, invocation.request_file.Get()));
  return invocation;
}

}  // namespace

Result<std::optional<ReloadRequest>> ReceiveReloadRequest() {
  SetSignalsBlocked(true);
  const char* variable = getenv(kDescriptorVariable);  // NOLINT(concurrency-mt-unsafe)
  if (variable == nullptr) return std::optional<ReloadRequest>();
  ASSIGN_OR_RETURN(const std::string contents, ReadDescriptor(variable));
  ASSIGN_OR_RETURN(ReloadRequest request, kEnvelope.DecodeState<ReloadRequest>(contents));
  close(std::stoi(variable));
  unsetenv(kDescriptorVariable);  // NOLINT(concurrency-mt-unsafe)
  return std::optional(std::move(request));
}

Status ValidateReloadedOptions(const ReloadedOptions& previous, const ReloadedOptions& current) {
  for (const auto& [name, field] : {std::pair("--listen", &ReloadedOptions::listen_address),
                                    {"--advertise", &ReloadedOptions::advertised_address},
                                    {"--id", &ReloadedOptions::node_id},
                                    {"--state-file", &ReloadedOptions::state_file}}) {
    if (previous.*field == current.*field) continue;
    return MakeError(StatusCode::kInvalidArgument, "a change of {} from {} to {} needs a restart",
                     name, QuoteText(previous.*field), QuoteText(current.*field));
  }
  return {};
}

Status ConfirmReloadTrial() {
  return WriteAllBytes(STDOUT_FILENO, kTrialConfirmation, "standard output");
}

NodeReloader::NodeReloader(EventLoop& loop, Node& node, MemoryKeeper& keeper,
                           ReloadedOptions options, const std::optional<ReloadRequest>& request)
    : loop_(loop), node_(node), keeper_(keeper), options_(std::move(options)) {
  loop.HandleSignal(SIGHUP, [this] {
    is_requested_ = true;
    AdvanceReload();
  });
  SetSignalsBlocked(false);
  if (!request) return;
  loop.CountEvent("reload.completed");
  spdlog::info("reloaded, with a pause of {} ms",
               (std::chrono::steady_clock::now() - TimePoint(request->pause_start_time)) / 1ms);
  previous_keeper_pid_ = request->keeper_pid;
  AdvanceReload();
}

NodeReloader::~NodeReloader() {
  if (trial_pid_ == 0) return;
  kill(trial_pid_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(trial_pid_, nullptr, 0));
}

void NodeReloader::AdvanceReload() {
  if (previous_keeper_pid_ != 0 && waitpid(previous_keeper_pid_, nullptr, WNOHANG) != 0) {
    previous_keeper_pid_ = 0;
  }
  Status status;
  if (trial_pid_ != 0) {
    if (const std::optional<Status> outcome = PollTrial()) {
      status = outcome->IsOk() ? ExecuteProgram() : *outcome;
    }
  } else if (node_.HasAllMemory() && std::exchange(is_requested_, false)) {
    status = StartTrial();
  }
  if (!status.IsOk()) {
    loop_.CountEvent("reload.failed");
    spdlog::error("the reload failed, and the node continues unchanged: {}", status.GetMessage());
  }
  if (is_requested_ || trial_pid_ != 0 || previous_keeper_pid_ != 0) {
    timer_ = loop_.StartTimer(kPollInterval, [this] { AdvanceReload(); });
  }
}

Status NodeReloader::StartTrial() {
  const FileDescriptor unbound_socket(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int listener = unbound_socket.Get();
  if (listener < 0) return MakeSystemError("socket");
  ASSIGN_OR_RETURN(
      Invocation invocation,
      PrepareInvocation({true, options_, node_.GetContext().self.address.port, listener}));
  trial_output_ = FileDescriptor(memfd_create("reload-output", MFD_CLOEXEC));
  if (!trial_output_.IsValid()) return MakeSystemError("memfd_create");
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const int output : {STDOUT_FILENO, STDERR_FILENO}) {
    posix_spawn_file_actions_adddup2(&actions, trial_output_.Get(), output);
  }
  for (const int inherited : {listener, invocation.request_file.Get()}) {
    posix_spawn_file_actions_adddup2(&actions, inherited, inherited);
  }
  pid_t pid = 0;
  const int error = posix_spawn(&pid, invocation.program_path, &actions, nullptr,
                                ListPointers(invocation.arguments).data(),
                                ListPointers(invocation.environment).data());
  posix_spawn_file_actions_destroy(&actions);
  errno = error;
  if (error != 0) return MakeSystemError("cannot run " + QuoteText(invocation.program_path));
  trial_pid_ = pid;
  trial_deadline_ = loop_.GetTime() + kTrialTimeout;
  return {};
}

std::optional<Status> NodeReloader::PollTrial() {
  int wait_status = 0;
  if (waitpid(trial_pid_, &wait_status, WNOHANG) == 0) {
    if (loop_.GetTime() >= trial_deadline_) kill(trial_pid_, SIGKILL);
    return std::nullopt;
  }
  trial_pid_ = 0;
  const Result<std::string> output = ReadDescriptor(std::to_string(trial_output_.Get()));
  if (!output.IsOk()) return output.GetStatus();
  if (wait_status == 0 && output->ends_with(kTrialConfirmation)) return Status();
  return MakeError(StatusCode::kRefused, "the installed program cannot take over{}: {}",
                   WIFSIGNALED(wait_status) ? ", as it crashed or timed out" : "",
                   EscapeText(std::string(absl::StripAsciiWhitespace(*output))));
}

Status NodeReloader::ExecuteProgram() {
  if (node_.GetMembership().IsStopping()) return {StatusCode::kRefused, "the node is stopping"};
  RETURN_IF_ERROR(keeper_.StartProcess());
  const int listener = loop_.GetListenerDescriptor();
  ASSIGN_OR_RETURN(Invocation invocation,
                   PrepareInvocation({false, options_, node_.GetContext().self.address.port,
                                      listener, keeper_.GetPid(),
                                      loop_.GetTime().time_since_epoch(), node_.EncodeSnapshot()}));
  // Libraries open some descriptors without the flag.
  if (close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC) != 0) {
    return MakeSystemError("close_range");
  }
  for (const int inherited : {listener, invocation.request_file.Get()})
    fcntl(inherited, F_SETFD, 0);
  const Duration retention = keeper_.ExchangeRetention(kReloadRetention);
  SetSignalsBlocked(true);
  execve(invocation.program_path, ListPointers(invocation.arguments).data(),
         ListPointers(invocation.environment).data());

  Status status = MakeSystemError("cannot run " + QuoteText(invocation.program_path));
  SetSignalsBlocked(false);
  keeper_.ExchangeRetention(retention);
  fcntl(listener, F_SETFD, FD_CLOEXEC);
  return status;
}

}  // namespace stripecache
