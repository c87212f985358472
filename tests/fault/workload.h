// Concurrent gets, sets and deletes through the public client, with every call recorded.
#pragma once

#include <string>
#include <vector>

#include "common/bytes.h"
#include "history/linearizability.h"
#include "stripecache/client.h"

namespace stripecache {

struct KeyedCall {
  uint64_t key_index = 0;
  RecordedCall call;  // A hit with wrong bytes has value_id 0.
  uint64_t value_bytes = 0;
  // When the call was due. Zero for the initial sets and the final gets.
  Duration scheduled_time{0};
};

struct WorkloadOptions {
  ClientOptions client;
  uint64_t first_key_index = 0;
  uint64_t key_count = 2000;
  uint64_t min_value_bytes = 16;
  uint64_t max_value_bytes = 256 * kKiB;
  int thread_count = 8;
  double calls_per_second = 0;  // With Poisson arrivals. 0: each thread calls without delay.
  // The workload runs until it has reached both.
  uint64_t call_count = 10'000;
  Duration duration = 20s;
};

// Sets every key, runs a Zipf mix of calls, and gets every key. Times are the wall clock at the
// start plus monotonic time, so histories of several machines can be merged.
Result<std::vector<KeyedCall>> RunWorkload(const WorkloadOptions& options);

// Waits until every stored key has k+m distinct chunks on distinct nodes.
Status WaitForFullRedundancy(const WorkloadOptions& options, Duration timeout);

}  // namespace stripecache
