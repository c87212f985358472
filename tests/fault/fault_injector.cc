#include "fault/fault_injector.h"

#include <spdlog/spdlog.h>

namespace stripecache {

struct FaultInjector::FaultKind {
  std::string name;
  Fault start;
  Fault end;
  Duration min_duration;
  Duration max_duration;
  bool needs_repair = false;
  bool is_controller = false;
};

FaultInjector::FaultInjector(LocalCluster& cluster, int failed_node_limit, Duration repair_time,
                             uint64_t seed)
    : cluster_(cluster), repair_time_(repair_time), random_(seed) {
  const FaultKind pause{"short pause", Fault::kPause, Fault::kResume, 20ms, 1500ms};
  const FaultKind isolation{"short isolation", Fault::kIsolate, Fault::kHeal, 20ms, 1500ms};
  const FaultKind kill{"kill", Fault::kKill, Fault::kRestart, 0s, 8s, true};
  const FaultKind long_pause{"long pause", Fault::kPause, Fault::kResume, 5s, 15s, true};
  const FaultKind long_isolation{"long isolation", Fault::kIsolate, Fault::kHeal, 5s, 15s, true};
  const FaultKind crash{"crash with memory", Fault::kCrash, Fault::kResume, 0s, 1ms, true};
  const FaultKind crash_in_reload{
      "crash in a reload", Fault::kReload, Fault::kCrash, 0s, 200ms, true};
  const FaultKind kill_in_reload{
      "kill in a reload", Fault::kReload, Fault::kRestart, 0s, 200ms, true};
  const std::vector<std::vector<FaultKind>> kinds_by_thread = {
      {kill},
      {pause, isolation},
      {pause, isolation, kill, long_pause, long_isolation, crash, crash_in_reload, kill_in_reload}};

  const auto start_thread = [this](const std::vector<FaultKind>& kinds) {
    threads_.emplace_back(std::bind_front(&FaultInjector::InjectFaults, this), kinds);
  };
  for (int index = 0; index < failed_node_limit; ++index) {
    start_thread(kinds_by_thread[index % kinds_by_thread.size()]);
  }
  start_thread({{"reload", Fault::kReload, Fault::kResume, 500ms, 3s}});
  start_thread({{"controller pause", Fault::kPause, Fault::kResume, 1s, 5s, true, true},
                {"controller isolation", Fault::kIsolate, Fault::kHeal, 1s, 10s, true, true},
                {"controller kill", Fault::kKill, Fault::kRestart, 0s, 3s, true, true}});
}

Result<std::map<std::string, int>> FaultInjector::StopFaults() {
  threads_.clear();
  RETURN_IF_ERROR(first_error_);
  return fault_counts_;
}

void FaultInjector::InjectFaults(const std::stop_token& stop_token,
                                 const std::vector<FaultKind>& kinds) {
  const size_t node_count = cluster_.GetDescription().nodes.size();
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested()) {
    const FaultKind& kind = kinds[random_() % kinds.size()];
    int node_index = -1;
    while (!kind.is_controller && (node_index < 0 || !failed_nodes_.insert(node_index).second)) {
      node_index = static_cast<int>(random_() % node_count);
    }
    const auto inject_and_wait = [&](Fault fault, Duration duration) {
      lock.unlock();
      const Status status = kind.is_controller ? cluster_.InjectControllerFault(fault, 0)
                                               : cluster_.InjectNodeFault(fault, node_index);
      lock.lock();
      if (first_error_.IsOk()) first_error_ = status;
      stop_condition_.wait_for(lock, stop_token, duration, [] { return false; });
    };
    const Duration duration =
        kind.min_duration + Duration(random_() % (kind.max_duration - kind.min_duration).count());
    spdlog::debug("{} for {:.2f} s, node index {}", kind.name, ToSeconds(duration), node_index);
    ++fault_counts_[kind.name];
    inject_and_wait(kind.start, duration);
    inject_and_wait(kind.end, kind.needs_repair ? repair_time_ : 0s);
    failed_nodes_.erase(node_index);
  }
}

}  // namespace stripecache
