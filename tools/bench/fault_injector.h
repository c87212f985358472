// Injects scheduled faults from a background thread.
#pragma once

#include <condition_variable>
#include <future>
#include <map>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "bench/backend.h"

namespace stripecache {

// Faults of one node apply in order. A slow fault, such as a restart, delays no other node's.
class FaultInjector {
 public:
  FaultInjector(Backend& backend, int node_count, const std::vector<ScheduledFault>& faults,
                TimePoint start_time);
  ~FaultInjector() { StopInjection(); }

  // Returns whether all remaining faults only end a pause or an isolation.
  bool IsFinished() const { return pending_fault_count_ == 0; }

  // Waits for the faults in progress, and ends every pause and isolation. Returns the number of
  // faults by action name, with those that failed under "failed".
  CounterMap StopInjection();

 private:
  void RunSchedule(const std::stop_token& stop_token, const std::vector<ScheduledFault>& faults,
                   TimePoint start_time);
  void StartFault(const ScheduledFault& fault);
  void InjectFault(const ScheduledFault& fault);

  Backend& backend_;
  const int initial_node_count_;
  std::atomic<size_t> pending_fault_count_;

  // Only `thread_` uses these.
  std::map<int, std::shared_future<void>> last_node_faults_;
  std::shared_future<void> last_cluster_fault_;

  std::mutex mutex_;
  std::condition_variable_any stop_condition_;
  CounterMap fault_counts_;                           // Guarded by mutex_.
  std::set<std::pair<FaultAction, int>> recoveries_;  // Guarded by mutex_.
  std::jthread thread_;
};

}  // namespace stripecache
