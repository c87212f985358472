// Compresses and decompresses one block of a value. See docs/internals/compression.md.
#pragma once

#include <zstd.h>

#include <array>
#include <memory>

#include "compression/block_size.h"
#include "compression/filter.h"
#include "compression/workspace_pool.h"
#include "stripecache/compression.h"

namespace stripecache {

// An encoding task uses 0.9 MiB and a decoding task 0.22 MiB, so an idle process keeps under 11
// MiB.
inline constexpr size_t kMaxIdleEncoderCount = 8;
inline constexpr size_t kMaxIdleDecoderCount = 16;

// Not thread-safe. Construction takes a workspace from a pool, so an instance for each block is
// cheap.
class BlockEncoder {
 public:
  // `compression` is kLz4 or kZstd.
  explicit BlockEncoder(Compression compression) : compression_(compression) {}

  // Returns the encoded size. `block` has at most kCompressionBlockBytes, and `output` has at least
  // block.size() + kMaxBlockOverheadBytes.
  size_t EncodeBlock(ByteSpan block, Filter filter, MutableByteSpan output);

 private:
  struct Workspace {
    std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> zstd{nullptr, ZSTD_freeCCtx};
    alignas(64) std::array<std::byte, kCompressionBlockBytes> planes;
  };
  using Pool = WorkspacePool<Workspace, kMaxIdleEncoderCount>;

  size_t EncodePlane(ByteSpan plane, bool is_filtered, MutableByteSpan output);
  // Returns 0 if the result does not fit in `output`.
  size_t CompressWithZstd(ByteSpan plane, bool is_filtered, MutableByteSpan output);

  const Compression compression_;
  const Pool::Handle workspace_ = Pool::AcquireWorkspace();
};

// Not thread-safe. Construction takes a workspace from a pool, so an instance for each block is
// cheap.
class BlockDecoder {
 public:
  // Returns false unless `encoded` is a valid block of exactly block.size() bytes. Its memory use
  // does not depend on the contents of `encoded`. `block` has at most kCompressionBlockBytes.
  [[nodiscard]] bool DecodeBlock(ByteSpan encoded, MutableByteSpan block);

 private:
  struct Workspace {
    std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> zstd{nullptr, ZSTD_freeDCtx};
    alignas(64) std::array<std::byte, kCompressionBlockBytes> planes;
  };
  using Pool = WorkspacePool<Workspace, kMaxIdleDecoderCount>;

  // Removes the plane from the front of `encoded`.
  bool DecodePlane(ByteSpan& encoded, MutableByteSpan plane);

  const Pool::Handle workspace_ = Pool::AcquireWorkspace();
};

}  // namespace stripecache
