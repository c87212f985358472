#include "simulation/random_faults.h"

#include "placement/configuration.h"
#include "protocol/control_messages.h"
#include "simulation/slot_snapshot.h"

namespace stripecache {
namespace {

constexpr Duration kExitTimeout = 10min;

// Earlier faults can move slots even after a convergence, as when a quarantine starts or ends.
// Returns false if that continues for 5 minutes.
bool WaitForStableSlots(SimulatedCluster& cluster) {
  // Exceeds the time in which the nodes replace all their measurements of each other.
  constexpr Duration kMinStableTime = 5s;
  constexpr Duration kPollInterval = 100ms;
  const auto is_stable = [](const SimulatedController& entry) {
    const ClusterStatus status = entry.controller->GetStatus();
    return status.IsServing() && !status.IsRebalancing() && status.diagnoses.empty();
  };
  Duration stable_time{0};
  for (Duration elapsed_time{0}; elapsed_time < 5min; elapsed_time += kPollInterval) {
    cluster.GetNetwork().RunFor(kPollInterval);
    stable_time =
        std::ranges::any_of(cluster.GetControllers(), is_stable) ? stable_time + kPollInterval : 0s;
    if (stable_time >= kMinStableTime) return true;
  }
  return false;
}

}  // namespace

RandomFaults::RandomFaults(const Scenario& scenario, SimulatedCluster& cluster,
                           PromiseChecker& checker)
    : scenario_(scenario),
      cluster_(cluster),
      network_(cluster.GetNetwork()),
      checker_(checker),
      chunks_(checker.GetChunkLedger()),
      groups_(checker.GetGroupLedger()),
      evictions_(checker.GetEvictionLedger()),
      operator_process_(network_.AddProcess(Role::kAdmin)) {
  network_.SetMessageFilter(std::bind_front(&RandomFaults::FilterMessage, this));
}

std::vector<RandomFaults::FaultFunction> RandomFaults::DrawFaultKinds() {
  std::vector<FaultFunction> faults = {
      &RandomFaults::GrowCluster,       &RandomFaults::DrainNode,
      &RandomFaults::CrashController,   &RandomFaults::PauseController,
      &RandomFaults::IsolateController, &RandomFaults::BlockControllerLinks,
      &RandomFaults::ChangeLeadership,  &RandomFaults::JumpWallClock,
      &RandomFaults::CongestClient,     &RandomFaults::ReloadNodes};
  if (scenario_.fill_percent > 0) faults.push_back(&RandomFaults::LowerMemory);
  if (scenario_.has_early_fences) faults.push_back(&RandomFaults::PauseClient);
  if (scenario_.has_unlimited_faults) {
    faults.insert(faults.end(), 3, &RandomFaults::DelayMessageType);
    faults.insert(faults.end(), {&RandomFaults::BlockClientLinks, &RandomFaults::TerminateManyNodes,
                                 &RandomFaults::TerminateAllNodes});
  }
  std::vector<FaultFunction> silent_faults = {
      &RandomFaults::PauseNode, &RandomFaults::IsolateNode, &RandomFaults::BlockNodeLinks,
      &RandomFaults::MakeNodeUnreliable, &RandomFaults::SlowDownDisk};
  std::vector<FaultFunction> destructive_faults = {&RandomFaults::CrashNode,
                                                   &RandomFaults::DestroyNode,
                                                   &RandomFaults::CorruptChunk,
                                                   &RandomFaults::TerminateNode,
                                                   &RandomFaults::CrashNodesRepeatedly,
                                                   &RandomFaults::ReloadToFailingProgram,
                                                   &RandomFaults::CrashNodesWithoutController};
  failing_nodes_.clear();
  if (scenario_.has_unlimited_faults && network_.DrawBoolean(0.7)) {
    silent_faults.insert(silent_faults.end(),
                         {&RandomFaults::PartitionNetwork, &RandomFaults::SilenceRacks,
                          &RandomFaults::CrashManyNodesWithRecords});
    destructive_faults.insert(destructive_faults.end(),
                              {&RandomFaults::CrashManyNodes, &RandomFaults::RestartCluster});
    if (scenario_.cluster.zone_count > 0)
      silent_faults.insert(silent_faults.end(), 4, &RandomFaults::SilenceZone);
    // Nothing is destroyed then, so every object must outlast the round.
    if (network_.DrawBoolean(0.2)) destructive_faults.clear();
  } else if (!scenario_.has_unlimited_faults && KeepsObjectInEveryGroup(scenario_) &&
             network_.DrawBoolean(0.3)) {
    // A graceful stop is not a failure, however many nodes it covers. Only an empty cache may stop
    // at once.
    silent_faults.clear();
    destructive_faults.assign(4, &RandomFaults::TerminateManyNodes);
  } else {
    while (failing_nodes_.size() < scenario_.cluster.parameters.parity_chunk_count) {
      SimulatedNode* node = &network_.DrawElement(cluster_.GetNodes());
      if (std::ranges::count(failing_nodes_, node) == 0) failing_nodes_.push_back(node);
    }
  }
  faults.insert(faults.end(), silent_faults.begin(), silent_faults.end());
  faults.insert(faults.end(), destructive_faults.begin(), destructive_faults.end());
  std::erase_if(faults, [&](FaultFunction) { return network_.DrawBoolean(0.5); });
  return faults;
}

void RandomFaults::RunRound() {
  if (network_.DrawBoolean(0.08)) return RunControllerFaults();
  const std::vector<FaultFunction> faults = DrawFaultKinds();
  drain_timeout_ =
      network_.DrawBoolean(0.5) ? 5min : network_.DrawDuration(0s, scenario_.round_duration);
  if (scenario_.has_unlimited_faults && network_.DrawBoolean(0.06)) RestoreOldStoreInPartition();
  RunFaults(faults,
            /*has_long_outage=*/network_.DrawBoolean(scenario_.fill_percent > 0 ? 0.4 : 0.2));
}

// The nodes reach each other throughout, so none may lose a slot unless it is overloaded.
void RandomFaults::RunControllerFaults() {
  operator_process_.CountEvent("simulation.controller_round");
  if (!WaitForStableSlots(cluster_)) {
    return checker_.ReportViolation("no_convergence", "slots move for 5 minutes without a fault");
  }
  SlotMoveRecorder moves(cluster_, operator_process_);
  const std::vector<Address>& controllers = cluster_.GetOptions().controller.controllers;
  undo_actions_.emplace(TimePoint::max(), BlockLinks({controllers.begin(), controllers.end()},
                                                     /*peer_probability=*/0.4));
  std::vector<FaultFunction> faults = {
      &RandomFaults::CrashController, &RandomFaults::PauseController,
      &RandomFaults::IsolateController, &RandomFaults::BlockControllerLinks,
      &RandomFaults::ChangeLeadership};
  std::erase_if(faults, [&](FaultFunction) { return network_.DrawBoolean(0.7); });
  RunFaults(faults, /*has_long_outage=*/true);
  const SlotSnapshot& before = moves.GetInitialSnapshot();
  for (const GroupIndex group : moves.FindUnjustifiedMoves()) {
    checker_.ReportViolation(
        "lost_slot", fmt::format("faults of the controller changed {} to {}",
                                 FormatConfiguration(before.configurations[group]),
                                 FormatConfiguration(cluster_.GetLatestConfiguration(group))));
  }
}

void RandomFaults::RunFaults(const std::vector<FaultFunction>& faults, bool has_long_outage) {
  const TimePoint end_time = network_.GetTime() + scenario_.round_duration;
  while (network_.GetTime() < end_time && !checker_.HasViolation()) {
    RunCluster(network_.DrawDuration(0s, scenario_.max_fault_interval));
    chunks_.ObserveRepairs();
    if (!faults.empty()) (this->*network_.DrawElement(faults))();
    for (const SimulatedNode& node : cluster_.GetNodes()) {
      std::string& old_file = old_state_files_[node.id];
      if (old_file.empty() || network_.DrawBoolean(0.1)) old_file = node.state_file.contents;
    }
    if (old_stored_states_.back() != cluster_.GetStoredState()) {
      old_stored_states_.push_back(cluster_.GetStoredState());
    }
  }
  if (!undo_actions_.empty() && has_long_outage) {
    // Several times the replacement timeout, and enough for repair to use up the free memory.
    const Duration duration = network_.DrawDuration(5s, scenario_.fill_percent > 0 ? 180s : 30s);
    cluster_.LogEvent("the faults last for {:.6f} more", ToSeconds(duration));
    operator_process_.CountEvent("simulation.long_outage");
    RunCluster(duration, /*ends_faults=*/false);
  }
  EndFaults();
  evictions_.RecordEndOfFaults();
  cluster_.LogEvent("faults have ended");
}

void RandomFaults::RunCluster(Duration duration, bool ends_faults) {
  const TimePoint end_time = network_.GetTime() + duration;
  while (network_.GetTime() < end_time) {
    const bool has_undo =
        ends_faults && !undo_actions_.empty() && undo_actions_.begin()->first < end_time;
    const TimePoint step_time = has_undo ? undo_actions_.begin()->first : end_time;
    if (network_.RunUntil([this] { return !exit_requests_.empty(); },
                          step_time - network_.GetTime())) {
      ExitDrainedNodes();
    } else if (has_undo) {
      undo_actions_.extract(undo_actions_.begin()).mapped()();
    }
  }
}

void RandomFaults::EndFaults() {
  const auto run_undo_actions = [this] {
    while (!undo_actions_.empty()) undo_actions_.extract(undo_actions_.begin()).mapped()();
  };
  run_undo_actions();
  const SimulatedController& leader = SelectController();
  for (const SimulatedController& controller : cluster_.GetControllers()) {
    controller.store->SetLeadership(&controller == &leader);
  }
  // Each node that exits is started again, which makes room for the next.
  for (Duration elapsed_time{0}; !terminations_.empty() && !checker_.HasViolation();
       elapsed_time += 1s) {
    RunOperatorCommands();
    RunCluster(1s);
    if (elapsed_time >= kExitTimeout) {
      checker_.ReportViolation("blocked_exit",
                               "a node does not exit although the faults have ended");
    }
  }
  run_undo_actions();
}

bool RandomFaults::HasTolerableLosses() const {
  std::set<Address> destroyed_addresses;
  for (const SimulatedNode& node : cluster_.GetNodes()) {
    if (destroyed_node_ids_.contains(node.id)) destroyed_addresses.insert(node.member.address);
  }
  return !groups_.MayNeedOperator(destroyed_addresses);
}

void RandomFaults::RunOperatorCommands() {
  for (const SimulatedController& controller : cluster_.GetControllers()) {
    if (!controller.controller || !controller.controller->IsLeader()) continue;
    for (const std::string& node_id : controller.controller->GetStatus().node_ids_to_declare_dead) {
      if (stopped_node_ids_.contains(node_id)) continue;
      evictions_.RecordCapacityLoss();
      DeclareDead(node_id);
    }
  }
  for (const std::string& node_id : drained_node_ids_) {
    SendToControllers(DrainRequest{{node_id}, /*is_cancellation=*/true});
  }
  for (const SimulatedNode& node : cluster_.GetNodes()) {
    if (!destroyed_node_ids_.contains(node.id)) continue;
    // A controller that has lost its store may know a dead node only by its address.
    DeclareDead(node.id);
    DeclareDead(FormatAddress(node.member.address));
  }
}

void RandomFaults::DeclareDead(const std::string& node_id) {
  if (declared_node_ids_.insert(node_id).second) evictions_.RecordCapacityLoss();
  SendToControllers(DeclareDeadRequest{{node_id}});
}

SimulatedNode& RandomFaults::DrawFailingNode() {
  return failing_nodes_.empty() ? network_.DrawElement(cluster_.GetNodes())
                                : *network_.DrawElement(failing_nodes_);
}

std::vector<SimulatedNode*> RandomFaults::DrawFailingNodes() {
  std::vector<SimulatedNode*> nodes(network_.DrawInteger(1, cluster_.GetNodes().size() / 2));
  for (SimulatedNode*& node : nodes) node = &DrawFailingNode();
  return nodes;
}

SimulatedController& RandomFaults::SelectController() {
  return network_.DrawElement(cluster_.GetControllers());
}

void RandomFaults::ScheduleUndo(std::string_view name, const std::set<Address>& addresses,
                                std::function<void()> undo) {
  const Duration duration =
      network_.DrawDuration(0s, scenario_.round_duration / (1 << network_.DrawInteger(0, 5)));
  std::string hosts;
  for (const Address& address : addresses) hosts += fmt::format(" {}", address.ip.back());
  cluster_.LogEvent("fault: {}{} for {:.6f}", name, hosts, ToSeconds(duration));
  undo_actions_.emplace(network_.GetTime() + duration, std::move(undo));
}

void RandomFaults::ScheduleOutageEnd(std::string_view name, const std::set<Address>& side,
                                     std::function<void()> undo) {
  for (const Address& address : side) evictions_.RecordNodeFault(address);
  ScheduleUndo(name, side,
               [this, outage_index = chunks_.StartOutage(side), undo = std::move(undo)] {
                 chunks_.EndOutage(outage_index);
                 undo();
               });
}

}  // namespace stripecache
