// A client host whose processes share no memory with those of any other host.
#pragma once

#include <map>
#include <string>

#include "local_cluster/network_namespace.h"

namespace stripecache {

class ClientHost {
 public:
  // The caller's own host.
  ClientHost() = default;

  // Adds IPC and mount namespaces with an empty /dev/shm to `network_host`. The kernel removes them
  // with this object and their last process. Requires root.
  static Result<ClientHost> Create(NetworkHost network_host);

  // Moves the calling process, which must have no other thread, and keeps its working directory.
  Status EnterNamespaces() const;

  // Returns paths for setns() by the names in /proc/self/ns. Omits the caller's own namespaces.
  std::map<std::string, std::string> GetNamespacePaths() const;

 private:
  Status CreateNamespaces();

  NetworkHost network_host_;
  FileDescriptor ipc_namespace_;
  FileDescriptor mount_namespace_;
};

}  // namespace stripecache
