// The parameters of one benchmark run. docs/bench.md describes each.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "bench/network/link.h"
#include "common/time.h"
#include "stripecache/tls_options.h"

namespace stripecache {

inline constexpr int kMaxClientHostCount = 256;
inline constexpr int kMaxTraceProcessCount = 4096;
inline constexpr const char* kHostCacheSizeVariable = "STRIPECACHE_HOST_CACHE_SIZE";

// In the first three sections, 0 or an empty optional selects the profile's value.
struct BenchOptions {
  // Servers.
  std::string backend = "stripecache";
  std::string cluster_directory;  // Empty starts temporary servers.
  int node_count = 0;
  uint64_t node_memory_bytes = 0;
  int rack_count = 0;  // Remains 0 if each node has its own rack.
  uint32_t scale_divisor = 0;
  std::optional<Duration> network_delay;
  std::vector<std::string> server_arguments;

  // Servers on other machines: seeds for stripecache, and every server for a peer.
  std::string address;
  std::string token_file;
  TlsOptions tls;  // Temporary servers get its mode.

  // Workload.
  std::string profile = "scaled";
  std::string trace_directory;
  uint64_t logical_bytes = 0;
  uint64_t min_size_bytes = 0;
  uint64_t max_size_bytes = 0;
  double rate = 0;  // Gets per second, or sets per second if `ratio` has no gets.

  bool saturate = false;
  std::string ratio = "8:1";
  Duration duration = 20s;
  Duration warm_up = 2s;
  bool skip_preload = false;
  int hot_object_count = 0;
  uint64_t seed = 1;
  std::string key_prefix = "bench/";
  std::string sample_file;
  std::string value_directory;  // Empty generates incompressible values.
  Duration idle_time{0};        // Before each call of a closed loop.
  std::string shell_command;    // Runs after the preload, instead of the measurement.

  // The network profile. For rates, the load and the host count, 0 selects the profile's value.
  LinkOptions client_link;
  uint64_t node_link_bits_per_second = 0;
  LinkOptions slow_node_link;  // Of node 0.
  uint64_t switch_buffer_bytes = 2'000'000;
  int client_host_count = 0;
  double link_load = 0;  // The bytes of the gets, as a fraction of each client's link rate.

  // Clients.
  int thread_count = 0;  // 0 selects a count from the mode and the number of cores.
  int independent_client_count = 0;
  int min_process_count = 0;  // 0 as for `thread_count`.
  // Frees about a fifth of the CPU at saturation, but overlooks corruption within a page, so it is
  // off. Turn it on to measure the cost of the check. See journal/benchmark-values.md.
  bool use_sparse_check = false;
  Duration timeout = 10s;
  std::string tuning;
  // What the gets of a host share: "none", "transfers" or "cache". Empty selects a default.
  std::string sharing;

  // Valkey and memcached.
  int copy_count = 1;
  std::optional<Duration> hedge_delay;
  bool use_valkey_cluster = false;
  std::string compression = "none";
  std::string congestion_control;  // Empty selects the profile's value.

  // Continuous faults.
  double paused_fraction = 0;
  Duration pause_duration = 500ms;

  // Events that happen once, at `event_time`.
  std::optional<Duration> event_time;  // Defaults to half of `duration`.
  int killed_node_count = 0;
  int killed_holder_count = 0;
  int added_node_count = 0;
  int drained_node_count = 0;
  double hot_burst_factor = 1;
  bool reconnect = false;

  // The profile combined-faults, whose faults start at `event_time`.
  std::vector<std::string> combined_faults;  // Empty selects all.
  std::string plot_file;

  // Returns `tuning`, after the overrides that implement `sharing`.
  std::string GetClientTuning() const {
    if (sharing == "cache") return tuning;
    return (sharing == "transfers" ? "retain_values=0" : "share_transfers=0") +
           (tuning.empty() ? "" : "," + tuning);
  }
  bool HasCombinedFaults() const { return profile == "combined-faults"; }
  bool HasLinks() const { return profile == "network" || HasCombinedFaults(); }
  bool StartsServers() const { return cluster_directory.empty() && address.empty(); }
  bool EmulatesNetwork() const { return HasLinks() && address.empty(); }
};

}  // namespace stripecache
