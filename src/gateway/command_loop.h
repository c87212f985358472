// Serves one gateway connection: parses each request, authorizes it and runs its command.
#pragma once

#include "gateway/gateway_context.h"

namespace stripecache {

// Returns when the connection ends, without closing `socket`. Sets `token` when the peer presents a
// valid one.
void ServeConnection(GatewayContext& gateway, int socket, uint64_t connection_id,
                     ConnectionToken& token);

}  // namespace stripecache
