// Runs the GroupDrivers of a formed cluster: it batches their requests, and starts their changes.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <optional>
#include <vector>

#include "controller/change_scheduler.h"
#include "controller/delta_tracker.h"
#include "controller/group_driver.h"
#include "controller/group_recovery.h"
#include "controller/map_publisher.h"
#include "controller/node_registry.h"
#include "controller/state_store.h"
#include "controller/term.h"
#include "protocol/control_messages.h"

namespace stripecache {

// Every voter and chunk source of every group is in the NodeRegistry.
class ClusterDriver {
 public:
  // The references must outlive the driver.
  ClusterDriver(Environment& environment, const ControllerOptions& options, Term& term,
                NodeRegistry& registry, ClusterMap map);

  MapPublisher& GetPublisher() { return publisher_; }
  const MapPublisher& GetPublisher() const { return publisher_; }
  const ChangeScheduler& GetScheduler() const { return scheduler_; }
  Status EnableZones() { return scheduler_.EnableZones(); }
  ClusterId GetClusterId() const { return parameters_.cluster_id; }
  // Whether a group names `incarnation`, in its latest or its published configuration.
  bool IsInGroup(IncarnationId incarnation) const { return holders_.contains(incarnation); }
  ClusterStatus GetStatus();

  // The published map, with the resets that are not yet published.
  ClusterMap ExportMap() const;
  // Rises with each reset that must be in the store before any node learns of it.
  uint64_t GetResetRevision() const { return reset_revision_; }
  // Call once the store has the result of ExportMap at `reset_revision`.
  void ReleaseSavedResets(uint64_t reset_revision);
  // Whether a reset on `declare-dead` may exist that the published map lacks.
  bool MayLackReset(ElectionState election) const;
  // Returns the ids of the unreachable nodes that make MayLackReset true, if they suffice for that.
  std::vector<std::string> ListNodesBlockingConfirmation(ElectionState election) const;

  // Adopts those of `configurations` that are newer.
  void AdoptConfigurations(std::vector<GroupConfiguration> configurations);
  void ReleaseChunkSources(const ReleaseSourcesNotice& notice);

  // Call once per tick_interval. Starts no change unless `may_start_changes`.
  void AdvanceGroups(bool may_start_changes);

 private:
  // The ConfigureRequests to one node. One is in flight at a time.
  struct Channel {
    absl::btree_set<GroupIndex> queued_groups;
    std::optional<Duration> call_age;  // Present while a call is in flight.
    Handle call;
  };

  bool IsDead(IncarnationId incarnation) const { return registry_.GetNode(incarnation).IsDead(); }
  bool IsReachable(IncarnationId incarnation) const;
  bool HasUnpublishedReset(GroupIndex group) const;
  bool MayHaveUnknownReset(const RegisteredNode& node, ElectionState election) const;
  void RegisterHolders(const GroupConfiguration& configuration);

  // Whether the group's next step waits for the tick. See min_batched_change_count.
  bool IsBatched(GroupIndex group) const;
  void StartChanges();
  // Takes the steps that the group's reports allow, and queues the requests that follow from them.
  void AdvanceGroup(GroupIndex group, bool must_await_failed_members);

  void QueueRequests(GroupIndex group);
  void SendQueuedRequests();
  void ExpireCalls();
  void HandleConfigureResponse(IncarnationId incarnation, Response<ConfigureRequest> response);
  void HandleReports(IncarnationId incarnation, ConfigureReply reply);

  Environment& environment_;
  const ControllerOptions& options_;
  Term& term_;
  NodeRegistry& registry_;
  const ClusterParameters parameters_;
  MapPublisher publisher_;
  std::vector<GroupDriver> drivers_;
  // Whether every reachable member has reported in this term since the last adoption or reset.
  std::vector<bool> is_group_confirmed_;
  uint64_t reset_revision_ = 0;
  std::map<GroupIndex, uint64_t> unsaved_reset_revisions_;
  ChangeScheduler scheduler_;
  GroupRecovery recovery_;
  DeltaTracker deltas_{parameters_.group_count};
  std::map<IncarnationId, Channel> channels_;
  std::vector<IncarnationId> channels_to_send_;
  // The incarnations that satisfy IsInGroup. Rebuilt by the tick after a change.
  absl::flat_hash_set<IncarnationId> holders_;
  uint64_t holders_revision_ = 0;
  size_t changing_group_count_ = 0;  // At the last tick.
};

}  // namespace stripecache
