// What the Redis gateway and the S3 gateway share as daemons: options, start-up and metrics.
#pragma once

#include "cli/daemon.h"
#include "gateway/gateway_server.h"

namespace stripecache {

struct GatewayDaemonOptions {
  DaemonOptions daemon;
  ClientOptions client;
  GatewayOptions gateway;
  bool requires_token = false;
};

void AddGatewayOptions(Command& command, GatewayDaemonOptions* options);

// Returns after SIGINT or SIGTERM.
Status RunGatewayDaemon(const GatewayDaemonOptions& options, const GatewayProtocol& protocol);

}  // namespace stripecache
