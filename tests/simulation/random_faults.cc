#include "simulation/random_faults.h"

#include "protocol/control_messages.h"

namespace stripecache {
namespace {

constexpr Duration kExitTimeout = 10min;

}  // namespace

RandomFaults::RandomFaults(const Scenario& scenario, SimulatedCluster& cluster,
                           PromiseChecker& checker)
    : scenario_(scenario),
      cluster_(cluster),
      network_(cluster.GetNetwork()),
      checker_(checker),
      chunks_(checker.GetChunkLedger()),
      groups_(checker.GetGroupLedger()),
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
  if (scenario_.has_early_fences) faults.push_back(&RandomFaults::PauseClient);
  if (scenario_.has_unlimited_faults) {
    faults.insert(faults.end(), 3, &RandomFaults::DelayMessageType);
    faults.insert(faults.end(),
                  {&RandomFaults::BlockClientLinks, &RandomFaults::TerminateManyNodes});
  }
  std::vector<FaultFunction> silent_faults = {
      &RandomFaults::PauseNode, &RandomFaults::IsolateNode, &RandomFaults::BlockNodeLinks,
      &RandomFaults::MakeNodeUnreliable, &RandomFaults::SlowDownDisk};
  std::vector<FaultFunction> destructive_faults = {
      &RandomFaults::CrashNode, &RandomFaults::DestroyNode, &RandomFaults::CorruptChunk,
      &RandomFaults::TerminateNode};
  failing_nodes_.clear();
  if (scenario_.has_unlimited_faults && network_.DrawBoolean(0.7)) {
    silent_faults.insert(silent_faults.end(),
                         {&RandomFaults::PartitionNetwork, &RandomFaults::SilenceRacks});
    destructive_faults.insert(destructive_faults.end(),
                              {&RandomFaults::CrashManyNodes, &RandomFaults::RestartCluster});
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
  const std::vector<FaultFunction> faults = DrawFaultKinds();
  if (scenario_.has_unlimited_faults && network_.DrawBoolean(0.06)) RestoreOldStoreInPartition();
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
  if (!undo_actions_.empty() && network_.DrawBoolean(0.2)) {
    // Several times the longest timeout of the scenario.
    const Duration duration = network_.DrawDuration(5s, 30s);
    cluster_.LogEvent("the faults last for {:.6f} more", ToSeconds(duration));
    operator_process_.CountEvent("simulation.long_outage");
    RunCluster(duration, /*ends_faults=*/false);
  }
  EndFaults();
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
  for (Duration elapsed_time{0}; !signal_times_.empty() && !checker_.HasViolation();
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
  return has_lost_state_file_ && !groups_.MayNeedOperator(destroyed_addresses);
}

void RandomFaults::RunOperatorCommands() {
  for (const SimulatedController& controller : cluster_.GetControllers()) {
    if (!controller.controller || !controller.controller->IsLeader()) continue;
    for (const std::string& node_id : controller.controller->GetStatus().node_ids_to_declare_dead) {
      SendToControllers(DeclareDeadRequest{{node_id}});
    }
  }
  for (const std::string& node_id : drained_node_ids_) {
    SendToControllers(DrainRequest{{node_id}, /*is_cancellation=*/true});
  }
  for (const SimulatedNode& node : cluster_.GetNodes()) {
    if (!destroyed_node_ids_.contains(node.id)) continue;
    // A controller that has lost its store may know a dead node only by its address.
    SendToControllers(DeclareDeadRequest{{node.id}});
    SendToControllers(DeclareDeadRequest{{FormatAddress(node.member.address)}});
  }
}

SimulatedNode& RandomFaults::DrawFailingNode() {
  return failing_nodes_.empty() ? network_.DrawElement(cluster_.GetNodes())
                                : *network_.DrawElement(failing_nodes_);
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
  ScheduleUndo(name, side,
               [this, outage_index = chunks_.StartOutage(side), undo = std::move(undo)] {
                 chunks_.EndOutage(outage_index);
                 undo();
               });
}

}  // namespace stripecache
