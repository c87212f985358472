#include "node/hot_replicas/burst_detector.h"

#include <algorithm>

namespace stripecache {
namespace {

// The bucket's capacity, in thresholds. It limits how long redirects outlast a burst.
constexpr int kCapacityFactor = 3;

}  // namespace

bool BurstDetector::RecordRead(TimePoint now, uint64_t chunk_hash, uint64_t size_bytes) {
  const auto send_time = std::chrono::duration_cast<Duration>(
      1s * (static_cast<double>(size_bytes) / options_.burst_bytes_per_second));
  Bucket& bucket = buckets_[chunk_hash % buckets_.size()];
  if (bucket.chunk_hash != chunk_hash) {
    // The chunk with the longer queue keeps the bucket.
    if (bucket.empty_time < now + send_time) bucket = {chunk_hash, now + send_time};
    return false;
  }
  const Duration threshold =
      std::max(options_.burst_read_count * send_time, options_.min_burst_time);
  const Duration queue_time = std::max(bucket.empty_time, now) - now + send_time;
  bucket.empty_time = now + std::min(queue_time, kCapacityFactor * threshold);
  return queue_time > threshold;
}

}  // namespace stripecache
