// A block of an uncompressed value that has reached its destination.
#pragma once

#include <functional>
#include <optional>

#include "client/runtime/buffer_pool.h"

namespace stripecache {

struct ValuePiece {
  uint64_t offset = 0;
  // A block of the stripe has the writer's checksum. A decompressed block has its source instead.
  std::optional<uint64_t> checksum;
  Buffer encoded;
};

using PieceCallback = std::function<void(const ValuePiece&)>;

}  // namespace stripecache
