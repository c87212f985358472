// Registers the nodes that report to a controller, and answers questions about them.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "controller/controller_options.h"
#include "controller/declaration_tracker.h"
#include "controller/drain_tracker.h"
#include "controller/failure_detector.h"
#include "controller/node_diagnostics.h"
#include "protocol/membership_messages.h"

namespace stripecache {

class NodeRegistry {
 public:
  // `validate_report` sees each reply to a probe, and fails if the node must not be registered.
  NodeRegistry(Environment& environment, const ControllerOptions& options,
               MapVersion stored_drain_version,
               std::function<Status(const SelfReport&)> validate_report);

  // In the order of registration. References are valid until the next non-const call.
  const std::vector<RegisteredNode>& GetNodes() const { return table_.GetNodes(); }
  const RegisteredNode* FindNode(IncarnationId incarnation) const {
    return table_.FindNode(incarnation);
  }
  // The nodes that are not superseded, sorted by node_id.
  std::vector<NodeInfo> ListCurrentNodes() const;
  // Rises with each change that the store must get.
  uint64_t GetRevision() const { return table_.GetRevision(); }
  // Whether so many nodes are silent that the timeouts have stopped.
  bool IsIsolated() const { return is_isolated_; }
  TimePoint GetLastJoinTime() const { return last_join_time_; }
  DrainTracker& GetDrainTracker() { return drains_; }
  DeclarationTracker& GetDeclarationTracker() { return declarations_; }

  // These require a registered `incarnation`. A failed node is dead or has long been silent.
  const RegisteredNode& GetNode(IncarnationId incarnation) const;
  bool HasFailed(IncarnationId incarnation) const;
  // Whether the node has failed or is quarantined.
  bool NeedsReplacement(IncarnationId incarnation) const;
  bool IsProvenDead(IncarnationId incarnation) const { return GetNode(incarnation).is_proven_dead; }
  // Returns null unless `holder` is proven dead, and a node may have inherited its chunks.
  const RegisteredNode* FindSuccessor(const Member& holder) const;
  // Returns `holder` unless it is proven dead, and otherwise its successor. While the successor is
  // in a crash loop at the same address, the result remains `holder`, in whose name it serves
  // reads: an epoch for each of its incarnations would keep repair from releasing any source.
  std::optional<Member> FindChunkOwner(const Member& holder) const;
  // Whether the group is joint or has a working chunk source. The other sources can stay for an
  // unlimited time, so nothing may wait for their release.
  bool IsGroupChanging(const GroupConfiguration& configuration) const;

  // Each registers an incarnation that a store, map or configuration names, unless it is known.
  void AddStoredNode(const StoredNode& stored);
  void AddListedNode(const NodeInfo& info);
  void AddMember(const Member& member);

  // A new incarnation is registered only after it has answered a probe, which shows that it is
  // reachable and that the heartbeat was not delayed. Until then this fails with kNotReady.
  Status RecordHeartbeat(const SelfReport& report);
  void RecordCallFailure(IncarnationId incarnation);
  void RecordClientReport(const SilentNodesNotice& notice);
  void FinishJoin(IncarnationId incarnation);
  // Suspends removal_timeout for the next minute.
  void PostponeRemovals() { removal_delay_ = 1min; }
  // Call in each tick in which a change has long been waiting for the node.
  void RecordOverdueTransfer(IncarnationId incarnation);

  // Fails with kInvalidArgument if `node_ids` is empty or has an unknown id.
  Status ValidateNodeIds(const std::vector<std::string>& node_ids) const;

  // Call once per tick_interval.
  void DetectFailures(GroupMembershipPredicate is_in_group);

 private:
  void RecordLiveness(RegisteredNode& node, const SelfReport& report);
  void ApplyProbeReply(const ProbeTarget& target, const SelfReport& report,
                       const std::optional<Address>& relay);

  Environment& environment_;
  const ControllerOptions& options_;
  const FailureDetectionOptions& timeouts_;
  const std::function<Status(const SelfReport&)> validate_report_;
  NodeTable table_{timeouts_};
  DrainTracker drains_;
  FailureDetector detector_;
  DeclarationTracker declarations_{environment_, table_};
  NodeDiagnostics diagnostics_{environment_, options_};
  bool is_isolated_ = false;
  Duration removal_delay_{0};  // Counted in ticks.
  TimePoint last_join_time_;
};

}  // namespace stripecache
