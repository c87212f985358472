// Accepts the gateway's connections, and runs one thread for each.
#pragma once

#include <functional>

#include "gateway/gateway_context.h"

namespace stripecache {

struct GatewayProtocol {
  // Returns when the connection ends, without closing `socket`. Sets `token` when the peer presents
  // a valid one.
  std::function<void(GatewayContext& gateway, int socket, uint64_t connection_id,
                     ConnectionToken& token)>
      serve_connection;
  std::string rejection_reply;  // For a connection beyond max_connection_count.
};

// Serves the non-blocking socket `listener` until `should_stop`, which it evaluates after a signal
// and at least once a second. Then closes the connections, and waits for their running commands.
void RunGatewayServer(GatewayContext& gateway, const GatewayProtocol& protocol, int listener,
                      const std::function<bool()>& should_stop);

}  // namespace stripecache
