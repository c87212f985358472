// Seeded faults of nodes, controllers, clients, clocks and messages, and membership changes.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "simulation/promise_checker.h"
#include "simulation/scenario.h"

namespace stripecache {

// Each round enables a random subset of the kinds of faults, which reaches more states than
// enabling all of them.
class RandomFaults {
 public:
  RandomFaults(const Scenario& scenario, SimulatedCluster& cluster, PromiseChecker& checker);

  // Runs the cluster for one round. Afterwards every process runs, or is dead for good.
  void RunRound();
  // Does what an operator must: declares the nodes that never return dead, and cancels drains.
  void RunOperatorCommands();
  // Returns whether machines or state files are gone, but too few to excuse an unavailable group.
  bool HasTolerableLosses() const;

 private:
  using FaultFunction = void (RandomFaults::*)();

  // Of a running node that got SIGTERM.
  struct Termination {
    Duration signal_time{0};
    bool keeps_memory = false;  // Whether it restarts within the retention time.
    bool has_timed_out = false;
    Handle drain_timer;
  };

  MessageFault FilterMessage(const SentMessage& message);
  MessageFault DrawUnreliableMessageFault(const SentMessage& message);

  // Also selects failing_nodes_.
  std::vector<FaultFunction> DrawFaultKinds();
  void RunFaults(const std::vector<FaultFunction>& faults, bool has_long_outage);
  void RunControllerFaults();
  void DeclareDead(const std::string& node_id);
  void RunCluster(Duration duration, bool ends_faults = true);
  void EndFaults();
  // Returns a node that may fail in this round.
  SimulatedNode& DrawFailingNode();
  std::vector<SimulatedNode*> DrawFailingNodes();
  SimulatedController& SelectController();
  // `undo` runs after a random delay, or at the end of the round.
  void ScheduleUndo(std::string_view name, const std::set<Address>& addresses,
                    std::function<void()> undo);
  // Like ScheduleUndo, for a fault that cuts nodes off; see ChunkLedger::StartOutage.
  void ScheduleOutageEnd(std::string_view name, const std::set<Address>& side,
                         std::function<void()> undo);
  std::vector<Address> ListAddresses();
  // Cuts `side` off from random peers, in one or both directions, silently or with errors. Returns
  // the undo action.
  std::function<void()> BlockLinks(const std::set<Address>& side, double peer_probability);
  size_t CountNodesWithMap();
  bool MayCrashNode();
  void PauseProcess(SimulatedProcess& process);
  void AddNode();
  void KillNode(SimulatedNode& node);
  void KillAndRestartNode(SimulatedNode& node);
  void RestartNode(SimulatedNode& node, const Predecessor& predecessor = {});
  Predecessor CrashWithMemory(SimulatedNode& node);
  // Each restarts within `max_delay`, and inherits its chunks.
  void CrashNodesWithMemory(const std::vector<SimulatedNode*>& nodes, Duration max_delay);
  bool MayReloadNode(const SimulatedNode& node) const;
  void ReloadNode(SimulatedNode& node);
  void LoseStateFile(const SimulatedNode& node);
  bool MayRollBackStateFile(const SimulatedNode& node) const;
  void ScheduleRestart(std::string_view name, SimulatedNode& node,
                       const Predecessor& predecessor = {});
  void SendTerminationSignal(SimulatedNode& node, bool keeps_memory);
  void StopWithMemory(SimulatedNode& node, bool restarts_at_once);
  // For a node that continues its incarnation. `stop_process` ends the process.
  void ScheduleResumption(std::string_view name, SimulatedNode& node,
                          absl::FunctionRef<Predecessor()> stop_process);
  void CrashWithRecords(SimulatedNode& node);
  void ExitDrainedNodes();
  template <typename Request>
  void SendToControllers(const Request& request) {
    for (const SimulatedController& controller : cluster_.GetControllers()) {
      SendNotice(operator_process_, controller.process->GetAddress(), request);
    }
  }

  void CrashNode();
  void DestroyNode();
  void PauseNode();
  void IsolateNode();
  void BlockNodeLinks();
  void MakeNodeUnreliable();
  void CorruptChunk();
  void GrowCluster();
  void DrainNode();
  void CrashController();
  void PauseController();
  void IsolateController();
  void ChangeLeadership();
  void PauseClient();
  void JumpWallClock();
  void DelayMessageType();
  void PartitionNetwork();
  void CrashManyNodes();
  void CrashManyNodesWithRecords();
  void CrashNodesRepeatedly();
  void CrashNodesWithoutController();
  void ReloadNodes();
  void ReloadToFailingProgram();
  void LowerMemory();
  void SlowDownDisk();
  void RestartCluster();
  void TerminateNode();
  void TerminateManyNodes();
  void TerminateAllNodes();
  void SilenceRacks();
  void SilenceZone();
  void SilenceNodes(std::string_view name,
                    absl::FunctionRef<bool(const SimulatedNode&)> is_selected);
  void BlockControllerLinks();
  void BlockClientLinks();
  void CongestClient();
  void RestoreOldStoreInPartition();

  const Scenario& scenario_;
  SimulatedCluster& cluster_;
  SimulatedNetwork& network_;
  PromiseChecker& checker_;
  ChunkLedger& chunks_;
  GroupLedger& groups_;
  EvictionLedger& evictions_;
  SimulatedProcess& operator_process_;
  std::vector<SimulatedNode*> failing_nodes_;  // Empty if any node may fail.
  std::multimap<TimePoint, std::function<void()>> undo_actions_;
  std::map<IncarnationId, Termination> terminations_;
  // The value is false if the node reports an error after its drain timeout, and so may lose data.
  std::map<IncarnationId, bool> exit_requests_;
  std::multiset<Address> unreliable_addresses_;
  std::map<std::pair<Address, Address>, int> link_fault_counts_;
  std::multiset<uint16_t> delayed_types_;
  std::set<std::string> destroyed_node_ids_;
  std::set<std::string> declared_node_ids_;
  std::set<std::string> drained_node_ids_;
  const double memory_retention_probability_ =
      0.5 * static_cast<double>(network_.DrawInteger(0, 3) % 3);
  Duration drain_timeout_{0};
  std::set<std::string> stopped_node_ids_;  // Of the nodes that will continue their incarnation.
  const bool loses_state_files_ = network_.DrawBoolean(0.25);
  std::map<std::string, std::string> old_state_files_;  // By node id.
  const SimulatedNode* rolled_back_node_ = nullptr;
  bool has_emptied_store_ = false;
  std::vector<std::string> old_stored_states_{""};
};

}  // namespace stripecache
