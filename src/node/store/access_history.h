// What a node remembers of the use of one value.
#pragma once

#include <cstdint>

#include "common/serialization.h"

namespace stripecache {

// Age is measured in turnovers: one passes whenever sets have stored as much as the node holds.
inline constexpr double kTicksPerTurnover = 64;

inline uint32_t ConvertToTick(double turnovers) {
  return static_cast<uint32_t>(static_cast<uint64_t>(turnovers * kTicksPerTurnover));
}

struct AccessHistory {
  uint32_t access_tick = 0;  // Of the write, or of the last read of an often-read key.
  uint8_t read_count = 0;    // Of the key: misses and earlier values included. Saturates.
  bool is_read = false;      // Whether this value has been read.

  STRIPECACHE_FIELDS(access_tick, read_count, is_read)
};

}  // namespace stripecache
