// The node daemon.

#include <spdlog/spdlog.h>

#include <csignal>

#include "cli/daemon.h"
#include "cli/node_reloader.h"
#include "cli/subcommands.h"
#include "common/text.h"
#include "common/units.h"
#include "metrics/node_metrics.h"
#include "net/name_resolver.h"
#include "node/membership/group_table.h"
#include "node/membership/membership_service.h"
#include "node/membership/node_state_file.h"
#include "node/node.h"
#include "protocol/exit_messages.h"
#include "storage/process_memory.h"

namespace stripecache {
namespace {

constexpr uint64_t kMinMemoryBytes = 32'000'000;
constexpr size_t kMaxNameBytes = 128;
// The transport's buffers may use this fraction of the memory limit.
constexpr uint64_t kTransportMemoryDivisor = 32;
// Lets the reply to a ShutdownRequest leave before the process does.
constexpr Duration kShutdownReplyDelay = 100ms;

struct NodeArguments {
  ClusterDaemonOptions daemon;
  NodeOptions node;
  std::string state_file;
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

// Drains the node after the first SIGTERM. A second one ends the drain like its timeout. SIGINT and
// `stripecache shutdown` stop the node at once.
class ShutdownHandler {
 public:
  ShutdownHandler(EventLoop& loop, Node& node, Duration drain_timeout) : node_(node) {
    loop.HandleSignal(SIGINT, [this] { outcome_.emplace(); });
    loop.HandleSignal(SIGTERM, [this, &loop, drain_timeout] {
      if (std::exchange(is_draining_, true)) return node_.GetMembership().EndDrain();
      spdlog::info("draining for at most {}", FormatDuration(drain_timeout));
      drain_timer_ = loop.StartTimer(drain_timeout, [this] { node_.GetMembership().EndDrain(); });
      node_.GetMembership().StartDrain([this](const Status& status) { FinishDrain(status); },
                                       drain_timeout);
    });
    node.GetContext().dispatcher.RegisterHandler<ShutdownRequest>(
        [this, &loop](const ShutdownRequest& request, const Responder<ShutdownRequest>& responder) {
          const Status status =
              node_.GetContext().groups.ValidateReceiver(request.cluster_id, request.receiver);
          if (!status.IsOk()) return responder.SendError(status);
          spdlog::info("an operator is shutting down the cluster");
          responder.SendReply({});
          exit_timer_ = loop.StartTimer(kShutdownReplyDelay, [this] { outcome_.emplace(); });
        });
  }

  // Present once the process must exit.
  const std::optional<Status>& GetOutcome() const { return outcome_; }

 private:
  void FinishDrain(const Status& status) {
    outcome_.emplace();
    if (!status.IsOk()) {
      outcome_ = MakeError(status.GetCode(),
                           "the drain is incomplete, and this exit can make objects unreadable: {}",
                           status.GetMessage());
    } else if (node_.GetContext().groups.GetHeldGroups().empty()) {
      spdlog::info("the drain is complete");
    } else {
      spdlog::warn("the drain is incomplete, so repair must rebuild this node's chunks");
    }
  }

  Node& node_;
  bool is_draining_ = false;
  std::optional<Status> outcome_;
  Handle drain_timer_;
  Handle exit_timer_;
};

// Checks the last step of a start that can fail. The running node has the present metrics port.
Status FinishReloadTrial(const ReloadRequest& reload, const DaemonOptions& options,
                         const ClusterDaemon& daemon) {
  if (options.metrics_address != reload.options.metrics_address) {
    RETURN_IF_ERROR(StartMetricsServer(options, daemon.GetCredentials(), [] {
                      return Status(StatusCode::kNotReady, "the node is reloading");
                    }).GetStatus());
  }
  return ConfirmReloadTrial();
}

Status RunNode(const NodeArguments& arguments) {
  ASSIGN_OR_RETURN(std::optional<ReloadRequest> reload, ReceiveReloadRequest());
  NodeOptions options = arguments.node;
  RETURN_IF_ERROR(ValidateName("--id", options.node_id));
  RETURN_IF_ERROR(ValidateName("--rack", options.rack));
  if (options.memory_bytes < kMinMemoryBytes) {
    return MakeError(StatusCode::kInvalidArgument, "--memory is {}, but must be at least {}",
                     FormatSize(options.memory_bytes), FormatSize(kMinMemoryBytes));
  }
  ASSIGN_OR_RETURN(auto controller_names, ResolveNameList(arguments.daemon.controller_addresses));
  const NameResolver controllers(std::move(controller_names));
  options.controllers = controllers.GetAddresses();
  options.membership.resolve_controllers = [&controllers] { return controllers.GetAddresses(); };
  EventLoopOptions loop_options;
  if (reload) loop_options.listener_descriptor = reload->listener_descriptor;
  loop_options.max_buffered_bytes =
      std::min(loop_options.max_buffered_bytes, options.memory_bytes / kTransportMemoryDivisor);
  ASSIGN_OR_RETURN(const auto daemon, ClusterDaemon::Start(arguments.daemon, loop_options));

  options.advertised_address = daemon->GetAdvertisedAddress();
  if (reload && options.advertised_address.port == 0)
    options.advertised_address.port = reload->advertised_port;
  const std::string address_text = FormatAddress(options.advertised_address);
  if (options.node_id.empty()) options.node_id = address_text;
  if (options.rack.empty()) options.rack = address_text.substr(0, address_text.rfind(':'));
  options.storage.read_resident_bytes = ReadResidentBytes;
  spdlog::info("node {} in rack {} has a memory limit of {}", options.node_id, options.rack,
               FormatSize(options.memory_bytes));
  const ReloadedOptions reloaded_options{
      options.node_id, arguments.daemon.listen_address, address_text,
      arguments.state_file.empty() ? fmt::format("stripecache-node-{}.membership", address_text)
                                   : arguments.state_file,
      arguments.daemon.metrics_address};
  ASSIGN_OR_RETURN(const auto state_store,
                   OpenNodeStateFile(daemon->GetLoop(), reloaded_options.state_file));
  options.membership.state_store = state_store.get();
  if (reload) RETURN_IF_ERROR(ValidateReloadedOptions(reload->options, reloaded_options));
  if (reload && reload->is_trial) return FinishReloadTrial(*reload, arguments.daemon, *daemon);

  Predecessor predecessor = ConnectToPredecessor(daemon->GetListenAddress());
  if (reload) predecessor.snapshot = std::move(reload->snapshot);
  Node node(daemon->GetLoop(), std::move(options), std::exchange(predecessor, {}));
  MemoryKeeper keeper(daemon->GetListenAddress(), arguments.crash_retention,
                      std::bind_front(&Node::WriteInventory, &node));
  if (const Status status = keeper.StartProcess(); !status.IsOk()) {
    spdlog::warn("a crash will lose this node's chunks: {}", status.GetMessage());
  }

  RequestCallback handle_request = std::bind_front(&Node::HandleRequest, &node);
  NodeMetrics metrics(node);
  if (!arguments.daemon.metrics_address.empty()) {
    handle_request = std::bind_front(&NodeMetrics::HandleTimedRequest, &metrics);
  }
  ShutdownHandler shutdown(daemon->GetLoop(), node, arguments.drain_timeout);
  NodeReloader reloader(daemon->GetLoop(), node, keeper, reloaded_options, reload);
  RETURN_IF_ERROR(daemon->ServeRequests(
      std::move(handle_request), [&metrics] { return metrics.CollectSnapshot(); },
      [&shutdown] { return shutdown.GetOutcome().has_value(); }));
  return *shutdown.GetOutcome();
}

}  // namespace

void AddNodeCommand(Command& program) {
  Command command = program.AddSubcommand("node", "Run a storage node in the foreground");
  const auto arguments = std::make_shared<NodeArguments>();
  arguments->daemon.listen_address = "127.0.0.1:7401";
  arguments->daemon.controller_addresses = kDefaultControllerAddress;
  AddClusterDaemonOptions(command, &arguments->daemon);
  NodeOptions& node = arguments->node;
  command.AddOption("--id", &node.node_id,
                    "Unique and stable across restarts; default the address");
  command.AddOption("--rack", &node.rack, "The failure domain; default the IP address");
  command.AddSizeOption("--memory", &node.memory_bytes, "Limit on the memory of the whole process");
  command
      .AddOption("--state-file", &arguments->state_file,
                 "Where the node keeps its membership; default stripecache-node-ADDRESS.membership")
      .SetValueName("FILE");
  command.AddOption("--crash-retention", &arguments->crash_retention,
                    "How long the memory of a crashed node waits for its restart");
  command.AddOption("--drain-timeout", &arguments->drain_timeout,
                    "Limit on the drain after SIGTERM; 0 stops without a drain");
  command.AddSizeOption(
      "--repair-rate", &node.maintenance.repair_bytes_per_second,
      "Bytes per second that repair may read; default 1/256 of --memory, at least 64MB");
  command.SetAction([arguments] { return RunNode(*arguments); });
}

}  // namespace stripecache
