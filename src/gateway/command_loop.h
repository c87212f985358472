// Serves one gateway connection: parses each request, authorizes it and runs its command.
#pragma once

#include "gateway/gateway_context.h"

namespace stripecache {

// The GatewayProtocol::serve_connection of the Redis protocol.
void ServeConnection(GatewayContext& gateway, int socket, uint64_t connection_id,
                     ConnectionToken& token);

}  // namespace stripecache
