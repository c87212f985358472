// A part of a value, and the memory that receives it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace stripecache {

// The bytes [offset, offset + destination.size()) of a value.
struct ValueRange {
  uint64_t offset = 0;
  std::span<std::byte> destination;
};

}  // namespace stripecache
