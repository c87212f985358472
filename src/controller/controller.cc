#include "controller/controller.h"

#include <spdlog/spdlog.h>

#include "controller/leader.h"
#include "placement/configuration.h"
#include "protocol/zone_support.h"

namespace stripecache {
namespace {

constexpr size_t kMaxDeferredRequestCount = 1024;
constexpr Duration kRecentHeartbeatDuration = 10s;

}  // namespace

Status ValidateControllerOptions(const ControllerOptions& options) {
  if (options.max_slot_count > kMaxSlotCount) {
    return MakeError(StatusCode::kInvalidArgument, "max_slot_count {} exceeds the limit of {}",
                     options.max_slot_count, kMaxSlotCount);
  }
  if (!options.formation) return {};
  const ClusterParameters& parameters = options.formation->parameters;
  RETURN_IF_ERROR(ValidateClusterParameters(parameters));
  const uint32_t slot_count = std::min(options.formation->node_count, options.max_slot_count);
  if (slot_count < GetMinSlotCount(parameters)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "parity m = {} needs at least 2m+1 = {} nodes, but a group would have {}",
                     parameters.parity_chunk_count, GetMinSlotCount(parameters), slot_count);
  }
  return {};
}

Controller::Controller(Environment& environment, StateStore& store, ControllerOptions options)
    : environment_(environment), store_(store), options_(std::move(options)) {
  if (!options_.access_table) options_.access_table = std::make_shared<AccessTable>();
  RegisterHandlers();
  StartStoreCycle();
}

Controller::~Controller() = default;

PayloadReceiver Controller::HandleRequest(const IncomingMessage& message,
                                          std::shared_ptr<ReplyChannel> channel) {
  if (IsMapRequestWithoutZones(message) && leader_ && leader_->HasZones())
    return RefuseMapWithZones(*channel);
  return dispatcher_.HandleRequest(message, std::move(channel));
}

bool Controller::IsLeader() const { return leader_ && !leader_->IsPreempted(); }

ClusterStatus Controller::GetStatus() const {
  if (!IsLeader()) return {};
  ClusterStatus status = leader_->GetStatus();
  status.store_error = store_status_.GetMessage();
  return status;
}

bool Controller::HasSeenCluster() const {
  return !standby_map_.empty() || (leader_ && leader_->HasSeenCluster());
}

bool Controller::IsStoredMapForeign() const {
  const TimePoint now = environment_.GetTime();
  return !standby_map_.empty() && now < foreign_heartbeat_expiry_time_ &&
         now >= own_heartbeat_expiry_time_;
}

Status Controller::EnableFormation(const FormClusterRequest& request) {
  if (HasSeenCluster()) return {StatusCode::kRefused, "a cluster already exists"};
  const auto check_parameter = [&](std::string_view option_name, auto ClusterParameters::*field) {
    const auto configured = options_.configured_parameters.*field;
    if (configured == ClusterParameters().*field || configured == request.parameters.*field)
      return Status();
    return MakeError(StatusCode::kRefused,
                     "the controller has {0} {1}, but `init` has {0} {2}; give both the same value",
                     option_name, configured, request.parameters.*field);
  };
  RETURN_IF_ERROR(check_parameter("--parity", &ClusterParameters::parity_chunk_count));
  RETURN_IF_ERROR(check_parameter("--groups", &ClusterParameters::group_count));
  RETURN_IF_ERROR(check_parameter("--scale-divisor", &ClusterParameters::scale_divisor));
  RETURN_IF_ERROR(
      ValidateControllerOptions({.formation = request, .max_slot_count = options_.max_slot_count}));
  options_.formation = request;
  if (options_.has_configured_group_count) options_.formation->has_default_group_count = false;
  return {};
}

template <typename Request>
bool Controller::AdmitOrReject(const Responder<Request>& responder) const {
  if (IsLeader()) return true;
  responder.SendError({StatusCode::kNotReady, "this controller is not the leader"});
  return false;
}

template <typename Request>
void Controller::RegisterOperatorHandler(Status (Leader::*execute)(const Request&)) {
  dispatcher_.RegisterHandler<Request>(
      [this, execute](const Request& request, const Responder<Request>& responder) {
        if (!AdmitOrReject(responder)) return;
        const auto answer = [this, execute, request, responder] {
          if (!AdmitOrReject(responder)) return;
          const auto send_reply = [responder](const Status& status) {
            status.IsOk() ? responder.SendReply({}) : responder.SendError(status);
          };
          if (const Status status = (*leader_.*execute)(request); !status.IsOk())
            return send_reply(status);
          AwaitConfirmation(
              [this, request, version = leader_->GetMapVersion()] {
                return leader_->HaveNodesLearned(request, version);
              },
              send_reply);
        };
        if (deferred_requests_.size() + confirmations_.size() >= kMaxDeferredRequestCount) {
          return responder.SendError(
              {StatusCode::kOverloaded, "too many operator requests are queued"});
        }
        // A cancellation must not overtake the deferred drain that it cancels.
        if (deferred_requests_.empty() && !leader_->NeedsFreshHeartbeats(request)) return answer();
        const FailureDetectionOptions& timeouts = options_.failure_detection;
        const auto timer = deferred_requests_.emplace(deferred_requests_.end());
        *timer = environment_.StartTimer(
            timeouts.probe_delay + timeouts.unreachable_timeout + 3 * options_.tick_interval,
            [this, timer, answer] {
              answer();
              deferred_requests_.erase(timer);
            });
      });
}

void Controller::AwaitConfirmation(std::function<bool()> have_nodes_learned,
                                   std::function<void(const Status&)> send_reply) {
  confirmations_.push_back({leader_->GetNodeRevision(),
                            environment_.GetTime() + options_.confirmation_timeout,
                            std::move(have_nodes_learned), std::move(send_reply)});
  SendConfirmations();
  if (!confirmations_.empty() && !is_store_cycle_running_) ScheduleStoreCycle(0s);
}

void Controller::SendConfirmations() {
  confirmations_.remove_if([this](const Confirmation& confirmation) {
    if (!IsLeader()) {
      confirmation.send_reply({StatusCode::kNotReady, "this controller is no longer the leader"});
    } else if (saved_node_revision_ >= confirmation.node_revision ||
               confirmation.have_nodes_learned()) {
      confirmation.send_reply({});
    } else if (environment_.GetTime() >= confirmation.deadline) {
      confirmation.send_reply(MakeError(
          StatusCode::kRefused,
          "the request is in effect, but a restart or failover of the controller would undo it, "
          "because the store has not saved it: {}",
          store_status_.IsOk() ? "the store does not answer" : store_status_.GetMessage()));
    } else {
      return false;
    }
    return true;
  });
  if (confirmations_.empty()) return;
  confirmation_timer_ =
      environment_.StartTimer(options_.tick_interval, [this] { SendConfirmations(); });
}

template <typename... Requests>
void Controller::RegisterAccessHandlers() {
  const auto handle_request = [this](const auto& request, const auto& responder) {
    if (AdmitOrReject(responder)) leader_->HandleAccessRequest(request, responder);
  };
  (dispatcher_.RegisterHandler<Requests>(handle_request), ...);
  dispatcher_.RegisterHandler<SyncAccessRequest>(
      [this](const auto& request, const auto& responder) {
        // A standby may not have loaded the state of the cluster yet.
        if (!leader_) options_.access_table->JoinCluster(request.cluster_id);
        HandleSyncRequest(*options_.access_table, request, responder);
      });
}

void Controller::RegisterHandlers() {
  RegisterAccessHandlers<CreateTokenRequest, RevokeTokenRequest, ChangeNamespaceRequest,
                         ListAccessRequest>();
  RegisterOperatorHandler(&Leader::DrainNodes);
  RegisterOperatorHandler(&Leader::DeclareNodesDead);
  RegisterOperatorHandler(&Leader::RaiseFeatureLevel);
  RegisterOperatorHandler(&Leader::EnableZones);
  dispatcher_.RegisterHandler<FormClusterRequest>(
      [this](const auto& request, const auto& responder) {
        if (!AdmitOrReject(responder)) return;
        const Status status = EnableFormation(request);
        return status.IsOk() ? responder.SendReply({}) : responder.SendError(status);
      });
  dispatcher_.RegisterHandler<GetClusterStatusRequest>([this](auto, const auto& responder) {
    if (AdmitOrReject(responder)) responder.SendReply(GetStatus());
  });
  dispatcher_.RegisterHandler<HeartbeatRequest>([this](const auto& request, const auto& responder) {
    if (const ClusterId cluster_id = request.report.cluster_id;
        cluster_id != ClusterId{} && !standby_map_.empty()) {
      (cluster_id == stored_cluster_id_ ? own_heartbeat_expiry_time_
                                        : foreign_heartbeat_expiry_time_) =
          environment_.GetTime() + kRecentHeartbeatDuration;
    }
    if (!AdmitOrReject(responder)) return;
    const Result<HeartbeatReply> reply =
        leader_->HandleHeartbeat(request.report, GetElectionState());
    return reply.IsOk() ? responder.SendReply(*reply) : responder.SendError(reply.GetStatus());
  });
  dispatcher_.RegisterHandler<ReleaseSourcesNotice>([this](const auto& notice, const auto&) {
    if (IsLeader()) leader_->ReleaseChunkSources(notice);
  });
  dispatcher_.RegisterHandler<SilentNodesNotice>([this](const auto& notice, const auto&) {
    if (IsLeader()) leader_->RecordClientReport(notice);
  });
  dispatcher_.RegisterHandler<GetEncodedMapRequest>([this](auto request, const auto& responder) {
    // A client keeps a map for as long as anybody serves it.
    if (IsStoredMapForeign()) {
      return responder.SendError(
          {StatusCode::kNotReady, "the controller's store is of another cluster than the nodes"});
    }
    if (!leader_ && !standby_map_.empty())
      return responder.SendReply(request.MakeReply(standby_map_, MapVersion()));
    if (const auto reply = leader_ ? leader_->AnswerMapRequest(request) : std::nullopt)
      return responder.SendReply(*reply);
    responder.SendError({StatusCode::kNotReady, "the cluster has not formed"});
  });
}

bool Controller::UpdateYieldState() {
  const TimePoint now = environment_.GetTime();
  if (!IsLeader() || !leader_->IsIsolated() || options_.controllers.size() < 2) {
    yield_start_time_.reset();
    return false;
  }
  if (!yield_start_time_ || now >= *yield_start_time_ + options_.yield_duration) {
    yield_start_time_ = now + options_.isolation_timeout;
  }
  return now >= *yield_start_time_ && confirmations_.empty();
}

void Controller::StartStoreCycle() {
  if (UpdateYieldState()) return ScheduleStoreCycle(options_.store_interval);
  is_store_cycle_running_ = true;
  store_.AcquireLeadership(
      std::bind_front(&Controller::HandleLeadership, this, environment_.GetTime()));
}

ElectionState Controller::GetElectionState() const {
  // Shorter than etcd's lease. store_status_ alone is outdated after a pause of this process.
  constexpr Duration kMaxRenewalAge = 3s;
  const bool is_elected = store_.HasElection() && store_status_.IsOk() && !yield_start_time_ &&
                          environment_.GetTime() < renewal_time_ + kMaxRenewalAge;
  if (!is_elected) return ElectionState::kPossibleRival;
  if (!has_renewal_gap_) return ElectionState::kSoleLeader;
  return saved_node_revision_ ? ElectionState::kReelected : ElectionState::kPossibleRival;
}

void Controller::HandleLeadership(TimePoint request_time, const Result<bool>& is_elected) {
  // A process that has known a cluster must not form another one if its store is emptied later.
  if (HasSeenCluster()) options_.formation.reset();
  if (leader_ && leader_->IsPreempted()) EndPreemptedTerm();
  // A leader continues while the store is down. If the store elects another, the nodes preempt it.
  if (!is_elected.IsOk()) return FinishStoreCycle(is_elected.GetStatus());
  const TimePoint now = environment_.GetTime();
  if (*is_elected) {
    if (now > renewal_time_ + options_.failure_detection.max_unconfirmed_outage) {
      has_renewal_gap_ = true;
      saved_node_revision_.reset();  // The save first checks for the state of another leader.
    }
    renewal_time_ = request_time;
  }
  if (!*is_elected) {
    if (leader_) {
      spdlog::info("another controller has been elected");
      next_map_store_time_ = now;
    }
    leader_.reset();
    preempted_state_.reset();
    if (now >= next_map_store_time_) return LoadState(false);
  } else if (leader_ && leader_->IsClusterReplaced()) {
    spdlog::warn("the store is of an earlier cluster; recovering the present one from the nodes");
    const uint64_t term = leader_->ExportState().term;
    leader_.reset();
    standby_map_.clear();
    StartTerm({.term = term});
  } else if (leader_) {
    return SaveChangedState();
  } else if (!preempted_state_) {
    return LoadState(true);
  } else if (now >= next_term_time_) {
    return CheckStoredTerm([this] {
      StartTerm(*std::exchange(preempted_state_, std::nullopt));
      FinishStoreCycle({});
    });
  }
  FinishStoreCycle({});
}

void Controller::LoadState(bool is_elected) {
  store_.LoadState([this, is_elected](const Result<std::string>& contents) {
    if (!contents.IsOk()) return FinishStoreCycle(contents.GetStatus());
    Result<StoredState> state = DecodeStoredState(*contents);
    if (!state.IsOk()) return FinishStoreCycle(state.GetStatus());
    stored_term_ = state->term;
    options_.access_table->MergeSnapshot(state->access);
    own_state_hashes_ = {std::hash<std::string>()(*contents)};
    if (state->map) {
      standby_map_ = EncodeClusterMap(*state->map);
      const ClusterId cluster_id = state->map->parameters.cluster_id;
      if (std::exchange(stored_cluster_id_, cluster_id) != cluster_id) {
        own_heartbeat_expiry_time_ = foreign_heartbeat_expiry_time_ = TimePoint::min();
      }
      next_map_store_time_ = environment_.GetTime() + options_.map_store_interval;
    } else {
      standby_map_.clear();
    }
    if (is_elected) StartTerm(*std::move(state));
    FinishStoreCycle({});
  });
}

void Controller::CheckStoredTerm(std::function<void()> continue_cycle) {
  store_.LoadState(
      [this, continue_cycle = std::move(continue_cycle)](const Result<std::string>& contents) {
        if (!contents.IsOk()) return FinishStoreCycle(contents.GetStatus());
        if (own_state_hashes_.contains(std::hash<std::string>()(*contents)))
          return continue_cycle();
        const Result<StoredState> state = DecodeStoredState(*contents);
        if (!state.IsOk() || state->term <= stored_term_) return continue_cycle();
        spdlog::info("another controller has led meanwhile; continuing from its state");
        leader_.reset();
        preempted_state_.reset();
        LoadState(/*is_elected=*/true);
      });
}

void Controller::SaveChangedState() {
  const bool are_groups_due = leader_->GetGroupRevision() != saved_group_revision_ &&
                              environment_.GetTime() >= next_map_store_time_;
  if (leader_->GetNodeRevision() == saved_node_revision_ && !are_groups_due)
    return FinishStoreCycle({});
  CheckStoredTerm([this] { SaveState(); });
}

void Controller::SaveState() {
  const StoredState state = leader_->ExportState();
  std::string contents = EncodeStoredState(state);
  auto on_done = [this, term = state.term, hash = std::hash<std::string>()(contents),
                  node_revision = leader_->GetNodeRevision(),
                  group_revision = leader_->GetGroupRevision(),
                  on_saved = leader_->MakeSaveCallback()](const Status& status) {
    own_state_hashes_.insert(hash);
    if (status.IsOk()) {
      stored_term_ = term;
      own_state_hashes_ = {hash};
      saved_node_revision_ = node_revision;
      saved_group_revision_ = group_revision;
      next_map_store_time_ = environment_.GetTime() + options_.map_store_interval;
      on_saved();
    }
    FinishStoreCycle(status);
  };
  store_.SaveState(std::move(contents), std::move(on_done));
}

void Controller::FinishStoreCycle(const Status& status) {
  if (!status.IsOk()) {
    environment_.CountEvent("controller.store_error");
    // The first error, such as a timeout, need not be the one that persists.
    if (status.GetMessage() != store_status_.GetMessage()) {
      spdlog::error("the state store failed: {}", status.GetMessage());
    }
  } else if (!store_status_.IsOk()) {
    spdlog::info("the state store works again");
  }
  store_status_ = status;
  is_store_cycle_running_ = false;
  SendConfirmations();
  ScheduleStoreCycle(status.IsOk() && !confirmations_.empty() ? 0s : options_.store_interval);
}

void Controller::ScheduleStoreCycle(Duration delay) {
  store_timer_ = environment_.StartTimer(delay, [this] { StartStoreCycle(); });
}

void Controller::StartTerm(StoredState state) {
  SendConfirmations();  // Those of an earlier term fail.
  leader_ = std::make_unique<Leader>(environment_, options_, std::move(state));
  saved_node_revision_.reset();
  has_renewal_gap_ = false;
}

void Controller::EndPreemptedTerm() {
  environment_.CountEvent("controller.preempted");
  preempted_state_ = leader_->ExportState();
  leader_.reset();
  // One preemption is normal after a start from an old store. A second means that another
  // controller is active, which needs time to make progress. The delay doubles until that is enough
  // for the round trips of a change, which every new term repeats.
  const TimePoint now = environment_.GetTime();
  const Duration backoff = options_.preemption_backoff * backoff_factor_;
  if (last_preemption_time_ &&
      now < *last_preemption_time_ + 8 * (backoff + options_.store_interval)) {
    spdlog::warn("another controller is active; replicated controllers must share one etcd");
    next_term_time_ =
        now + backoff + backoff * static_cast<int>(environment_.GetRandom() % 100) / 100;
    if (2 * backoff <= options_.max_preemption_backoff) backoff_factor_ *= 2;
  } else {
    backoff_factor_ = 1;
  }
  last_preemption_time_ = now;
}

}  // namespace stripecache
