// Detects, within a few reads, that more readers need a chunk at once than one link can serve.
#pragma once

#include <array>
#include <cstdint>

#include "node/hot_replicas/hot_replica_options.h"

namespace stripecache {

// A leaky bucket for each chunk. A reader asks for its record before it requests the bytes, so the
// bucket predicts the link's queue before that exists. Has no timer, and allocates nothing.
class BurstDetector {
 public:
  explicit BurstDetector(const HotReplicaOptions& options) : options_(options) {}

  // Counts a read of `size_bytes` of a chunk, and returns whether it is part of a burst.
  bool RecordRead(TimePoint now, uint64_t chunk_hash, uint64_t size_bytes);

 private:
  struct Bucket {
    uint64_t chunk_hash = 0;
    TimePoint empty_time;
  };

  const HotReplicaOptions options_;
  std::array<Bucket, 64> buckets_{};
};

}  // namespace stripecache
