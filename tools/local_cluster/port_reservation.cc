#include "local_cluster/port_reservation.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <random>

namespace stripecache {
namespace {

// Ports are reserved in aligned blocks. A socket bound to the first port is the lock of a block,
// and a block is free only if all of its ports are. The live daemons of a block therefore keep
// other clusters from taking the port of a dead one.
constexpr int kBlockSize = 32;
constexpr int kFirstPort = 12'288;
constexpr int kFirstEphemeralPort = 32'768;
constexpr int kBlockCount = (kFirstEphemeralPort - kFirstPort) / kBlockSize;

// Returns an invalid descriptor if `port` is in use.
FileDescriptor BindLoopbackPort(int port) {
  FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address{AF_INET, htons(static_cast<uint16_t>(port)), {htonl(INADDR_LOOPBACK)}};
  if (bind(socket.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    return {};
  }
  return socket;
}

}  // namespace

Result<PortReservation> ReservePorts(size_t port_count) {
  PortReservation reservation;
  const auto first_block = static_cast<int>(std::random_device()() % kBlockCount);
  for (int attempt = 0; attempt < kBlockCount && reservation.ports.size() < port_count; ++attempt) {
    const int lock_port = kFirstPort + (first_block + attempt) % kBlockCount * kBlockSize;
    FileDescriptor lock_socket = BindLoopbackPort(lock_port);
    bool is_free = lock_socket.IsValid();
    for (int offset = 1; is_free && offset < kBlockSize; ++offset) {
      is_free = BindLoopbackPort(lock_port + offset).IsValid();
    }
    if (!is_free) continue;
    reservation.lock_sockets.push_back(std::move(lock_socket));
    for (int offset = 1; offset < kBlockSize && reservation.ports.size() < port_count; ++offset) {
      reservation.ports.push_back(static_cast<uint16_t>(lock_port + offset));
    }
  }
  if (reservation.ports.size() < port_count) {
    return MakeError(StatusCode::kUnavailable,
                     "{} loopback ports are required, but only {} are free from {} to {}",
                     port_count, reservation.ports.size(), kFirstPort, kFirstEphemeralPort - 1);
  }
  return reservation;
}

}  // namespace stripecache
