// The stripecache program.

#include <sys/resource.h>

#include "cli/subcommands.h"

namespace {

// A daemon has a connection for each client, and `status` one for each node.
void RaiseFileDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

int main(int argument_count, char** arguments) {
  RaiseFileDescriptorLimit();
  return stripecache::RunProgram(argument_count, arguments, [](stripecache::Command& program) {
    AddObjectCommands(program);
    AddStatusCommand(program);
    AddMembershipCommands(program);
    AddClusterCommand(program);
    AddBenchCommand(program);
    AddNodeCommand(program);
    AddControllerCommand(program);
    AddGatewayCommand(program);
  });
}
