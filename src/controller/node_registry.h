// The incarnations that a controller knows, and the detection of their failures.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "controller/controller_options.h"
#include "controller/stored_state.h"
#include "protocol/membership_messages.h"

namespace stripecache {

struct RegisteredNode : StoredNode {
  // Time without a sign of life. It is counted in ticks, so a pause of the controller adds nothing.
  Duration silence{0};
  // The silence beyond probe_delay, discounted while many other nodes were silent too.
  Duration suspicion{0};
  int refusal_count = 0;  // Consecutive probes whose connection was refused.
  // A call to the node failed, so its heartbeats count only after it has answered a probe.
  bool needs_probe = false;
  bool has_reported = false;  // In this term. Until then, its stored state may be outdated.
  bool is_joining = false;    // It has not yet received its share of the slots.
  bool is_stopping = false;
  bool is_declared_dead = false;  // By an operator, in this term.
  // A running or later incarnation has its node_id, so the map does not list it.
  bool is_superseded = false;
  uint8_t max_stripe_chunk_count = 0;

  IncarnationId GetIncarnation() const { return info.member.incarnation; }
  // Only a presumption, unless is_proven_dead: a firewall can also refuse connections.
  bool IsDead() const { return info.state == NodeState::kDead; }
  bool IsReachable() const { return !IsDead() && info.state != NodeState::kUnreachable; }
  bool IsLeaving() const { return is_draining || is_stopping; }
};

class NodeRegistry {
 public:
  // `validate_report` sees each reply to a probe, and fails if the node must not be registered.
  NodeRegistry(Environment& environment, const ControllerOptions& options,
               std::function<Status(const SelfReport&)> validate_report);

  // In the order of registration. References are valid until the next non-const call.
  const std::vector<RegisteredNode>& GetNodes() const { return nodes_; }
  const RegisteredNode* FindNode(IncarnationId incarnation) const;
  // The nodes that are not superseded, sorted by node_id.
  std::vector<NodeInfo> ListCurrentNodes() const;
  // Rises when a node is added or removed, or is_draining or is_proven_dead changes.
  uint64_t GetRevision() const { return revision_; }
  TimePoint GetLastJoinTime() const { return last_join_time_; }

  // These require a registered `incarnation`. A failed node is one whose slots must be reassigned.
  const RegisteredNode& GetNode(IncarnationId incarnation) const;
  bool HasFailed(IncarnationId incarnation) const;
  bool IsProvenDead(IncarnationId incarnation) const { return GetNode(incarnation).is_proven_dead; }
  // Whether the group is joint or has a reachable chunk source. The other sources can stay for an
  // unlimited time, so nothing may wait for their release.
  bool IsGroupChanging(const GroupConfiguration& configuration) const;

  // Each registers an incarnation that a store, map or configuration names, unless it is known.
  void AddStoredNode(const StoredNode& stored);
  void AddMember(const Member& member);

  // A new incarnation is registered only after it has answered a probe, which shows that it is
  // reachable and that the heartbeat was not delayed. Until then this fails with kNotReady.
  Status RecordHeartbeat(const SelfReport& report);
  void RecordCallFailure(IncarnationId incarnation);
  void FinishJoin(IncarnationId incarnation);

  // Fails with kInvalidArgument if `node_ids` is empty or has an unknown id.
  Status ValidateNodeIds(const std::vector<std::string>& node_ids) const;
  void SetDraining(const std::vector<std::string>& node_ids, bool is_draining);
  // Fails with kRefused, and changes nothing, if one of the nodes is running.
  Status DeclareDead(const std::vector<std::string>& node_ids);

  // Call once per tick_interval. `is_in_group` tells whether any group names an incarnation.
  void DetectFailures(absl::FunctionRef<bool(IncarnationId)> is_in_group);

 private:
  struct Probe {
    // Those known at the address when the probe started. Another one's reply proves them dead.
    std::vector<IncarnationId> earlier_incarnations;
    Duration age{0};
    // The probe has failed, and its entry delays the next one until it expires.
    bool is_backing_off = false;
    Handle call;
  };

  RegisteredNode* FindMutableNode(IncarnationId incarnation);
  Status ValidateNewNode(const NodeInfo& info) const;
  void RecordLiveness(RegisteredNode& node, const SelfReport& report);
  void MarkProvenDead(RegisteredNode& node);
  void StartProbe(const Address& address);
  void HandleProbeResponse(const Address& address, const Response<IdentifyRequest>& response);
  void ExpireProbes();
  Duration ComputeSuspicionIncrement() const;
  NodeState ComputeState(const RegisteredNode& node) const;
  void UpdateState(RegisteredNode& node);
  void MarkSupersededNodes();

  Environment& environment_;
  const ControllerOptions& options_;
  const FailureDetectionOptions& timeouts_;
  const std::function<Status(const SelfReport&)> validate_report_;
  std::vector<RegisteredNode> nodes_;
  absl::flat_hash_map<IncarnationId, size_t> indexes_;
  std::map<Address, Probe> probes_;
  uint64_t revision_ = 0;
  TimePoint last_join_time_;
};

}  // namespace stripecache
