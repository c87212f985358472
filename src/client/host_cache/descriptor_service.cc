#include "client/host_cache/descriptor_service.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <thread>
#include <vector>

#include "common/time.h"
#include "net/loop/close_on_fork.h"
#include "net/loop/descriptor_passing.h"
#include "net/loop/worker_pool.h"

namespace stripecache {
namespace {

constexpr timeval kRequestTimeout{.tv_usec = 100'000};

// `attach` is bind or connect.
FileDescriptor CreateSocket(const std::string& name, decltype(&connect) attach) {
  FileDescriptor result(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  name.copy(&address.sun_path[1], sizeof address.sun_path - 1);
  setsockopt(result.Get(), SOL_SOCKET, SO_SNDTIMEO, &kRequestTimeout, sizeof kRequestTimeout);
  const bool is_attached =
      attach(result.Get(), reinterpret_cast<sockaddr*>(&address), sizeof address) == 0;
  return is_attached ? std::move(result) : FileDescriptor();
}

bool HasOwnUser(const FileDescriptor& connection) {
  ucred peer{};
  socklen_t size = sizeof peer;
  return getsockopt(connection.Get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
         peer.uid == geteuid();
}

void ServeDescriptor(int listener, int descriptor) {
  const uid_t user_id = geteuid();
  while (true) {
    const FileDescriptor connection(accept4(listener, nullptr, nullptr, SOCK_CLOEXEC));
    if (!connection.IsValid() && (errno == EBADF || errno == ENOTSOCK)) return;
    if (!connection.IsValid()) std::this_thread::sleep_for(10ms);
    if (geteuid() != user_id || !HasOwnUser(connection)) continue;
    SendDescriptors(connection.Get(), AsBytes(std::string_view("\0", 1)), {&descriptor, 1});
  }
}

}  // namespace

Status StartDescriptorService(const std::string& name, int descriptor) {
  const auto listener = std::make_shared<CloseOnForkDescriptor>(CreateSocket(name, bind));
  const auto duplicate = std::make_shared<CloseOnForkDescriptor>(
      FileDescriptor(fcntl(descriptor, F_DUPFD_CLOEXEC, 0)));
  if (duplicate->Get() < 0 || listen(listener->Get(), SOMAXCONN) != 0)
    return MakeSystemError("listen on " + name);
  return StartLibraryThread("stripecache-fd", [listener, duplicate] {
    ServeDescriptor(listener->Get(), duplicate->Get());
  });
}

FileDescriptor RequestDescriptor(const std::string& name) {
  const FileDescriptor connection = CreateSocket(name, connect);
  setsockopt(connection.Get(), SOL_SOCKET, SO_RCVTIMEO, &kRequestTimeout, sizeof kRequestTimeout);
  std::byte body{};
  std::vector<int> descriptors;
  if (HasOwnUser(connection)) ReceiveDescriptors(connection.Get(), {&body, 1}, descriptors);
  std::vector<FileDescriptor> owners(descriptors.begin(), descriptors.end());
  return owners.empty() ? FileDescriptor() : std::move(owners.front());
}

}  // namespace stripecache
