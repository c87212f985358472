// When a chunk counts as hot, and the limits on its replicas. See docs/internals/hot-objects.md.
#pragma once

#include "common/bytes.h"
#include "common/time.h"

namespace stripecache {

// Byte rates refer to full-size objects: chunk sizes are multiplied by the cluster's scale_divisor.
struct HotReplicaOptions {
  // Read rates are updated at this interval, and averaged over about two intervals.
  Duration window = 500ms;
  // A chunk below either rate is never hot.
  double min_reads_per_second = 20;
  double min_bytes_per_second = 50e6;
  // A chunk is hot if its byte rate exceeds the node's other reads by this factor. Clusters below
  // 128 nodes lower it in proportion, because their other reads spread over fewer nodes.
  double imbalance_factor = 8;
  // A chunk above this rate, a quarter of a 25 Gbit/s link, is hot whatever the other reads.
  double overload_bytes_per_second = 780e6;

  // A chunk is in a burst while a link of this rate, 10 Gbit/s, would have a queue of more than
  // `burst_read_count` reads of it, and of more than `min_burst_time`.
  double burst_bytes_per_second = 1.25e9;
  int burst_read_count = 6;
  Duration min_burst_time = 4ms;

  // The holder sends its chunk once for each copy, so further replicas divide the copies in slices.
  int max_copy_count = 4;

  // Limit on a node's replicas, as a fraction of the bytes of its own chunks. MemoryBudget lowers
  // it where P5 requires. 0 disables redirection.
  double chunk_bytes_fraction = 0.03;
  // P5 never lowers the limit below this.
  uint64_t min_allowance_bytes = 128 * kKiB;
  // A replica is dropped one to two of these after its last read.
  Duration idle_timeout = 2s;
  // Limit on the time without progress while a replica fills.
  Duration fill_timeout = 1s;
};

}  // namespace stripecache
