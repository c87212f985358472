// Restarts the nodes of a local cluster when they exit, as a service manager does.
#pragma once

#include <thread>

#include "local_cluster/local_cluster.h"

namespace stripecache {

// A new process inherits the memory of the previous one. A failed start is repeated.
class NodeSupervisor {
 public:
  explicit NodeSupervisor(LocalCluster& cluster);

  // Returns once every node answers requests.
  Status WaitForAllNodes() const;

 private:
  LocalCluster& cluster_;
  std::jthread thread_;
};

}  // namespace stripecache
