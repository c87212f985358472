// The address spaces of the processes that a node has replaced, from which arenas take their
// regions.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "common/serialization.h"

namespace stripecache {

struct AddressRange {
  uint64_t address = 0;
  uint64_t size_bytes = 0;
};

// Its destruction frees the whole address space.
class PreviousMemory {
 public:
  static constexpr size_t kMaxRangeCount = 1024;

  virtual ~PreviousMemory() = default;

  // Concatenates at most kMaxRangeCount `ranges` in `destination`, which has their total size.
  [[nodiscard]] virtual bool ReadBytes(std::span<const AddressRange> ranges,
                                       MutableByteSpan destination) = 0;
  // Applies MemoryPool::SurrenderRegion to the pool of that process.
  virtual void FreeRegion(AddressRange region) = 0;
  // Whether the memory is gone, so that ReadBytes would fail.
  virtual bool HasFailed() const = 0;
};

enum class RegionState : uint8_t {
  kReleased,
  kPresent,
  kAbsent,  // Still in the memory of a previous process.
  kLost,    // Was absent when that memory failed.
};

// What an arena has of each of its regions.
struct RegionList {
  uint64_t base_address = 0;
  std::vector<RegionState> states;

  STRIPECACHE_FIELDS(base_address, states)
};

using PoolRegions = std::array<RegionList, 2>;  // The small tier and the large one.

struct RegionSource {
  std::shared_ptr<PreviousMemory> memory;
  PoolRegions regions;
};

}  // namespace stripecache
