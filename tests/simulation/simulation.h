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
SimulationResult RunSimulation(uint64_t seed);

}  // namespace stripecache
