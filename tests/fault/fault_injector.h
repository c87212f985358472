// Continuous random faults on a local cluster, within the limit of promise P3.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <random>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "local_cluster/local_cluster.h"

namespace stripecache {

// At most `failed_node_limit` nodes are failed at a time. A node that was killed, or was silent for
// long enough to be replaced, counts as failed for `repair_time` more. The controller also fails,
// and other nodes reload.
class FaultInjector {
 public:
  FaultInjector(LocalCluster& cluster, int failed_node_limit, Duration repair_time, uint64_t seed);

  // Ends every fault. Returns the number of faults by kind, or the first failed injection.
  Result<std::map<std::string, int>> StopFaults();

 private:
  struct FaultKind;

  void InjectFaults(const std::stop_token& stop_token, const std::vector<FaultKind>& kinds);

  LocalCluster& cluster_;
  const Duration repair_time_;
  std::mutex mutex_;  // Guards the next four members.
  std::mt19937_64 random_;
  std::set<int> failed_nodes_;
  std::map<std::string, int> fault_counts_;
  Status first_error_;
  std::condition_variable_any stop_condition_;
  std::vector<std::jthread> threads_;
};

}  // namespace stripecache
