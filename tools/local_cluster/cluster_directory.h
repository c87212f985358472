// The files of a local cluster, and the command lines of its daemons.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/file_descriptor.h"
#include "local_cluster/cluster_description.h"

namespace stripecache {

// The directory contains cluster.json, logs/ID.log for each daemon, and state/.
class ClusterDirectory {
 public:
  explicit ClusterDirectory(const std::filesystem::path& path);

  const std::filesystem::path& GetPath() const { return path_; }
  std::filesystem::path GetDescriptionPath() const { return path_ / "cluster.json"; }
  std::filesystem::path GetLogPath(const LocalDaemon& daemon) const;
  // The daemon is isolated if this file exists when it receives SIGUSR1.
  std::filesystem::path GetIsolationPath(const LocalDaemon& daemon) const;

  // Excludes other threads and processes until the result is closed.
  Result<FileDescriptor> AcquireLock() const;

  bool HasDescription() const;
  // Fails if one of them exists, because RemoveContents must remove only what the cluster created.
  Status CreateSubdirectories() const;
  Status RemoveContents(const ClusterDescription& description) const;

  // Each of these starts a process and records it in its last argument.
  Status StartNode(const ClusterDescription& description, LocalNode& node) const;
  // Only the first start may form a cluster: a restart with an empty store must recover the old
  // one.
  Status StartController(const ClusterDescription& description, bool is_first_start,
                         LocalDaemon& controller) const;
  // The id of `gateway` is its command.
  Status StartGateway(const ClusterDescription& description, LocalDaemon& gateway) const;

  // Fails with the last line of the log if the process has exited.
  Status ValidateRunning(const LocalDaemon& daemon) const;

 private:
  Status StartDaemon(std::vector<std::string> arguments,
                     const std::vector<std::string>& extra_arguments, LocalDaemon& daemon) const;

  std::filesystem::path path_;
};

}  // namespace stripecache
