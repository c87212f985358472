// The faults of RandomFaults that start, stop or damage a process.
#include "node/membership/membership_service.h"
#include "protocol/control_messages.h"
#include "simulation/random_faults.h"

namespace stripecache {
namespace {

constexpr size_t kMaxAddedNodeCount = 4;

}  // namespace

void RandomFaults::AddNode() { checker_.WatchNode(cluster_.AddNode()); }

void RandomFaults::KillNode(SimulatedNode& node) {
  groups_.RecordCrash();
  groups_.RecordEndOfStop(node.member.incarnation);
  if (!node.node) return chunks_.RecordMemoryLoss(node);
  chunks_.RecordCrash(node);
  evictions_.RecordCrash(node.member.address);
  terminations_.erase(node.member.incarnation);
  node.Crash();
}

void RandomFaults::ScheduleRestart(std::string_view name, SimulatedNode& node,
                                   const Predecessor& predecessor) {
  ScheduleUndo(name, {node.member.address}, [this, &node, predecessor] {
    if (!destroyed_node_ids_.contains(node.id)) RestartNode(node, predecessor);
  });
}

void RandomFaults::RestartNode(SimulatedNode& node, const Predecessor& predecessor) {
  const IncarnationId previous_incarnation = node.member.incarnation;
  cluster_.RestartNode(node, predecessor);
  chunks_.RecordRestart(node, previous_incarnation);
  checker_.WatchNode(node);
}

Predecessor RandomFaults::CrashWithMemory(SimulatedNode& node) {
  chunks_.RecordCrashWithMemory(node);
  groups_.RecordCrash();
  evictions_.RecordCrash(node.member.address);
  terminations_.erase(node.member.incarnation);
  return node.StopWithMemory(/*is_reload=*/false);
}

void RandomFaults::CrashNodesWithMemory(const std::vector<SimulatedNode*>& nodes,
                                        Duration max_delay) {
  std::vector<std::pair<SimulatedNode*, Predecessor>> crashed_nodes;
  for (SimulatedNode* node : nodes) {
    if (!node->node || !MayCrashNode()) continue;
    cluster_.LogEvent("fault: crash with memory {}", node->member.address.ip.back());
    crashed_nodes.emplace_back(node, CrashWithMemory(*node));
  }
  RunCluster(network_.DrawDuration(0s, max_delay));
  for (const auto& [node, predecessor] : crashed_nodes) RestartNode(*node, predecessor);
}

void RandomFaults::CrashNodesRepeatedly() {
  if (!network_.DrawBoolean(0.4)) return;
  operator_process_.CountEvent("simulation.repeated_crashes");
  const std::vector<SimulatedNode*> nodes = DrawFailingNodes();
  for (uint64_t count = network_.DrawInteger(2, 5); count > 0; --count) {
    CrashNodesWithMemory(nodes, /*max_delay=*/400ms);
    RunCluster(network_.DrawDuration(0s, scenario_.max_fault_interval));
  }
}

// The successors end before, while or just after they take over the memory.
void RandomFaults::ReloadToFailingProgram() {
  if (!network_.DrawBoolean(0.4)) return;
  operator_process_.CountEvent("simulation.failed_successors");
  const std::vector<SimulatedNode*> nodes = DrawFailingNodes();
  for (SimulatedNode* node : nodes) {
    if (MayReloadNode(*node)) ReloadNode(*node);
  }
  for (uint64_t count = network_.DrawInteger(1, 3); count > 0; --count) {
    constexpr std::array<Duration, 4> kRunTimes = {0s, 1ms, 10ms, 200ms};
    RunCluster(network_.DrawElement(kRunTimes));
    CrashNodesWithMemory(nodes, /*max_delay=*/100ms);
  }
}

void RandomFaults::CrashNodesWithoutController() {
  if (!network_.DrawBoolean(0.3)) return;
  operator_process_.CountEvent("simulation.crash_without_controller");
  for (SimulatedController& controller : cluster_.GetControllers()) {
    if (!controller.controller) continue;
    cluster_.LogEvent("fault: crash {} until the round ends",
                      controller.process->GetAddress().ip.back());
    controller.Crash();
    undo_actions_.emplace(TimePoint::max(),
                          [this, &controller] { cluster_.RestartController(controller); });
  }
  CrashNodesWithMemory(DrawFailingNodes(), /*max_delay=*/400ms);
}

void RandomFaults::KillAndRestartNode(SimulatedNode& node) {
  if (!node.node || !MayCrashNode()) return;
  if (network_.DrawBoolean(memory_retention_probability_)) {
    if (network_.DrawBoolean(0.5)) return CrashWithRecords(node);
    return ScheduleRestart("crash with memory", node, CrashWithMemory(node));
  }
  const std::string& old_file = old_state_files_[node.id];
  KillNode(node);
  if (loses_state_files_ && network_.DrawBoolean(0.5)) {
    // An empty disk, or a truncated file.
    std::string& contents = node.state_file.contents;
    contents.resize(network_.DrawBoolean(0.5) ? 0 : contents.size() / 2);
    LoseStateFile(node);
  } else if (!old_file.empty() && network_.DrawBoolean(0.5) && MayRollBackStateFile(node)) {
    cluster_.LogEvent("fault: the next state file returns to an earlier version");
    node.state_file.contents = old_file;
    rolled_back_node_ = &node;
    LoseStateFile(node);
  }
  ScheduleRestart("crash", node);
}

void RandomFaults::LoseStateFile(const SimulatedNode& node) {
  cluster_.LogEvent("fault: {} loses its state file", node.member.address.ip.back());
  groups_.RecordStateFileLoss(node.member.address);
}

// A rollback is undetectable. A group outvotes one if S is at least 3, and S is at least m+1.
bool RandomFaults::MayRollBackStateFile(const SimulatedNode& node) const {
  return scenario_.cluster.parameters.parity_chunk_count >= 2 && !loses_state_files_ &&
         destroyed_node_ids_.empty() &&
         (rolled_back_node_ == nullptr || rolled_back_node_ == &node);
}

bool RandomFaults::MayReloadNode(const SimulatedNode& node) const {
  return node.node && !node.process->IsPaused() && !terminations_.contains(node.member.incarnation);
}

void RandomFaults::ReloadNode(SimulatedNode& node) {
  cluster_.LogEvent("fault: reload {}", node.member.address.ip.back());
  operator_process_.CountEvent("simulation.reload");
  RestartNode(node, node.StopWithMemory(/*is_reload=*/true));
}

// A reload is not a failure, so it may cover any number of nodes.
void RandomFaults::ReloadNodes() {
  const double probability = network_.DrawBoolean(0.8) ? 0.25 : 1;
  for (SimulatedNode& node : cluster_.GetNodes()) {
    if (network_.DrawBoolean(probability) && MayReloadNode(node)) ReloadNode(node);
  }
}

void RandomFaults::LowerMemory() {
  SimulatedNode& node = network_.DrawElement(cluster_.GetNodes());
  if (!network_.DrawBoolean(0.3) || node.memory_bytes || !MayReloadNode(node)) return;
  const uint64_t memory_bytes = scenario_.cluster.node.memory_bytes;
  node.memory_bytes = memory_bytes * network_.DrawInteger(60, 95) / 100;
  cluster_.LogEvent("fault: the next reload lowers the memory to {}", *node.memory_bytes);
  operator_process_.CountEvent("simulation.lowered_memory");
  evictions_.RecordLoweredMemory(memory_bytes - *node.memory_bytes);
  ReloadNode(node);
}

void RandomFaults::SlowDownDisk() {
  SimulatedNode& node = DrawFailingNode();
  node.state_file.max_write_time = 2s;
  ScheduleUndo("slow disk", {node.member.address},
               [&node] { node.state_file.max_write_time = SimulatedStateFile().max_write_time; });
}

void RandomFaults::CrashNode() { KillAndRestartNode(DrawFailingNode()); }

void RandomFaults::SendTerminationSignal(SimulatedNode& node, bool keeps_memory) {
  const IncarnationId incarnation = node.member.incarnation;
  if (!node.node || node.process->IsPaused() || !MayCrashNode() ||
      terminations_.contains(incarnation)) {
    return;
  }
  cluster_.LogEvent("fault: SIGTERM {} with a timeout of {:.6f}", node.member.address.ip.back(),
                    ToSeconds(drain_timeout_));
  Termination& termination = terminations_[incarnation] = {cluster_.GetElapsedTime(), keeps_memory};
  termination.drain_timer = node.process->StartTimer(drain_timeout_, [&termination, &node] {
    termination.has_timed_out = true;
    node.node->GetMembership().EndDrain();
  });
  node.node->GetMembership().StartDrain(
      [this, incarnation, &termination](const Status& status) {
        exit_requests_[incarnation] = status.IsOk() || !termination.has_timed_out;
      },
      drain_timeout_);
}

void RandomFaults::ExitDrainedNodes() {
  for (const auto& [incarnation, must_be_safe] : std::exchange(exit_requests_, {})) {
    SimulatedNode* node = cluster_.FindNode(incarnation);
    if (node == nullptr) continue;
    const Termination termination = std::move(terminations_.extract(incarnation).mapped());
    // With limited faults, an exit after the timeout may have no more effect than a reload.
    const bool restarts_at_once = !must_be_safe && !scenario_.has_unlimited_faults;
    if (termination.keeps_memory || restarts_at_once) {
      StopWithMemory(*node, restarts_at_once);
    } else if (must_be_safe) {
      operator_process_.CountEvent("simulation.graceful_exit");
      chunks_.RecordExit(*node, termination.signal_time);
      groups_.RecordExit(*node, termination.signal_time);
      evictions_.RecordCrash(node->member.address);
      node->Crash();
      ScheduleRestart("exit", *node);
    } else {
      KillNode(*node);
      ScheduleRestart("failed exit", *node);
    }
  }
}

void RandomFaults::StopWithMemory(SimulatedNode& node, bool restarts_at_once) {
  if (restarts_at_once) return ReloadNode(node);
  operator_process_.CountEvent("simulation.stop_with_memory");
  ScheduleResumption("stop with memory", node,
                     [&node] { return node.StopWithMemory(/*is_reload=*/true); });
}

void RandomFaults::CrashWithRecords(SimulatedNode& node) {
  if (!node.node || !node.GetGroups().HasMap() || !MayCrashNode()) return;
  operator_process_.CountEvent("simulation.crash_with_records");
  // An exit that has relied on this node could not foresee the crash.
  groups_.RecordCrash();
  terminations_.erase(node.member.incarnation);
  exit_requests_.erase(node.member.incarnation);
  ScheduleResumption("crash with records", node, [&node] { return node.CrashWithRecords(); });
}

// No number of such crashes explains a reset or a lost chunk.
void RandomFaults::CrashManyNodesWithRecords() {
  if (!network_.DrawBoolean(0.4)) return;
  const double probability = network_.DrawBoolean(0.5) ? 0.6 : 1;
  for (SimulatedNode& node : cluster_.GetNodes()) {
    if (network_.DrawBoolean(probability)) CrashWithRecords(node);
  }
  if (network_.DrawBoolean(0.3)) CrashController();
}

void RandomFaults::ScheduleResumption(std::string_view name, SimulatedNode& node,
                                      absl::FunctionRef<Predecessor()> stop_process) {
  chunks_.RecordStopWithMemory(node);
  groups_.RecordStopWithMemory(node.member.incarnation);
  evictions_.RecordCrash(node.member.address);
  stopped_node_ids_.insert({node.id, FormatAddress(node.member.address)});
  ScheduleOutageEnd(name, {node.member.address}, [this, &node, predecessor = stop_process()] {
    groups_.RecordEndOfStop(node.member.incarnation);
    stopped_node_ids_.erase(node.id);
    stopped_node_ids_.erase(FormatAddress(node.member.address));
    if (!destroyed_node_ids_.contains(node.id)) RestartNode(node, predecessor);
  });
}

void RandomFaults::TerminateNode() {
  SimulatedNode& node = DrawFailingNode();
  SendTerminationSignal(node, /*keeps_memory=*/network_.DrawBoolean(0.5));
}

// One node with the map stays, because nodes that all stop need not wait for each other.
void RandomFaults::TerminateManyNodes() {
  if (!terminations_.empty()) return;
  const SimulatedNode& survivor = network_.DrawElement(cluster_.GetNodes());
  if (!survivor.node || !survivor.GetGroups().HasMap()) return;
  const double probability = network_.DrawBoolean(0.7) ? 0.5 : 1;
  for (SimulatedNode& node : cluster_.GetNodes()) {
    if (&node != &survivor && network_.DrawBoolean(probability)) {
      SendTerminationSignal(node, network_.DrawBoolean(memory_retention_probability_));
    }
  }
}

void RandomFaults::TerminateAllNodes() {
  if (!terminations_.empty() || !network_.DrawBoolean(0.3)) return;
  operator_process_.CountEvent("simulation.stop_of_all_nodes");
  for (SimulatedNode& node : cluster_.GetNodes())
    SendTerminationSignal(node, /*keeps_memory=*/true);
}

// Without a store, the map is lost with its last node, and only an operator can form a new cluster.
bool RandomFaults::MayCrashNode() { return !has_emptied_store_ || CountNodesWithMap() > 1; }

size_t RandomFaults::CountNodesWithMap() {
  return std::ranges::count_if(cluster_.GetNodes(), [this](const SimulatedNode& node) {
    return node.node && node.GetGroups().HasMap() &&
           !terminations_.contains(node.member.incarnation);
  });
}

void RandomFaults::CrashManyNodes() {
  if (!network_.DrawBoolean(0.3)) return;
  const uint64_t count =
      network_.DrawInteger(2, (network_.DrawBoolean(0.5) ? 3 : 1) * cluster_.GetNodes().size());
  for (uint64_t index = 0; index < count; ++index) CrashNode();
  if (network_.DrawBoolean(0.3)) CrashController();
}

// One machine may not return.
void RandomFaults::RestartCluster() {
  if (!network_.DrawBoolean(0.15)) return;
  for (SimulatedNode& node : cluster_.GetNodes()) KillAndRestartNode(node);
  for (int count = 0; count < 4; ++count) CrashController();
  if (network_.DrawBoolean(0.5)) DestroyNode();
}

void RandomFaults::DestroyNode() {
  if (destroyed_node_ids_.size() == kMaxAddedNodeCount) return;
  SimulatedNode& node = DrawFailingNode();
  if (!MayCrashNode() || !destroyed_node_ids_.insert(node.id).second) return;
  KillNode(node);
  LoseStateFile(node);
  // The loss of a machine is silent.
  if (network_.DrawBoolean(0.5)) network_.IsolateAddress(node.member.address);
  ScheduleUndo("destroy", {node.member.address}, [this, &node] {
    AddNode();
    if (network_.DrawBoolean(0.3)) DeclareDead(node.id);
  });
}

void RandomFaults::PauseNode() {
  SimulatedNode& node = DrawFailingNode();
  node.process->Pause();
  ScheduleOutageEnd("pause", {node.member.address},
                    [process = node.process] { process->Resume(); });
}

void RandomFaults::CorruptChunk() {
  const SimulatedNode& node = DrawFailingNode();
  if (!node.node) return;
  const GroupIndex group = network_.DrawInteger(0, scenario_.cluster.parameters.group_count - 1);
  const std::vector<ChunkInfo> chunks = node.ReadGroup(group).chunks;
  if (chunks.empty()) return;
  const ChunkInfo& chunk = network_.DrawElement(chunks);
  cluster_.LogEvent("fault: corrupt {} on {}", chunk.key, FormatAddress(node.member.address));
  const auto buffer = node.GetStore().GetChunkStore().PinChunk(group, chunk.key, chunk.id);
  GetContiguousBytes(buffer->segments, network_.DrawInteger(0, chunk.size_bytes - 1)).front() ^=
      std::byte{1};
  chunks_.RecordCorruption(chunk);
  evictions_.RecordCrash(node.member.address);
}

void RandomFaults::GrowCluster() {
  if (cluster_.GetNodes().size() < scenario_.cluster.node_count + kMaxAddedNodeCount) AddNode();
}

void RandomFaults::DrainNode() {
  const SimulatedNode& node = network_.DrawElement(cluster_.GetNodes());
  drained_node_ids_.insert(node.id);
  evictions_.RecordCapacityLoss();
  SendToControllers(DrainRequest{{node.id}});
  ScheduleUndo("drain", {node.member.address}, [this, &node] {
    SendToControllers(DrainRequest{{node.id}, /*is_cancellation=*/true});
  });
}

void RandomFaults::CrashController() {
  SimulatedController& controller = SelectController();
  if (!controller.controller) return;
  controller.Crash();
  ScheduleUndo("crash", {controller.process->GetAddress()}, [this, &controller] {
    const std::string& old_state = network_.DrawElement(old_stored_states_);
    if (network_.DrawBoolean(0.5) && (!old_state.empty() || CountNodesWithMap() > 0)) {
      cluster_.LogEvent("fault: the store returns to {} bytes", old_state.size());
      cluster_.GetStoredState() = old_state;
      has_emptied_store_ |= old_state.empty();
    }
    cluster_.RestartController(controller);
  });
}

// New nodes take over the slots, and are then cut off with some clients. The other processes
// restart on a store that predates them.
void RandomFaults::RestoreOldStoreInPartition() {
  const std::string old_state = cluster_.GetStoredState();
  const uint32_t slot_count = scenario_.cluster.controller.max_slot_count;
  if (slot_count > 8 || has_emptied_store_) return;
  std::vector<SimulatedNode*> old_nodes;
  for (SimulatedNode& node : cluster_.GetNodes()) old_nodes.push_back(&node);
  std::set<Address> side;
  for (uint64_t count = network_.DrawInteger(slot_count / 2 + 1, slot_count + 1); count > 0;
       --count) {
    AddNode();
    side.insert(cluster_.GetNodes().back().member.address);
  }
  RunCluster(500ms);
  evictions_.RecordCapacityLoss();
  for (const SimulatedNode* node : old_nodes) {
    drained_node_ids_.insert(node->id);
    SendToControllers(DrainRequest{{node->id}});
  }
  RunCluster(network_.DrawDuration(0s, slot_count * 2s));

  operator_process_.CountEvent("simulation.old_store_in_partition");
  for (const SimulatedClient& client : cluster_.GetClients()) {
    if (network_.DrawBoolean(0.5)) side.insert(client.process.GetAddress());
  }
  ScheduleOutageEnd("old store and partition", side, BlockLinks(side, /*peer_probability=*/1));
  for (SimulatedNode* node : old_nodes) {
    if (!node->node) continue;
    KillNode(*node);
    RestartNode(*node);
  }
  cluster_.GetStoredState() = old_state;
  const SimulatedController& leader = SelectController();
  for (SimulatedController& controller : cluster_.GetControllers()) {
    cluster_.RestartController(controller, /*is_elected=*/&controller == &leader);
  }
}

void RandomFaults::PauseController() { PauseProcess(*SelectController().process); }

void RandomFaults::PauseClient() {
  PauseProcess(network_.DrawElement(cluster_.GetClients()).process);
}

void RandomFaults::PauseProcess(SimulatedProcess& process) {
  process.Pause();
  ScheduleUndo("pause", {process.GetAddress()}, [&process] { process.Resume(); });
}

// The store may elect no controller or several, or be down.
void RandomFaults::ChangeLeadership() {
  const std::array<Result<bool>, 4> outcomes = {true, true, false,
                                                Status(StatusCode::kUnavailable, "store is down")};
  cluster_.LogEvent("fault: leadership changes");
  for (const SimulatedController& controller : cluster_.GetControllers()) {
    controller.store->SetLeadership(network_.DrawElement(outcomes));
  }
}

void RandomFaults::JumpWallClock() {
  constexpr std::array<Duration, 3> kMagnitudes = {100ms, 1h, std::chrono::years(1)};
  const std::array processes = {&network_.DrawElement(cluster_.GetClients()).process,
                                network_.DrawElement(cluster_.GetNodes()).process,
                                SelectController().process};
  SimulatedProcess& process = *network_.DrawElement(processes);
  const Duration magnitude = network_.DrawElement(kMagnitudes);
  const Duration offset = network_.DrawDuration(-magnitude, magnitude);
  cluster_.LogEvent("fault: the clock of {} jumps by {}", FormatAddress(process.GetAddress()),
                    ToSeconds(offset));
  process.JumpWallClock(offset);
}

}  // namespace stripecache
