#include "node/reload/restartable_node.h"

#include <spdlog/spdlog.h>

#include <filesystem>

#include "common/file.h"
#include "common/text.h"
#include "node/membership/membership_service.h"
#include "node/reload/cluster_check.h"
#include "node/reload/crash_state.h"
#include "node/reload/crash_state_writer.h"
#include "node/reload/keeper_protocol.h"
#include "node/reload/quorum_check.h"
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
  AccessSnapshot access;

  STRIPECACHE_FIELDS(cause, options, incarnations, node_snapshot, kAppended, access)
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

bool NamesOtherIncarnation(const std::string& state_file, const KeptSnapshot& snapshot) {
  const std::optional<IncarnationId> last = ReadLastIncarnation(state_file);
  return last && std::ranges::count(snapshot.incarnations, *last) == 0;
}

// Fails if the incarnation cannot continue with `options`. Its id is only a label, and the snapshot
// has the contents for a new state file, but configurations name a member by its address.
Status ValidateChangedOptions(const KeptSnapshot& snapshot, const ReloadedOptions& options) {
  const ReloadedOptions& previous = snapshot.options;
  if (options.advertised_address != previous.advertised_address) {
    return MakeError(StatusCode::kConflict, "--advertise has changed from {} to {}",
                     previous.advertised_address, options.advertised_address);
  }
  if (NamesOtherIncarnation(options.state_file, snapshot)) {
    return MakeError(StatusCode::kConflict,
                     "--state-file has changed from {} to {}, which is that of another incarnation",
                     QuoteText(previous.state_file), QuoteText(options.state_file));
  }
  return {};
}

// A later start with the previous file would be a witness that lacks further promises.
void RemovePreviousStateFile(const std::string& previous_path, const std::string& path) {
  std::error_code error;
  if (path == previous_path || !ReadLastIncarnation(previous_path) ||
      std::filesystem::equivalent(previous_path, path, error)) {
    return;
  }
  spdlog::info("the state file moves from {} to {}", QuoteText(previous_path), QuoteText(path));
  // A read-only disk is a reason for the move.
  if (const Status status = RemoveFileDurably(previous_path); !status.IsOk())
    spdlog::warn("{}; that file is outdated, so start no node with it", status.GetMessage());
}

bool HasRegions(const RegionSource& source) {
  return std::ranges::any_of(source.regions, [](const RegionList& list) {
    return std::ranges::count(list.states, RegionState::kPresent) > 0;
  });
}

std::optional<ClusterMap> ReadMap(const KeptSnapshot& snapshot) {
  IncarnationId incarnation{};
  ConfigurationService::SnapshotHeader header;
  if (!ByteReader(snapshot.node_snapshot).ReadFields(incarnation, header)) return std::nullopt;
  return std::move(header.map);
}

// `crash_state` is from a keeper. Also sets `record_checksums`, as in Predecessor.
Result<KeptSnapshot> DecodeKeptCrashState(std::string_view crash_state,
                                          std::string& record_checksums) {
  ByteReader reader(crash_state);
  ReloadedOptions options;
  if (!reader.ReadFields(options)) {
    return Status(StatusCode::kNotFound,
                  "the previous process has left no consistent membership state");
  }
  ASSIGN_OR_RETURN(
      CrashSnapshot decoded,
      DecodeCrashState(crash_state.substr(crash_state.size() - reader.GetRemainingSize())));
  record_checksums = std::move(decoded.record_checksums);
  return KeptSnapshot{SnapshotCause::kCrash, std::move(options), std::move(decoded.incarnations),
                      std::move(decoded.snapshot)};
}

}  // namespace

RestartableNode::RestartableNode(Environment& environment, const Address& listen_address,
                                 ReloadedOptions options, Duration retention)
    : environment_(environment),
      keeper_base_name_(GetKeeperBaseName(listen_address, options.handover_directory)),
      options_(std::move(options)),
      keeper_(keeper_base_name_, retention, kept_state_) {}

Status RestartableNode::CreateNode(NodeOptions options, const Credentials& credentials) {
  ASSIGN_OR_RETURN(Predecessor predecessor, previous_keepers_.FetchPredecessor(keeper_base_name_));
  RETURN_IF_ERROR(PrepareSnapshot(predecessor, credentials, options.controllers));
  predecessor.on_pool_created = [this](std::shared_ptr<MemoryPool> pool) {
    pool_ = std::move(pool);
    kept_state_.pool = pool_.get();
  };
  MonitorKeeper();
  node_.emplace(environment_, std::move(options), predecessor);
  return {};
}

Status RestartableNode::PrepareSnapshot(Predecessor& predecessor, const Credentials& credentials,
                                        std::span<const Address> controllers) {
  const std::string crash_state = previous_keepers_.TakeCrashState();
  if (predecessor.snapshot.empty() && predecessor.inventory.empty()) return {};
  std::string record_checksums;
  Result<KeptSnapshot> snapshot =
      predecessor.snapshot.empty()
          ? DecodeKeptCrashState(crash_state, record_checksums)
          : kEnvelope.DecodeState<KeptSnapshot>(std::exchange(predecessor.snapshot, {}));
  const auto discard_snapshot = [](std::string_view cause) {
    spdlog::warn("starting a new incarnation: {}", cause);
    return Status();
  };
  if (!snapshot.IsOk()) return discard_snapshot(snapshot.GetStatus().GetMessage());
  // A later incarnation has proved to the cluster that this one is dead. It has also discarded the
  // snapshot, unless it could not find the keeper.
  if (NamesOtherIncarnation(snapshot->options.state_file, *snapshot))
    return discard_snapshot("another incarnation has run since the snapshot");
  const std::optional<ClusterMap> map = ReadMap(*snapshot);
  if (map) RETURN_IF_ERROR(RequireMinFeatureLevel(map->feature_level));
  if (const auto incarnation = Deserialize<IncarnationId>(snapshot->node_snapshot);
      incarnation.IsOk())
    predecessor.incarnation = *incarnation;
  const ReloadedOptions options = MakePathsAbsolute(options_);
  if (const Status change = ValidateChangedOptions(*snapshot, options); !change.IsOk()) {
    const Status status =
        map && std::ranges::any_of(predecessor.sources, HasRegions)
            ? WaitForQuorumsOfPeers(credentials, controllers, *map, *predecessor.incarnation)
            : Status();
    if (status.IsOk()) return discard_snapshot(change.GetMessage());
    return MakeError(status.GetCode(),
                     "{}. That needs a new incarnation, but {}. The memory is intact: start with "
                     "the previous option, and change it on a few nodes at a time. To discard the "
                     "memory instead, leave the node stopped for its --crash-retention",
                     change.GetMessage(), status.GetMessage());
  }
  const std::string& previous_path = snapshot->options.state_file;
  const bool is_file_new =
      options.state_file != previous_path && !ReadLastIncarnation(options.state_file);
  // A new deployment may have the address of one that has just stopped.
  if (map && is_file_new) {
    ASSIGN_OR_RETURN(const bool is_other_cluster,
                     DetectOtherCluster(credentials, controllers, map->parameters.cluster_id));
    if (is_other_cluster)
      return discard_snapshot("neither --state-file nor the controller has the previous cluster");
  }
  RemovePreviousStateFile(previous_path, options.state_file);
  snapshot_cause_ = snapshot->cause;
  predecessor.snapshot = std::move(snapshot->node_snapshot);
  predecessor.access = std::move(snapshot->access);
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
  snapshot_ = kEnvelope.EncodeState(KeptSnapshot{cause, MakePathsAbsolute(options_),
                                                 state.ListIncarnations(), node_->EncodeSnapshot(),
                                                 node_->GetContext().access.TakeSnapshot()});
  RenewKeptState();
  kept_state_.snapshot = &snapshot_;
  return {};
}

void RestartableNode::WithdrawSnapshot() {
  kept_state_.snapshot = nullptr;
  snapshot_ = std::string();
}

}  // namespace stripecache
