// Concurrent gets, sets and deletes through the public client, with every call recorded.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "admin/cluster_report.h"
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
  RecordKind miss_kind = RecordKind::kNoRecord;  // The reason, if the call is a miss.
  bool is_cancelled = false;
};

struct WorkloadOptions {
  ClientOptions client;
  uint64_t first_key_index = 0;
  uint64_t key_count = 2000;
  uint64_t min_value_bytes = 16;
  uint64_t max_value_bytes = 256 * kKiB;
  // Of the nodes' capacity. Filler objects, whose key indexes follow the others, make up the rest.
  int fill_percent = 85;
  bool is_read_only = false;  // After the initial sets.
  int thread_count = 8;
  int threads_per_client = 8;
  // Off by default, because a cached value would hide that its chunks are unreadable. With it, the
  // check covers the host cache instead. See journal/host-cache.md.
  bool retains_values = false;
  double calls_per_second = 0;  // With Poisson arrivals. 0: each thread calls without delay.
  // The random calls continue until they have reached both.
  uint64_t call_count = 10'000;
  Duration duration = 20s;

  // If not, the stored bytes do not grow, so no write needs an eviction.
  bool AddsObjects() const { return fill_percent == 100 && !is_read_only; }
};

struct FillerTotals {
  uint64_t object_count = 0;
  uint64_t size_bytes = 0;
};

// The ids of one key's nodes.
struct KeyNodes {
  std::set<std::string> members;
  std::set<std::string> holders;
  uint64_t chunk_bytes = 0;  // On each holder.

  bool operator==(const KeyNodes&) const = default;
};

class Workload {
 public:
  static Result<std::unique_ptr<Workload>> Create(const WorkloadOptions& options);
  ~Workload();

  // The phases of a run, in order.
  void SetAllKeys();
  // Adds objects with the stored sizes of compressed tables, divided by the cluster's scale
  // divisor.
  Status FillCache();
  // A Zipf mix. The fillers and every fourth key are only read, so no overwrite can hide their
  // loss. A full cache also receives new fillers, at 5 GB/s for 19.2 TB of memory. All threads call
  // `may_stop`.
  void RunRandomCalls(const std::function<bool()>& may_stop = [] { return true; });
  // Returns the fillers that were set and now miss.
  FillerTotals GetAllKeys();

  // Waits until every stored key has k+m distinct chunks on distinct nodes. The result is by key.
  Result<std::vector<KeyNodes>> WaitForFullRedundancy(Duration timeout = 10min);

  // Repeats the observation until it has the statistics of every node that is not dead.
  Result<ClusterObservation> ObserveAllNodes() const;
  uint64_t GetFillerBytes() const { return filler_bytes_; }
  std::vector<KeyedCall> CopyCalls() const;
  // Returns the wall clock at the creation plus monotonic time, so that the histories of several
  // machines can be merged. Thread-safe.
  Duration GetTime() const { return std::chrono::steady_clock::now() - time_origin_; }

 private:
  class Worker;

  explicit Workload(WorkloadOptions options);
  // Runs `task` once on each worker's thread, and logs the counter that the tasks share.
  void RunPhase(std::string_view name, uint64_t total_count,
                const std::function<void(Worker&, std::atomic<uint64_t>& counter)>& task);
  void VisitKeys(std::string_view name,
                 const std::function<void(Worker&, uint64_t key_index)>& visit);

  void SetFiller(Worker& worker);

  const WorkloadOptions options_;
  const TimePoint time_origin_;
  uint64_t memory_bytes_ = 0;
  uint32_t scale_divisor_ = 1;
  std::atomic<uint64_t> key_count_ = options_.key_count;  // Fillers included.
  std::atomic<uint64_t> filler_bytes_ = 0;
  std::vector<Client> clients_;
  std::vector<Worker> workers_;
};

}  // namespace stripecache
