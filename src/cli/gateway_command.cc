// The `gateway` daemon.

#include "cli/gateway_daemon.h"
#include "cli/subcommands.h"
#include "gateway/command_loop.h"

namespace stripecache {

void AddGatewayCommand(Command& program) {
  Command command = program.AddSubcommand("gateway", "Serve a cluster to Redis clients");
  auto options = std::make_shared<GatewayDaemonOptions>();
  options->daemon.listen_address = "127.0.0.1:6379";
  AddGatewayOptions(command, options.get());
  command.SetAction([options] {
    return RunGatewayDaemon(*options, {ServeConnection, "-ERR max number of clients reached\r\n"});
  });
}

}  // namespace stripecache
