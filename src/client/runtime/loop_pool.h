// The event loops on which the clients of one address list run their calls.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "client/runtime/client_context.h"
#include "client/runtime/client_runtime.h"

namespace stripecache {

// A loop, and the state that only its callbacks use.
struct ClientLoop {
  // The state is destroyed on the loop.
  static ClientLoop Create(std::shared_ptr<ClientRuntime> runtime,
                           std::unique_ptr<ClientState> state);

  std::shared_ptr<ClientRuntime> runtime;
  std::shared_ptr<ClientState> state;
};

// The main loop runs every call until it is overloaded. Blocking calls then also use extra loops,
// which have their own connections and share no lock. An extra loop starts with a copy of the main
// loop's map and has no seeds, so only the main loop decides which cluster the clients use.
// Thread-safe. See journal/connection-ownership.md.
class LoopPool : public std::enable_shared_from_this<LoopPool> {
 public:
  struct Limits {
    size_t max_loop_count = 1;
    size_t max_connection_count = 0;
    double max_utilization = 1;  // Beyond it, a loop is overloaded.
    // An unused loop closes its connections, and does not keep a map that grows stale.
    Duration idle_timeout = 10s;
  };
  using UtilizationGetter = std::function<double(const EventLoop&)>;

  // `is_local` means that the cluster is on this host.
  static Limits ChooseLimits(bool is_local, size_t max_connection_count);

  // `options` are those of the extra loops.
  LoopPool(ClientLoop main_loop, EventLoopOptions options, Limits limits,
           UtilizationGetter get_utilization = &EventLoop::GetUtilization);

  const ClientLoop& GetMainLoop() const { return main_loop_; }
  // The call counts toward the load of its loop while the result exists.
  std::shared_ptr<const ClientLoop> AssignCall();
  // Call on the main loop when one of its calls ends, before its caller learns of that.
  void UpdateExtraLoops();
  // Returns the sums over all loops.
  std::map<std::string, uint64_t> GetCounters() const;

 private:
  struct Entry {
    ClientLoop loop;
    size_t call_count = 0;
    TimePoint last_use_time;
    bool is_outdated = false;  // Its state belongs to the previous cluster.
  };

  // These require mutex_.
  const std::shared_ptr<Entry>& ChooseLoop();
  void AddLoop();
  void RemoveUnusedLoops();

  const ClientLoop main_loop_;
  const EventLoopOptions options_;
  const Limits limits_;
  const UtilizationGetter get_utilization_;
  mutable std::mutex mutex_;  // Guards the members below, and the entries' counts and times.
  std::vector<std::shared_ptr<Entry>> entries_;  // The first is the main loop.
  std::map<std::string, uint64_t> removed_counters_;
  std::optional<ClusterParameters> parameters_;  // Of the main loop's state.
  bool needs_loop_ = false;
};

}  // namespace stripecache
