// The threads that issue a workload's calls within one client process.
#pragma once

#include <algorithm>
#include <functional>

#include "bench/backend.h"
#include "bench/load_state.h"
#include "bench/value_pattern.h"

namespace stripecache {

inline constexpr int kPreloadAttemptCount = 3;

// Threads beyond options.thread_count end after the preload, which one thread would apply slowly.
inline int GetPreloadThreadCount(const BenchOptions& options) {
  return std::max(options.thread_count, 32);
}

struct LoadContext {
  const BenchOptions& options;
  const Workload& workload;
  const Backend& backend;
  const ValuePattern& pattern;
  LoadState& state;
};

// Runs the threads whose index is `process_index` modulo `process_count`. Each applies
// its share of the preload, waits for a start permit, and then repeatedly claims the next operation
// and sleeps until its time, so no dispatcher thread adds a wake-up. The calling thread takes one
// more start permit.
//
// `report_result` receives the increase of the clients' counters during the measurement, or the
// first fatal error. It must not return: connections stay open until the process is killed.
void RunClientThreads(const LoadContext& context, int process_index, int process_count,
                      const std::function<void(const Result<CounterMap>&)>& report_result);

}  // namespace stripecache
