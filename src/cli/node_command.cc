// The node daemon.

#include <spdlog/spdlog.h>

#include <cstdlib>

#include "cli/daemon.h"
#include "cli/memory_option.h"
#include "cli/node_standby.h"
#include "cli/node_supervisor.h"
#include "cli/shutdown_handler.h"
#include "cli/subcommands.h"
#include "common/text.h"
#include "common/units.h"
#include "metrics/node_metrics.h"
#include "net/name_resolver.h"
#include "node/membership/group_table.h"
#include "node/membership/membership_service.h"
#include "node/membership/node_state_file.h"
#include "node/reload/cluster_check.h"
#include "node/reload/dry_run_address.h"
#include "node/reload/node_reloader.h"
#include "storage/process_memory.h"

namespace stripecache {
namespace {

constexpr uint64_t kMinMemoryBytes = 32'000'000;
constexpr size_t kMaxNameBytes = 128;
// The transport's buffers may use this fraction of the memory limit.
constexpr uint64_t kTransportMemoryDivisor = 32;

struct NodeArguments {
  ClusterDaemonOptions daemon;
  NodeOptions node;
  std::string state_file;
  std::string handover_directory;
  Duration crash_retention = 1min;
  Duration drain_timeout = kDefaultDrainTimeout;
};

Status ValidateName(std::string_view option, const std::string& name) {
  if (name.size() <= kMaxNameBytes && EscapeText(name) == name && !name.starts_with('-') &&
      name.find(' ') == std::string::npos) {
    return {};
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "{} is {}, but must be at most {} bytes of printable UTF-8 without a space, a "
                   "backslash or a leading dash",
                   option, QuoteText(name), kMaxNameBytes);
}

// The results of all name lookups of a start. A reload takes them from its dry run, so that no
// lookup is part of its pause.
struct ResolvedOptions {
  struct Controller : ResolvedName {
    STRIPECACHE_FIELDS(text, addresses)
  };

  std::vector<Controller> controllers;
  // Numeric, or empty if the option is.
  std::string listen_address;
  std::string advertised_address;
  std::string metrics_address;

  STRIPECACHE_FIELDS(controllers, listen_address, advertised_address, metrics_address)
};

Result<ResolvedOptions> ResolveOptions(const ClusterDaemonOptions& options) {
  ResolvedOptions resolved{
      {}, options.listen_address, options.advertised_address, options.metrics_address};
  ASSIGN_OR_RETURN(const auto names, ResolveNameList(options.controller_addresses));
  for (const ResolvedName& name : names) resolved.controllers.push_back({name});
  for (const auto& [option, text] : {std::pair("--listen", &resolved.listen_address),
                                     {"--advertise", &resolved.advertised_address},
                                     {"--metrics-listen", &resolved.metrics_address}}) {
    if (text->empty()) continue;
    ASSIGN_OR_RETURN(const Address address, ResolveOption(option, *text));
    *text = FormatAddress(address);
  }
  return resolved;
}

Status ValidateNodeOptions(const NodeOptions& options) {
  RETURN_IF_ERROR(ValidateName("--id", options.node_id));
  RETURN_IF_ERROR(ValidateName("--rack", options.rack));
  RETURN_IF_ERROR(ValidateName("--zone", options.zone));
  if (options.memory_bytes >= kMinMemoryBytes) return {};
  return MakeError(StatusCode::kInvalidArgument, "--memory is {}, but must be at least {}",
                   FormatSize(options.memory_bytes), FormatSize(kMinMemoryBytes));
}

// Debian's /etc/hosts maps a machine's own name to 127.0.1.1.
Status ValidateAdvertisedAddress(const NodeOptions& options) {
  if (!IsLoopbackAddress(options.advertised_address) || options.controllers.empty() ||
      std::ranges::any_of(options.controllers, IsLoopbackAddress)) {
    return {};
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "other machines cannot connect to the loopback address {}, but the controller "
                   "is at {}: set --advertise to this machine's IP address",
                   FormatAddress(options.advertised_address),
                   FormatAddress(options.controllers.front()));
}

// Its destruction frees the node's memory, which otherwise outlives the process.
class NodeProcess {
 public:
  NodeProcess(NodeArguments arguments, std::optional<ReloadRequest> reload)
      : arguments_(std::move(arguments)), reload_(std::move(reload)) {}

  Status Run() {
    RETURN_IF_ERROR(ValidateNodeOptions(arguments_.node));
    if (!arguments_.handover_directory.empty() && !(reload_ && reload_->is_dry_run)) {
      ASSIGN_OR_RETURN(const bool is_locked, LockHandoverDirectory());
      has_successor_ = !is_locked;
      if (has_successor_) return {};
    }
    ASSIGN_OR_RETURN(const ResolvedOptions resolved,
                     reload_ && !reload_->dry_run_result.empty()
                         ? Deserialize<ResolvedOptions>(reload_->dry_run_result)
                         : ResolveOptions(arguments_.daemon));
    RETURN_IF_ERROR(StartDaemon(resolved));
    NodeOptions options = BuildNodeOptions(resolved);
    // After its dry run, a reload must not fail on a limit that has just changed.
    if (!reload_ || reload_->is_dry_run) {
      RETURN_IF_ERROR(ValidateMemoryOption(options.memory_bytes, ReadHostMemoryLimit()));
      RETURN_IF_ERROR(ValidateAdvertisedAddress(options));
    }
    const std::string address = FormatAddress(options.advertised_address);
    const ReloadedOptions reloaded_options{
        options.node_id,
        arguments_.daemon.listen_address,
        address,
        arguments_.state_file.empty() ? fmt::format("stripecache-node-{}.membership", address)
                                      : arguments_.state_file,
        arguments_.daemon.metrics_address,
        arguments_.handover_directory};
    ASSIGN_OR_RETURN(const auto state_store,
                     OpenNodeStateFile(daemon_->GetLoop(), reloaded_options.state_file));
    options.membership.state_store = state_store.get();
    ASSIGN_OR_RETURN(
        const auto access_store,
        OpenNodeStateFile(daemon_->GetLoop(), reloaded_options.state_file + ".access"));
    options.access_store = access_store.get();
    options.access_table = daemon_->GetAccessTable();
    if (reload_) RETURN_IF_ERROR(ValidateReloadedOptions(reload_->options, reloaded_options));
    if (reload_ && reload_->is_dry_run) return RunDryRun(std::move(options), resolved);

    keeps_memory_ = true;
    node_.emplace(daemon_->GetLoop(), daemon_->GetListenAddress(), reloaded_options,
                  arguments_.crash_retention);
    RETURN_IF_ERROR(node_->CreateNode(std::move(options), daemon_->GetCredentials()));
    return ServeRequests(/*has_fixed_port=*/!resolved.listen_address.ends_with(":0"));
  }

  // Whether the next process may need the memory. The loop must not run again after Run.
  bool KeepsMemory() const { return keeps_memory_; }
  // Whether another container continues the node.
  bool HasSuccessor() const { return has_successor_; }

 private:
  // Returns false if the process must exit, and leave the node to another container.
  Result<bool> LockHandoverDirectory() {
    if (!HasNodeSupervisor() || arguments_.node.node_id.empty()) {
      return Status(StatusCode::kInvalidArgument,
                    "--handover-directory requires --id, and that `stripecache node` is the first "
                    "process of a container");
    }
    ASSIGN_OR_RETURN(handover_directory_, HandoverDirectory::Open(arguments_.handover_directory));
    // A waiting standby can have taken the lock during the exec.
    if (reload_) return handover_directory_->TryLock();
    if (const HostMemoryLimit limit = ReadHostMemoryLimit();
        arguments_.node.memory_bytes > limit.size_bytes) {
      return ValidateMemoryOption(arguments_.node.memory_bytes, limit);
    }
    return WaitAsStandby(*handover_directory_, arguments_.daemon, HasHandedOver());
  }

  Status StartDaemon(const ResolvedOptions& resolved) {
    ClusterDaemonOptions options = arguments_.daemon;
    options.listen_address = resolved.listen_address;
    options.advertised_address = resolved.advertised_address;
    options.metrics_address = resolved.metrics_address;
    // The output of a dry run is the error message of its reload.
    if (reload_ && reload_->is_dry_run) options.log_level = "error";
    EventLoopOptions loop_options;
    if (reload_) loop_options.listener_descriptor = reload_->listener_descriptor;
    loop_options.max_buffered_bytes = std::min(
        loop_options.max_buffered_bytes, arguments_.node.memory_bytes / kTransportMemoryDivisor);
    ASSIGN_OR_RETURN(daemon_, ClusterDaemon::Start(options, loop_options));
    return {};
  }

  NodeOptions BuildNodeOptions(const ResolvedOptions& resolved) const {
    NodeOptions options = arguments_.node;
    const NameResolver controllers({resolved.controllers.begin(), resolved.controllers.end()});
    options.controllers = controllers.GetAddresses();
    options.membership.resolve_controllers = [controllers] { return controllers.GetAddresses(); };
    options.advertised_address = daemon_->GetAdvertisedAddress();
    if (reload_ && options.advertised_address.port == 0) {
      options.advertised_address.port = reload_->advertised_port;
    }
    const std::string address = FormatAddress(options.advertised_address);
    if (options.node_id.empty()) options.node_id = address;
    if (options.rack.empty()) options.rack = address.substr(0, address.rfind(':'));
    options.storage.read_resident_bytes = ReadResidentBytes;
    spdlog::info("node {} in rack {} has a memory limit of {}", options.node_id, options.rack,
                 FormatSize(options.memory_bytes));
    return options;
  }

  // Returns the options that name a file.
  std::vector<std::string> ListClientTokenOptions() const {
    const CredentialFiles& files = arguments_.daemon.credential_files;
    std::vector<std::string> names;
    if (!files.read_token_file.empty()) names.emplace_back("--read-token-file");
    if (!files.write_token_file.empty()) names.emplace_back("--write-token-file");
    if (!files.admin_token_file.empty()) names.emplace_back("--admin-token-file");
    return names;
  }

  // Takes the remaining steps of a start. The loop never runs, so the node sends and saves nothing.
  Status RunDryRun(NodeOptions options, const ResolvedOptions& resolved) {
    if (options.memory_bytes < reload_->min_memory_bytes) {
      return MakeError(
          StatusCode::kRefused,
          "--memory is {}, but the node's contents need about {}; to lower it although "
          "that can evict objects, use `systemctl reload` or SIGHUP",
          FormatSize(options.memory_bytes), FormatSize(reload_->min_memory_bytes));
    }
    for (const std::string& name : reload_->required_token_options) {
      if (std::ranges::count(ListClientTokenOptions(), name) > 0) continue;
      return MakeError(StatusCode::kRefused,
                       "{} no longer names a file; to remove it although that locks out its "
                       "clients, use `systemctl reload` or SIGHUP",
                       name);
    }
    RETURN_IF_ERROR(
        ValidateRunningFeatureLevel(daemon_->GetCredentials(), options.advertised_address));
    const Node node(daemon_->GetLoop(), std::move(options));
    // The running node has the present metrics port.
    if (arguments_.daemon.metrics_address != reload_->options.metrics_address) {
      ASSIGN_OR_RETURN(
          const std::string dry_run_address,
          ChooseDryRunAddress(reload_->options.metrics_address, resolved.metrics_address));
      const auto collect = [] { return Status(StatusCode::kNotReady, "the node is reloading"); };
      RETURN_IF_ERROR(StartMetricsServer({.metrics_address = dry_run_address},
                                         daemon_->GetCredentials(), collect)
                          .GetStatus());
    }
    return ConfirmReloadDryRun(*reload_, Serialize(resolved));
  }

  // Without `has_fixed_port`, a restart could not find the memory.
  Status ServeRequests(bool has_fixed_port) {
    Node& node = node_->GetNode();
    RequestCallback handle_request = std::bind_front(&Node::HandleRequest, &node);
    std::optional<NodeMetrics> metrics;
    if (!arguments_.daemon.metrics_address.empty()) {
      handle_request = std::bind_front(&NodeMetrics::HandleTimedRequest, &metrics.emplace(node));
    }
    const auto collect_metrics = [&] {
      MetricsSnapshot snapshot = metrics->CollectSnapshot();
      snapshot.AddGauge("memory_keeper_missing",
                        "1 while no memory keeper can start, so that a restart loses the memory",
                        node_->RestoreKeeper().IsOk() ? 0 : 1);
      return snapshot;
    };
    ShutdownHandler shutdown(daemon_->GetLoop(), node, arguments_.drain_timeout);
    if (handover_directory_)
      shutdown.EnableHandover(*handover_directory_, arguments_.crash_retention);
    NodeReloader reloader(daemon_->GetLoop(), *node_, std::exchange(reload_, {}),
                          ListClientTokenOptions(), [&shutdown] { return shutdown.IsStopping(); });
    RETURN_IF_ERROR(daemon_->ServeRequests(
        std::move(handle_request), collect_metrics,
        [&shutdown] { return shutdown.GetOutcome().has_value(); },
        [this] {
          SetNodeSignalsBlocked(false);
          return node_->StartServing();
        }));
    keeps_memory_ = has_fixed_port && shutdown.MayRestart() && node.GetMembership().HasGroups();
    if (keeps_memory_) {
      RETURN_IF_ERROR(node_->PublishSnapshot(SnapshotCause::kStop));
      spdlog::info("keeping the memory for a restart within {}",
                   FormatDuration(arguments_.crash_retention));
    }
    has_successor_ = shutdown.HasSuccessor();
    return *shutdown.GetOutcome();
  }

  const NodeArguments arguments_;
  std::optional<ReloadRequest> reload_;
  std::optional<HandoverDirectory> handover_directory_;  // Its lock must outlive the node.
  std::unique_ptr<ClusterDaemon> daemon_;
  std::optional<RestartableNode> node_;
  bool keeps_memory_ = false;
  bool has_successor_ = false;
};

Status RunNode(const NodeArguments& arguments) {
  // Until the node serves, and in every thread that starts before that.
  SetNodeSignalsBlocked(true);
  ASSIGN_OR_RETURN(std::optional<ReloadRequest> reload, ReceiveReloadRequest());
  // The memory keeper reads the object after the exit, so no exit or exception may destroy it.
  static auto* const process = new NodeProcess(arguments, std::move(reload));
  Status status = process->Run();
  const bool has_successor = process->HasSuccessor();
  if (!process->KeepsMemory()) delete process;
  if (has_successor) std::exit(kHandoverExitCode);
  return status;
}

}  // namespace

void AddNodeCommand(Command& program) {
  Command command = program.AddSubcommand("node", "Run a storage node in the foreground");
  const auto arguments = std::make_shared<NodeArguments>();
  arguments->daemon.listen_address = kDefaultNodeAddress;
  arguments->daemon.controller_addresses = kDefaultControllerAddress;
  AddClusterDaemonOptions(command, &arguments->daemon);
  NodeOptions& node = arguments->node;
  command.AddOption("--id", &node.node_id,
                    "Unique and stable across restarts; default the address");
  command.AddOption("--rack", &node.rack, "The failure domain; default the IP address");
  command.AddOption("--zone", &node.zone,
                    "The failure domain above the rack; with three or more, one may fail");
  LowerDefaultMemory(node.memory_bytes);
  command.AddSizeOption("--memory", &node.memory_bytes, "Limit on the memory of the whole process");
  command
      .AddOption("--state-file", &arguments->state_file,
                 "Where the node keeps its membership; default stripecache-node-ADDRESS.membership")
      .SetValueName("FILE");
  command
      .AddOption("--handover-directory", &arguments->handover_directory,
                 "A directory of the host, through which a new container takes over the memory")
      .SetValueName("DIR");
  command.AddOption("--crash-retention", &arguments->crash_retention,
                    "How long the memory waits for a restart after a crash or SIGTERM");
  command.AddOption("--drain-timeout", &arguments->drain_timeout,
                    "Limit on the drain after SIGTERM; 0 stops without a drain");
  command.AddSizeOption(
      "--repair-rate", &node.maintenance.repair_bytes_per_second,
      "Bytes per second that repair may read; default 1/256 of --memory, at least 64MB");
  command.SetAction([arguments] { return RunNode(*arguments); });
}

}  // namespace stripecache
