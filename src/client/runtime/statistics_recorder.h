// Counts the calls of one client.
#pragma once

#include <cstdint>
#include <mutex>
#include <vector>

#include "client/runtime/call_sample.h"
#include "common/status.h"
#include "common/time.h"
#include "stripecache/statistics.h"

namespace stripecache {

// Has 16 buckets for each power of two of microseconds.
class LatencyHistogram {
 public:
  void AddLatency(Duration latency);
  LatencySummary ComputeSummary() const;

 private:
  std::vector<uint64_t> counts_;
  uint64_t total_count_ = 0;
  Duration max_latency_{0};
};

// Thread-safe.
class StatisticsRecorder {
 public:
  void RecordCall(const CallSample& sample, const Status& status, Duration latency);
  ClientStatistics GetStatistics() const;

 private:
  mutable std::mutex mutex_;  // Guards the members below.
  ClientStatistics counts_;
  LatencyHistogram get_latencies_;
  LatencyHistogram set_latencies_;
};

}  // namespace stripecache
