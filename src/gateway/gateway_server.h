// Accepts the gateway's connections, and runs one thread for each.
#pragma once

#include <functional>

#include "gateway/gateway_context.h"

namespace stripecache {

// Serves the non-blocking socket `listener` until `should_stop`, which it evaluates after a signal
// and at least once a second. Then closes the connections, and waits for their running commands.
void RunGatewayServer(GatewayContext& gateway, int listener,
                      const std::function<bool()>& should_stop);

}  // namespace stripecache
