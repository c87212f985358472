// The cluster, the workload and the kinds of faults that one seed selects.
#pragma once

#include <string>

#include "simulation/simulated_cluster.h"

namespace stripecache {

struct Scenario {
  SimulatedClusterOptions cluster;
  // Before each round, filler objects bring the fullest node to this share of its memory. They have
  // the key indexes from `key_count`, and are never overwritten.
  int fill_percent = 0;
  // Of a set during a round adding a filler, so that repair may evict from a full cache.
  double new_filler_probability = 0;

  // Each round runs calls and faults, ends the faults, and waits for convergence.
  int round_count = 1;
  Duration round_duration{0};
  // If false, at most m nodes fail in a round, and every call must succeed.
  bool has_unlimited_faults = false;
  Duration max_fault_interval{0};

  int client_count = 0;
  int max_thread_count = 0;  // Concurrent calls of one client.
  int key_count = 0;
  // The last keys are written only between rounds and never expire, so nothing can hide their loss.
  int stable_key_count = 0;
  uint64_t max_value_bytes = 0;
  Duration max_call_interval{0};
  Duration client_timeout{0};
  double set_probability = 0;
  double delete_probability = 0;
  double lease_probability = 0;
  double time_to_live_probability = 0;
  // Of a write being cancelled, as by the crash of its client.
  double abandon_probability = 0;
  // Whether a checkpoint can fence a write that is not delayed by a fault.
  bool has_early_fences = false;
};

Scenario DrawScenario(uint64_t seed);
// Returns the stored size of a compressed table, scaled to a simulated node.
uint64_t DrawFillerSize(const Scenario& scenario, const ClientTuning& tuning,
                        SimulatedNetwork& network);
std::string GetScenarioKey(int key_index);
bool KeepsObjectInEveryGroup(const Scenario& scenario);
std::string FormatScenario(const Scenario& scenario);

}  // namespace stripecache
