// The address space of the process that a node has replaced, from which arenas take their regions.
#pragma once

#include <cstdint>

#include "common/bytes.h"

namespace stripecache {

class PreviousMemory {
 public:
  virtual ~PreviousMemory() = default;

  // Copies whole pages from `address`, and frees them there. After a failure, `destination` has
  // arbitrary contents and HasFailed returns true.
  virtual void MoveBytes(uint64_t address, MutableByteSpan destination) = 0;
  virtual void DiscardBytes(uint64_t address, uint64_t size_bytes) = 0;
  virtual bool HasFailed() const = 0;
};

}  // namespace stripecache
