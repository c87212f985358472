// Starts Valkey or memcached servers, tuned for large values. journal/benchmark-fairness.md has the
// measurements behind the settings.
#include <absl/strings/str_split.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <mutex>
#include <thread>

#include "bench/compressing_client.h"
#include "bench/peer_client.h"
#include "bench/peer_connection.h"
#include "common/file.h"
#include "local_cluster/port_reservation.h"
#include "local_cluster/process.h"

namespace stripecache {
namespace {

constexpr Duration kStartTimeout = 60s;
constexpr int kMaxListenerDescriptor = 128;

bool IsProgramOnPath(const std::string& name) {
  const char* path = std::getenv("PATH");
  const std::vector<std::string> directories = absl::StrSplit(path != nullptr ? path : "", ':');
  return std::ranges::any_of(directories, [&](const std::string& directory) {
    return access((directory + "/" + name).c_str(), X_OK) == 0;
  });
}

Result<std::string> FindServerProgram(const std::string& backend) {
  if (backend == "memcached" && IsProgramOnPath(backend)) return backend;
  for (const std::string name : {"valkey-server", "redis-server"}) {
    if (backend == "valkey" && IsProgramOnPath(name)) return name;
  }
  return MakeError(StatusCode::kInvalidArgument, "--backend {} needs {} on PATH", backend,
                   backend == "valkey" ? "valkey-server or redis-server" : backend);
}

// The peers have no option for the congestion control. This applies the algorithm `name` to the
// listening socket of the child process `pid`, from which accepted sockets inherit it. Returns
// false if the system does not allow that.
bool SetCongestionControl(pid_t pid, std::string_view name) {
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  bool is_applied = false;
  for (int number = 0; number < kMaxListenerDescriptor; ++number) {
    const FileDescriptor socket(
        static_cast<int>(syscall(SYS_pidfd_getfd, process.Get(), number, 0)));
    is_applied |=
        setsockopt(socket.Get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
  }
  return is_applied;
}

struct PeerServer {
  Address address;
  uint16_t cluster_bus_port = 0;
  int node_index = 0;
  ProcessId process;
};

// In a Valkey Cluster, a node is one primary and the replicas of other shards, as a machine is.
class PeerBackend : public Backend {
 public:
  PeerBackend(BenchOptions options, ServerLocations locations)
      : options_(std::move(options)), locations_(std::move(locations)) {}

  ~PeerBackend() override {
    std::vector<ProcessId> processes(servers_.size());
    std::ranges::transform(servers_, processes.begin(), &PeerServer::process);
    std::ignore = KillProcesses(processes);
  }

  Status AdoptServers() {
    ASSIGN_OR_RETURN(const auto addresses, ResolveAddressList(options_.address));
    for (const Address& address : addresses) servers_.push_back({address});
    return {};
  }

  Status StartServers() {
    ASSIGN_OR_RETURN(program_, FindServerProgram(options_.backend));
    const int node_count = options_.node_count;
    const int server_count = node_count * (options_.use_valkey_cluster ? options_.copy_count : 1);
    ASSIGN_OR_RETURN(reservation_, ReservePorts(2 * server_count));
    for (int i = 0; i < server_count; ++i) {
      const int node_index = (i + i / node_count) % node_count;
      ASSIGN_OR_RETURN(const Address address,
                       ResolveAddress(fmt::format("{}:{}", locations_.node_hosts[node_index].ip,
                                                  reservation_.ports[2 * i])));
      servers_.push_back({address, reservation_.ports[2 * i + 1], node_index});
      RETURN_IF_ERROR(StartServer(servers_.back()));
    }
    const bool is_valkey = options_.backend == "valkey";
    // The version line starts with "valkey_version:", "redis_version:" or "VERSION ".
    const std::string label =
        is_valkey ? program_.substr(0, program_.find('-')) + "_version:" : "VERSION ";
    for (const PeerServer& server : servers_) {
      ASSIGN_OR_RETURN(const std::string text,
                       WaitForReply(server, is_valkey ? "INFO server" : "version", label));
      version_ = text.substr(0, text.find('\r'));
      is_congestion_control_set_ &=
          SetCongestionControl(server.process.pid, options_.congestion_control);
    }
    return options_.use_valkey_cluster ? FormValkeyCluster() : Status();
  }

  std::string GetDescription() const override {
    return fmt::format("{}, copies: {}{}{}{}, {} congestion control",
                       program_.empty() ? options_.backend : program_ + " " + version_,
                       options_.copy_count, options_.use_valkey_cluster ? ", cluster mode" : "",
                       options_.hedge_delay ? ", hedged reads" : "",
                       options_.compression == "none" ? "" : ", " + options_.compression,
                       is_congestion_control_set_ ? options_.congestion_control : "default");
  }

  Result<std::unique_ptr<BackendClient>> CreateClient() const override {
    std::vector<Address> addresses(servers_.size());
    std::ranges::transform(servers_, addresses.begin(), &PeerServer::address);
    std::unique_ptr<BackendClient> client = CreatePeerClient(options_, std::move(addresses));
    if (options_.compression == "none") return client;
    return CreateCompressingClient(options_, std::move(client));
  }

  std::vector<double> FetchRedundancyFactors(const std::vector<std::string>& keys) const override {
    return std::vector<double>(keys.size(), options_.use_valkey_cluster ? 1 : options_.copy_count);
  }

  std::map<std::string, std::string> GetClientEnvironment() const override {
    std::string addresses;
    for (const PeerServer& server : servers_) addresses += "," + FormatAddress(server.address);
    return {{"PEER_ADDRESS", addresses.substr(1)}};
  }

  Status InjectFault(const ScheduledFault& fault) override {
    if (fault.action >= FaultAction::kAdd) {
      return MakeError(StatusCode::kInvalidArgument, "--backend {} does not support it",
                       options_.backend);
    }
    for (PeerServer& server : servers_) {
      if (server.node_index == fault.operand) RETURN_IF_ERROR(ApplyFault(fault.action, server));
    }
    return {};
  }

  std::vector<pid_t> GetNodePids() const override {
    std::vector<pid_t> pids(servers_.size());
    std::ranges::transform(servers_, pids.begin(),
                           [&](const PeerServer& server) { return GetProcess(server).pid; });
    return pids;
  }

 private:
  ProcessId GetProcess(const PeerServer& server) const {
    const std::lock_guard lock(mutex_);
    return server.process;
  }

  std::filesystem::path GetLogPath(const PeerServer& server) const {
    return locations_.directory / fmt::format("{}.log", server.address.port);
  }

  // Each copy gets the memory of a whole node, so that replication causes no eviction.
  std::string FormatCommandLine(const PeerServer& server) const {
    const uint64_t memory_bytes =
        options_.node_memory_bytes * (options_.use_valkey_cluster ? 1 : options_.copy_count);
    const std::string& ip = locations_.node_hosts[server.node_index].ip;
    if (options_.backend == "memcached") {
      const uint64_t memory_mib = std::max<uint64_t>(memory_bytes / kMiB, 2);
      return fmt::format(
          "memcached --listen={} --port={} --user=nobody --memory-limit={} "
          "--max-item-size={}m --conn-limit={} --threads=4 --enable-largepages",
          ip, server.address.port, memory_mib, std::min<uint64_t>(memory_mib / 2, 1024),
          2 * options_.thread_count + 100);
    }
    std::string line = fmt::format(
        "env MALLOC_CONF=thp:always JE_MALLOC_CONF=thp:always {} --bind {} --port {} "
        "--maxmemory {} --maxmemory-policy allkeys-lru --disable-thp no --proto-max-bulk-len 2gb "
        "--client-query-buffer-limit 2gb --dbfilename {}.rdb --protected-mode no",
        program_, ip, server.address.port, memory_bytes, server.address.port);
    if (!options_.use_valkey_cluster) return line;
    return line + fmt::format(
                      " --cluster-enabled yes --cluster-port {} --cluster-config-file {}.conf "
                      "--cluster-node-timeout 1000 --cluster-require-full-coverage no "
                      "--cluster-allow-replica-migration no --repl-diskless-sync-delay 0 "
                      "--client-output-buffer-limit replica 0 0 0",
                      server.cluster_bus_port, server.address.port);
  }

  Status StartServer(PeerServer& server) {
    std::vector<std::string> arguments = absl::StrSplit(FormatCommandLine(server), ' ');
    if (options_.backend == "valkey") {
      arguments.insert(arguments.end(), {"--save", "", "--dir", locations_.directory});
    }
    arguments.insert(arguments.end(), options_.server_arguments.begin(),
                     options_.server_arguments.end());
    return RunOnHost(locations_.node_hosts[server.node_index], [&]() -> Status {
      ASSIGN_OR_RETURN(const ProcessId process, StartProcess(arguments, GetLogPath(server)));
      const std::lock_guard lock(mutex_);
      server.process = process;
      return {};
    });
  }

  // Repeats `command` until its reply contains `expected`, and returns the text after that.
  Result<std::string> WaitForReply(const PeerServer& server, const std::string& command,
                                   const std::string& expected) const {
    PeerConnection connection(server.address);
    for (const TimePoint deadline = std::chrono::steady_clock::now() + kStartTimeout;;) {
      const Result<std::string> reply = connection.ExecuteCommand(command);
      if (reply.IsOk() && reply->find(expected) != std::string::npos) {
        return reply->substr(reply->find(expected) + expected.size());
      }
      if (!IsProcessRunning(server.process) || std::chrono::steady_clock::now() >= deadline) {
        ASSIGN_OR_RETURN(const std::vector<TextLine> log, ReadTextLines(GetLogPath(server)));
        return MakeError(StatusCode::kUnavailable,
                         "{} did not answer '{}' with '{}'; its log ends: {}", program_, command,
                         expected, log.empty() ? "" : log.back().text);
      }
      std::this_thread::sleep_for(10ms);
    }
  }

  Status FormValkeyCluster() const {
    const auto execute = [&](int index, const std::string& command,
                             const std::string& expected = "+OK") {
      return WaitForReply(servers_[index], command, expected).GetStatus();
    };
    const int shard_count = options_.node_count;
    const auto server_count = static_cast<int>(servers_.size());
    for (int i = 0; i < server_count; ++i) {
      RETURN_IF_ERROR(execute(i, fmt::format("CLUSTER SET-CONFIG-EPOCH {}", i + 1)));
      RETURN_IF_ERROR(
          execute(i, fmt::format("CLUSTER MEET {} {} {}", locations_.node_hosts[0].ip,
                                 servers_[0].address.port, servers_[0].cluster_bus_port)));
    }
    for (int i = 0; i < shard_count; ++i) {
      RETURN_IF_ERROR(
          execute(i, fmt::format("CLUSTER ADDSLOTSRANGE {} {}", GetFirstValkeySlot(i, shard_count),
                                 GetFirstValkeySlot(i + 1, shard_count) - 1)));
    }
    for (int i = shard_count; i < server_count; ++i) {
      ASSIGN_OR_RETURN(const std::string id,
                       WaitForReply(servers_[i % shard_count], "CLUSTER MYID", ""));
      RETURN_IF_ERROR(execute(i, "CLUSTER REPLICATE " + id));
    }
    for (int i = 0; i < server_count; ++i) {
      if (i >= shard_count)
        RETURN_IF_ERROR(execute(i, "INFO replication", "master_link_status:up"));
      RETURN_IF_ERROR(execute(i, "CLUSTER INFO", "cluster_state:ok"));
      RETURN_IF_ERROR(
          execute(i, "CLUSTER INFO", fmt::format("cluster_slots_ok:{}", kValkeySlotCount)));
    }
    return {};
  }

  // These servers cannot be isolated without privileges. To a client, a pause looks the same.
  Status ApplyFault(FaultAction action, PeerServer& server) {
    const ProcessId process = GetProcess(server);
    if (action == FaultAction::kKill) return SendSignal(process, SIGKILL);
    if (action == FaultAction::kRestart) {
      RETURN_IF_ERROR(KillProcesses({&process, 1}));
      return StartServer(server);
    }
    const bool is_stop = action == FaultAction::kPause || action == FaultAction::kIsolate;
    return SendSignal(process, is_stop ? SIGSTOP : SIGCONT);
  }

  const BenchOptions options_;
  const ServerLocations locations_;
  std::string program_;  // Empty for the servers in options_.address.
  std::string version_;
  bool is_congestion_control_set_ = options_.address.empty();
  PortReservation reservation_;
  mutable std::mutex mutex_;
  std::vector<PeerServer> servers_;  // After StartServers, mutex_ guards each `process`.
};

}  // namespace

Result<std::unique_ptr<Backend>> CreatePeerBackend(const BenchOptions& options,
                                                   const ServerLocations& locations) {
  auto backend = std::make_unique<PeerBackend>(options, locations);
  RETURN_IF_ERROR(options.address.empty() ? backend->StartServers() : backend->AdoptServers());
  return {std::move(backend)};
}

}  // namespace stripecache
