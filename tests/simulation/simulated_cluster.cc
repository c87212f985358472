#include "simulation/simulated_cluster.h"

#include "placement/configuration.h"
#include "simulation/simulated_predecessor.h"

namespace stripecache {

bool SimulatedNode::IsChunkIntact(GroupIndex group, const ChunkInfo& chunk) const {
  const auto buffer = GetStore().GetChunkStore().PinChunk(group, chunk.key, chunk.id);
  return ComputeBlockChecksums(chunk.id, AsConstSegments(buffer->segments)) ==
         buffer->block_checksums;
}

void SimulatedNode::Crash() {
  process->Crash();
  node.reset();
}

Predecessor SimulatedNode::StopWithMemory(bool is_reload) {
  process->Crash();
  return MakePredecessor(std::move(node), is_reload, keepers);
}

Predecessor SimulatedNode::CrashWithRecords() {
  Result<CrashSnapshot> decoded = DecodeCrashState(EncodeCrashState(*node));
  CHECK(decoded.IsOk() == GetGroups().HasMap(), "{}", decoded.GetStatus().GetMessage());
  Predecessor predecessor = StopWithMemory(/*is_reload=*/false);
  if (decoded.IsOk()) {
    predecessor.snapshot = std::move(decoded->snapshot);
    predecessor.record_checksums = std::move(decoded->record_checksums);
  }
  return predecessor;
}

void SimulatedController::Crash() {
  process->Crash();
  controller.reset();
}

std::string FormatConfiguration(const GroupConfiguration& configuration) {
  const auto format_members = [](const std::vector<Member>& members) {
    std::string text;
    for (const Member& member : members) text += fmt::format(" {}", member.address.ip.back());
    return text;
  };
  const Epoch& epoch = configuration.epoch;
  return fmt::format("group {} generation {} epoch {}.{:x}.{} current{} next{} sources{}",
                     configuration.group, configuration.generation, epoch.configuration_number,
                     epoch.term, epoch.attempt, format_members(ListMembers(configuration.current)),
                     format_members(ListMembers(configuration.next.value_or(MemberSet()))),
                     format_members(configuration.chunk_sources));
}

ReadOptions MakeGetOptions(std::string& buffer) {
  return {[&buffer](const Record& record) {
    buffer.resize(GetValueSize(record));
    return std::as_writable_bytes(std::span(buffer));
  }};
}

SimulatedCluster::SimulatedCluster(SimulatedClusterOptions options)
    : options_(std::move(options)),
      network_(options_.seed, options_.network),
      controllers_(options_.controller_count) {
  for (SimulatedController& controller : controllers_) {
    controller.process = &network_.AddProcess();
    options_.controller.controllers.push_back(controller.process->GetAddress());
  }
  options_.node.controllers = options_.controller.controllers;
  options_.controller.formation = {options_.node_count, options_.parameters};
  for (SimulatedController& controller : controllers_) {
    StartController(controller, /*is_elected=*/&controller == &controllers_.front());
    options_.controller.formation.reset();
  }
  while (nodes_.size() < options_.node_count) AddNode();
}

void SimulatedCluster::LogStores() const {
  for (const SimulatedNode& node : nodes_) {
    if (!node.node) continue;
    const std::string address = FormatAddress(node.member.address);
    for (const GroupIndex group : node.GetGroups().GetHeldGroups()) {
      const GroupVersions versions = node.GetStore().GetVersions(group);
      LogEvent("{} group {} clock {} floor {}", address, group, FormatVersion(versions.clock),
               FormatVersion(versions.floor));
      const GroupPage page = node.ReadGroup(group);
      for (const auto& [key, record] : page.records) {
        LogEvent("{} {} {} {}", address, key, FormatVersion(record.version),
                 GetRecordKindName(record.kind));
      }
      for (const ChunkInfo& chunk : page.chunks) {
        LogEvent("{} {} {} chunk {}", address, chunk.key, FormatVersion(chunk.version),
                 chunk.id.index);
      }
    }
  }
}

SimulatedNode& SimulatedCluster::AddNode() {
  const size_t index = nodes_.size();
  const size_t rack_index = index < options_.single_node_rack_count ? options_.rack_count + index
                                                                    : index % options_.rack_count;
  nodes_.push_back(
      {fmt::format("node-{}", index), fmt::format("rack-{}", rack_index), &network_.AddProcess()});
  if (options_.zone_count > 0)
    nodes_.back().zone = fmt::format("zone-{}", index % options_.zone_count);
  StartNode(nodes_.back());
  return nodes_.back();
}

void SimulatedCluster::RestartNode(SimulatedNode& node, const Predecessor& predecessor) {
  node.Crash();
  node.process = &network_.RestartProcess(*node.process);
  StartNode(node, predecessor);
}

void SimulatedCluster::StartNode(SimulatedNode& node, const Predecessor& predecessor) {
  NodeOptions options = options_.node;
  options.node_id = node.id;
  options.rack = node.rack;
  options.zone = node.zone;
  options.memory_bytes = node.memory_bytes.value_or(options.memory_bytes);
  options.advertised_address = node.process->GetAddress();
  options.membership.state_store = &node.state_file;
  node.state_file.process = node.process;
  node.node = std::make_unique<Node>(*node.process, std::move(options), predecessor);
  node.member = node.node->GetContext().self;
  node.process->ServeRequests(*node.node);
}

SimulatedNode* SimulatedCluster::FindNode(IncarnationId incarnation) {
  for (SimulatedNode& node : nodes_) {
    if (node.node && node.member.incarnation == incarnation) return &node;
  }
  return nullptr;
}

void SimulatedCluster::RestartController(SimulatedController& controller, bool is_elected) {
  controller.Crash();
  controller.process = &network_.RestartProcess(*controller.process);
  StartController(controller, is_elected);
}

void SimulatedCluster::StartController(SimulatedController& controller, bool is_elected) {
  controller.store = std::make_unique<MemoryStateStore>(*controller.process, stored_state_);
  controller.store->SetLeadership(is_elected);
  controller.controller =
      std::make_unique<Controller>(*controller.process, *controller.store, options_.controller);
  controller.process->ServeRequests(*controller.controller);
}

SimulatedClient& SimulatedCluster::AddClient(Duration timeout, const ClientTuning& tuning,
                                             Role role, std::shared_ptr<HostTable> host_table) {
  std::vector<Address> seeds = options_.controller.controllers;
  for (const SimulatedNode& node : nodes_) seeds.push_back(node.member.address);
  return clients_.emplace_back(network_.AddProcess(role), seeds, timeout, tuning,
                               std::move(host_table));
}

GroupConfiguration SimulatedCluster::GetLatestConfiguration(GroupIndex group) const {
  GroupConfiguration latest;
  for (const SimulatedNode& node : nodes_) {
    if (node.node && node.GetGroups().HasMap() && node.GetGroups().GetEpoch(group) > latest.epoch) {
      latest = node.GetGroups().CopyConfiguration(group);
    }
  }
  return latest;
}

}  // namespace stripecache
