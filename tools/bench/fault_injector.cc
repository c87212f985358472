#include "bench/fault_injector.h"

#include <algorithm>

#include "bench/progress.h"

namespace stripecache {

FaultInjector::FaultInjector(Backend& backend, int node_count,
                             const std::vector<ScheduledFault>& faults, TimePoint start_time)
    : backend_(backend),
      initial_node_count_(node_count),
      pending_fault_count_(std::ranges::count_if(faults, &ScheduledFault::IsDisruption)),
      thread_([this, faults, start_time](const std::stop_token& stop_token) {
        RunSchedule(stop_token, faults, start_time);
      }) {}

CounterMap FaultInjector::StopInjection() {
  thread_ = {};
  for (const auto& [action, node_index] : std::exchange(recoveries_, {})) {
    InjectFault({.action = action, .operand = node_index});
  }
  return fault_counts_;
}

void FaultInjector::RunSchedule(const std::stop_token& stop_token,
                                const std::vector<ScheduledFault>& faults, TimePoint start_time) {
  for (const ScheduledFault& fault : faults) {
    {
      std::unique_lock lock(mutex_);
      stop_condition_.wait_until(lock, stop_token, start_time + fault.time, [] { return false; });
    }
    if (stop_token.stop_requested()) break;
    StartFault(fault);
    if (fault.IsDisruption()) --pending_fault_count_;
  }
  // The destructor of a future from std::async waits for its task.
  last_node_faults_.clear();
  last_cluster_fault_ = {};
}

void FaultInjector::StartFault(const ScheduledFault& fault) {
  const bool is_node_fault = fault.action < FaultAction::kAdd;
  std::shared_future<void>& last_fault =
      is_node_fault ? last_node_faults_[fault.operand] : last_cluster_fault_;
  // The first fault of an added node waits for the addition.
  if (is_node_fault && !last_fault.valid() && fault.operand >= initial_node_count_) {
    last_fault = last_cluster_fault_;
  }
  last_fault = std::async(std::launch::async, [this, fault, previous = last_fault]() mutable {
    if (previous.valid()) std::exchange(previous, {}).wait();
    InjectFault(fault);
  });
}

void FaultInjector::InjectFault(const ScheduledFault& fault) {
  const Status status = backend_.InjectFault(fault);
  const std::lock_guard lock(mutex_);
  if (!fault.IsDisruption()) {
    // This fails only if the node has died, which also ends its pause or isolation.
    recoveries_.erase({fault.action, fault.operand});
  } else if (status.IsOk()) {
    ++fault_counts_[std::string(GetFaultActionName(fault.action))];
    if (fault.action == FaultAction::kPause)
      recoveries_.emplace(FaultAction::kResume, fault.operand);
    if (fault.action == FaultAction::kIsolate)
      recoveries_.emplace(FaultAction::kHeal, fault.operand);
  } else {
    ++fault_counts_["failed"];
    PrintProgress("fault '{} {}' failed: {}", GetFaultActionName(fault.action), fault.operand,
                  status.GetMessage());
  }
}

}  // namespace stripecache
