// The parameters of one benchmark run. docs/bench.md describes each.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/time.h"

namespace stripecache {

// In the first two sections, 0 or an empty optional selects the profile's value.
struct BenchOptions {
  // Servers.
  std::string backend = "stripecache";
  std::string cluster_directory;  // Empty starts temporary servers.
  int node_count = 0;
  uint64_t node_memory_bytes = 0;
  uint32_t scale_divisor = 0;
  std::optional<Duration> network_delay;
  std::vector<std::string> server_arguments;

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

  // Clients.
  int thread_count = 0;  // 0 selects a count from the mode and the number of cores.
  int independent_client_count = 0;
  int min_process_count = 0;  // 0 as for `thread_count`.
  // Frees about a fifth of the CPU at saturation, but overlooks corruption within a page, so it is
  // off. Turn it on to measure the cost of the check. See journal/benchmark-values.md.
  bool use_sparse_check = false;
  Duration timeout = 10s;
  std::string tuning;

  // Valkey and memcached.
  int copy_count = 1;
  std::optional<Duration> hedge_delay;
  bool use_valkey_cluster = false;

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
};

}  // namespace stripecache
