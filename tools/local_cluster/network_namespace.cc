#include "local_cluster/network_namespace.h"

#include <fcntl.h>
#include <sched.h>

namespace stripecache {
namespace {

Result<FileDescriptor> OpenNamespace(const std::string& path = "/proc/thread-self/ns/net") {
  FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor.IsValid()) return MakeSystemError("cannot open the network namespace " + path);
  return descriptor;
}

}  // namespace

Result<FileDescriptor> CreateNetworkNamespace() {
  ASSIGN_OR_RETURN(const FileDescriptor previous, OpenNamespace());
  if (unshare(CLONE_NEWNET) != 0) {
    return MakeSystemError("cannot create a network namespace, which requires root");
  }
  Result<FileDescriptor> created = OpenNamespace();
  CHECK(setns(previous.Get(), CLONE_NEWNET) == 0);
  return created;
}

std::string GetDescriptorPath(const FileDescriptor& descriptor) {
  return fmt::format("/proc/{}/fd/{}", getpid(), descriptor.Get());
}

Status EnterHost(const NetworkHost& host) {
  if (host.namespace_path.empty()) return {};
  ASSIGN_OR_RETURN(const FileDescriptor descriptor, OpenNamespace(host.namespace_path));
  if (setns(descriptor.Get(), CLONE_NEWNET) == 0) return {};
  return MakeSystemError("cannot enter the network namespace of host " + host.ip);
}

Status RunOnHost(const NetworkHost& host, const std::function<Status()>& action) {
  if (host.namespace_path.empty()) return action();
  ASSIGN_OR_RETURN(const FileDescriptor previous, OpenNamespace());
  RETURN_IF_ERROR(EnterHost(host));
  Status status = action();
  CHECK(setns(previous.Get(), CLONE_NEWNET) == 0);
  return status;
}

}  // namespace stripecache
