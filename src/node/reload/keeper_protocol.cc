#include "node/reload/keeper_protocol.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/random.h>
#include <sys/un.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <thread>

#include "net/loop/callback_queue.h"
#include "storage/arena.h"

namespace stripecache {
namespace {

// How long the full backlogs of all listeners together may delay a start. Any user can own a
// listener with a keeper's name, or fill the backlog of a sleeping keeper.
constexpr Duration kConnectTimeout = 500ms;

// The kernel chooses the name. A keeper of release 0.3.1 takes an unnamed peer for release 0.3.0.
bool BindToAnyName(int socket) {
  const sockaddr address{.sa_family = AF_UNIX};
  return bind(socket, &address, sizeof address.sa_family) == 0;
}

std::optional<ucred> GetPeerCredentials(int socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  if (getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) return std::nullopt;
  return peer;
}

}  // namespace

bool IsTerminationPending() {
  sigset_t pending;
  sigpending(&pending);
  return sigismember(&pending, SIGINT) == 1 || sigismember(&pending, SIGTERM) == 1 ||
         CallbackQueue::HasUnhandledSignal(SIGINT) || CallbackQueue::HasUnhandledSignal(SIGTERM);
}

bool AttachSocket(decltype(&connect) attach, int socket, std::string_view name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  // An abstract name follows a zero byte, and a path precedes one.
  const size_t size =
      name.copy(&address.sun_path[IsSocketPath(name) ? 0 : 1], sizeof address.sun_path - 1);
  return attach(socket, reinterpret_cast<const sockaddr*>(&address),
                offsetof(sockaddr_un, sun_path) + 1 + size) == 0;
}

std::string GetKeeperBaseName(const Address& listen_address, const std::string& directory) {
  return directory.empty() ? "stripecache-memory-" + FormatAddress(listen_address)
                           : directory + "/keeper";
}

std::string GenerateKeeperName(std::string_view base_name) {
  uint64_t random_bits = 0;
  CHECK(getentropy(&random_bits, sizeof random_bits) == 0);
  return fmt::format("{}-{:016x}-{:016x}", base_name,
                     std::chrono::steady_clock::now().time_since_epoch().count(), random_bits);
}

FileDescriptor CreateKeeperListener(std::string_view name) {
  FileDescriptor listener(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!listener.IsValid() || !AttachSocket(bind, listener.Get(), name) ||
      listen(listener.Get(), SOMAXCONN) != 0) {
    return {};
  }
  return listener;
}

bool IsPeerSameUser(int socket) {
  const std::optional<ucred> peer = GetPeerCredentials(socket);
  return peer && peer->uid == geteuid();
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

Result<std::map<std::string, FileDescriptor>> ConnectToKeepers(std::vector<std::string> names) {
  std::map<std::string, FileDescriptor> sockets;
  const TimePoint deadline = std::chrono::steady_clock::now() + kConnectTimeout;
  while (true) {
    for (const std::string& name : std::exchange(names, {})) {
      FileDescriptor connection(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
      if (!connection.IsValid()) return MakeSystemError("socket");
      if (!BindToAnyName(connection.Get())) return MakeSystemError("bind");
      if (!AttachSocket(connect, connection.Get(), name)) {
        if (errno == EAGAIN) {
          names.push_back(name);
        } else if (errno == ECONNREFUSED && IsSocketPath(name)) {
          unlink(name.c_str());  // Its keeper has ended.
        }
      } else if (IsPeerSameUser(connection.Get())) {
        fcntl(connection.Get(), F_SETFL, 0);
        sockets[name] = std::move(connection);
      }
    }
    if (names.empty() || std::chrono::steady_clock::now() >= deadline) return sockets;
    std::this_thread::sleep_for(10ms);
  }
}

void WaitForKeeper(int descriptor) {
  constexpr int kWarningIntervalMs = 10'000;
  constexpr int kIncompleteDrainExitCode = 3;
  pollfd event{.fd = descriptor, .events = POLLIN};
  while (TEMP_FAILURE_RETRY(poll(&event, 1, kWarningIntervalMs)) == 0) {
    spdlog::error(
        "the memory-keeper of a previous process does not respond; send it SIGCONT, or SIGKILL to "
        "discard its memory");
    if (IsTerminationPending()) std::_Exit(kIncompleteDrainExitCode);
  }
}

bool ReceiveSection(int socket, std::string& section) {
  for (uint32_t size = 0; ReceiveBytes(socket, std::as_writable_bytes(std::span(&size, 1)));) {
    if (size == 0) return true;
    if (section.size() + size > 4 * kGiB) break;
    section.resize(section.size() + size);
    if (!ReceiveBytes(socket, std::as_writable_bytes(std::span(section)).last(size))) break;
  }
  return false;
}

std::span<KeeperRequest> ReceiveRequests(int socket, std::span<KeeperRequest> buffer) {
  const MutableByteSpan bytes = std::as_writable_bytes(buffer);
  const ssize_t size = TEMP_FAILURE_RETRY(recv(socket, bytes.data(), bytes.size(), 0));
  if (size <= 0) return {};
  const size_t complete_size = RoundUp(size, sizeof(KeeperRequest));
  if (!ReceiveBytes(socket, bytes.subspan(size, complete_size - size))) return {};
  return buffer.first(complete_size / sizeof(KeeperRequest));
}

}  // namespace stripecache
