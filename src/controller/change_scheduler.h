// Decides which of the planned slot changes start now.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "controller/capacity_tracker.h"
#include "controller/group_driver.h"
#include "controller/node_registry.h"
#include "controller/replacement_pacer.h"
#include "controller/zone_tracker.h"
#include "placement/slot_planner.h"

namespace stripecache {

struct Proposal {
  GroupIndex group = 0;
  std::vector<Member> members;
  size_t change_count = 0;   // How many of the group's planned changes it applies.
  size_t failure_count = 0;  // How many of those remove a failed member.
  ZoneLayout zones;
};

class ChangeScheduler {
 public:
  // The arguments must outlive the scheduler.
  ChangeScheduler(Environment& environment, const ControllerOptions& options,
                  const ClusterParameters& parameters, const NodeRegistry& registry,
                  const std::vector<GroupDriver>& drivers);

  // Fails with kRefused if too few nodes remain without the leaving nodes and `node_ids`. A silent
  // node counts only if `node_ids` is empty, so that a short pause stops no drain in progress.
  Status ValidateDrain(const std::vector<std::string>& node_ids = {}) const;

  const ZoneTracker& GetZones() const { return zones_; }
  // See ZoneTracker.
  Status EnableZones() { return zones_.EnableZones(); }

  // Call when a group's target members changed other than by a Proposal.
  void InvalidatePlan() { planned_input_.reset(); }
  // Plans again if the plan is invalid or the nodes have changed, and periodically while a slot is
  // large.
  void UpdatePlan();

  // These two require UpdatePlan first. The caller must propose everything that it takes.
  std::vector<Proposal> TakeProposals();
  // Returns the planned members that are reachable, or nothing if they are fewer than 2m+1. With
  // `may_keep_absent`, a quorum suffices, and absent members keep the other slots up to that count.
  std::optional<MemberSet> ChooseMembersForReset(GroupIndex group, bool may_keep_absent) const;

  const SlotPlan& GetPlan() const { return plan_; }
  // Whether the plan, or a delayed one, may still give slots to `incarnation`.
  bool HasPendingSlots(IncarnationId incarnation) const;
  // Returns the state as of the last TakeProposals, for the reply to the node's heartbeat.
  CapacityState GetCapacityState(const NodeInfo& node) const { return capacity_.GetState(node); }

 private:
  using NodeCounts = absl::flat_hash_map<IncarnationId, int>;

  PlannerInput BuildPlannerInput();
  // Returns whether `input` only adds nodes, while the last plan is too recent for its size.
  bool CanDelayPlan(const PlannerInput& input) const;
  // Sets the sizes of the slots and the capacities of the nodes.
  void AddReportedSizes(PlannerInput& input);
  // Gives the slots of dead members to the nodes that have their chunks, also in `groups`.
  SlotPlan PlanInheritedSlots(std::vector<std::vector<Member>>& groups) const;
  // Returns how many more slots each node may start to receive for rebalancing.
  NodeCounts ComputeRebalanceQuotas() const;
  // Returns how many more slots each draining node may start to give up.
  NodeCounts ComputeDrainQuotas() const;
  // Returns whether a node or group is known only from the store, which may be old.
  bool MayPlanBeOutdated() const;
  // Returns the number of groups whose records each node is receiving.
  NodeCounts CountStateTransfers() const;
  // Returns whether the plan removes a stalled node from `group`, and no change has started lately.
  bool IsRemovalOverdue(GroupIndex group) const;
  std::optional<Proposal> BuildProposal(GroupIndex group, NodeCounts& quotas,
                                        NodeCounts& transfer_counts) const;
  // Returns whether the proposal only replaces failed members, and the group has some margin.
  bool CanPostpone(const Proposal& proposal) const;
  bool IsReachable(const Member& member) const;

  Environment& environment_;
  const ControllerOptions& options_;
  const ClusterParameters& parameters_;
  const NodeRegistry& registry_;
  const std::vector<GroupDriver>& drivers_;
  CapacityTracker capacity_{options_.failure_detection, registry_};
  ZoneTracker zones_{options_, parameters_, registry_, capacity_};
  ReplacementPacer pacer_;
  std::optional<PlannerInput> planned_input_;
  // By group: whether its ZoneLayout differs from that of its members' zones and the policy.
  std::vector<bool> is_layout_outdated_;
  std::vector<uint64_t> slot_bytes_;  // By group. The last report outlasts its sender.
  bool has_plan_used_sizes_ = false;
  uint64_t plan_seed_ = 0;
  // Absent if the plan was made before all nodes had reported.
  std::optional<TimePoint> plan_time_;
  TimePoint next_join_plan_time_;
  bool is_plan_delayed_ = false;
  SlotPlan plan_;
  NodeCounts pending_slot_counts_;
  TimePoint last_proposal_time_ = environment_.GetTime();
};

}  // namespace stripecache
