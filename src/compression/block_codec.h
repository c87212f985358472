// Compresses and decompresses one block of a value. docs/compression.md specifies the format.
#pragma once

#include <zstd.h>

#include <memory>
#include <vector>

#include "compression/filter.h"
#include "stripecache/compression.h"

namespace stripecache {

// An encoded block is at most this much larger than its input: the filter and eight plane headers.
inline constexpr size_t kMaxBlockOverheadBytes = 1 + 8 * sizeof(uint32_t);

// Not thread-safe. Reuse saves allocations.
class BlockEncoder {
 public:
  // `compression` is kLz4 or kZstd.
  explicit BlockEncoder(Compression compression);

  // Returns the encoded size. `output` has at least block.size() + kMaxBlockOverheadBytes.
  size_t EncodeBlock(ByteSpan block, Filter filter, MutableByteSpan output);

 private:
  size_t EncodePlane(ByteSpan plane, MutableByteSpan output);
  // Returns 0 if the result does not fit in `output`.
  size_t CompressPlane(ByteSpan plane, MutableByteSpan output);

  // Null for LZ4.
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> zstd_{nullptr, ZSTD_freeCCtx};
  std::vector<std::byte> planes_;
};

// Not thread-safe. Reuse saves allocations.
class BlockDecoder {
 public:
  // Returns false unless `encoded` is a valid block of exactly block.size() bytes. Its memory use
  // does not depend on the contents of `encoded`.
  [[nodiscard]] bool DecodeBlock(ByteSpan encoded, MutableByteSpan block);

 private:
  // Removes the plane from the front of `encoded`.
  bool DecodePlane(ByteSpan& encoded, MutableByteSpan plane);

  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> zstd_{nullptr, ZSTD_freeDCtx};
  std::vector<std::byte> planes_;
};

}  // namespace stripecache
