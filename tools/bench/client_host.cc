#include "bench/client_host.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>

#include <filesystem>
#include <future>

namespace stripecache {
namespace {

Result<FileDescriptor> OpenPath(const char* path) {
  FileDescriptor descriptor(open(path, O_RDONLY | O_CLOEXEC));
  if (!descriptor.IsValid()) return MakeSystemError(fmt::format("cannot open {}", path));
  return descriptor;
}

}  // namespace

Result<ClientHost> ClientHost::Create(NetworkHost network_host) {
  ClientHost host;
  host.network_host_ = std::move(network_host);
  // A temporary thread leaves the caller's namespaces, root and working directory unchanged.
  RETURN_IF_ERROR(std::async(std::launch::async, &ClientHost::CreateNamespaces, &host).get());
  return host;
}

Status ClientHost::CreateNamespaces() {
  if (unshare(CLONE_NEWIPC | CLONE_NEWNS) != 0) {
    return MakeSystemError("cannot create the namespaces of a client host, which requires root");
  }
  // Without MS_SLAVE, the new mount would propagate to the caller's namespace.
  if (mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) != 0 ||
      mount("tmpfs", "/dev/shm", "tmpfs", MS_NOSUID | MS_NODEV, nullptr) != 0) {
    return MakeSystemError("cannot mount a private /dev/shm for a client host");
  }
  ASSIGN_OR_RETURN(ipc_namespace_, OpenPath("/proc/thread-self/ns/ipc"));
  ASSIGN_OR_RETURN(mount_namespace_, OpenPath("/proc/thread-self/ns/mnt"));
  return {};
}

Status ClientHost::EnterNamespaces() const {
  RETURN_IF_ERROR(EnterHost(network_host_));
  if (!mount_namespace_.IsValid()) return {};
  std::error_code error;
  const std::filesystem::path working_directory = std::filesystem::current_path(error);
  // A thread sanitizer's own thread would otherwise share the root directory, which setns refuses.
  if (unshare(CLONE_FS) != 0 || setns(ipc_namespace_.Get(), CLONE_NEWIPC) != 0 ||
      setns(mount_namespace_.Get(), CLONE_NEWNS) != 0) {
    return MakeSystemError("cannot enter the namespaces of a client host");
  }
  if (chdir(working_directory.c_str()) == 0) return {};
  return MakeSystemError("a client host cannot use the directory " + working_directory.string());
}

std::map<std::string, std::string> ClientHost::GetNamespacePaths() const {
  std::map<std::string, std::string> paths;
  if (!network_host_.namespace_path.empty()) paths["net"] = network_host_.namespace_path;
  if (mount_namespace_.IsValid()) {
    paths["ipc"] = GetDescriptorPath(ipc_namespace_);
    paths["mnt"] = GetDescriptorPath(mount_namespace_);
  }
  return paths;
}

}  // namespace stripecache
