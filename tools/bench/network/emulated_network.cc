#include "bench/network/emulated_network.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>

#include "common/file.h"
#include "local_cluster/process.h"

namespace stripecache {
namespace {

// 198.18.0.0/15 is reserved for benchmarks. No route leads out of the namespaces.
constexpr std::string_view kSwitchIp = "198.19.0.1";
// Without ARP, a device sends frames to its own address, so both ends of a link share this one.
constexpr std::string_view kEthernetAddress = "02:00:00:00:00:01";
constexpr uint64_t kFrameBytes = 1514;
// Linux's default txqueuelen. TCP also limits the bytes that each socket has in this queue.
constexpr int kHostQueuePacketCount = 1000;

// The token bucket must cover the latency of its timer, or the link falls short of its rate.
uint64_t GetBurstBytes(const LinkOptions& link) {
  constexpr Duration kTimerLatency = 150us;
  return 16 * kKiB + static_cast<uint64_t>(ToSeconds(kTimerLatency) * link.bits_per_second / 8);
}

// An offloaded packet passes a queue as a whole, so it must be a small part of the bucket.
std::string FormatDeviceCommand(std::string_view device_name, const LinkOptions& link) {
  return fmt::format("link set {} mtu 1500 arp off txqueuelen 10000 gso_max_segs {} up\n",
                     device_name, GetBurstBytes(link) / 3 / kFrameBytes);
}

std::string FormatRateCommand(std::string_view device_name, const LinkOptions& link,
                              uint64_t buffer_bytes) {
  return fmt::format("qdisc add dev {} root handle 1: tbf rate {}bit burst {} limit {}\n",
                     device_name, link.bits_per_second, GetBurstBytes(link), buffer_bytes);
}

// `program` is ip or tc.
Status RunBatch(const NetworkHost& host, const std::string& program, const std::string& commands) {
  return RunOnHost(host, [&] {
    return RunProcess({program, "-batch", "-"}, commands).GetStatus();
  });
}

// Returns the counters of the rate-limited queues of `host`, by device name.
Result<std::map<std::string, QueueCounters>> ReadQueues(const NetworkHost& host) {
  std::map<std::string, QueueCounters> queues;
  RETURN_IF_ERROR(RunOnHost(host, [&]() -> Status {
    ASSIGN_OR_RETURN(const std::string text, RunProcess({"tc", "-json", "-stats", "qdisc"}));
    for (const auto& queue : nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false)) {
      if (queue["kind"] != "tbf") continue;
      queues[queue["dev"]] = {queue["bytes"], queue["packets"], queue["drops"]};
    }
    return {};
  }));
  return queues;
}

using Table = std::vector<std::vector<std::string>>;

// Returns the words of each line of the file `name` in /proc/net.
Result<Table> ReadKernelTable(const NetworkHost& host, const std::string& name) {
  Table rows;
  RETURN_IF_ERROR(RunOnHost(host, [&]() -> Status {
    ASSIGN_OR_RETURN(const auto lines, ReadTextLines("/proc/thread-self/net/" + name));
    for (const TextLine& line : lines) {
      rows.emplace_back() = absl::StrSplit(line.text, ' ', absl::SkipEmpty());
    }
    return {};
  }));
  return rows;
}

}  // namespace

Result<std::unique_ptr<EmulatedNetwork>> EmulatedNetwork::Create(const NetworkOptions& options) {
  auto network = std::make_unique<EmulatedNetwork>();
  network->switch_buffer_bytes_ = options.switch_buffer_bytes;
  ASSIGN_OR_RETURN(network->switch_, network->CreateHost(std::string(kSwitchIp)));
  for (const bool is_client : {false, true}) {
    for (const LinkOptions& link : is_client ? options.client_links : options.server_links) {
      RETURN_IF_ERROR(network->AddPort(link, is_client));
    }
  }
  RETURN_IF_ERROR(network->ConfigureDevices());
  return network;
}

Result<NetworkHost> EmulatedNetwork::CreateHost(std::string ip) {
  ASSIGN_OR_RETURN(namespaces_.emplace_back(), CreateNetworkNamespace());
  return NetworkHost{std::move(ip), GetDescriptorPath(namespaces_.back())};
}

Status EmulatedNetwork::AddPort(const LinkOptions& link, bool is_client) {
  const size_t index = ports_.size();
  ASSIGN_OR_RETURN(const NetworkHost host,
                   CreateHost(fmt::format("198.18.{}.{}", index / 250, index % 250 + 1)));
  ports_.push_back({fmt::format("port{}", index), host, link, is_client});
  return link.NeedsDelayLine() ? CreateDelayLine(ports_.back()) : Status();
}

Status EmulatedNetwork::CreateDelayLine(const Port& port) {
  std::vector<TunDevice> devices;
  const auto create_device = [&](const std::string& name) -> Status {
    ASSIGN_OR_RETURN(devices.emplace_back(), CreateTunDevice(name, port.link));
    return {};
  };
  RETURN_IF_ERROR(RunOnHost(switch_, [&] { return create_device(port.device_name); }));
  RETURN_IF_ERROR(RunOnHost(port.host, [&] { return create_device("eth0"); }));
  return delay_lines_.emplace_back().StartProcess(devices[0], devices[1], port.link);
}

// The switch routes. Across a bridge, a packet would stay charged to its socket, so TCP would treat
// the switch's buffer as a local queue and stop sending before it overflows.
Status EmulatedNetwork::ConfigureDevices() const {
  std::string commands = fmt::format("link set lo up\naddress add {}/32 dev lo\n", kSwitchIp);
  for (const Port& port : ports_) {
    if (!port.link.NeedsDelayLine()) {
      commands +=
          fmt::format("link add {0} address {1} type veth peer name eth0 address {1} netns {2}\n",
                      port.device_name, kEthernetAddress, port.host.namespace_path);
    }
    commands += FormatDeviceCommand(port.device_name, port.link);
    commands += fmt::format("route add {}/32 dev {}\n", port.host.ip, port.device_name);
  }
  RETURN_IF_ERROR(RunBatch(switch_, "ip", commands));
  for (const Port& port : ports_) {
    RETURN_IF_ERROR(RunBatch(port.host, "ip",
                             FormatDeviceCommand("eth0", port.link) +
                                 fmt::format("link set lo up\naddress add {}/32 dev eth0\n"
                                             "route add default via {} dev eth0 onlink\n",
                                             port.host.ip, kSwitchIp)));
  }
  return RunOnHost(switch_, [] {
    const bool is_written = !(std::ofstream("/proc/sys/net/ipv4/ip_forward") << 1).flush().fail();
    return is_written ? Status() : MakeSystemError("cannot enable ip_forward in the switch");
  });
}

std::vector<NetworkHost> EmulatedNetwork::GetHosts(bool is_client) const {
  std::vector<NetworkHost> hosts;
  for (const Port& port : ports_) {
    if (port.is_client == is_client) hosts.push_back(port.host);
  }
  return hosts;
}

Status EmulatedNetwork::ApplyLinkOptions() {
  std::string switch_commands;
  for (const Port& port : ports_) {
    switch_commands += FormatRateCommand(port.device_name, port.link, switch_buffer_bytes_);
    RETURN_IF_ERROR(RunBatch(
        port.host, "tc",
        FormatRateCommand("eth0", port.link, switch_buffer_bytes_) +
            fmt::format("qdisc add dev eth0 parent 1:1 pfifo limit {}\n", kHostQueuePacketCount)));
  }
  RETURN_IF_ERROR(RunBatch(switch_, "tc", switch_commands));
  for (DelayLine& delay_line : delay_lines_) delay_line.EnableDelayAndLoss();
  ASSIGN_OR_RETURN(initial_retransmission_count_, CountRetransmissions());
  return {};
}

Result<NetworkCounters> EmulatedNetwork::ReadCounters() const {
  NetworkCounters counters;
  ASSIGN_OR_RETURN(auto switch_queues, ReadQueues(switch_));
  for (const Port& port : ports_) {
    (port.is_client ? counters.to_clients : counters.to_servers)
        .Add(switch_queues[port.device_name]);
    if (!port.is_client) continue;
    ASSIGN_OR_RETURN(auto host_queues, ReadQueues(port.host));
    counters.from_clients.Add(host_queues["eth0"]);
    counters.client_links.push_back({switch_queues[port.device_name], host_queues["eth0"]});
  }
  ASSIGN_OR_RETURN(const uint64_t retransmission_count, CountRetransmissions());
  counters.retransmitted_segment_count = retransmission_count - initial_retransmission_count_;
  return counters;
}

Result<uint64_t> EmulatedNetwork::CountRetransmissions() const {
  uint64_t count = 0;
  for (const Port& port : ports_) {
    // Rows of names and rows of values alternate.
    ASSIGN_OR_RETURN(const Table rows, ReadKernelTable(port.host, "snmp"));
    for (size_t i = 0; i + 1 < rows.size(); i += 2) {
      const auto name = std::ranges::find(rows[i], "RetransSegs");
      if (name != rows[i].end()) count += std::stoull(rows[i + 1].at(name - rows[i].begin()));
    }
  }
  return count;
}

Result<int> EmulatedNetwork::CountConnectionsPerServer() const {
  constexpr size_t kRemoteAddressColumn = 2;
  constexpr size_t kStateColumn = 3;
  constexpr std::string_view kEstablishedState = "01";
  int max_count = 0;
  for (const NetworkHost& host : GetClientHosts()) {
    ASSIGN_OR_RETURN(const Table rows, ReadKernelTable(host, "tcp"));
    std::map<std::string, int> counts;
    for (const auto& row : rows) {
      if (row.at(kStateColumn) != kEstablishedState) continue;
      max_count = std::max(max_count, ++counts[row[kRemoteAddressColumn]]);
    }
  }
  return max_count;
}

}  // namespace stripecache
