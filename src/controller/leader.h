// A controller during one term: it forms or recovers the cluster, and answers nodes and operators.
#pragma once

#include <optional>
#include <set>

#include "controller/access_administrator.h"
#include "controller/cluster_driver.h"
#include "controller/node_registry.h"
#include "controller/stored_state.h"
#include "controller/term.h"
#include "protocol/cluster_clock.h"

namespace stripecache {

// Stops acting once it is preempted. Its owner must then pass it no more requests.
class Leader {
 public:
  // Starts a term above state.term. `environment` and `options` must outlive the leader.
  Leader(Environment& environment, const ControllerOptions& options, StoredState state);

  bool IsPreempted() const { return term_.IsPreempted(); }
  bool HasSeenCluster() const { return cluster_ || has_seen_cluster_; }
  // Whether it reaches too few nodes to replace any.
  bool IsIsolated() const { return cluster_ && registry_.IsIsolated(); }
  MapVersion GetMapVersion() const {
    return cluster_ ? cluster_->GetPublisher().GetVersion() : MapVersion();
  }
  // Whether the store is of an earlier cluster: no node of it has reported, and nodes of another
  // cluster send heartbeats from most of its addresses.
  bool IsClusterReplaced() const;
  StoredState ExportState() const;
  // Returns the function to call once the store has the present result of ExportState.
  std::function<void()> MakeSaveCallback();
  // The first rises when the nodes, the AccessTable or the feature level change, or a reset awaits
  // the store. The second rises when the groups change.
  uint64_t GetNodeRevision() const;
  uint64_t GetGroupRevision() const;

  ClusterStatus GetStatus();
  bool HasZones() const { return cluster_ && cluster_->GetScheduler().GetZones().IsEnabled(); }
  // Returns nothing until the cluster has formed.
  std::optional<GetEncodedMapRequest::Reply> AnswerMapRequest(const GetEncodedMapRequest& request);

  Result<HeartbeatReply> HandleHeartbeat(const SelfReport& report, ElectionState election);
  void ReleaseChunkSources(const ReleaseSourcesNotice& notice);
  void RecordClientReport(const SilentNodesNotice& notice) { registry_.RecordClientReport(notice); }
  Status DrainNodes(const DrainRequest& request);
  Status DeclareNodesDead(const DeclareDeadRequest& request);
  Status RaiseFeatureLevel(const RaiseFeatureLevelRequest& request);
  Status EnableZones(const EnableZonesRequest& request);
  template <typename Request>
  void HandleAccessRequest(const Request& request, const Responder<Request>& responder) {
    access_.HandleRequest(
        request, responder,
        cluster_ ? std::optional(cluster_->GetPublisher().GetMap().feature_level) : std::nullopt);
  }

  // Whether the outcome of the request may depend on what happened since the last heartbeats.
  bool NeedsFreshHeartbeats(const DrainRequest& request) const;
  bool NeedsFreshHeartbeats(const DeclareDeadRequest& request) const;
  bool NeedsFreshHeartbeats(const RaiseFeatureLevelRequest& request) const;
  bool NeedsFreshHeartbeats(const EnableZonesRequest& /*request*/) const {
    return AwaitsFirstReports();
  }

  // Whether a later term would learn the effect of the request from the nodes. `version` is that of
  // the map after the request.
  bool HaveNodesLearned(const DrainRequest& request, const MapVersion& version) const;
  static bool HaveNodesLearned(const DeclareDeadRequest& /*request*/,
                               const MapVersion& /*version*/) {
    return false;
  }
  bool HaveNodesLearned(const RaiseFeatureLevelRequest& request, const MapVersion& version) const;
  static bool HaveNodesLearned(const EnableZonesRequest& /*request*/,
                               const MapVersion& /*version*/) {
    return false;
  }

 private:
  // Fails if the node is in another cluster. Otherwise learns its term and fetches a newer map.
  Status ObserveReport(const SelfReport& report);
  FeatureLevel GetMaxFeatureLevel(const RegisteredNode& node) const;
  // Fails unless every node that is alive or in a group is known to implement `level`.
  Status ValidateFeatureLevel(FeatureLevel level) const;
  // Whether a node without a map must wait, because the store may be of an earlier cluster.
  bool MayHaveForeignMap() const;
  // Whether a listed node has not reported in this term, and may still do so under another
  // incarnation.
  bool AwaitsFirstReports() const;
  void MergeMap(ClusterMap map);
  void FormCluster();
  // Raises the level to that of a state file, which outlasts a restart of all nodes on an old
  // store.
  void RestoreFeatureLevel(FeatureLevel saved_level);
  // Returns whether the map has kMinFeatureLevel. Raises a lower level if only the store has it,
  // because every node has restarted. A running cluster keeps its level, and so can roll back.
  bool MigrateFeatureLevel(bool has_recovered);
  void RunTick();

  Environment& environment_;
  const ControllerOptions& options_;
  Term term_;
  ClusterClock clock_;
  MapVersion drain_version_;  // See StoredState.
  NodeRegistry registry_;
  AccessAdministrator access_{environment_, options_, registry_};
  std::optional<ClusterDriver> cluster_;                // Present once there is a map.
  Duration age_{0};                                     // Counted in ticks.
  bool has_seen_cluster_ = false;                       // A node has reported a cluster id.
  std::map<Address, FeatureLevel> max_feature_levels_;  // From the latest report of each address.
  bool has_own_report_ = false;                // A node has reported that it is in `cluster_`.
  std::set<Address> foreign_addresses_;        // Of registered nodes; see IsClusterReplaced.
  bool has_unsupported_level_report_ = false;  // A node has a map below kMinFeatureLevel.
  std::string migration_error_;                // The last one that MigrateFeatureLevel has logged.
  bool has_withheld_confirmation_ = false;
  Duration confirmation_warning_end_age_{0};
  Duration zone_wait_end_age_{0};  // Until then, zones are enabled as soon as they allow it.
  ElectionState election_ = ElectionState::kPossibleRival;  // At the last heartbeat.
  MapVersion merged_map_version_;
  TimePoint next_map_fetch_time_;
  Handle map_call_;
  Handle tick_timer_;
};

}  // namespace stripecache
