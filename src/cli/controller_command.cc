// The controller daemon.

#include <absl/strings/str_split.h>

#include <algorithm>
#include <csignal>

#include "cli/daemon.h"
#include "cli/subcommands.h"
#include "controller/controller.h"
#include "controller/etcd_state_store.h"
#include "controller/file_state_store.h"
#include "metrics/controller_metrics.h"

namespace stripecache {
namespace {

struct ControllerArguments {
  ClusterDaemonOptions daemon;
  std::string state_file = "stripecache-controller.state";
  std::string etcd_endpoints;
  EtcdOptions etcd;
  FormationOptions formation;
  int parity_chunk_count = ClusterParameters().parity_chunk_count;
  FailureDetectionOptions failure_detection;
};

Result<std::unique_ptr<StateStore>> OpenStateStore(EventLoop& loop,
                                                   const ControllerArguments& arguments) {
  if (arguments.etcd_endpoints.empty()) {
    auto store = OpenFileStateStore(loop, arguments.state_file);
    if (!store.IsOk()) return MakeOptionError("--state-file", store.GetStatus());
    return store;
  }
  EtcdOptions options = arguments.etcd;
  options.endpoints =
      absl::StrSplit(arguments.etcd_endpoints, absl::ByAnyChar(", "), absl::SkipEmpty());
  return OpenEtcdStateStore(loop, options);
}

Result<std::vector<Address>> ResolveControllers(const ControllerArguments& arguments,
                                                const Address& own_address) {
  if (arguments.daemon.controller_addresses.empty()) return std::vector{own_address};
  ASSIGN_OR_RETURN(auto controllers, ResolveAddressList(arguments.daemon.controller_addresses));
  if (std::find(controllers.begin(), controllers.end(), own_address) == controllers.end()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--controllers must include this controller's advertised address, {}",
                     FormatAddress(own_address));
  }
  if (controllers.size() > 1 && arguments.etcd_endpoints.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} controllers require --etcd to elect a leader", controllers.size());
  }
  return controllers;
}

Status RunController(const ControllerArguments& arguments) {
  ControllerOptions options{.failure_detection = arguments.failure_detection};
  if (arguments.formation.node_count > 0) {
    options.formation = arguments.formation;
    options.formation->parameters.parity_chunk_count =
        static_cast<uint8_t>(arguments.parity_chunk_count);
  }
  ASSIGN_OR_RETURN(const auto daemon, ClusterDaemon::Start(arguments.daemon, {}));
  ASSIGN_OR_RETURN(options.controllers,
                   ResolveControllers(arguments, daemon->GetAdvertisedAddress()));
  RETURN_IF_ERROR(ValidateControllerOptions(options));
  EventLoop& loop = daemon->GetLoop();
  ASSIGN_OR_RETURN(const auto store, OpenStateStore(loop, arguments));
  Controller controller(loop, *store, std::move(options));

  bool is_done = false;
  for (const int signal_number : {SIGINT, SIGTERM}) {
    loop.HandleSignal(signal_number, [&is_done] { is_done = true; });
  }
  return daemon->ServeRequests(
      std::bind_front(&Controller::HandleRequest, &controller),
      [&controller] { return CollectControllerMetrics(controller); },
      [&is_done] { return is_done; });
}

}  // namespace

void AddControllerCommand(Command& program) {
  Command command = program.AddSubcommand("controller", "Run a controller in the foreground");
  const auto arguments = std::make_shared<ControllerArguments>();
  arguments->daemon.listen_address = kDefaultControllerAddress;
  AddClusterDaemonOptions(command, &arguments->daemon);
  const Option state_file = command
                                .AddOption("--state-file", &arguments->state_file,
                                           "Where a single controller keeps the map")
                                .SetValueName("FILE");
  const Option etcd = command
                          .AddOption("--etcd", &arguments->etcd_endpoints,
                                     "Elect the leader and keep the map in etcd")
                          .SetValueName("URL,...")
                          .ExcludeOption(state_file);
  command.AddOption("--etcd-prefix", &arguments->etcd.key_prefix, "Prefix of this cluster's keys");
  TlsFiles& tls_files = arguments->etcd.tls_files;
  const Option ca_file = command
                             .AddOption("--etcd-ca-file", &tls_files.ca_file,
                                        "The authority that signed etcd's certificates")
                             .SetValueName("FILE")
                             .RequireOption(etcd);
  Option certificate_file = command
                                .AddOption("--etcd-cert-file", &tls_files.certificate_file,
                                           "The client certificate to present to etcd")
                                .SetValueName("FILE")
                                .RequireOption(ca_file);
  const Option key_file =
      command.AddOption("--etcd-key-file", &tls_files.key_file, "The key of that certificate")
          .SetValueName("FILE")
          .RequireOption(certificate_file);
  certificate_file.RequireOption(key_file);

  ClusterParameters& parameters = arguments->formation.parameters;
  command.AddOption("--initial-nodes", &arguments->formation.node_count,
                    "If no cluster exists, form one when this many nodes have registered");
  command
      .AddOption("--parity", &arguments->parity_chunk_count, "Parity chunks (m) of a new cluster")
      .SetRange(0, (kMaxSlotCount - 1) >> 1);
  command.AddOption("--groups", &parameters.group_count, "Placement groups of a new cluster");
  command.AddOption("--scale-divisor", &parameters.scale_divisor,
                    "Divisor of the size thresholds that choose k in a new cluster");

  FailureDetectionOptions& detection = arguments->failure_detection;
  command.AddOption("--replacement-timeout", &detection.replacement_timeout,
                    "Time until other nodes take over from a silent one");
  command.AddOption("--dead-timeout", &detection.dead_timeout,
                    "Time until the chunks on a silent node count as lost");
  command.SetAction([arguments] { return RunController(*arguments); });
}

}  // namespace stripecache
