#include "node/membership/membership_service.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include "node/maintenance/memory_report.h"
#include "node/maintenance/repair_queue.h"
#include "node/membership/group_table.h"
#include "node/namespaces/usage_estimator.h"
#include "node/node_options.h"
#include "protocol/relay_messages.h"

namespace stripecache {
namespace {

constexpr Duration kWarningInterval = 60s;

}  // namespace

MembershipService::MembershipService(NodeContext& context, LeaseTable& leases,
                                     UsageEstimator& usage, std::function<bool()> is_repair_stalled)
    : context_(context),
      usage_(usage),
      is_repair_stalled_(std::move(is_repair_stalled)),
      configurations_(context, leases),
      controllers_(context.options.controllers),
      next_warning_time_(context.environment.GetTime() +
                         context.options.membership.heartbeat_timeout) {
  context.dispatcher.RegisterHandler<IdentifyRequest>(
      [this](const IdentifyRequest& request, const Responder<IdentifyRequest>& responder) {
        if (request.relay) relay_ = request.relay;
        // A node whose state file is stalled cannot take part in a change, so it must be replaced.
        configurations_.GetDurableState().ReplyWhenSaved(
            [this, responder] { responder.SendReply(BuildReport()); });
      });
  if (!context.options.controllers.empty()) ScheduleHeartbeat(0s);
}

bool MembershipService::HasGroupStates() const {
  const GroupTable& table = context_.groups;
  if (!table.GetSuspendedGroups().empty()) return false;
  const InheritedGroups& inherited = configurations_.GetInheritedGroups();
  if (!table.HasMap() || drain_.HasStarted() || !inherited.IsEmpty()) return false;
  const auto is_predecessor = [&](const Slot& slot) {
    return inherited.IsPredecessor(slot.member, context_.self);
  };
  bool is_voter = false;
  for (GroupIndex group = 0; table.HasGroup(group); ++group) {
    if (table.GetRole(group) == GroupRole::kJoining ||
        absl::c_any_of(table.ShareConfiguration(group)->current.slots, is_predecessor)) {
      return false;
    }
    is_voter |= table.IsVoter(group);
  }
  const auto entry = std::ranges::find(table.GetNodes(), context_.self, &NodeInfo::member);
  return is_voter || (entry != table.GetNodes().end() && entry->state != NodeState::kJoining);
}

void MembershipService::StartDrain(std::function<void(Status)> on_finished, Duration timeout) {
  drain_.StartDrain(std::move(on_finished), timeout);
  if (!context_.options.controllers.empty()) SendHeartbeat();
}

void MembershipService::ReportReleasableSources(GroupIndex group, const Epoch& epoch,
                                                std::vector<IncarnationId> sources) {
  if (context_.options.controllers.empty()) return;
  const ReleaseSourcesNotice notice{{group, epoch}, std::move(sources)};
  SendNotice(context_.environment, GetControllerAddress(), notice);
  if (relay_) {
    SendNotice(context_.environment, *relay_, RelayedRequest(GetControllerAddress(), notice));
  }
}

SelfReport MembershipService::BuildReport() const {
  const NodeOptions& options = context_.options;
  const InheritedGroups& inherited = configurations_.GetInheritedGroups();
  return {.node = {options.node_id, context_.self, options.rack, options.memory_bytes,
                   NodeState::kUp, options.zone},
          .cluster_id = context_.groups.GetParameters().cluster_id,
          .promised_term = configurations_.GetPromisedTerm(),
          .map_version = map_version_,
          .is_stopping = drain_.HasStarted(),
          .max_stripe_chunk_count = static_cast<uint8_t>(context_.store.GetMaxStripeChunkCount()),
          .max_feature_level = kMaxFeatureLevel,
          .feature_level = context_.groups.GetFeatureLevel(),
          .peer_delays = peers_.GetDelays(),
          .has_inherited_chunks = !inherited.IsEmpty(),
          .can_await_turn = drain_.CanPostponeDrain(),
          .keeps_slots = drain_.KeepsSlots(),
          .memory = BuildMemoryReport(context_, is_repair_stalled_()),
          .is_draining = is_draining_,
          .predecessors =
              inherited.IsEmpty() ? std::vector<IncarnationId>() : inherited.GetPredecessors(),
          .crash_id = crash_id_,
          .has_relay = relay_.has_value(),
          .has_suspended_groups = !context_.groups.GetSuspendedGroups().empty(),
          .access_digest = context_.groups.HasMap()
                               ? std::optional(context_.access.GetEntries().GetDigest())
                               : std::nullopt,
          .saved_feature_level = configurations_.GetDurableState().GetFeatureLevel(),
          .accepts_map_deltas = true,
          .needs_direct_map_update = forwarder_.NeedsDirectUpdate(),
          .repair_bytes_per_second = GetRepairRate(options),
          .cluster_time = context_.losses.GetClusterTime()};
}

const Address& MembershipService::GetControllerAddress() const {
  return controllers_[controller_index_];
}

void MembershipService::ScheduleHeartbeat(Duration delay) {
  heartbeat_timer_ = context_.environment.StartTimer(delay, [this] { SendHeartbeat(); });
}

void MembershipService::SendHeartbeat() {
  HeartbeatRequest request{BuildReport()};
  request.report.usage = usage_.GetSample();
  const auto start_call = [&](const std::optional<Address>& relay) {
    return StartRoutedCall(
        context_.environment, GetControllerAddress(), relay, request,
        std::bind_front(&MembershipService::HandleHeartbeatResponse, this, relay.has_value(),
                        context_.groups.HasMap(), context_.environment.GetTime()));
  };
  direct_heartbeat_call_ = start_call(std::nullopt);
  if (relay_) relayed_heartbeat_call_ = start_call(relay_);
  heartbeat_timer_ =
      context_.environment.StartTimer(context_.options.membership.heartbeat_timeout, [this] {
        FinishHeartbeat({StatusCode::kUnavailable, "no reply within heartbeat_timeout"});
      });
}

void MembershipService::HandleHeartbeatResponse(bool is_relayed, bool had_map,
                                                TimePoint request_time,
                                                Response<HeartbeatRequest> response) {
  (is_relayed ? relayed_heartbeat_call_ : direct_heartbeat_call_).reset();
  const StatusCode code = response.status.GetCode();
  // Of a relay's errors, only kNotReady is certain to be the controller's.
  const bool has_route_failed = is_relayed
                                    ? code != StatusCode::kOk && code != StatusCode::kNotReady
                                    : code == StatusCode::kUnavailable;
  if (has_route_failed && (direct_heartbeat_call_ || relayed_heartbeat_call_)) return;
  if (!is_relayed && response.status.IsOk()) relay_.reset();
  FinishHeartbeat(response.status.IsOk()
                      ? ApplyHeartbeatReply(std::move(response.reply), request_time)
                      : response.status);
  // The controller assigns no slot until it knows that the node has the map.
  if (!had_map && context_.groups.HasMap()) ScheduleHeartbeat(0s);
}

Status MembershipService::ApplyHeartbeatReply(HeartbeatReply reply, TimePoint request_time) {
  if (reply.map_update) RETURN_IF_ERROR(RequireMinFeatureLevel(reply.feature_level));
  if (reply.map_update && reply.feature_level < context_.groups.GetFeatureLevel()) {
    return {StatusCode::kRefused,
            "the controller's release lacks the cluster's feature level; upgrade it"};
  }
  if (!configurations_.PromiseTerm(reply.map_version.term)) {
    return {StatusCode::kConflict, "another controller has a higher term"};
  }
  const MapRevision revision = MakeMapRevision(reply.map_version.term, reply.map_version.revision);
  context_.groups.SetMapRevision(revision);
  configurations_.GetResetLosses().RecordHeartbeatReply(
      {reply.cluster_time, context_.environment.GetTime() - request_time}, revision);
  forwarder_.HandleHeartbeatReply(reply);
  if (reply.map_update) {
    RETURN_IF_ERROR(
        ApplyMapUpdate(*std::move(reply.map_update), reply.map_version, reply.feature_level));
  }
  context_.groups.SetCapacityState(reply.capacity);
  usage_.HandleHeartbeatReply(reply.usage, reply.wall_time);
  // A controller without a map knows of no drain.
  if (reply.map_version.revision > 0) is_draining_ = reply.is_draining;
  if (reply.map_version.revision > 0 && !reply.map_distributor)
    resumption_check_.HandleMap(reply, request_time);
  drain_.HandleHeartbeatReply(reply);
  return {};
}

Status MembershipService::ApplyMapUpdate(MapUpdate update, const MapVersion& version,
                                         FeatureLevel level) {
  if (version.term < configurations_.GetPromisedTerm())
    return {StatusCode::kConflict, "another controller has a higher term"};
  RETURN_IF_ERROR(configurations_.ApplyMapUpdate(std::move(update), map_version_, version));
  map_version_ = version;
  peers_.UpdatePeers();
  configurations_.GetDurableState().RecordFeatureLevel(level);
  context_.groups.SetFeatureLevel(level);
  return {};
}

Status MembershipService::ApplyForwardedUpdate(MapUpdate update, const MapVersion& version,
                                               FeatureLevel level) {
  const bool had_map = context_.groups.HasMap();
  RETURN_IF_ERROR(ApplyMapUpdate(std::move(update), version, level));
  // The controller assigns no slot until it knows that the node has the map.
  if (!had_map) ScheduleHeartbeat(0s);
  return {};
}

void MembershipService::FinishHeartbeat(const Status& status) {
  const MembershipOptions& options = context_.options.membership;
  const TimePoint now = context_.environment.GetTime();
  direct_heartbeat_call_.reset();
  relayed_heartbeat_call_.reset();
  has_controller_ = status.IsOk();
  if (status.IsOk()) {
    next_warning_time_ = now + options.heartbeat_timeout;
  } else {
    context_.groups.SetCapacityState({});
    if (now >= next_warning_time_) {
      spdlog::warn("heartbeat to controller {} failed: {}", FormatAddress(GetControllerAddress()),
                   status.GetMessage());
      next_warning_time_ = now + kWarningInterval;
    }
    if (options.resolve_controllers) controllers_ = options.resolve_controllers();
    controller_index_ = (controller_index_ + 1) % controllers_.size();
  }
  const bool is_waiting = !status.IsOk() || !context_.groups.HasMap() || drain_.IsRunning();
  const Duration interval = is_waiting ? options.retry_interval : options.heartbeat_interval;
  // Up to 10% of jitter spreads out the heartbeats of nodes that started together.
  ScheduleHeartbeat(interval -
                    interval * static_cast<int>(context_.environment.GetRandom() % 100) / 1000);
}

}  // namespace stripecache
