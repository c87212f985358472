// The faults of RandomFaults that affect links and messages.
#include "protocol/lease_messages.h"
#include "protocol/maintenance_messages.h"
#include "protocol/membership_messages.h"
#include "simulation/random_faults.h"

namespace stripecache {
namespace {

// Delaying these makes no node look failed to a reader or to the failure detector.
constexpr std::array kDelayableTypes = {
    ReserveRequest::kType,   UploadRequest::kType,         CommitRequest::kType,
    WriteBackRequest::kType, SavedNotice::kType,           AbandonNotice::kType,
    ConfigureRequest::kType, ReadStateRequest::kType,      ReleaseSourcesNotice::kType,
    SealRequest::kType,      ProbeRequest::kType,          CollectRequest::kType,
    DropRequest::kType,      InstallRecordsRequest::kType, InventoryRequest::kType,
    RepairNotice::kType,     LeaseRequest::kType,          ReadWitnessesRequest::kType};

}  // namespace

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

void RandomFaults::IsolateNode() {
  SimulatedNode& node = DrawFailingNode();
  const Address address = node.member.address;
  network_.IsolateAddress(address);
  ScheduleOutageEnd("isolate", {address}, [this, &node, address] {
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
  // A firewall can refuse connections to a process that is running.
  constexpr std::array<std::optional<ConnectionError>, 5> kErrors = {ConnectionError::kNoRoute,
                                                                     ConnectionError::kRefused};
  const std::optional<ConnectionError> error = network_.DrawElement(kErrors);
  if (error == ConnectionError::kRefused) {
    for (const Address& address : side) evictions_.RecordCrash(address);
  }
  std::vector<std::pair<Address, Address>> links;
  std::string hosts;
  for (const Address& peer : ListAddresses()) {
    if (side.contains(peer) || !network_.DrawBoolean(peer_probability)) continue;
    hosts += fmt::format(" {}", peer.ip.back());
    for (const Address& address : side) {
      if (direction != kOutgoing) links.emplace_back(peer, address);
      if (direction != kIncoming) links.emplace_back(address, peer);
    }
  }
  cluster_.LogEvent("the next fault {} messages {}{}",
                    !error                               ? "delays"
                    : error == ConnectionError::kRefused ? "refuses"
                                                         : "has no route for",
                    std::array{"from", "to", "from and to"}[direction], hosts);
  for (const auto& [source, destination] : links) {
    ++link_fault_counts_[{source, destination}];
    if (error) {
      network_.RejectLink(source, destination, *error);
    } else {
      network_.BlockLink(source, destination);
    }
  }
  return [this, links] {
    for (const auto& link : links) {
      if (--link_fault_counts_[link] == 0) network_.HealLink(link.first, link.second);
    }
  };
}

void RandomFaults::BlockNodeLinks() {
  const std::set<Address> side = {DrawFailingNode().member.address};
  const double peer_probability = network_.DrawBoolean(0.5) ? 1 : 0.5;
  ScheduleOutageEnd("block links", side, BlockLinks(side, peer_probability));
}

// The nodes still reach each other in these two, so neither explains a miss.
void RandomFaults::BlockControllerLinks() {
  const std::vector<Address>& controllers = cluster_.GetOptions().controller.controllers;
  const std::set<Address> side(controllers.begin(), controllers.end());
  ScheduleUndo("block controller links", side, BlockLinks(side, /*peer_probability=*/0.4));
}

void RandomFaults::BlockClientLinks() {
  const std::set<Address> side = {network_.DrawElement(cluster_.GetClients()).process.GetAddress()};
  ScheduleUndo("block client links", side, BlockLinks(side, /*peer_probability=*/0.4));
}

void RandomFaults::CongestClient() {
  SimulatedProcess& process = network_.DrawElement(cluster_.GetClients()).process;
  // With limited faults the link keeps delivering to every connection, so calls must succeed.
  const uint64_t call_bytes = scenario_.max_value_bytes + 400 * cluster_.GetNodes().size();
  LinkOptions link{.bytes_per_second = call_bytes * network_.DrawInteger(4, 40),
                   .window_bytes = 4 * kKiB};
  if (scenario_.has_unlimited_faults) {
    link.bytes_per_second = call_bytes * 8 >> network_.DrawInteger(0, 6);
    link.buffer_bytes = link.bytes_per_second * 4 >> network_.DrawInteger(0, 8);
  }
  process.SetLink(link);
  ScheduleUndo(fmt::format("limit to {} bytes per second", link.bytes_per_second),
               {process.GetAddress()}, [&process] { process.SetLink({}); });
}

void RandomFaults::PartitionNetwork() {
  std::set<Address> side;
  for (const Address& address : ListAddresses()) {
    if (network_.DrawBoolean(0.5)) side.insert(address);
  }
  ScheduleOutageEnd("partition", side, BlockLinks(side, /*peer_probability=*/1));
}

void RandomFaults::SilenceRacks() {
  std::set<std::string> racks;
  for (uint64_t count = network_.DrawInteger(1, cluster_.GetNodes().size() / 2); count > 0;
       --count) {
    racks.insert(network_.DrawElement(cluster_.GetNodes()).rack);
  }
  SilenceNodes("racks", [&](const SimulatedNode& node) { return racks.contains(node.rack); });
}

void RandomFaults::SilenceZone() {
  const std::string zone = network_.DrawElement(cluster_.GetNodes()).zone;
  operator_process_.CountEvent("simulation.zone_outage");
  SilenceNodes(zone, [&](const SimulatedNode& node) { return node.zone == zone; });
}

void RandomFaults::SilenceNodes(std::string_view name,
                                absl::FunctionRef<bool(const SimulatedNode&)> is_selected) {
  std::set<Address> side;
  std::vector<SimulatedProcess*> processes;
  for (const SimulatedNode& node : cluster_.GetNodes()) {
    if (!is_selected(node)) continue;
    side.insert(node.member.address);
    processes.push_back(node.process);
  }
  if (network_.DrawBoolean(0.7)) {
    return ScheduleOutageEnd(fmt::format("cut off {}", name), side,
                             BlockLinks(side, /*peer_probability=*/1));
  }
  std::ranges::for_each(processes, &SimulatedProcess::Pause);
  ScheduleOutageEnd(fmt::format("pause {}", name), side,
                    [processes] { std::ranges::for_each(processes, &SimulatedProcess::Resume); });
}

void RandomFaults::MakeNodeUnreliable() {
  const auto entry = unreliable_addresses_.insert(DrawFailingNode().member.address);
  ScheduleOutageEnd("unreliable", {*entry}, [this, entry] {
    unreliable_addresses_.erase(entry);
    network_.ReleaseHeldMessages();
  });
}

void RandomFaults::IsolateController() {
  const Address address = SelectController().process->GetAddress();
  network_.IsolateAddress(address);
  ScheduleUndo("isolate", {address}, [this, address] { network_.HealAddress(address); });
}

void RandomFaults::DelayMessageType() {
  const auto entry = delayed_types_.insert(network_.DrawElement(kDelayableTypes));
  ScheduleUndo(fmt::format("delay type {}", *entry), {},
               [this, entry] { delayed_types_.erase(entry); });
}

}  // namespace stripecache
