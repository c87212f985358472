// Finds free TCP ports on 127.0.0.1 for processes that are about to start.
#pragma once

#include <cstdint>
#include <vector>

#include "common/file_descriptor.h"
#include "common/status.h"

namespace stripecache {

// While this object exists, no other reservation on the machine returns any of `ports`. Keep it
// until the processes listen.
struct PortReservation {
  std::vector<uint16_t> ports;
  std::vector<FileDescriptor> lock_sockets;
};

// Returns ports below the kernel's default ephemeral range, so that no outgoing connection takes
// the port of a dead process before it restarts.
Result<PortReservation> ReservePorts(size_t port_count);

}  // namespace stripecache
