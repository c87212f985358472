// Moves the large payloads of several connections for a bounded time, in parallel if cores are
// idle.
#pragma once

#include <span>

#include "net/connection/connection.h"

namespace stripecache {

enum class TransferDirection : uint8_t { kRead, kWrite };

// The calling thread takes part and waits for the others, so no callback or cancellation ever
// overlaps a transfer thread.
void RunTransferRound(const ConnectionContext& context, std::span<Connection* const> connections,
                      TransferDirection direction);

}  // namespace stripecache
