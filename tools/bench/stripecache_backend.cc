// Measures a stripecache cluster through the public client.
#include <absl/algorithm/container.h>

#include <algorithm>
#include <atomic>
#include <random>

#include "admin/cluster_report.h"
#include "bench/backend.h"
#include "bench/progress.h"
#include "common/file.h"
#include "local_cluster/local_cluster.h"
#include "stripecache/client.h"

namespace stripecache {
namespace {

// More callers would only delay the start on a slow link.
constexpr int kMaxConnectingCallerCount = 64;

class StripecacheClient : public BackendClient {
 public:
  StripecacheClient(Client client, int node_count)
      : client_(std::move(client)), node_count_(node_count) {}

  // Each call asks a group of 16 nodes, so a node is left out with probability e^-8.
  Status OpenConnections() override {
    if (connecting_caller_count_++ >= kMaxConnectingCallerCount) return {};
    for (int i = 0; i <= node_count_ / 2; ++i) {
      const Result<ObjectInfo> info = client_.Stat(fmt::format("bench/connect/{}", i));
      // After the first answer, an error means only that some groups are unavailable.
      if (!info.IsOk() && info.GetCode() != StatusCode::kMiss) {
        return i == 0 ? info.GetStatus() : Status();
      }
    }
    return {};
  }

  Result<uint64_t> GetValue(std::string_view key, MutableByteSpan buffer) override {
    PhaseTrace trace;
    return GetTracedValue(key, buffer, trace);
  }

  Result<uint64_t> GetTracedValue(std::string_view key, MutableByteSpan buffer,
                                  PhaseTrace& trace) override {
    ASSIGN_OR_RETURN(const ObjectInfo info, client_.GetInto(key, buffer));
    trace = info.trace;
    return info.size_bytes;
  }

  Status SetValue(std::string_view key, std::span<const ByteSpan> parts) override {
    return client_.SetParts(key, parts);
  }

  Status DeleteValue(std::string_view key) override { return client_.Delete(key); }

  CounterMap GetCounters() const override { return client_.GetCounters(); }

 private:
  const Client client_;
  const int node_count_;
  std::atomic<int> connecting_caller_count_ = 0;
};

class StripecacheBackend : public Backend {
 public:
  // `cluster` is null for the servers in options.address.
  StripecacheBackend(const BenchOptions& options, std::unique_ptr<LocalCluster> cluster)
      : options_(options),
        cluster_(std::move(cluster)),
        client_options_{.address = cluster_ ? cluster_->GetDescription().address : options.address,
                        .token_file = options.token_file,
                        .timeout = options.timeout,
                        .tuning = options.GetClientTuning(),
                        .shares_connections = false,
                        .tls = options.tls} {}

  ~StripecacheBackend() override {
    Status status;
    if (options_.StartsServers()) {
      status = cluster_->Stop();
    } else if (are_controllers_paused_) {
      status = InjectControllerFaults(Fault::kResume);
    }
    if (!status.IsOk()) PrintProgress("cleanup failed: {}", status.GetMessage());
  }

  std::string GetDescription() const override { return "stripecache"; }

  Result<std::unique_ptr<BackendClient>> CreateClient() const override {
    ASSIGN_OR_RETURN(Client client, Client::Create(client_options_));
    return {std::make_unique<StripecacheClient>(std::move(client), options_.node_count)};
  }

  Status InjectFault(const ScheduledFault& fault) override {
    if (fault.action == FaultAction::kAdd) return cluster_->AddNodes(fault.operand);
    if (fault.action == FaultAction::kDrain) return DrainNodes(fault.operand);
    if (fault.action == FaultAction::kKillHolders) return KillHolders(fault.operand);
    ASSIGN_OR_RETURN(const Fault node_fault, ParseFault(GetFaultActionName(fault.action)));
    return cluster_->InjectNodeFault(node_fault, fault.operand);
  }

  std::vector<pid_t> GetNodePids() const override {
    if (!cluster_) return {};
    return GetRunningPids(cluster_->GetDescription().nodes);
  }

  std::vector<pid_t> GetControllerPids() const override {
    if (!cluster_) return {};
    return GetRunningPids(cluster_->GetDescription().controllers);
  }

  std::map<std::string, NodeLoad> FetchNodeLoads() const override {
    Result<AdminClient> client = AdminClient::Create(client_options_);
    if (!client.IsOk()) return {};
    const Result<ClusterObservation> observation = ObserveCluster(*client);
    if (!observation.IsOk()) return {};
    std::map<std::string, NodeLoad> loads;
    for (const NodeReport& report : BuildClusterReport(*observation).nodes) {
      if (!report.statistics || report.node.state != NodeState::kUp) continue;
      const NodeStatistics& statistics = *report.statistics;
      loads[report.node.node_id] = {statistics.sent_bytes, statistics.used_bytes,
                                    absl::c_accumulate(statistics.eviction_counts, uint64_t{0})};
    }
    return loads;
  }

  std::vector<double> FetchRedundancyFactors(const std::vector<std::string>& keys) const override {
    std::vector<double> factors(keys.size(), 1);
    const Result<Client> client = Client::Create(client_options_);
    for (size_t i = 0; client.IsOk() && i < keys.size(); ++i) {
      const Result<ObjectInfo> info = client->Stat(keys[i]);
      if (info.GetCode() == StatusCode::kMiss) continue;
      if (!info.IsOk()) break;
      factors[i] += static_cast<double>(info->parity_chunk_count) / info->data_chunk_count;
    }
    return factors;
  }

  std::map<std::string, std::string> GetClientEnvironment() const override {
    return {{"STRIPECACHE_ADDRESS", client_options_.address},
            {"STRIPECACHE_TOKEN_FILE", client_options_.token_file},
            {"STRIPECACHE_TLS", std::string(GetTlsModeName(client_options_.tls.mode))},
            {"STRIPECACHE_TUNING", client_options_.tuning}};
  }

 private:
  template <typename Daemon>
  static std::vector<pid_t> GetRunningPids(const std::vector<Daemon>& daemons) {
    std::vector<pid_t> pids;
    for (const Daemon& daemon : daemons) {
      if (IsProcessRunning(daemon.process)) pids.push_back(daemon.process.pid);
    }
    return pids;
  }

  Status InjectControllerFaults(Fault fault) {
    const size_t controller_count = cluster_->GetDescription().controllers.size();
    for (size_t index = 0; index < controller_count; ++index) {
      RETURN_IF_ERROR(cluster_->InjectControllerFault(fault, static_cast<int>(index)));
    }
    return {};
  }

  Status DrainNodes(int count) {
    const std::vector<LocalNode> nodes = cluster_->GetDescription().nodes;
    DrainRequest request;
    for (int i = 1; i <= count; ++i) request.node_ids.push_back(nodes[options_.node_count - i].id);
    ASSIGN_OR_RETURN(AdminClient client, AdminClient::Create(client_options_));
    return client.CallLeader(request).GetStatus();
  }

  // A paused controller replaces no member, so the object stays degraded.
  Status KillHolders(int count) {
    ASSIGN_OR_RETURN(const Client client, Client::Create(client_options_));
    ASSIGN_OR_RETURN(const Inspection inspection, client.Inspect(GetFirstKey(options_)));
    are_controllers_paused_ = true;
    RETURN_IF_ERROR(InjectControllerFaults(Fault::kPause));
    for (const LocalNode& node : cluster_->GetDescription().nodes) {
      if (std::ranges::any_of(inspection.chunks, [&](const ChunkLocation& chunk) {
            return chunk.node_id == node.id && chunk.index < count;
          })) {
        RETURN_IF_ERROR(cluster_->InjectNodeFault(Fault::kKill, node.index));
      }
    }
    return {};
  }

  const BenchOptions options_;
  const std::unique_ptr<LocalCluster> cluster_;
  const ClientOptions client_options_;
  std::atomic<bool> are_controllers_paused_ = false;
};

// Servers off loopback require a secret, which also serves as the clients' token.
Status WriteSecret(const std::string& path) {
  std::random_device random;
  std::string secret;
  for (int i = 0; i < 8; ++i) secret += fmt::format("{:08x}", random());
  return ReplaceFile(path, secret, 0600);
}

}  // namespace

Result<std::unique_ptr<Backend>> CreateStripecacheBackend(const BenchOptions& options,
                                                          const ServerLocations& locations) {
  // Rejects an invalid --tuning before any process starts. Client::Create opens no connection.
  RETURN_IF_ERROR(Client::Create({.address = "127.0.0.1:1", .tuning = options.tuning}).GetStatus());
  if (!options.address.empty()) return {std::make_unique<StripecacheBackend>(options, nullptr)};
  LocalClusterOptions cluster_options{.node_count = options.node_count,
                                      .memory_bytes = options.node_memory_bytes,
                                      .rack_count = options.rack_count,
                                      .scale_divisor = options.scale_divisor,
                                      .network_delay = *options.network_delay,
                                      .node_arguments = options.server_arguments,
                                      .controller_host = locations.controller_host,
                                      .node_hosts = locations.node_hosts};
  BenchOptions backend_options = options;
  const std::string tls_argument = fmt::format("--tls={}", GetTlsModeName(options.tls.mode));
  cluster_options.node_arguments.push_back(tls_argument);
  cluster_options.controller_arguments.push_back(tls_argument);
  if (options.EmulatesNetwork() || options.tls.mode == TlsMode::kRequired) {
    backend_options.token_file = locations.directory / "secret";
    RETURN_IF_ERROR(WriteSecret(backend_options.token_file));
    const std::string argument = "--node-secret-file=" + backend_options.token_file;
    cluster_options.node_arguments.push_back(argument);
    cluster_options.controller_arguments.push_back(argument);
  }
  ASSIGN_OR_RETURN(auto cluster, options.StartsServers()
                                     ? LocalCluster::Start(locations.directory, cluster_options)
                                     : LocalCluster::Open(options.cluster_directory));
  return {std::make_unique<StripecacheBackend>(backend_options, std::move(cluster))};
}

Status ReadClusterSize(BenchOptions& options) {
  if (options.address.empty()) {
    ASSIGN_OR_RETURN(const auto cluster, LocalCluster::Open(options.cluster_directory));
    const ClusterDescription description = cluster->GetDescription();
    options.node_count = static_cast<int>(description.nodes.size());
    options.node_memory_bytes = description.options.memory_bytes;
    options.network_delay = description.options.network_delay;
  } else if (options.backend == "stripecache") {
    ASSIGN_OR_RETURN(AdminClient client, AdminClient::Create({.address = options.address,
                                                              .token_file = options.token_file,
                                                              .timeout = options.timeout,
                                                              .tls = options.tls}));
    ASSIGN_OR_RETURN(const ClusterObservation observation, ObserveCluster(client));
    options.node_count = static_cast<int>(BuildClusterReport(observation).nodes.size());
  } else {
    ASSIGN_OR_RETURN(const auto addresses, ResolveAddressList(options.address));
    options.node_count = static_cast<int>(addresses.size());
  }
  return {};
}

}  // namespace stripecache
