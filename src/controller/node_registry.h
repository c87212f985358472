// The incarnations that a controller knows, and the detection of their failures.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "controller/controller_options.h"
#include "controller/indirect_prober.h"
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
  const std::vector<RegisteredNode>& GetNodes() const { return nodes_; }
  const RegisteredNode* FindNode(IncarnationId incarnation) const;
  // The nodes that are not superseded, sorted by node_id.
  std::vector<NodeInfo> ListCurrentNodes() const;
  // Rises when a node is added or removed, or is_draining, is_proven_dead or is_declared_dead
  // changes.
  uint64_t GetRevision() const { return revision_; }
  // Whether so many nodes are silent that the timeouts have stopped.
  bool IsIsolated() const { return is_isolated_; }
  TimePoint GetLastJoinTime() const { return last_join_time_; }

  // These require a registered `incarnation`. A failed node is dead or has long been silent.
  const RegisteredNode& GetNode(IncarnationId incarnation) const;
  bool HasFailed(IncarnationId incarnation) const;
  // Whether the node has failed or is quarantined.
  bool NeedsReplacement(IncarnationId incarnation) const;
  bool IsProvenDead(IncarnationId incarnation) const { return GetNode(incarnation).is_proven_dead; }
  // Returns null unless `holder` is proven dead, and a node may have inherited its chunks.
  const RegisteredNode* FindHeir(const Member& holder) const;
  // Returns `holder` unless it is proven dead, and otherwise its heir. While the heir is in a crash
  // loop at the same address, the result remains `holder`, in whose name it serves reads: an epoch
  // for each of its incarnations would keep repair from releasing any source.
  std::optional<Member> FindChunkOwner(const Member& holder) const;
  // Whether the group is joint or has a working chunk source. The other sources can stay for an
  // unlimited time, so nothing may wait for their release.
  bool IsGroupChanging(const GroupConfiguration& configuration) const;

  // Each registers an incarnation that a store, map or configuration names, unless it is known.
  void AddStoredNode(const StoredNode& stored);
  void AddListedNode(const NodeInfo& info);
  void AddMember(const Member& member);
  // Call after AddStoredNode. An old store may be from before the reset that a declaration allowed,
  // so the declarations take effect only when the nodes that it lists as reachable have reported.
  void RestoreDeclarations(const std::vector<IncarnationId>& incarnations);

  // A new incarnation is registered only after it has answered a probe, which shows that it is
  // reachable and that the heartbeat was not delayed. Until then this fails with kNotReady.
  Status RecordHeartbeat(const SelfReport& report);
  void RecordCallFailure(IncarnationId incarnation);
  void RecordClientReport(const SilentNodesNotice& notice);
  void FinishJoin(IncarnationId incarnation);
  void RecordExitPermission(IncarnationId incarnation);
  // Suspends removal_timeout for the next minute.
  void PostponeRemovals() { removal_delay_ = 1min; }
  // Call in each tick in which a change has long been waiting for the node.
  void RecordOverdueTransfer(IncarnationId incarnation);

  // Fails with kInvalidArgument if `node_ids` is empty or has an unknown id.
  Status ValidateNodeIds(const std::vector<std::string>& node_ids) const;
  void SetDraining(const std::vector<std::string>& node_ids, bool is_draining);
  // Fails with kRefused, and changes nothing, if one of the nodes is running.
  Status DeclareDead(const std::vector<std::string>& node_ids);

  // Call once per tick_interval. `is_in_group` tells whether any group names an incarnation.
  void DetectFailures(absl::FunctionRef<bool(IncarnationId)> is_in_group);

 private:
  // What was known when a probe started. Its reply cannot be older than that.
  struct ProbeTarget {
    Address address;
    // The reply of another incarnation proves these dead.
    std::vector<IncarnationId> earlier_incarnations;
    // The reply of one of these can prove that it has restarted with its memory.
    std::vector<IncarnationId> stopping_incarnations;
  };

  struct Probe {
    ProbeTarget target;
    Duration age{0};
    // The probe has failed, and its entry delays the next one until it expires.
    bool is_backing_off = false;
    Handle call;
  };

  RegisteredNode* FindMutableNode(IncarnationId incarnation);
  Status ValidateNewNode(const SelfReport& report) const;
  // Sets is_draining from the first report of the term, unless the store is newer.
  void ResolveDrain(RegisteredNode& node, const SelfReport& report);
  void RecordLiveness(RegisteredNode& node, const SelfReport& report);
  // Returns the id under which the map lists `node`, which reports `node_id`.
  std::string ChooseListedId(const RegisteredNode& node, const std::string& node_id) const;
  bool IsDrainTurnFree() const;
  void ConfirmStoredDeclarations();
  void MarkProvenDead(RegisteredNode& node);
  ProbeTarget DescribeTarget(const Address& address) const;
  // An indirect probe follows when the direct one fails, or has had no answer by the next tick.
  void StartProbe(const Address& address);
  void StartIndirectProbe(const Address& address);
  void HandleProbeResponse(const Address& address, const Response<IdentifyRequest>& response);
  void HandleIndirectResponse(const ProbeTarget& target, const Address& relay,
                              const Response<IdentifyRequest>& response);
  // ApplyProbeReply undoes this for the incarnation that has answered.
  void ConfirmFailures(const ProbeTarget& target);
  void ApplyProbeReply(const ProbeTarget& target, const SelfReport& report,
                       const std::optional<Address>& relay);
  void ExpireProbes();
  Duration ComputeSuspicionIncrement(absl::FunctionRef<bool(IncarnationId)> is_in_group) const;
  NodeState ComputeState(const RegisteredNode& node) const;
  void UpdateState(RegisteredNode& node);
  void MarkSupersededNodes(absl::FunctionRef<bool(IncarnationId)> is_in_group);

  Environment& environment_;
  const ControllerOptions& options_;
  const FailureDetectionOptions& timeouts_;
  const MapVersion stored_drain_version_;
  const std::function<Status(const SelfReport&)> validate_report_;
  std::vector<RegisteredNode> nodes_;
  absl::flat_hash_map<IncarnationId, size_t> indexes_;
  std::map<Address, Probe> probes_;
  IndirectProber indirect_prober_{environment_, options_};
  NodeDiagnostics diagnostics_{environment_, options_};
  std::vector<IncarnationId> awaited_reporters_;  // See RestoreDeclarations.
  bool is_isolated_ = false;
  Duration removal_delay_{0};  // Counted in ticks.
  uint64_t revision_ = 0;
  TimePoint last_join_time_;
};

}  // namespace stripecache
