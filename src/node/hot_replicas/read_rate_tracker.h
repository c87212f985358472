// Measures the read rates of a node's chunks, and decides how many nodes should share each one.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>

#include "node/hot_replicas/hot_replica_options.h"

namespace stripecache {

struct ChunkLoad {
  double bytes_per_read = 0;
  double reads_per_second = 0;
  // How many nodes, the holder included, should share the chunk's reads. 1 unless it is hot.
  size_t share_count = 1;

  double GetBytesPerSecond() const { return reads_per_second * bytes_per_read; }
};

// A read of ranges names them only to the node that serves it, so the reads that the holder serves
// are the sample for `bytes_per_read`. Has no timer: a read ends the previous window. Memory is
// bounded.
class ReadRateTracker {
 public:
  explicit ReadRateTracker(const HotReplicaOptions& options) : options_(options) {}

  // Counts a read that may need the node's chunk of a key, whoever serves it.
  ChunkLoad RecordRead(TimePoint now, uint64_t key_hash, size_t node_count);
  // Records that a replica serves the key's latest read.
  void RecordRedirect(uint64_t key_hash);
  // Counts bytes of the key's chunk that this node sends to a reader.
  void RecordSentBytes(uint64_t key_hash, uint64_t size_bytes);

  // Returns the byte rate of the chunks that are not hot.
  double GetColdBytesPerSecond(TimePoint now) const;

 private:
  struct Entry {
    ChunkLoad chunk_load;
    uint64_t read_count = 0;      // In the current window.
    uint64_t redirect_count = 0;  // In the current window.
    // Sums over the reads that this node served, in which earlier windows have less weight.
    double sampled_read_count = 0;
    double sampled_bytes = 0;
  };

  bool IsIdle(TimePoint now) const { return now - window_start_ > 4 * options_.window; }
  void FinishWindow(Duration elapsed, size_t node_count);
  size_t ChooseShareCount(const ChunkLoad& chunk_load, double other_bytes_per_second,
                          size_t node_count) const;

  const HotReplicaOptions options_;
  TimePoint window_start_;
  uint64_t window_bytes_ = 0;
  double total_bytes_per_second_ = 0;
  uint64_t hot_bytes_per_second_ = 0;
  absl::flat_hash_map<uint64_t, Entry> entries_;
};

}  // namespace stripecache
