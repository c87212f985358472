// The stripecache program.

#include <sys/resource.h>

#include "cli/node_supervisor.h"
#include "cli/subcommands.h"
#include "cli/tool_launcher.h"

namespace stripecache {
namespace {

// A daemon has a connection for each client, and `status` one for each node.
void RaiseFileDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// Stops once `selected_name` is declared, because CLI11 takes 0.5 ms to declare every command.
void AddCommands(Command& program, std::string_view selected_name) {
  for (const auto add_commands :
       {AddObjectCommands, AddStatusCommand, AddDiagnosisCommands, AddMembershipCommands,
        AddAccessCommands, AddNodeCommand, AddControllerCommand, AddInitCommand, AddReloadCommand,
        AddUpgradeCommand, AddGatewayCommand}) {
    add_commands(program);
    if (program.HasSubcommand(selected_name)) return;
  }
  AddS3GatewayCommand(program);
  AddToolCommands(program);
}

}  // namespace
}  // namespace stripecache

int main(int argument_count, char** arguments) {
  stripecache::RaiseFileDescriptorLimit();
  const std::string_view name = argument_count > 1 ? arguments[1] : "";
  if (stripecache::IsToolCommand(name)) return stripecache::ExecuteTool(arguments);
  if (name == "node" && stripecache::NeedsNodeSupervisor())
    return stripecache::SuperviseNode(arguments);
  return stripecache::RunProgram(argument_count, arguments, [=](stripecache::Command& program) {
    stripecache::AddCommands(program, name);
  });
}
