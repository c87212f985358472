// What a node receives from the process that ran at its address before it.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "storage/previous_memory.h"

namespace stripecache {

// Covers the inventory, the snapshot, and the encoding of rows and extents. A program that changes
// one of them must raise the number, and still read the previous format to allow a reload.
inline constexpr uint32_t kHandoverFormat = 1;

struct Predecessor {
  std::shared_ptr<PreviousMemory> memory;  // Null if there is no predecessor.
  std::string inventory;                   // From Node::WriteInventory.
  // From Node::EncodeSnapshot, and empty after a crash. Valid only if the predecessor ran no
  // callback after encoding it, and only for one successor.
  std::string snapshot;
};

}  // namespace stripecache
