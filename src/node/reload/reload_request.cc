#include "node/reload/reload_request.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <csignal>

#include "common/file.h"
#include "common/text.h"
#include "node/reload/predecessor.h"
#include "protocol/state_envelope.h"

namespace stripecache {
namespace {

constexpr StateEnvelope kEnvelope{"stripecache reload\n", kHandoverFormat, "reload"};
constexpr const char* kDescriptorVariable = "STRIPECACHE_RELOAD_DESCRIPTOR";
// Starts the line before kDryRunConfirmation.
constexpr std::string_view kFeatureLevelPrefix = "highest feature level: ";

std::vector<char*> ListPointers(std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(), [](std::string& text) { return text.data(); });
  return pointers;
}

}  // namespace

Result<ReloadInvocation> ReloadInvocation::Create(const ReloadRequest& request) {
  ReloadInvocation invocation;
  invocation.request_file_ = FileDescriptor(memfd_create("reload-request", MFD_CLOEXEC));
  const int request_file = invocation.request_file_.Get();
  if (request_file < 0) return MakeSystemError("memfd_create");
  RETURN_IF_ERROR(
      WriteAllBytes(request_file, kEnvelope.EncodeState(request), "the reload request"));
  ASSIGN_OR_RETURN(const std::string command_line, ReadFile("/proc/self/cmdline"));
  invocation.arguments_ = absl::StrSplit(command_line, '\0');
  invocation.arguments_.pop_back();
  for (char** variable = environ; *variable != nullptr; ++variable) {
    invocation.environment_.emplace_back(*variable);
  }
  invocation.environment_.push_back(fmt::format("{}={}", kDescriptorVariable, request_file));
  invocation.inherited_descriptors_ = {request_file, request.listener_descriptor};
  if (request.is_dry_run)
    invocation.inherited_descriptors_.push_back(request.dry_run_result_descriptor);
  return invocation;
}

Result<pid_t> ReloadInvocation::SpawnProgram(int output_descriptor) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const int output : {STDOUT_FILENO, STDERR_FILENO}) {
    posix_spawn_file_actions_adddup2(&actions, output_descriptor, output);
  }
  for (const int descriptor : inherited_descriptors_) {
    posix_spawn_file_actions_adddup2(&actions, descriptor, descriptor);
  }
  pid_t pid = 0;
  const int error = posix_spawn(&pid, GetProgramPath(), &actions, nullptr,
                                ListPointers(arguments_).data(), ListPointers(environment_).data());
  posix_spawn_file_actions_destroy(&actions);
  errno = error;
  if (error != 0) return MakeSystemError("cannot run " + QuoteText(GetProgramPath()));
  return pid;
}

Status ReloadInvocation::ExecuteProgram() {
  // Libraries open some descriptors without the flag.
  if (close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC) != 0) {
    return MakeSystemError("close_range");
  }
  for (const int descriptor : inherited_descriptors_) fcntl(descriptor, F_SETFD, 0);
  execve(GetProgramPath(), ListPointers(arguments_).data(), ListPointers(environment_).data());
  Status status = MakeSystemError("cannot run " + QuoteText(GetProgramPath()));
  for (const int descriptor : inherited_descriptors_) fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  return status;
}

const char* GetProgramPath() {
  return reinterpret_cast<const char*>(getauxval(AT_EXECFN));  // NOLINT(performance-no-int-to-ptr)
}

bool HasReloadRequest() {
  return getenv(kDescriptorVariable) != nullptr;  // NOLINT(concurrency-mt-unsafe)
}

sigset_t GetNodeSignals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGHUP, SIGINT, SIGTERM, SIGUSR1}) sigaddset(&signals, number);
  return signals;
}

void SetNodeSignalsBlocked(bool is_blocked) {
  const sigset_t signals = GetNodeSignals();
  pthread_sigmask(is_blocked ? SIG_BLOCK : SIG_UNBLOCK, &signals, nullptr);
}

Result<std::string> ReadDescriptor(int descriptor) {
  return ReadFile(fmt::format("/proc/self/fd/{}", descriptor));
}

Result<std::optional<ReloadRequest>> ReceiveReloadRequest() {
  const char* variable = getenv(kDescriptorVariable);  // NOLINT(concurrency-mt-unsafe)
  if (variable == nullptr) return std::optional<ReloadRequest>();
  int descriptor = -1;
  if (!absl::SimpleAtoi(variable, &descriptor)) {
    return MakeError(StatusCode::kInvalidArgument, "{} is {}, but must be a file descriptor",
                     kDescriptorVariable, QuoteText(variable));
  }
  ASSIGN_OR_RETURN(const std::string contents, ReadDescriptor(descriptor));
  Result<ReloadRequest> request = kEnvelope.DecodeState<ReloadRequest>(contents);
  // The request of an earlier release lacks the last fields.
  if (!request.IsOk() && kEnvelope.DecodeState<bool>(contents).IsOk())
    return MakeUpgradeRequiredError("the running node's release is too old for this reload");
  RETURN_IF_ERROR(request.GetStatus());
  close(descriptor);
  unsetenv(kDescriptorVariable);  // NOLINT(concurrency-mt-unsafe)
  return std::optional(*std::move(request));
}

Status ValidateReloadedOptions(const ReloadedOptions& previous, const ReloadedOptions& current) {
  for (const auto& [name, field] :
       {std::pair("--listen", &ReloadedOptions::listen_address),
        {"--advertise", &ReloadedOptions::advertised_address},
        {"--id", &ReloadedOptions::node_id},
        {"--state-file", &ReloadedOptions::state_file},
        {"--handover-directory", &ReloadedOptions::handover_directory}}) {
    if (previous.*field == current.*field) continue;
    return MakeError(StatusCode::kInvalidArgument, "a change of {} from {} to {} needs a restart",
                     name, QuoteText(previous.*field), QuoteText(current.*field));
  }
  return {};
}

Status ConfirmReloadDryRun(const ReloadRequest& request, std::string_view result) {
  RETURN_IF_ERROR(WriteAllBytes(request.dry_run_result_descriptor, result, "the dry run's result"));
  return WriteAllBytes(STDOUT_FILENO,
                       fmt::format("{}{}\n{}", kFeatureLevelPrefix,
                                   static_cast<int>(kMaxFeatureLevel), kDryRunConfirmation),
                       "standard output");
}

FeatureLevel ParseDryRunFeatureLevel(std::string_view output) {
  const size_t position = output.rfind(kFeatureLevelPrefix);
  if (position == std::string_view::npos) return FeatureLevel::kLevel1;
  uint16_t level = 0;
  std::from_chars(output.data() + position + kFeatureLevelPrefix.size(),
                  output.data() + output.size(), level);
  return FeatureLevel{level};
}

}  // namespace stripecache
