// A cluster of real daemon processes on this machine's loopback interface, with fault injection.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <string_view>

#include "common/status.h"
#include "local_cluster/cluster_description.h"
#include "local_cluster/cluster_directory.h"

namespace stripecache {

enum class Fault {
  kPause,    // SIGSTOP.
  kResume,   // SIGCONT.
  kKill,     // SIGKILL. Returns when the process has exited and its memory is free.
  kRestart,  // Kills the process if it runs, and returns when a new one listens on its address.
  kIsolate,  // The process keeps running, but no message reaches it or leaves it.
  kHeal,     // Ends isolation.
  kReload,   // SIGHUP, for a node.
  kCrash,    // Like kRestart, but the new process of a node inherits the chunks.
};

// Parses the lower-case name of a fault, such as "pause".
Result<Fault> ParseFault(std::string_view name);

// Thread-safe, and several processes may open one directory. The daemons outlive this object and
// the calling process: only Stop ends them.
class LocalCluster {
 public:
  // Starts the daemons, and returns when every node is up and sets succeed. Creates the directory
  // `path` if necessary. After a failure, no process or file remains.
  static Result<std::unique_ptr<LocalCluster>> Start(const std::filesystem::path& path,
                                                     LocalClusterOptions options);
  static Result<std::unique_ptr<LocalCluster>> Open(const std::filesystem::path& path);

  // Returns the state as of this object's last Start, Open, AddNodes or restart.
  ClusterDescription GetDescription() const;

  // Starts nodes with the next indexes, and returns when the controller lists them. Rebalancing
  // continues in the background. A `memory_bytes` of 0 selects the size of the initial nodes.
  Status AddNodes(int node_count, uint64_t memory_bytes = 0);

  // Pause, resume, isolate and heal send one signal and never wait for another call. They fail with
  // kUnavailable if the process is dead.
  Status InjectNodeFault(Fault fault, int node_index);
  Status InjectControllerFault(Fault fault, int controller_index);

  // Kills every daemon and removes the files and directories that the cluster created.
  Status Stop();

 private:
  LocalCluster(ClusterDirectory directory, ClusterDescription description);

  Status InjectFault(Fault fault, bool is_node, int index);
  // Applies `update` to the current cluster.json. After a failure, kills the processes it started.
  Status UpdateDescription(const std::function<Status(ClusterDescription&)>& update);

  const ClusterDirectory directory_;
  mutable std::mutex mutex_;
  ClusterDescription description_;  // Guarded by mutex_.
};

}  // namespace stripecache
