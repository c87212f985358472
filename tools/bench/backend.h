// The interface between the benchmark and the cache that it measures.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "bench/bench_options.h"
#include "bench/workload.h"
#include "common/bytes.h"
#include "common/status.h"
#include "local_cluster/network_namespace.h"
#include "stripecache/phase_trace.h"

namespace stripecache {

using CounterMap = std::map<std::string, uint64_t>;

inline void AddCounters(const CounterMap& counters, CounterMap& sums) {
  for (const auto& [name, value] : counters) sums[name] += value;
}

// Thread-safe; each concurrent call uses its own connections. Errors are those of Client.
class BackendClient {
 public:
  virtual ~BackendClient() = default;

  // Opens the connections of one concurrent caller ahead of the measurement.
  virtual Status OpenConnections() = 0;
  // Returns the size of the value.
  virtual Result<uint64_t> GetValue(std::string_view key, MutableByteSpan buffer) = 0;
  // Also says where the time went, if the cache's client does.
  virtual Result<uint64_t> GetTracedValue(std::string_view key, MutableByteSpan buffer,
                                          PhaseTrace&) {
    return GetValue(key, buffer);
  }
  virtual Status SetValue(std::string_view key, std::span<const ByteSpan> parts) = 0;
  virtual Status DeleteValue(std::string_view key) = 0;
  // Includes "net.received_bytes".
  virtual CounterMap GetCounters() const = 0;
};

struct NodeLoad {
  uint64_t sent_bytes = 0;
  uint64_t used_bytes = 0;
  uint64_t eviction_count = 0;
};

// A set of running servers. The destructor stops the servers that the instance started.
class Backend {
 public:
  virtual ~Backend() = default;

  // Returns the server program, its version and its redundancy.
  virtual std::string GetDescription() const = 0;
  // Usable in a forked child.
  virtual Result<std::unique_ptr<BackendClient>> CreateClient() const = 0;
  // Thread-safe.
  virtual Status InjectFault(const ScheduledFault& fault) = 0;

  virtual std::vector<pid_t> GetNodePids() const = 0;
  virtual std::vector<pid_t> GetControllerPids() const { return {}; }
  // Returns the load of each node that is up, by node id. Empty if the servers do not report it.
  virtual std::map<std::string, NodeLoad> FetchNodeLoads() const { return {}; }
  // Returns the bytes that a set of each key must send for each byte of its value.
  virtual std::vector<double> FetchRedundancyFactors(
      const std::vector<std::string>& keys) const = 0;
  // Returns the environment variables with which another program finds the servers.
  virtual std::map<std::string, std::string> GetClientEnvironment() const = 0;
};

struct ServerLocations {
  std::filesystem::path directory;
  NetworkHost controller_host;          // The caller runs there.
  std::vector<NetworkHost> node_hosts;  // One for each node.
};

// Each function starts servers, unless options.address names them. The first also uses the cluster
// in options.cluster_directory, if that is not empty.
Result<std::unique_ptr<Backend>> CreateStripecacheBackend(const BenchOptions& options,
                                                          const ServerLocations& locations);
Result<std::unique_ptr<Backend>> CreatePeerBackend(const BenchOptions& options,
                                                   const ServerLocations& locations);

// Sets the node count, and the memory if it is known, from the running servers that `options` name.
Status ReadClusterSize(BenchOptions& options);

}  // namespace stripecache
