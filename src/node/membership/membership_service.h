// A node's link to the controller: heartbeats, map updates and the drain before an exit.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "node/membership/configuration_service.h"
#include "node/membership/exit_drain.h"
#include "node/membership/map_forwarder.h"
#include "node/membership/peer_monitor.h"
#include "node/membership/relay_service.h"
#include "node/membership/resumption_check.h"
#include "node/node_context.h"
#include "protocol/membership_messages.h"

namespace stripecache {

class UsageEstimator;

inline constexpr Duration kDefaultDrainTimeout = 5min;

// Sends no heartbeats if NodeOptions::controllers is empty.
class MembershipService {
 public:
  // `is_repair_stalled` gives MemoryReport::is_stalled. The constructor does not call it.
  MembershipService(NodeContext& context, LeaseTable& leases, UsageEstimator& usage,
                    std::function<bool()> is_repair_stalled);

  // Whether the node has the map, has the state of all its groups, and is not about to exit. Its
  // groups include those that still name a predecessor, and the first one that it is joining.
  bool HasGroupStates() const;
  // Whether a group names the node, or it has inherited chunks.
  bool HasGroups() const { return drain_.HasGroups(); }
  // Whether the last heartbeat has succeeded.
  bool HasController() const { return has_controller_; }
  bool IsStopping() const { return drain_.HasStarted(); }
  ConfigurationService& GetConfigurations() { return configurations_; }

  // Asks the controller to move the node's slots and chunks to other nodes, because the process is
  // about to exit. `on_finished` gets OK once the exit leaves every object readable, which may be
  // inside this call. `timeout` is the time until the caller will call EndDrain. Call at most once.
  void StartDrain(std::function<void(Status)> on_finished, Duration timeout = kDefaultDrainTimeout);
  // Makes `on_finished` run within two call timeouts, with kUnavailable if the exit may make an
  // object unreadable.
  void EndDrain() { drain_.EndDrain(); }
  // Tells the peers that the node may exit at any moment. For HandoverCheck.
  void SetHandoverClaim(bool has_claim) { drain_.SetHandoverClaim(has_claim); }

  // Tells the controller that `group` does not need the chunks of `sources` in `epoch`. Delivery is
  // best effort: repeat the call until the epoch changes.
  void ReportReleasableSources(GroupIndex group, const Epoch& epoch,
                               std::vector<IncarnationId> sources);

  void StartResumptionCheck() { resumption_check_.StartCheck(); }
  // Makes the controller count the end of the previous process as a failure.
  void RecordCrash() { crash_id_ = context_.environment.GetRandom() | 1; }

  // A controller with an empty store fetches the map from the node with the highest version.
  void WriteSnapshot(ByteWriter& writer) const { writer.WriteFields(map_version_); }
  bool RestoreSnapshot(ByteReader& reader) {
    peers_.UpdatePeers();
    return reader.ReadFields(map_version_);
  }
  void WriteDrainState(ByteWriter& writer) const { writer.WriteFields(is_draining_); }
  bool RestoreDrainState(ByteReader& reader) { return reader.ReadFields(is_draining_); }

 private:
  SelfReport BuildReport() const;
  const Address& GetControllerAddress() const;
  void ScheduleHeartbeat(Duration delay);
  void SendHeartbeat();
  void HandleHeartbeatResponse(bool is_relayed, bool had_map, TimePoint request_time,
                               Response<HeartbeatRequest> response);
  Status ApplyHeartbeatReply(HeartbeatReply reply, TimePoint request_time);
  Status ApplyMapUpdate(MapUpdate update, const MapVersion& version, FeatureLevel level);
  Status ApplyForwardedUpdate(MapUpdate update, const MapVersion& version, FeatureLevel level);
  void FinishHeartbeat(const Status& status);

  NodeContext& context_;
  UsageEstimator& usage_;
  const std::function<bool()> is_repair_stalled_;
  ConfigurationService configurations_;
  MapVersion map_version_;
  MapForwarder forwarder_{
      context_, map_version_, std::bind_front(&MembershipService::ApplyForwardedUpdate, this),
      std::bind_front(&ConfigurationService::BuildPublishedMap, &configurations_)};
  PeerMonitor peers_{context_};
  RelayService relay_service_{context_};
  ResumptionCheck resumption_check_{context_};
  std::vector<Address> controllers_;
  size_t controller_index_ = 0;
  // Messages to the controller also go through this node, until a direct heartbeat succeeds.
  std::optional<Address> relay_;
  bool is_draining_ = false;  // See SelfReport.
  bool has_controller_ = false;
  uint64_t crash_id_ = 0;  // See SelfReport.
  TimePoint next_warning_time_;
  ExitDrain drain_{context_, configurations_.GetInheritedGroups()};
  std::optional<Handle> direct_heartbeat_call_;
  std::optional<Handle> relayed_heartbeat_call_;
  Handle heartbeat_timer_;  // The next heartbeat, or the timeout of the one in flight.
};

}  // namespace stripecache
