#include "node/reload/node_reloader.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "common/text.h"
#include "node/membership/membership_service.h"

namespace stripecache {
namespace {

constexpr Duration kDryRunTimeout = 30s;
constexpr Duration kPollInterval = 10ms;

}  // namespace

NodeReloader::NodeReloader(EventLoop& loop, RestartableNode& node,
                           const std::optional<ReloadRequest>& request,
                           std::vector<std::string> token_options, std::function<bool()> is_exiting)
    : loop_(loop),
      node_(node),
      execution_id_(std::max<uint64_t>(loop.GetRandom(), 1)),
      is_exiting_(std::move(is_exiting)),
      token_options_(std::move(token_options)) {
  loop.HandleSignal(SIGHUP, [this] { RequestReload(/*must_keep_objects=*/false); });
  Dispatcher& dispatcher = node.GetNode().GetContext().dispatcher;
  dispatcher.RegisterHandler<StartReloadRequest>(
      [this](StartReloadRequest start, const Responder<StartReloadRequest>& responder) {
        if (start.execution_id == execution_id_ && !is_running_)
          RequestReload(start.must_keep_objects);
        responder.SendReply({});
      });
  dispatcher.RegisterHandler<GetProcessStateRequest>(
      [this](GetProcessStateRequest, const Responder<GetProcessStateRequest>& responder) {
        responder.SendReply(GetProcessState());
      });
  if (request) {
    loop.CountEvent("reload.completed");
    spdlog::info("reloaded, with a pause of {} ms",
                 (std::chrono::steady_clock::now() - TimePoint(request->pause_start_time)) / 1ms);
    link_probe_.emplace(node.GetNode().GetContext());
    previous_keeper_pid_ = request->keeper_pid;
    AdvanceReload();
  } else if (node.GetSnapshotCause() == SnapshotCause::kReload) {
    FailReload({StatusCode::kRefused, "the program passed its dry run, but exited during startup"});
  } else if (node.GetSnapshotCause() == SnapshotCause::kCrash) {
    // The incarnation may be the same, so this could otherwise pass for a completed reload.
    error_message_ = "its process has crashed and restarted; its log has the cause";
  }
}

NodeReloader::~NodeReloader() {
  if (dry_run_pid_ == 0) return;
  kill(dry_run_pid_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(dry_run_pid_, nullptr, 0));
}

NodeProcessState NodeReloader::GetProcessState() {
  Node& node = node_.GetNode();
  const DurableState& durable_state = node.GetMembership().GetConfigurations().GetDurableState();
  const bool is_reloading = is_requested_ || is_running_;
  return {.incarnation = node.GetContext().self.incarnation,
          .execution_id = execution_id_,
          .is_reloading = is_reloading,
          .reload_error = is_reloading ? "" : error_message_,
          .has_all_memory = node.HasAllMemory(),
          .keeper_error = node_.RestoreKeeper().GetMessage(),
          .state_file_error = durable_state.GetWriteStatus().GetMessage(),
          .peer_error = link_probe_ ? link_probe_->PollPeers() : "",
          .controller_error = link_probe_ ? link_probe_->PollControllers() : ""};
}

uint64_t NodeReloader::ComputeMinMemoryBytes() const {
  if (!must_keep_objects_) return 0;
  const NodeStatistics statistics = node_.GetNode().GetStatistics();
  return SubtractSaturating(statistics.memory_bytes,
                            SubtractSaturating(statistics.capacity_bytes, statistics.used_bytes));
}

void NodeReloader::RequestReload(bool must_keep_objects) {
  must_keep_objects_ = must_keep_objects;
  is_requested_ = true;
  AdvanceReload();
}

void NodeReloader::AdvanceReload() {
  if (previous_keeper_pid_ != 0 && waitpid(previous_keeper_pid_, nullptr, WNOHANG) != 0) {
    previous_keeper_pid_ = 0;
  }
  if (dry_run_pid_ != 0) {
    PollDryRun();
  } else if (!is_running_ && node_.GetNode().HasAllMemory() &&
             std::exchange(is_requested_, false)) {
    is_running_ = true;
    if (const Status status = StartDryRun(); !status.IsOk()) FailReload(status);
  }
  if (is_requested_ || dry_run_pid_ != 0 || previous_keeper_pid_ != 0) {
    timer_ = loop_.StartTimer(kPollInterval, [this] { AdvanceReload(); });
  }
}

Status NodeReloader::StartDryRun() {
  const FileDescriptor unbound_socket(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!unbound_socket.IsValid()) return MakeSystemError("socket");
  for (FileDescriptor* file : {&dry_run_output_, &dry_run_result_}) {
    *file = FileDescriptor(memfd_create("reload-dry-run", MFD_CLOEXEC));
    if (!file->IsValid()) return MakeSystemError("memfd_create");
  }
  const ReloadRequest request{
      .is_dry_run = true,
      .options = node_.GetOptions(),
      .advertised_port = node_.GetNode().GetContext().self.address.port,
      .listener_descriptor = unbound_socket.Get(),
      .dry_run_result_descriptor = dry_run_result_.Get(),
      .min_memory_bytes = ComputeMinMemoryBytes(),
      .required_token_options = must_keep_objects_ ? token_options_ : std::vector<std::string>()};
  ASSIGN_OR_RETURN(ReloadInvocation invocation, ReloadInvocation::Create(request));
  ASSIGN_OR_RETURN(dry_run_pid_, invocation.SpawnProgram(dry_run_output_.Get()));
  dry_run_deadline_ = loop_.GetTime() + kDryRunTimeout;
  return {};
}

void NodeReloader::PollDryRun() {
  int wait_status = 0;
  if (waitpid(dry_run_pid_, &wait_status, WNOHANG) == 0) {
    if (loop_.GetTime() >= dry_run_deadline_) kill(dry_run_pid_, SIGKILL);
    return;
  }
  dry_run_pid_ = 0;
  const Result<std::string> result = ReadDryRunResult(wait_status);
  if (!result.IsOk()) return FailReload(result.GetStatus());
  // From here on, a signal stays pending for the next program. One that has already arrived is in
  // the loop's queue, which exec would discard, so a whole iteration of the loop runs first.
  SetNodeSignalsBlocked(true);
  loop_.Post([this, result = *result] {
    loop_.Post([this, result] {
      FailReload(ExecuteProgram(result));
      SetNodeSignalsBlocked(false);
    });
  });
}

Result<std::string> NodeReloader::ReadDryRunResult(int wait_status) const {
  ASSIGN_OR_RETURN(const std::string output, ReadDescriptor(dry_run_output_.Get()));
  if (wait_status == 0 && output.ends_with(kDryRunConfirmation)) {
    ASSIGN_OR_RETURN(std::string result, ReadDescriptor(dry_run_result_.Get()));
    const FeatureLevel cluster_level = node_.GetNode().GetContext().groups.GetFeatureLevel();
    const FeatureLevel program_level = ParseDryRunFeatureLevel(output);
    if (program_level < kMinFeatureLevel) {
      return MakeError(StatusCode::kRefused,
                       "the installed program is older than release {}; return to that one first",
                       FormatRelease(kMinRelease));
    }
    if (program_level >= cluster_level) return result;
    return MakeError(StatusCode::kRefused,
                     "the cluster has feature level {}, but the installed program implements only "
                     "level {}; install a later release",
                     static_cast<int>(cluster_level), static_cast<int>(program_level));
  }
  const auto is_message = [](absl::string_view line) {
    return !line.empty() && !absl::StrContains(line, ")[0x");  // Not a frame of a stack trace.
  };
  return MakeError(StatusCode::kRefused, "the installed program cannot take over{}: {}",
                   WIFSIGNALED(wait_status) ? ", as it crashed or timed out" : "",
                   EscapeText(absl::StrJoin(absl::StrSplit(output, '\n', is_message), "; ")));
}

Status NodeReloader::ExecuteProgram(const std::string& dry_run_result) {
  Node& node = node_.GetNode();
  if (node.GetMembership().IsStopping() || is_exiting_())
    return {StatusCode::kRefused, "the node is stopping"};
  ReloadRequest request{.options = node_.GetOptions(),
                        .advertised_port = node.GetContext().self.address.port,
                        .listener_descriptor = loop_.GetListenerDescriptor(),
                        .pause_start_time = loop_.GetTime().time_since_epoch(),
                        .dry_run_result = dry_run_result};
  const absl::Cleanup undo = [&] { node_.WithdrawSnapshot(); };
  RETURN_IF_ERROR(node_.PublishSnapshot(SnapshotCause::kReload));
  request.keeper_pid = node_.GetKeeper().GetPid();
  ASSIGN_OR_RETURN(ReloadInvocation invocation, ReloadInvocation::Create(request));
  if (std::exchange(is_requested_, false)) raise(SIGHUP);
  return invocation.ExecuteProgram();
}

void NodeReloader::FailReload(const Status& status) {
  is_running_ = false;
  error_message_ = status.GetMessage();
  loop_.CountEvent("reload.failed");
  spdlog::error("the reload failed, and the node continues unchanged: {}", error_message_);
}

}  // namespace stripecache
