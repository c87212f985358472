// The subcommands that control a local cluster: cluster up, add, fault and down.

#include "cli/value_io.h"
#include "commands/tool_commands.h"
#include "common/text.h"
#include "common/units.h"
#include "local_cluster/local_cluster.h"

namespace stripecache {
namespace {

struct ClusterArguments {
  std::string directory;
  LocalClusterOptions options;
  int added_node_count = 0;
  uint64_t added_memory_bytes = 0;
  std::string fault_name;
  int daemon_index = 0;
};

Command AddDirectoryCommand(Command& parent, const std::string& name,
                            const std::string& description, ClusterArguments& arguments) {
  Command command = parent.AddSubcommand(name, description);
  command.AddOption("--directory", &arguments.directory, "Directory of cluster.json and the logs")
      .SetValueName("DIR")
      .SetRequired();
  return command;
}

Status StartCluster(const ClusterArguments& arguments) {
  ASSIGN_OR_RETURN(const auto cluster, LocalCluster::Start(arguments.directory, arguments.options));
  const ClusterDescription description = cluster->GetDescription();
  // The output is valid input for a shell's eval.
  std::string text = fmt::format("# Started {} nodes of {} with m={}.\n", description.nodes.size(),
                                 FormatSize(description.options.memory_bytes),
                                 *description.options.parity_chunk_count);
  if (description.gateway)
    text += fmt::format("# Redis gateway: {}\n", description.gateway->address);
  if (description.s3_gateway)
    text += fmt::format("export STRIPECACHE_S3_URL=http://{}\n", description.s3_gateway->address);
  return WriteStandardOutput(text +
                             fmt::format("export STRIPECACHE_ADDRESS={}\n", description.address));
}

void AddUpCommand(Command& parent, const std::shared_ptr<ClusterArguments>& arguments) {
  Command command =
      AddDirectoryCommand(parent, "up", "Start a cluster in the background", *arguments);
  LocalClusterOptions& options = arguments->options;
  command.AddOption("--nodes", &options.node_count, "Number of nodes");
  command.AddSizeOption("--memory", &options.memory_bytes, "Memory limit of each node");
  command.AddOption("--parity", &options.parity_chunk_count,
                    "Parity chunks for each object (m); default 3, or less below 7 nodes");
  command.AddOption("--racks", &options.rack_count, "Number of racks; default one for each node");
  command.AddOption("--zones", &options.zone_count,
                    "Number of zones; a node's zone is its index modulo this; default none");
  command.AddOption("--groups", &options.group_count, "Number of placement groups");
  command.AddOption("--scale-divisor", &options.scale_divisor,
                    "Divisor of the size thresholds that choose k");
  command.AddOption("--network-delay", &options.network_delay, "Added to each round trip");
  command.AddFlag("--gateway", &options.has_gateway, "Also start a Redis-protocol gateway");
  command.AddFlag("--s3", &options.has_s3_gateway, "Also start an S3 gateway");
  command.AddOption("--controllers", &options.controller_count,
                    "More than one requires --controller-argument=--etcd=URL");
  command.AddOption("--node-argument", &options.node_arguments, "Passed to each node");
  command.AddOption("--controller-argument", &options.controller_arguments,
                    "Passed to each controller");
  command.SetAction([arguments] { return StartCluster(*arguments); });
}

void AddGrowthCommand(Command& parent, const std::shared_ptr<ClusterArguments>& arguments) {
  Command command = AddDirectoryCommand(parent, "add", "Start more nodes", *arguments);
  command.AddOption("--nodes", &arguments->added_node_count, "Number of new nodes").SetRequired();
  command.AddSizeOption("--memory", &arguments->added_memory_bytes,
                        "Memory limit of each new node; default as in `cluster up`");
  command.SetAction([arguments]() -> Status {
    ASSIGN_OR_RETURN(const auto cluster, LocalCluster::Open(arguments->directory));
    return cluster->AddNodes(arguments->added_node_count, arguments->added_memory_bytes);
  });
}

void AddFaultCommand(Command& parent, const std::shared_ptr<ClusterArguments>& arguments) {
  Command command = AddDirectoryCommand(parent, "fault", "Inject or end a fault", *arguments);
  command
      .AddOption("ACTION", &arguments->fault_name,
                 "pause, resume, kill, restart, isolate, heal, reload or crash")
      .SetRequired();
  const Option node = command.AddOption("--node", &arguments->daemon_index, "Index of the node")
                          .SetValueName("INDEX");
  const Option controller =
      command.AddOption("--controller", &arguments->daemon_index, "Index of the controller")
          .SetValueName("INDEX")
          .ExcludeOption(node);
  command.SetAction([=]() -> Status {
    ASSIGN_OR_RETURN(const Fault fault, ParseFault(arguments->fault_name));
    ASSIGN_OR_RETURN(const auto cluster, LocalCluster::Open(arguments->directory));
    if (node.IsPresent()) return cluster->InjectNodeFault(fault, arguments->daemon_index);
    if (controller.IsPresent())
      return cluster->InjectControllerFault(fault, arguments->daemon_index);
    return MakeError(StatusCode::kInvalidArgument, "--node or --controller is required");
  });
}

void AddDownCommand(Command& parent, const std::shared_ptr<ClusterArguments>& arguments) {
  Command command =
      AddDirectoryCommand(parent, "down", "Kill the processes and remove their files", *arguments);
  command.SetAction([arguments]() -> Status {
    if (!ClusterDirectory(arguments->directory).HasDescription()) {
      return WriteStandardOutput(
          fmt::format("There is no cluster in {}.\n", QuoteText(arguments->directory)));
    }
    ASSIGN_OR_RETURN(const auto cluster, LocalCluster::Open(arguments->directory));
    return cluster->Stop();
  });
}

}  // namespace

void DefineClusterCommand(Command command) {
  const auto arguments = std::make_shared<ClusterArguments>();
  AddUpCommand(command, arguments);
  AddGrowthCommand(command, arguments);
  AddFaultCommand(command, arguments);
  AddDownCommand(command, arguments);
}

}  // namespace stripecache
