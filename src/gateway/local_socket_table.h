// Asks the kernel for the state of TCP sockets in the gateway's own network namespace.
#pragma once

#include <mutex>

#include "common/file_descriptor.h"

namespace stripecache {

// Thread-safe.
class LocalSocketTable {
 public:
  LocalSocketTable();

  // Returns true if the peer of `socket` is in the table, and has neither closed its socket nor
  // ended its output. Returns false for a peer on another host, and if the lookup fails.
  bool IsPeerEstablished(int socket);

 private:
  std::mutex mutex_;  // Pairs each request on netlink_socket_ with its reply.
  const FileDescriptor netlink_socket_;
};

}  // namespace stripecache
