// Presents all keepers of a node as the one from which a restarted process of release 0.2 reads.
#pragma once

#include <string>

#include "common/status.h"

namespace stripecache {

// The program of kMultiplexerCommand. `socket_text` is the descriptor of the connection from that
// process. Returns once it disconnects, which ends the keepers.
Status RunKeeperMultiplexer(const char* socket_text, const std::string& base_name);

}  // namespace stripecache
