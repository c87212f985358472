#include "node/reload/keeper_protocol.h"

#include <sys/un.h>
#include <unistd.h>

namespace stripecache {

std::string GetKeeperBaseName(const Address& listen_address) {
  return "stripecache-memory-" + FormatAddress(listen_address);
}

bool AttachSocket(decltype(&connect) attach, int socket, std::string_view name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t size = name.copy(&address.sun_path[1], sizeof address.sun_path - 1);
  return attach(socket, reinterpret_cast<const sockaddr*>(&address),
                offsetof(sockaddr_un, sun_path) + 1 + size) == 0;
}

bool IsPeerSameUser(int socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  return getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 && peer.uid == geteuid();
}

bool SendBytes(int socket, ByteSpan bytes) {
  while (!bytes.empty()) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL));
    if (count <= 0) return false;
    bytes = bytes.subspan(count);
  }
  return true;
}

bool ReceiveBytes(int socket, MutableByteSpan bytes) {
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(recv(socket, bytes.data(), bytes.size(), MSG_WAITALL));
    if (count <= 0) return false;
    bytes = bytes.subspan(count);
  }
  return true;
}

}  // namespace stripecache
