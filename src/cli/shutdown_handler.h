// Decides when a node's process exits.
#pragma once

#include <optional>

#include "net/loop/event_loop.h"
#include "node/node.h"
#include "node/reload/successor_monitor.h"

namespace stripecache {

// Drains the node after the first SIGTERM. A second one ends the drain like its timeout. SIGINT and
// `stripecache shutdown` stop the node at once.
class ShutdownHandler {
 public:
  // The references must outlive the object.
  ShutdownHandler(EventLoop& loop, Node& node, Duration drain_timeout);

  // Also exits for a standby of `directory`. After SIGTERM, the drain then starts only once none
  // has waited for `successor_timeout`.
  void EnableHandover(const HandoverDirectory& directory, Duration successor_timeout);

  // Present once the process must exit.
  const std::optional<Status>& GetOutcome() const { return outcome_; }
  bool IsStopping() const { return has_termination_signal_ || is_final_ || outcome_; }
  // Whether neither SIGINT nor `stripecache shutdown` has arrived.
  bool MayRestart() const { return !is_final_; }
  // Whether a standby takes over after the exit.
  bool HasSuccessor() const { return MayRestart() && successors_ && successors_->HasSuccessor(); }

 private:
  void HandleTerminationSignal();
  void StartDrain();
  void FinishDrain(const Status& status);

  EventLoop& loop_;
  Node& node_;
  const Duration drain_timeout_;
  Duration successor_timeout_{0};
  std::optional<SuccessorMonitor> successors_;
  bool has_termination_signal_ = false;
  bool is_shutting_down_ = false;
  bool is_final_ = false;
  std::optional<Status> outcome_;
  Handle drain_timer_;
  Handle exit_timer_;
};

}  // namespace stripecache
