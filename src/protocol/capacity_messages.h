// The parts of a heartbeat and its reply that keep repair from evicting for a temporary fault.
#pragma once

#include <cstdint>
#include <vector>

#include "placement/cluster_map.h"
#include "placement/former_slot.h"
#include "placement/slot_size.h"

namespace stripecache {

struct MemoryReport {
  bool is_full = false;           // Repair finds no free memory on the node.
  bool is_overcommitted = false;  // Its contents exceed a memory limit that was lowered.
  std::vector<FormerSlot> former_slots;
  // For several rounds, the chunks of its new slots have found no memory.
  bool is_stalled = false;
  // All of its slots if `is_stalled`. Otherwise, only one member reports each group.
  std::vector<SlotSize> slot_sizes;
  uint64_t unassigned_bytes = 0;  // Free memory that none of its slots needs.
  uint64_t capacity_bytes = 0;    // The total size of its slots at which writes evict.

  STRIPECACHE_SIZED_FIELDS(is_full, is_overcommitted, former_slots, is_stalled, kAppended,
                           slot_sizes, unassigned_bytes, capacity_bytes)
};

// What the controller knows of capacity that will not return.
struct CapacityState {
  // The receiver gives up no slot, and has no more than its share if every absent node returns.
  bool are_slots_permanent = false;
  // The nodes that an operator drains or declared dead, or that exceeded dead_timeout.
  std::vector<IncarnationId> removed_nodes;
  // Chunks are moving because a node was removed, or has lowered its memory limit.
  bool has_shrunk = false;
  // The nodes that run, but have lost their slots for as long as they are slow or cut off.
  std::vector<IncarnationId> quarantined_nodes;

  STRIPECACHE_SIZED_FIELDS(are_slots_permanent, removed_nodes, has_shrunk, quarantined_nodes)
};

}  // namespace stripecache
