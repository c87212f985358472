// What a node needed the memory of an evicted object for.
#pragma once

#include <array>
#include <cstdint>

namespace stripecache {

enum class EvictionCause : uint8_t {
  kWrites,
  kFirstSpare,       // A chunk for a stripe with no redundancy.
  kRemovedCapacity,  // A node was removed, or has lowered its --memory.
  kProcessMemory,    // The heap or the records have outgrown the memory that writes leave free.
  kRepair,           // A decoded chunk has taken memory that writes would soon have taken.
  kQuota,            // A namespace has exceeded its quota. The node need not be short of memory.
};

// Both are indexed by EvictionCause.
inline constexpr std::array kEvictionCauseNames = {
    "writes", "first_spare", "removed_capacity", "process_memory", "repair", "quota"};
using EvictionCounts = std::array<uint64_t, kEvictionCauseNames.size()>;

}  // namespace stripecache
