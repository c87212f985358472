#include "node/reload/restartable_node.h"

#include <spdlog/spdlog.h>

#include <filesystem>

#include "common/file.h"
#include "net/connection/socket.h"
#include "node/membership/membership_service.h"
#include "node/reload/crash_state.h"
#include "node/reload/crash_state_writer.h"
#include "node/reload/keeper_proxy.h"
#include "protocol/state_envelope.h"

namespace stripecache {
namespace {

constexpr StateEnvelope kEnvelope{"stripecache snapshot\n", kHandoverFormat, "node snapshot"};
constexpr Duration kMonitorInterval = 1s;

struct KeptSnapshot {
  SnapshotCause cause = SnapshotCause::kStop;
  ReloadedOptions options;
  std::vector<IncarnationId> incarnations;  // The node's own, and those before it.
  std::string node_snapshot;

  STRIPECACHE_FIELDS(cause, options, incarnations, node_snapshot)
};

// Unlike a reload, a restart can have another working directory.
ReloadedOptions MakePathsAbsolute(ReloadedOptions options) {
  std::error_code error;
  options.state_file = std::filesystem::absolute(options.state_file, error);
  return options;
}

std::optional<IncarnationId> ReadLastIncarnation(const std::string& state_file) {
  const Result<std::string> state = ReadFile(state_file);
  return state.IsOk() ? DurableState::ParseLastIncarnation(*state) : std::nullopt;
}

Status ValidateSnapshot(const KeptSnapshot& snapshot, const ReloadedOptions& options) {
  RETURN_IF_ERROR(ValidateReloadedOptions(snapshot.options, MakePathsAbsolute(options)));
  // A later incarnation has proved to the cluster that this one is dead. It has also discarded the
  // snapshot, unless it could not find the keeper, as a process of release 0.2 cannot.
  const std::optional<IncarnationId> last = ReadLastIncarnation(options.state_file);
  if (last && std::ranges::count(snapshot.incarnations, *last) == 0) {
    return {StatusCode::kConflict, "another incarnation has run since the snapshot"};
  }
  return {};
}

}  // namespace

Status MoveSnapshotToKeeper(ReloadRequest& reload, Duration retention) {
  if (reload.snapshot.empty()) return {};
  ASSIGN_OR_RETURN(const IncarnationId incarnation, Deserialize<IncarnationId>(reload.snapshot));
  const KeptSnapshot snapshot{
      SnapshotCause::kReload,
      MakePathsAbsolute(reload.options),
      {incarnation, ReadLastIncarnation(reload.options.state_file).value_or(incarnation)},
      std::exchange(reload.snapshot, {})};
  ASSIGN_OR_RETURN(const Listener listener,
                   AdoptListener(FileDescriptor(dup(reload.listener_descriptor))));
  return StartKeeperProxy(listener.address, kEnvelope.EncodeState(snapshot), retention);
}

RestartableNode::RestartableNode(Environment& environment, const Address& listen_address,
                                 ReloadedOptions options, Duration retention)
    : environment_(environment),
      listen_address_(listen_address),
      options_(std::move(options)),
      retention_(retention),
      keeper_(listen_address, retention, kept_state_) {}

Status RestartableNode::CreateNode(NodeOptions options, bool is_reload) {
  ASSIGN_OR_RETURN(Predecessor predecessor,
                   previous_keepers_.FetchPredecessor(listen_address_, retention_, is_reload));
  if (const Status status = PrepareSnapshot(predecessor); !status.IsOk()) {
    spdlog::warn("starting a new incarnation: {}", status.GetMessage());
  }
  predecessor.on_pool_created = [this](std::shared_ptr<MemoryPool> pool) {
    pool_ = std::move(pool);
    kept_state_.pool = pool_.get();
  };
  MonitorKeeper();
  node_.emplace(environment_, std::move(options), predecessor);
  return {};
}

Status RestartableNode::PrepareSnapshot(Predecessor& predecessor) {
  const std::string crash_state = previous_keepers_.TakeCrashState();
  KeptSnapshot snapshot{SnapshotCause::kCrash};
  std::string record_checksums;
  if (!predecessor.snapshot.empty()) {
    ASSIGN_OR_RETURN(snapshot,
                     kEnvelope.DecodeState<KeptSnapshot>(std::exchange(predecessor.snapshot, {})));
  } else if (ByteReader reader(crash_state); reader.ReadFields(snapshot.options)) {
    ASSIGN_OR_RETURN(
        CrashSnapshot decoded,
        DecodeCrashState(
            std::string_view(crash_state).substr(crash_state.size() - reader.GetRemainingSize())));
    snapshot.incarnations = std::move(decoded.incarnations);
    snapshot.node_snapshot = std::move(decoded.snapshot);
    record_checksums = std::move(decoded.record_checksums);
  } else if (predecessor.inventory.empty()) {
    return {};
  } else {
    return {StatusCode::kNotFound, "the previous process has left no consistent membership state"};
  }
  RETURN_IF_ERROR(ValidateSnapshot(snapshot, options_));
  snapshot_cause_ = snapshot.cause;
  predecessor.snapshot = std::move(snapshot.node_snapshot);
  predecessor.record_checksums = std::move(record_checksums);
  return {};
}

Status RestartableNode::StartServing() {
  RenewKeptState();
  kept_state_.encoded_options = Serialize(MakePathsAbsolute(options_));
  kept_state_.crash_state_buffer.reserve(CrashStateWriter::kBufferBytes);
  // In this order, some keeper has an inventory at every instant.
  kept_state_.node = &*node_;
  return previous_keepers_.DiscardStates();
}

void RestartableNode::RenewKeptState() {
  kept_state_.resumption_deadline = node_->GetResumptionDeadline();
  const GroupTable& groups = node_->GetContext().groups;
  kept_state_.is_usable_by_release_0_2 =
      node_->HasAllMemory() && groups.HasMap() && groups.GetFeatureLevel() < FeatureLevel::kLevel3;
}

Status RestartableNode::RestoreKeeper() {
  const pid_t pid = keeper_.GetPid();
  if (keeper_.PollProcess()) return {};
  if (pid != 0) {
    environment_.CountEvent("keeper.exited");
    spdlog::warn("the memory keeper with pid {} has exited; starting another", pid);
  }
  Status status = keeper_.StartProcess();
  if (!std::exchange(has_keeper_error_, !status.IsOk()) && !status.IsOk()) {
    spdlog::error("a restart would lose this node's memory: {}", status.GetMessage());
  }
  return status;
}

void RestartableNode::MonitorKeeper() {
  if (!RestoreKeeper().IsOk()) environment_.CountEvent("keeper.start_failed");
  if (node_) RenewKeptState();
  monitor_timer_ = environment_.StartTimer(kMonitorInterval, [this] { MonitorKeeper(); });
}

Status RestartableNode::PublishSnapshot(SnapshotCause cause) {
  RETURN_IF_ERROR(RestoreKeeper());
  const DurableState& state = node_->GetMembership().GetConfigurations().GetDurableState();
  snapshot_ = kEnvelope.EncodeState(KeptSnapshot{
      cause, MakePathsAbsolute(options_), state.ListIncarnations(), node_->EncodeSnapshot()});
  RenewKeptState();
  kept_state_.snapshot = &snapshot_;
  return {};
}

void RestartableNode::WithdrawSnapshot() {
  kept_state_.snapshot = nullptr;
  snapshot_ = std::string();
}

}  // namespace stripecache
