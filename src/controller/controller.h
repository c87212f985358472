// The controller: it decides which nodes are the members of each group.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <set>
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

  const Dispatcher& GetDispatcher() const { return dispatcher_; }
  bool IsLeader() const;
  // Empty unless IsLeader().
  ClusterStatus GetStatus() const;

 private:
  // An operator's request that has taken effect, but would not yet survive a restart.
  struct Confirmation {
    uint64_t node_revision = 0;
    TimePoint deadline;
    std::function<bool()> have_nodes_learned;
    std::function<void(const Status&)> send_reply;
  };

  bool HasSeenCluster() const;
  // Whether the recent heartbeats are all from other clusters than that of the stored map.
  bool IsStoredMapForeign() const;
  Status EnableFormation(const FormClusterRequest& request);

  void RegisterHandlers();
  template <typename... Requests>
  void RegisterAccessHandlers();
  template <typename Request>
  bool AdmitOrReject(const Responder<Request>& responder) const;
  template <typename Request>
  void RegisterOperatorHandler(Status (Leader::*execute)(const Request&));
  void AwaitConfirmation(std::function<bool()> have_nodes_learned,
                         std::function<void(const Status&)> send_reply);
  void SendConfirmations();

  // Whether the leader lets its leadership expire, because a standby may reach more nodes. It leads
  // meanwhile, since there may be no such standby.
  bool UpdateYieldState();
  // One cycle of store calls: acquire the leadership, then load or save the state if necessary.
  void StartStoreCycle();
  void HandleLeadership(TimePoint request_time, const Result<bool>& is_elected);
  ElectionState GetElectionState() const;
  void LoadState(bool is_elected);
  // Runs `continue_cycle` unless another leader has written the store since this controller last
  // used it. The next term then starts from that state, which may have confirmed requests.
  void CheckStoredTerm(std::function<void()> continue_cycle);
  void SaveChangedState();
  void SaveState();
  void FinishStoreCycle(const Status& status);
  void ScheduleStoreCycle(Duration delay);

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
  ClusterId stored_cluster_id_{};  // Of standby_map_.
  // Until these times, a heartbeat from that cluster, or from another one, counts as recent.
  TimePoint own_heartbeat_expiry_time_ = TimePoint::min();
  TimePoint foreign_heartbeat_expiry_time_ = TimePoint::min();
  std::string standby_map_;   // Encoded, or empty.
  uint64_t stored_term_ = 0;  // Of the state that this controller has last loaded or saved.
  // Of that state, and of the later ones whose saves have failed, but may have taken effect.
  std::set<size_t> own_state_hashes_;
  std::optional<uint64_t> saved_node_revision_;
  uint64_t saved_group_revision_ = 0;
  TimePoint next_map_store_time_;  // When a leader may save its groups, or a standby load them.
  Status store_status_;            // Of the last cycle.
  TimePoint renewal_time_ = TimePoint::min();  // When the last granted AcquireLeadership started.
  bool has_renewal_gap_ = false;  // Two renewals of the term were max_unconfirmed_outage apart.
  bool is_store_cycle_running_ = false;
  std::optional<TimePoint> yield_start_time_;  // Present while the leader is isolated.
  std::list<Confirmation> confirmations_;
  Handle confirmation_timer_;
  std::list<Handle> deferred_requests_;
  Handle store_timer_;
};

}  // namespace stripecache
