// The memory through which a user's client processes on a host schedule its link together.
//
// It is advisory, and a writer may stop at any step. So it holds only byte counts, times and hashes
// of node addresses, it has no locks, each entry expires, and readers bound whatever they read.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/time.h"

namespace stripecache {

// One direction of the link.
struct LinkTable {
  // One process with transfers in progress.
  struct alignas(64) Slot {
    std::atomic<TimePoint> expiry_time;  // Afterwards the slot is free.
    std::atomic<uint64_t> owner_id;
    std::atomic<uint64_t> outstanding_bytes;
    // Of the owner's most urgent waiting transfer.
    std::atomic<uint64_t> priority;
    std::atomic<uint64_t> unrequested_bytes;
  };

  alignas(64) std::atomic<uint64_t> delivered_bytes;
  std::atomic<uint64_t> last_owner_id;
  // Release 0.3.1 has padding in place of the next six fields.
  std::atomic<TimePoint> paced_until;          // See LinkScheduler::paced_until_.
  std::atomic<TimePoint> unqueued_reply_time;  // See LinkWindow::IsUnqueuedDelay.
  std::atomic<TimePoint> competition_time;     // When transfers last overlapped.
  std::atomic<uint64_t> stall_bytes;           // These two belong to a LinkWindow::Allowance.
  std::atomic<uint64_t> sender_bytes;
  std::atomic<TimePoint> allowance_time;
  // No slot from this index on has been used, so readers skip their cache lines.
  alignas(64) std::atomic<uint64_t> end_slot_index;
  std::atomic<uint64_t> processing_bytes;  // Also part of the allowance, and padding in 0.3.1.
  std::array<Slot, 128> slots;
};

static_assert(sizeof(LinkTable) == 130 * 64, "the layout is that of release 0.3.1");

// All zeros are an empty table.
struct HostTable {
  struct SlowNode {
    std::atomic<uint64_t> address_hash;
    std::atomic<TimePoint> expiry_time;
  };

  LinkTable downlink;
  LinkTable uplink;
  std::array<SlowNode, 256> slow_nodes;  // By address_hash.
};

// Returns STRIPECACHE_LINK, or else a name of the network namespace.
std::optional<std::string> GetLinkName();

// Returns the table of this user's processes in this network namespace, or of those with the same
// STRIPECACHE_LINK if that is set. Returns null if the system offers no shared memory, or if other
// users could access it, and the process then schedules alone.
std::shared_ptr<HostTable> AttachHostTable();

// Returns the same number in every process.
uint64_t HashHostTableKey(std::string_view bytes);

}  // namespace stripecache
