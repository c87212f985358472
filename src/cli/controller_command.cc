// The controller daemon, and the subcommand that makes it form a cluster.

#include <absl/strings/str_split.h>

#include <algorithm>
#include <csignal>

#include "admin/admin_client.h"
#include "cli/daemon.h"
#include "cli/subcommands.h"
#include "cli/value_io.h"
#include "controller/controller.h"
#include "controller/etcd_state_store.h"
#include "controller/file_state_store.h"
#include "metrics/controller_metrics.h"
#include "net/name_resolver.h"

namespace stripecache {
namespace {

constexpr Duration kNameRefreshInterval = 5s;

struct FormationArguments {
  FormClusterRequest request;
  int parity_chunk_count = ClusterParameters().parity_chunk_count;
  std::optional<Option> groups_option;

  FormClusterRequest BuildRequest() const {
    FormClusterRequest result = request;
    result.parameters.parity_chunk_count = static_cast<uint8_t>(parity_chunk_count);
    result.has_default_group_count = !groups_option->IsPresent();
    return result;
  }
};

struct ControllerArguments {
  ClusterDaemonOptions daemon;
  std::string state_file = "stripecache-controller.state";
  std::string etcd_endpoints;
  EtcdOptions etcd;
  FormationArguments formation;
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

// Returns one address for each controller.
std::vector<Address> ChooseAddresses(const std::vector<ResolvedName>& names,
                                     const Address& own_address) {
  std::vector<Address> chosen;
  for (const auto& [text, addresses] : names) {
    if (addresses.empty()) continue;
    chosen.push_back(std::ranges::count(addresses, own_address) > 0 ? own_address : addresses[0]);
  }
  return chosen;
}

Result<std::vector<ResolvedName>> ResolveControllers(const ControllerArguments& arguments,
                                                     const Address& own_address) {
  const std::string& text = arguments.daemon.controller_addresses;
  ASSIGN_OR_RETURN(auto names, ResolveNameList(text.empty() ? FormatAddress(own_address) : text));
  const std::vector<Address> controllers = ChooseAddresses(names, own_address);
  if (std::find(controllers.begin(), controllers.end(), own_address) == controllers.end()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--controllers must include this controller's advertised address, {}",
                     FormatAddress(own_address));
  }
  if (controllers.size() > 1 && arguments.etcd_endpoints.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} controllers require --etcd to elect a leader", controllers.size());
  }
  return names;
}

Status RunController(const ControllerArguments& arguments) {
  ControllerOptions options{
      .configured_parameters = arguments.formation.BuildRequest().parameters,
      .has_configured_group_count = arguments.formation.groups_option->IsPresent(),
      .failure_detection = arguments.failure_detection};
  if (arguments.formation.request.node_count > 0)
    options.formation = arguments.formation.BuildRequest();
  std::signal(SIGHUP, SIG_IGN);  // It reloads a node, whose program has the same name.
  ASSIGN_OR_RETURN(const auto daemon, ClusterDaemon::Start(arguments.daemon, {}));
  const Address& own_address = daemon->GetAdvertisedAddress();
  ASSIGN_OR_RETURN(const auto names, ResolveControllers(arguments, own_address));
  options.controllers = ChooseAddresses(names, own_address);
  options.access_table = daemon->GetAccessTable();
  RETURN_IF_ERROR(ValidateControllerOptions(options));
  EventLoop& loop = daemon->GetLoop();
  ASSIGN_OR_RETURN(const auto store, OpenStateStore(loop, arguments));
  Controller controller(loop, *store, std::move(options));

  const NameResolver resolver(names);
  Handle refresh_timer;
  const std::function<void()> refresh_controllers = [&] {
    std::vector<Address> controllers = ChooseAddresses(resolver.GetNames(), own_address);
    if (std::ranges::count(controllers, own_address) == 0) controllers.push_back(own_address);
    controller.SetControllers(std::move(controllers));
    refresh_timer = loop.StartTimer(kNameRefreshInterval, refresh_controllers);
  };
  refresh_controllers();

  bool is_done = false;
  for (const int signal_number : {SIGINT, SIGTERM}) {
    loop.HandleSignal(signal_number, [&is_done] { is_done = true; });
  }
  return daemon->ServeRequests(
      std::bind_front(&Controller::HandleRequest, &controller),
      [&controller] { return CollectControllerMetrics(controller); },
      [&is_done] { return is_done; });
}

Status FormCluster(const FormClusterRequest& request, const ClientOptions& options) {
  RETURN_IF_ERROR(ValidateControllerOptions({.formation = request}));
  RETURN_IF_ERROR(RequireAddress(options));
  ASSIGN_OR_RETURN(AdminClient client, AdminClient::Create(options));
  RETURN_IF_ERROR(client.FormCluster(request));
  return WriteConfirmation(
      fmt::format("The cluster forms once {} nodes have registered; `stripecache status --wait` "
                  "waits for it.\n",
                  request.node_count));
}

void AddClusterParameterOptions(Command& command, FormationArguments& arguments) {
  ClusterParameters& parameters = arguments.request.parameters;
  command.AddOption("--parity", &arguments.parity_chunk_count, "Parity chunks (m) of a new cluster")
      .SetRange(0, (kMaxSlotCount - 1) >> 1);
  arguments.groups_option = command.AddOption(
      "--groups", &parameters.group_count,
      "Placement groups of a new cluster; without it, up to 4096 for nodes of over 2 GB");
  command.AddOption("--scale-divisor", &parameters.scale_divisor,
                    "Divisor of the size thresholds that choose k in a new cluster");
}

}  // namespace

void AddInitCommand(Command& program) {
  Command command = program.AddSubcommand("init", "Make a running controller form a new cluster");
  const auto formation = std::make_shared<FormationArguments>();
  const auto options = std::make_shared<ClientOptions>();
  command.AddOption("--nodes", &formation->request.node_count, "Number of nodes to wait for")
      .SetRequired();
  AddClusterParameterOptions(command, *formation);
  command.AddClientOptions(options.get());
  command.SetAction([=] { return FormCluster(formation->BuildRequest(), *options); });
}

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

  command.AddOption("--initial-nodes", &arguments->formation.request.node_count,
                    "Like `init --nodes`; use it only for the first start");
  AddClusterParameterOptions(command, arguments->formation);

  FailureDetectionOptions& detection = arguments->failure_detection;
  command.AddOption("--replacement-timeout", &detection.replacement_timeout,
                    "Time until other nodes take over from a silent one");
  command.AddOption("--dead-timeout", &detection.dead_timeout,
                    "Time until a silent node is dead, and repair may evict for it");
  command.SetAction([arguments] { return RunController(*arguments); });
}

}  // namespace stripecache
