#include "simulation/random_faults.h"

#include <spdlog/spdlog.h>

#include "protocol/lease_messages.h"
#include "protocol/maintenance_messages.h"
#include "protocol/membership_messages.h"

namespace stripecache {
namespace {

constexpr size_t kMaxAddedNodeCount = 4;

// Delaying these makes no node look failed to a reader or to the failure detector.
constexpr std::array kDelayableTypes = {
    ReserveRequest::kType,   UploadRequest::kType,         CommitRequest::kType,
    WriteBackRequest::kType, SavedNotice::kType,           AbandonNotice::kType,
    ConfigureRequest::kType, ReadStateRequest::kType,      ReleaseSourcesNotice::kType,
    SealRequest::kType,      ProbeRequest::kType,          CollectRequest::kType,
    DropRequest::kType,      InstallRecordsRequest::kType, InventoryRequest::kType,
    RepairNotice::kType,     LeaseRequest::kType};

}  // namespace

RandomFaults::RandomFaults(const Scenario& scenario, SimulatedCluster& cluster,
                           PromiseChecker& checker)
    : scenario_(scenario),
      cluster_(cluster),
      network_(cluster.GetNetwork()),
      checker_(checker),
      operator_process_(network_.AddProcess(Role::kAdmin)) {
  network_.SetMessageFilter(std::bind_front(&RandomFaults::FilterMessage, this));
}

void RandomFaults::RunRound() {
  std::vector<FaultFunction> faults = {
      &RandomFaults::CrashNode,        &RandomFaults::DestroyNode,
      &RandomFaults::PauseNode,        &RandomFaults::IsolateNode,
      &RandomFaults::BlockNodeLinks,   &RandomFaults::MakeNodeUnreliable,
      &RandomFaults::CorruptChunk,     &RandomFaults::GrowCluster,
      &RandomFaults::DrainNode,        &RandomFaults::CrashController,
      &RandomFaults::PauseController,  &RandomFaults::IsolateController,
      &RandomFaults::ChangeLeadership, &RandomFaults::JumpWallClock};
  if (scenario_.has_early_fences) faults.push_back(&RandomFaults::PauseClient);
  if (scenario_.has_unlimited_faults) {
    faults.insert(faults.end(), 3, &RandomFaults::DelayMessageType);
  }
  failing_nodes_.clear();
  cut_off_addresses_.clear();
  if (scenario_.has_unlimited_faults && network_.DrawBoolean(0.6)) {
    faults.insert(faults.end(), {&RandomFaults::PartitionNetwork, &RandomFaults::CrashManyNodes});
  } else {
    while (failing_nodes_.size() < scenario_.cluster.parameters.parity_chunk_count) {
      SimulatedNode* node = &network_.DrawElement(cluster_.GetNodes());
      if (std::ranges::count(failing_nodes_, node) == 0) failing_nodes_.push_back(node);
    }
  }
  std::erase_if(faults, [&](FaultFunction) { return network_.DrawBoolean(0.5); });

  const TimePoint end_time = network_.GetTime() + scenario_.round_duration;
  TimePoint fault_time = network_.GetTime();
  while (network_.GetTime() < end_time && !checker_.HasViolation()) {
    fault_time += network_.DrawDuration(0s, scenario_.max_fault_interval);
    while (!undo_actions_.empty() && undo_actions_.begin()->first < fault_time) {
      network_.RunFor(undo_actions_.begin()->first - network_.GetTime());
      undo_actions_.extract(undo_actions_.begin()).mapped()();
    }
    network_.RunFor(fault_time - network_.GetTime());
    if (!faults.empty()) (this->*network_.DrawElement(faults))();
    if (old_stored_states_.back() != cluster_.GetStoredState()) {
      old_stored_states_.push_back(cluster_.GetStoredState());
    }
  }
  while (!undo_actions_.empty()) undo_actions_.extract(undo_actions_.begin()).mapped()();
  const SimulatedController& leader = SelectController();
  for (const SimulatedController& controller : cluster_.GetControllers()) {
    controller.store->SetLeadership(&controller == &leader);
  }
  cluster_.LogEvent("faults have ended");
}

void RandomFaults::RunOperatorCommands() {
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

template <typename Request>
void RandomFaults::SendToControllers(const Request& request) {
  for (const SimulatedController& controller : cluster_.GetControllers()) {
    SendNotice(operator_process_, controller.process->GetAddress(), request);
  }
}

MessageFault RandomFaults::FilterMessage(const SentMessage& message) {
  checker_.ObserveMessage(message);
  MessageFault fault;
  if (unreliable_addresses_.contains(message.source) ||
      unreliable_addresses_.contains(message.destination)) {
    fault = DrawUnreliableMessageFault(message);
  } else if (delayed_types_.contains(message.request_type) && network_.DrawBoolean(0.5)) {
    fault.extra_delay = network_.DrawDuration(0s, network_.DrawDuration(0s, 3s));
  }
  if (network_.DrawBoolean(0.005)) fault.duplicate_delay = network_.DrawDuration(0s, 1s);
  return fault;
}

MessageFault RandomFaults::DrawUnreliableMessageFault(const SentMessage& message) {
  const uint64_t offset = network_.DrawInteger(0, message.payload_size);
  switch (network_.DrawInteger(0, 11)) {
    case 0:
      return {.is_reset = true};
    case 1:
      return {.extra_delay = network_.DrawDuration(0s, 1s)};
    case 2:
      return {.stall_offset = offset};
    case 3:
      return {.max_piece_bytes = message.payload_size / 4 + 1, .piece_interval = 50ms};
    case 4:
      return {.corrupt_offset = offset};
    default:
      return {};
  }
}

SimulatedNode& RandomFaults::DrawFailingNode() {
  return failing_nodes_.empty() ? network_.DrawElement(cluster_.GetNodes())
                                : *network_.DrawElement(failing_nodes_);
}

SimulatedNode& RandomFaults::SelectFailingNode() {
  SimulatedNode& node = DrawFailingNode();
  checker_.RecordNodeFailure(node);
  return node;
}

SimulatedController& RandomFaults::SelectController() {
  return network_.DrawElement(cluster_.GetControllers());
}

void RandomFaults::ScheduleUndo(std::string_view name, const Address& address,
                                std::function<void()> undo) {
  const Duration duration =
      network_.DrawDuration(0s, scenario_.round_duration / (1 << network_.DrawInteger(0, 5)));
  cluster_.LogEvent("fault: {} {} for {:.6f}", name, FormatAddress(address), ToSeconds(duration));
  undo_actions_.emplace(network_.GetTime() + duration, std::move(undo));
}

void RandomFaults::ScheduleNodeUndo(std::string_view name, SimulatedNode& node,
                                    std::function<void()> undo) {
  ScheduleUndo(name, node.member.address,
               [this, &node, member = node.member, undo = std::move(undo)] {
                 if (node.member == member) checker_.RecordNodeFailure(node);
                 undo();
               });
}

void RandomFaults::AddNode() { checker_.WatchNode(cluster_.AddNode()); }

void RandomFaults::CrashNode() {
  SimulatedNode& node = SelectFailingNode();
  if (!node.node || !MayCrashNode()) return;
  node.Crash();
  ScheduleNodeUndo("crash", node, [this, &node] {
    if (destroyed_node_ids_.contains(node.id)) return;
    cluster_.RestartNode(node);
    checker_.WatchNode(node);
    if (cut_off_addresses_.contains(node.member.address)) checker_.RecordNodeFailure(node);
  });
}

// Without a store, the map is lost with its last node, and only an operator can form a new cluster.
bool RandomFaults::MayCrashNode() { return !has_emptied_store_ || CountNodesWithMap() > 1; }

size_t RandomFaults::CountNodesWithMap() {
  return std::ranges::count_if(cluster_.GetNodes(), [](const SimulatedNode& node) {
    return node.node && node.GetGroups().HasMap();
  });
}

void RandomFaults::CrashManyNodes() {
  if (!network_.DrawBoolean(0.3)) return;
  const uint64_t count = network_.DrawInteger(2, 3 * cluster_.GetNodes().size());
  for (uint64_t index = 0; index < count; ++index) CrashNode();
}

void RandomFaults::DestroyNode() {
  if (destroyed_node_ids_.size() == kMaxAddedNodeCount) return;
  SimulatedNode& node = SelectFailingNode();
  if (!MayCrashNode() || !destroyed_node_ids_.insert(node.id).second) return;
  node.Crash();
  // The loss of a machine is silent.
  if (network_.DrawBoolean(0.5)) network_.IsolateAddress(node.member.address);
  ScheduleUndo("destroy", node.member.address, [this, &node] {
    AddNode();
    SendToControllers(DeclareDeadRequest{{node.id}});
  });
}

void RandomFaults::PauseNode() {
  SimulatedNode& node = SelectFailingNode();
  node.process->Pause();
  ScheduleNodeUndo("pause", node, [process = node.process] { process->Resume(); });
}

void RandomFaults::IsolateNode() {
  SimulatedNode& node = SelectFailingNode();
  const Address address = node.member.address;
  cut_off_addresses_.insert(address);
  network_.IsolateAddress(address);
  ScheduleNodeUndo("isolate", node, [this, &node, address] {
    if (network_.DrawBoolean(0.5)) node.process->ResetConnections();
    network_.HealAddress(address);
  });
}

std::vector<Address> RandomFaults::ListAddresses() {
  std::vector<Address> addresses = cluster_.GetOptions().controller.controllers;
  for (const SimulatedNode& node : cluster_.GetNodes()) addresses.push_back(node.member.address);
  for (const SimulatedClient& client : cluster_.GetClients()) {
    addresses.push_back(client.process.GetAddress());
  }
  return addresses;
}

std::function<void()> RandomFaults::BlockLinks(const std::set<Address>& side,
                                               double peer_probability) {
  enum Direction { kIncoming, kOutgoing, kBoth };
  const uint64_t direction = network_.DrawInteger(kIncoming, kBoth);
  std::vector<std::pair<Address, Address>> links;
  for (const Address& peer : ListAddresses()) {
    if (side.contains(peer) || !network_.DrawBoolean(peer_probability)) continue;
    for (const Address& address : side) {
      if (direction != kOutgoing) links.emplace_back(peer, address);
      if (direction != kIncoming) links.emplace_back(address, peer);
    }
  }
  cut_off_addresses_.insert(side.begin(), side.end());
  for (const auto& [source, destination] : links) network_.BlockLink(source, destination);
  return [this, links] {
    for (const auto& [source, destination] : links) network_.HealLink(source, destination);
  };
}

void RandomFaults::BlockNodeLinks() {
  SimulatedNode& node = SelectFailingNode();
  const double peer_probability = network_.DrawBoolean(0.5) ? 1 : 0.5;
  ScheduleNodeUndo("block links", node, BlockLinks({node.member.address}, peer_probability));
}

void RandomFaults::PartitionNetwork() {
  std::set<Address> side;
  for (const Address& address : ListAddresses()) {
    if (network_.DrawBoolean(0.5)) side.insert(address);
  }
  if (side.empty()) return;
  // Every node is cut off from some peer.
  for (const SimulatedNode& node : cluster_.GetNodes()) {
    cut_off_addresses_.insert(node.member.address);
    checker_.RecordNodeFailure(node);
  }
  ScheduleUndo("partition", *side.begin(), BlockLinks(side, /*peer_probability=*/1));
}

void RandomFaults::MakeNodeUnreliable() {
  SimulatedNode& node = SelectFailingNode();
  cut_off_addresses_.insert(node.member.address);
  const auto entry = unreliable_addresses_.insert(node.member.address);
  ScheduleNodeUndo("unreliable", node, [this, entry] {
    unreliable_addresses_.erase(entry);
    network_.ReleaseHeldMessages();
  });
}

void RandomFaults::CorruptChunk() {
  const SimulatedNode& node = DrawFailingNode();
  if (!node.node) return;
  const GroupIndex group = network_.DrawInteger(0, scenario_.cluster.parameters.group_count - 1);
  const std::vector<ChunkInfo> chunks = node.ReadGroup(group).chunks;
  if (chunks.empty()) return;
  const ChunkInfo& chunk = network_.DrawElement(chunks);
  cluster_.LogEvent("fault: corrupt {} on {}", chunk.key, FormatAddress(node.member.address));
  checker_.RecordChunkCorruption(chunk.id);
  const auto buffer = node.GetStore().PinChunk(group, chunk.key, chunk.id);
  GetContiguousBytes(buffer->segments, network_.DrawInteger(0, chunk.size_bytes - 1)).front() ^=
      std::byte{1};
}

void RandomFaults::GrowCluster() {
  if (cluster_.GetNodes().size() < scenario_.cluster.node_count + kMaxAddedNodeCount) AddNode();
}

void RandomFaults::DrainNode() {
  const SimulatedNode& node = network_.DrawElement(cluster_.GetNodes());
  drained_node_ids_.insert(node.id);
  SendToControllers(DrainRequest{{node.id}});
  ScheduleUndo("drain", node.member.address, [this, &node] {
    SendToControllers(DrainRequest{{node.id}, /*is_cancellation=*/true});
  });
}

void RandomFaults::CrashController() {
  SimulatedController& controller = SelectController();
  if (!controller.controller) return;
  controller.Crash();
  ScheduleUndo("crash", controller.process->GetAddress(), [this, &controller] {
    const std::string& old_state = network_.DrawElement(old_stored_states_);
    if (network_.DrawBoolean(0.5) && (!old_state.empty() || CountNodesWithMap() > 0)) {
      cluster_.LogEvent("fault: the store returns to {} bytes", old_state.size());
      cluster_.GetStoredState() = old_state;
      has_emptied_store_ |= old_state.empty();
    }
    cluster_.RestartController(controller);
  });
}

void RandomFaults::PauseController() { PauseProcess(*SelectController().process); }

void RandomFaults::PauseClient() {
  PauseProcess(network_.DrawElement(cluster_.GetClients()).process);
}

void RandomFaults::PauseProcess(SimulatedProcess& process) {
  process.Pause();
  ScheduleUndo("pause", process.GetAddress(), [&process] { process.Resume(); });
}

void RandomFaults::IsolateController() {
  const Address address = SelectController().process->GetAddress();
  network_.IsolateAddress(address);
  ScheduleUndo("isolate", address, [this, address] { network_.HealAddress(address); });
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

void RandomFaults::DelayMessageType() {
  const auto entry = delayed_types_.insert(network_.DrawElement(kDelayableTypes));
  ScheduleUndo(fmt::format("delay type {}", *entry), {},
               [this, entry] { delayed_types_.erase(entry); });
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
