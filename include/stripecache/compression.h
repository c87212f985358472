// How a set compresses its value. Readers need no option.
#pragma once

#include <cstdint>
#include <string_view>

#include "stripecache/status.h"

namespace stripecache {

// In every mode, a value that does not shrink is stored as it is.
enum class Compression : uint8_t {
  kAuto,  // If samples shrink: zstd, or LZ4 in a process with fewer than four cores.
  kNone,
  kLz4,   // The least CPU time.
  kZstd,  // The fewest bytes.
};

// Accepts "auto", "none", "lz4" and "zstd".
Result<Compression> ParseCompression(std::string_view name);

}  // namespace stripecache
