// The threads that issue a workload's calls within one client process.
#pragma once

#include <functional>

#include "bench/backend.h"
#include "bench/load_state.h"
#include "bench/value_pattern.h"

namespace stripecache {

inline constexpr int kPreloadAttemptCount = 3;
inline constexpr int kPreloadThreadCount = 32;

struct LoadContext {
  const BenchOptions& options;
  const Workload& workload;
  const Backend& backend;
  const ValuePattern& pattern;
  LoadState& state;
};

// Receives the increase of the clients' counters during the measurement, or the first fatal error.
// It must not return: connections stay open until the process is killed.
using ResultCallback = std::function<void(const Result<CounterMap>&)>;

// Both functions run the threads whose index is `process_index` modulo `process_count`.
void RunPreloadThreads(const LoadContext& context, int process_index, int process_count,
                       const ResultCallback& report_result);

// Each thread connects, waits for a start permit, and then repeatedly claims the next operation of
// its host or process and sleeps until its time, so no dispatcher thread adds a wake-up. The
// calling thread takes one more start permit. The host's index is `process_index` modulo the host
// count.
void RunClientThreads(const LoadContext& context, int process_index, int process_count,
                      const ResultCallback& report_result);

}  // namespace stripecache
