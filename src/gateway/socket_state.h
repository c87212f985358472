// Asks the kernel about the socket of a gateway's connection.
#pragma once

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>

#include "common/status.h"
#include "common/time.h"

namespace stripecache {

inline bool PollSocket(int socket, int events, Duration timeout = 0s) {
  pollfd descriptor{socket, static_cast<int16_t>(events), 0};
  const timespec time{timeout / 1s, timeout % 1s / 1ns};
  return ppoll(&descriptor, 1, &time, nullptr) > 0;
}

inline size_t GetUnacknowledgedBytes(int socket) {
  int size_bytes = INT32_MAX;
  ioctl(socket, SIOCOUTQ, &size_bytes);
  return size_bytes;
}

// Fails if the peer's FIN or RST has arrived.
inline Status CheckInputIsOpen(int socket) {
  if (!PollSocket(socket, POLLRDHUP)) return {};
  return {StatusCode::kUnavailable, "the client has closed the connection or its sending side"};
}

}  // namespace stripecache
