// The intervals and limits of checkpoints, repair and scrubbing. None of them affects safety.
#pragma once

#include <cstddef>
#include <cstdint>

#include "common/time.h"

namespace stripecache {

struct MaintenanceOptions {
  // Minimum time between the rounds of a group. It doubles, up to idle_round_interval, after each
  // round that finds no urgent work or assigns more than fits.
  Duration busy_round_interval = 2s;
  Duration idle_round_interval = 10s;
  // A member waits this much longer for a silent coordinator than the member before it.
  Duration takeover_delay = 2s;
  Duration call_timeout = 1s;
  // Limit on the time to answer a GetRedundancyRequest.
  Duration status_timeout = 700ms;
  // Minimum age of the clock value that becomes a fence. A writer that stalls for less between its
  // reservation and its commit is never fenced.
  Duration fence_delay = 2500ms;
  // How long decoding waits for a silent chunk source, from which a copy costs k times less.
  Duration silent_source_timeout = 3s;
  // The chunks of a member that is silent for this long, and was not replaced, are rebuilt on
  // spares.
  Duration silent_member_timeout = 60s;
  // The same if m members of one zone are silent. The controller replaces none in a zone that is
  // down, and the stripes have no spare chunk.
  Duration silent_zone_timeout = 8s;

  // Keys that the coordinator covers with one request.
  size_t page_key_count = 512;
  // Tasks that one round assigns to one member.
  size_t max_assigned_task_count = 512;
  // Tasks that a node queues for all its groups. Beyond this it drops the least urgent ones.
  size_t max_queued_task_count = 2048;
  size_t max_running_task_count = 16;
  // Limits on what a node reads for repair and chunk movement, and on what a chunk source sends. 0
  // bytes selects 1/256 of the node's memory per second, and at least 64 MB/s. The two counts
  // rise to one for each 32 KiB of that rate, taken without the minimum.
  uint64_t repair_bytes_per_second = 0;
  uint64_t repair_chunk_reads_per_second = 1000;
  uint64_t restored_chunks_per_second = 250;

  // Each scrub_interval, the node verifies about 1/4096 of its memory, and at most
  // scrub_step_bytes.
  Duration scrub_interval = 1s;
  uint64_t scrub_step_bytes = 4'000'000;
};

}  // namespace stripecache
