// The sizes of the blocks of a compressed value, which the stored format fixes.
#pragma once

#include "common/bytes.h"

namespace stripecache {

inline constexpr uint64_t kCompressionBlockBytes = 128 * kKiB;
// An encoded block is at most this much larger than its input: the filter and eight plane headers.
inline constexpr size_t kMaxBlockOverheadBytes = 1 + 8 * sizeof(uint32_t);

}  // namespace stripecache
