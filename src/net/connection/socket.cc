#include "net/connection/socket.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <atomic>
#include <cerrno>
#include <climits>
#include <tuple>

namespace stripecache {
namespace {

// A server forgets a client whose machine has disappeared after 60 + 3 * 10 seconds.
constexpr int kKeepaliveIdleSeconds = 60;
constexpr int kKeepaliveIntervalSeconds = 10;
constexpr int kKeepaliveProbeCount = 3;

constexpr Duration kOutgoingDeliveryTimeout = 5s;

void SetOption(int socket, int level, int name, int value) {
  setsockopt(socket, level, name, &value, sizeof value);
}

// Returns zeros if the socket has no TCP state.
tcp_info GetTcpInfo(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

// The first call must pass a socket that still has the system's congestion control.
bool IsBbrTheDefault(int socket) {
  static const bool is_default = [socket] {
    std::array<char, 16> name{};
    socklen_t size = name.size() - 1;
    getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
    return std::string_view(name.data()).starts_with("bbr");
  }();
  return is_default;
}

// CUBIC restarts slow start after idleness, which costs a distant reader several round trips in
// each get (journal/slow-and-distant-links.md).
void SelectBbrForDistantPeer(int socket) {
  constexpr std::string_view kName = "bbr";
  constexpr Duration kMinRoundTripTime = 1ms;
  if (GetTcpInfo(socket).tcpi_rtt * 1us < kMinRoundTripTime ||
      setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, kName.data(), kName.size()) == 0) {
    return;
  }
  static std::atomic_flag is_logged;
  if (is_logged.test_and_set()) return;
  spdlog::info(
      "{}; for faster distant reads, load tcp_bbr and add bbr to "
      "net.ipv4.tcp_allowed_congestion_control",
      MakeSystemError("cannot select BBR for a distant peer").GetMessage());
}

// BBR's pacing doubles the CPU time of a send and stalls some transfers (journal/transport.md). Any
// other system default is kept. Linux allows Reno to every process, but CUBIC only if configured.
void AvoidPacedCongestionControl(int socket) {
  if (!IsBbrTheDefault(socket)) return;
  for (const std::string_view name : {"cubic", "reno"}) {
    if (setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0) return;
  }
}

// Linux needs several round trips to tune the buffer of a new connection, and in a large cluster
// most gets use one. It enlarges the buffer for SO_RCVLOWAT, and unlike after SO_RCVBUF goes on
// tuning it. The size is a limit, not an allocation. See journal/where-the-time-goes.md.
void EnlargeReceiveBuffer(int socket) {
  constexpr int kInitialWindowBytes = 2 << 20;
  SetReceiveThreshold(socket, kInitialWindowBytes);
  SetReceiveThreshold(socket, 1);
}

Result<FileDescriptor> CreateSocket(int family) {
  FileDescriptor descriptor(socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.IsValid()) return MakeSystemError("cannot create a socket");
  SetOption(descriptor.Get(), IPPROTO_TCP, TCP_NODELAY, 1);
  AvoidPacedCongestionControl(descriptor.Get());
  return descriptor;
}

}  // namespace

Result<Listener> OpenListener(const Address& address) {
  sockaddr_storage storage = ToSocketAddress(address);
  auto* socket_address = reinterpret_cast<sockaddr*>(&storage);
  socklen_t size = sizeof storage;
  ASSIGN_OR_RETURN(FileDescriptor socket, CreateSocket(storage.ss_family));
  SetOption(socket.Get(), SOL_SOCKET, SO_REUSEADDR, 1);
  SetOption(socket.Get(), SOL_SOCKET, SO_KEEPALIVE, 1);
  SetOption(socket.Get(), IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  SetOption(socket.Get(), IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  SetOption(socket.Get(), IPPROTO_TCP, TCP_KEEPCNT, kKeepaliveProbeCount);
  const std::string operation = "cannot listen on " + FormatAddress(address);
  // The kernel lowers the backlog to net.core.somaxconn.
  if (bind(socket.Get(), socket_address, size) != 0 || listen(socket.Get(), INT_MAX) != 0) {
    return MakeSystemError(operation);
  }
  return AdoptListener(std::move(socket));
}

Result<Listener> AdoptListener(FileDescriptor socket) {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;
  if (getsockname(socket.Get(), reinterpret_cast<sockaddr*>(&storage), &size) != 0 ||
      fcntl(socket.Get(), F_SETFD, FD_CLOEXEC) != 0) {
    return MakeSystemError("cannot use the listening socket");
  }
  return Listener{std::move(socket), FromSocketAddress(storage)};
}

Result<FileDescriptor> AcceptConnection(int listener) {
  FileDescriptor socket(accept4(listener, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket.IsValid() &&
      (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM)) {
    return MakeSystemError("cannot accept a connection");
  }
  if (socket.IsValid()) SelectBbrForDistantPeer(socket.Get());
  return socket;
}

bool IsAbandoned(int socket, Duration min_wait_time) {
  const tcp_info info = GetTcpInfo(socket);
  // Until the first send, tcpi_last_data_sent is the age of the connection.
  return info.tcpi_state != TCP_ESTABLISHED && info.tcpi_last_data_sent * 1ms >= min_wait_time;
}

Result<FileDescriptor> StartConnection(const Address& address) {
  const sockaddr_storage storage = ToSocketAddress(address);
  ASSIGN_OR_RETURN(FileDescriptor socket, CreateSocket(storage.ss_family));
  SetDeliveryTimeout(socket.Get(), kOutgoingDeliveryTimeout);
  EnlargeReceiveBuffer(socket.Get());
  // Lets a restarting daemon bind a port that this socket happens to use as its source port.
  SetOption(socket.Get(), SOL_SOCKET, SO_REUSEADDR, 1);
  if (connect(socket.Get(), reinterpret_cast<const sockaddr*>(&storage), sizeof storage) != 0 &&
      errno != EINPROGRESS) {
    return Status(StatusCode::kUnavailable, MakeSystemError("connect").GetMessage());
  }
  return socket;
}

Status MakeSocketError(std::string_view operation) {
  const StatusCode code = errno == ECONNREFUSED ? StatusCode::kRefused : StatusCode::kSystemError;
  return {code, MakeSystemError(operation).GetMessage()};
}

void SetDeliveryTimeout(int socket, Duration timeout) {
  SetOption(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(timeout / 1ms));
}

bool HasUnacknowledgedPackets(int socket) { return GetTcpInfo(socket).tcpi_unacked > 0; }

void SetReceiveThreshold(int socket, int size_bytes) {
  SetOption(socket, SOL_SOCKET, SO_RCVLOWAT, size_bytes);
}

int GetUnreadBytes(int socket) {
  int size_bytes = 0;
  ioctl(socket, FIONREAD, &size_bytes);
  return size_bytes;
}

void ResetOnClose(int socket, bool is_enabled) {
  const linger option{.l_onoff = is_enabled ? 1 : 0, .l_linger = 0};
  setsockopt(socket, SOL_SOCKET, SO_LINGER, &option, sizeof option);
}

bool IsResetOnClose(int socket) {
  linger option{};
  socklen_t size = sizeof option;
  getsockopt(socket, SOL_SOCKET, SO_LINGER, &option, &size);
  return option.l_onoff != 0;
}

void ResetConnection(int socket) {
  const sockaddr unspecified{.sa_family = AF_UNSPEC};
  std::ignore = connect(socket, &unspecified, sizeof unspecified);
}

}  // namespace stripecache
