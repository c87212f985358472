// Serves one gateway connection: parses each request, authorizes it and runs its command.
#pragma once

#include <atomic>

#include "gateway/gateway_context.h"

namespace stripecache {

// Returns when the connection ends, without closing `socket`. Sets `is_authenticated` once the peer
// has a role.
void ServeConnection(GatewayContext& gateway, int socket, uint64_t connection_id,
                     std::atomic<bool>& is_authenticated);

}  // namespace stripecache
