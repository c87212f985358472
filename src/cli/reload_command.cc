// The subcommand that reloads nodes, and reports whether that succeeded.

#include "admin/staged_reload.h"
#include "cli/config_file.h"
#include "cli/daemon.h"
#include "cli/subcommands.h"
#include "cli/value_io.h"

namespace stripecache {
namespace {

struct ReloadArguments {
  ClientOptions client_options;
  ReloadOptions reload_options;
  std::vector<std::string> node_ids;
  std::string node_config_file;
  int pid = 0;
};

// Needs no cluster, since the reload may be what corrects the node's --controllers.
Status ReloadLocalNode(const ReloadArguments& arguments) {
  ClientOptions options{.address = std::string(kDefaultNodeAddress),
                        .timeout = arguments.client_options.timeout};
  ASSIGN_OR_RETURN(const auto settings, ReadConfigFile(arguments.node_config_file));
  for (const ConfigSetting& setting : settings) {
    if (setting.name == "listen") options.address = setting.value;
    if (setting.name == "node-secret-file") options.token_file = setting.value;
  }
  ASSIGN_OR_RETURN(AdminClient client, AdminClient::Create(options));
  ASSIGN_OR_RETURN(const Address address, ResolveAddress(options.address));
  const NodeInfo node{.node_id = options.address, .member = {.address = address}};
  ReloadMonitor monitor(client.GetLoop(), arguments.reload_options, options.timeout);
  RETURN_IF_ERROR(monitor.ValidateNodes({&node, 1}));
  return monitor.ReloadNodes({&node, 1});
}

Status ReloadCluster(const ReloadArguments& arguments) {
  RETURN_IF_ERROR(RequireAddress(arguments.client_options));
  ASSIGN_OR_RETURN(AdminClient client, AdminClient::Create(arguments.client_options));
  ASSIGN_OR_RETURN(const size_t node_count,
                   ReloadInStages(client, arguments.node_ids, arguments.reload_options,
                                  [](std::string_view line) { return WriteStandardOutput(line); }));
  return WriteConfirmation(fmt::format("Reloaded {} nodes.\n", node_count));
}

}  // namespace

void AddReloadCommand(Command& program) {
  Command command = program.AddSubcommand(
      "reload", "Make nodes run the installed program and configuration, in stages");
  const auto arguments = std::make_shared<ReloadArguments>();
  const Option node_ids =
      command.AddOption("NODE_ID", &arguments->node_ids, "The nodes to reload; default all");
  command.AddOption("--observation-time", &arguments->reload_options.observation_time,
                    "How long a node must run the new program to count as healthy");
  command.AddOption("--health-timeout", &arguments->reload_options.health_timeout,
                    "Limit on each wait for healthy nodes or a healthy cluster");
  const Option node_config =
      command
          .AddOption("--node-config", &arguments->node_config_file,
                     "Reload only the node on this machine that has this configuration file")
          .SetValueName("FILE")
          .ExcludeOption(node_ids);
  command
      .AddOption("--pid", &arguments->pid,
                 "Has no effect; the unit file of release 0.3.1 passes it")
      .SetRange(1, INT32_MAX)
      .RequireOption(node_config);
  command.AddClientOptions(&arguments->client_options);
  command.SetAction([arguments, node_config] {
    return node_config.IsPresent() ? ReloadLocalNode(*arguments) : ReloadCluster(*arguments);
  });
}

}  // namespace stripecache
