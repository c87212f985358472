// One complete simulated execution, determined by its seed.
#pragma once

#include "simulation/simulated_network.h"

namespace stripecache {

struct SimulationResult {
  Status status;  // The first violation.
  CounterMap counters;
  uint64_t event_count = 0;
};

// Logs the faults and calls at spdlog's debug level, and every message at its trace level.
// `has_listings` adds a RandomLister, and so changes the execution. So does `has_host_cache`,
// with which the clients are processes of one host.
SimulationResult RunSimulation(uint64_t seed, bool has_listings = false,
                               bool has_host_cache = false);

}  // namespace stripecache
