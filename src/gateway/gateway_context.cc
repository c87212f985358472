#include "gateway/gateway_context.h"

#include <sys/socket.h>

namespace stripecache {

bool GatewayContext::AllowsPlainText(int socket) const {
  const TlsMode mode = credentials.GetTls().GetOptions().mode;
  if (options.allows_plain_text || mode == TlsMode::kOff) return true;
  sockaddr_storage address{};
  socklen_t size = sizeof address;
  return mode != TlsMode::kRequired &&
         getpeername(socket, reinterpret_cast<sockaddr*>(&address), &size) == 0 &&
         IsLoopbackAddress(FromSocketAddress(address));
}

}  // namespace stripecache
