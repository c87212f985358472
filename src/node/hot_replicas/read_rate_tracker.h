// Measures the read rates of a node's chunks, and decides how many nodes should share each one.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>

#include "node/hot_replicas/hot_replica_options.h"

namespace stripecache {

struct Heat {
  uint64_t size_bytes = 0;
  uint64_t read_count = 0;  // In the current window.
  double reads_per_second = 0;
  // How many nodes, the holder included, should share the chunk's reads. 1 unless it is hot.
  size_t share_count = 1;

  double GetBytesPerSecond() const { return reads_per_second * static_cast<double>(size_bytes); }
};

// Has no timer: a read ends the previous window. Memory is bounded.
class ReadRateTracker {
 public:
  explicit ReadRateTracker(const HotReplicaOptions& options) : options_(options) {}

  // Counts a request for the node's chunk of a key, whoever serves it.
  Heat RecordRead(TimePoint now, uint64_t key_hash, uint64_t size_bytes, size_t node_count);

  // Returns the byte rate of the chunks that are not hot.
  double GetColdBytesPerSecond(TimePoint now) const;

 private:
  bool IsIdle(TimePoint now) const { return now - window_start_ > 4 * options_.window; }
  void FinishWindow(Duration elapsed, size_t node_count);
  size_t ChooseShareCount(const Heat& heat, double other_bytes_per_second, size_t node_count) const;

  const HotReplicaOptions options_;
  TimePoint window_start_;
  uint64_t window_bytes_ = 0;
  double total_bytes_per_second_ = 0;
  uint64_t hot_bytes_per_second_ = 0;
  absl::flat_hash_map<uint64_t, Heat> heats_;
};

}  // namespace stripecache
