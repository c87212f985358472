// The controller: it decides which nodes are the members of each group.
#pragma once

#include <list>
#include <memory>
#include <optional>
#include <string>

#include "controller/controller_options.h"
#include "controller/state_store.h"
#include "controller/stored_state.h"
#include "protocol/control_messages.h"

namespace stripecache {

class Leader;

// Runs a Leader while `store` grants it the leadership, and saves that leader's state. Otherwise it
// is a standby, which only serves the stored map. Only the thread that runs `environment` may use
// it.
class Controller {
 public:
  // Requires ValidateControllerOptions(options). `environment` and `store` must outlive the
  // controller, and `environment` must not run after its destruction.
  Controller(Environment& environment, StateStore& store, ControllerOptions options);
  ~Controller();

  // The RequestCallback of the controller's listener.
  PayloadReceiver HandleRequest(const IncomingMessage& message,
                                std::shared_ptr<ReplyChannel> channel);

  // Replaces ControllerOptions::controllers.
  void SetControllers(std::vector<Address> addresses) {
    options_.controllers = std::move(addresses);
  }

  bool IsLeader() const;
  // Empty unless IsLeader().
  ClusterStatus GetStatus() const;

 private:
  bool HasSeenCluster() const;
  Status EnableFormation(const FormClusterRequest& request);

  void RegisterHandlers();
  template <typename Request>
  bool AdmitOrReject(const Responder<Request>& responder) const;
  template <typename Request>
  void RegisterOperatorHandler(Status (Leader::*execute)(const Request&));

  // One cycle of store calls: acquire the leadership, then load or save the state if necessary.
  void StartStoreCycle();
  void HandleLeadership(const Result<bool>& is_elected);
  void LoadState(bool is_elected);
  void SaveChangedState();
  void FinishStoreCycle(const Status& status);

  void StartTerm(StoredState state);
  void EndPreemptedTerm();

  Environment& environment_;
  StateStore& store_;
  ControllerOptions options_;
  Dispatcher dispatcher_;
  std::unique_ptr<Leader> leader_;
  std::optional<StoredState> preempted_state_;  // From which the next term continues.
  std::optional<TimePoint> last_preemption_time_;
  int backoff_factor_ = 1;  // Multiplies preemption_backoff at the next preemption.
  TimePoint next_term_time_;
  std::string standby_map_;  // Encoded, or empty.
  std::optional<uint64_t> saved_node_revision_;
  uint64_t saved_group_revision_ = 0;
  TimePoint next_map_store_time_;  // When a leader may save its groups, or a standby load them.
  bool has_store_failed_ = false;
  std::list<Handle> deferred_requests_;
  Handle store_timer_;
};

}  // namespace stripecache
