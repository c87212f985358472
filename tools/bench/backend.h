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
  virtual Status SetValue(std::string_view key, std::span<const ByteSpan> parts) = 0;
  virtual Status DeleteValue(std::string_view key) = 0;
  // Includes "net.received_bytes".
  virtual CounterMap GetCounters() const = 0;
};

struct NodeLoad {
  uint64_t sent_bytes = 0;
  uint64_t used_bytes = 0;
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
};

// Each function starts servers with their files in `directory`. The first uses the cluster in
// options.cluster_directory instead, if that is not empty.
Result<std::unique_ptr<Backend>> CreateStripecacheBackend(const BenchOptions& options,
                                                          const std::filesystem::path& directory);
Result<std::unique_ptr<Backend>> CreatePeerBackend(const BenchOptions& options,
                                                   const std::filesystem::path& directory);

}  // namespace stripecache
