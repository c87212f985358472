// Moves the calling thread between Linux network namespaces.
#pragma once

#include <functional>
#include <string>

#include "common/file_descriptor.h"
#include "common/status.h"

namespace stripecache {

struct NetworkHost {
  std::string ip = "127.0.0.1";
  std::string namespace_path;  // Empty selects the caller's namespace.
};

// The namespace has no name, so the kernel removes it with its last descriptor and process.
Result<FileDescriptor> CreateNetworkNamespace();

// Returns a path that other processes can open while this one keeps `descriptor` open.
std::string GetDescriptorPath(const FileDescriptor& descriptor);

// Later sockets, threads and children of the calling thread belong to `host`.
Status EnterHost(const NetworkHost& host);

// Calls `action` on `host`, and then returns the calling thread to its previous namespace.
Status RunOnHost(const NetworkHost& host, const std::function<Status()>& action);

}  // namespace stripecache
