// Computes the statistics of a run. docs/bench.md describes the fields.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <vector>

#include "bench/backend.h"
#include "bench/sample.h"

namespace stripecache {

struct NetworkMeasurement {
  NetworkCounters initial_counters;  // Before the warm-up.
  NetworkCounters final_counters;
  int max_connections_per_server = 0;
};

struct HostMeasurement {
  uint32_t label = 0;  // The trace's host_index.
  uint64_t peak_host_cache_bytes = 0;
  uint64_t pss_bytes = 0;
};

struct Measurement {
  std::string backend_description;
  std::vector<std::string> notes;
  TimePoint start_time;
  Duration scheduled_duration{0};
  double rate = 0;
  size_t in_use_key_count = 0;  // See Workload.
  Duration preload_duration{0};
  uint64_t preloaded_bytes = 0;
  uint64_t preload_failure_count = 0;
  std::span<const Sample> samples;  // Of all phases, after MarkStaleReads.
  CounterMap client_counters;
  CounterMap fault_counts;
  size_t client_process_count = 0;

  Duration client_cpu_time{0};
  Duration node_cpu_time{0};
  Duration controller_cpu_time{0};
  Duration machine_cpu_time{0};
  uint64_t node_pss_bytes = 0;
  uint64_t max_node_peak_resident_bytes = 0;
  uint64_t client_pss_bytes = 0;
  std::vector<HostMeasurement> hosts;  // Empty unless the hosts have their own namespaces.
  // Of the nodes that are up at the end. The counters cover only the measurement.
  std::vector<NodeLoad> node_loads;

  std::vector<double> redundancy_factors;     // Indexed by key. Only if the profile has links.
  std::optional<NetworkMeasurement> network;  // Only if the links are emulated.
};

nlohmann::ordered_json BuildBenchReport(const BenchOptions& options,
                                        const Measurement& measurement);

// Returns a table for a terminal.
std::string FormatBenchReport(const nlohmann::ordered_json& report);

}  // namespace stripecache
