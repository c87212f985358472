// The stored form of a compressed value: an index, and then independent blocks.
#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "common/bytes.h"
#include "compression/block_size.h"
#include "stripecache/compression.h"

namespace stripecache {

// The position of each encoded block in the stored bytes.
class BlockIndex {
 public:
  static size_t GetBlockCount(uint64_t value_bytes) {
    return (value_bytes + kCompressionBlockBytes - 1) / kCompressionBlockBytes;
  }
  static uint64_t GetEncodedSize(uint64_t value_bytes) {
    return GetBlockCount(value_bytes) * sizeof(uint32_t);
  }

  // Reads only the first GetEncodedSize(value_bytes) of `encoded`. Fails with kCorrupt.
  static Result<BlockIndex> Parse(ByteSpan encoded, uint64_t stored_bytes, uint64_t value_bytes);

  // `block` may be the block count, whose offset is the stored size.
  uint64_t GetOffset(size_t block) const { return offsets_[block]; }
  uint64_t GetSize(size_t block) const { return offsets_[block + 1] - offsets_[block]; }
  // Returns the first block that ends after `offset`.
  size_t FindBlock(uint64_t offset) const;

 private:
  std::vector<uint32_t> offsets_;
};

// Returns whether samples of `value` shrink enough to compress it.
bool IsCompressible(const Segments& value, Compression compression);

// Compresses one value in independent tasks.
class ValueEncoder {
 public:
  // Returns the size above which compression does not justify its CPU time.
  static uint64_t GetMaxStoredSize(uint64_t value_bytes) { return value_bytes - value_bytes / 10; }

  // `output` has GetMaxStoredSize bytes, of which only the stored size is written. It and the bytes
  // of `value` must outlive the encoder. `compression` is kLz4 or kZstd.
  ValueEncoder(const Segments& value, Compression compression, MutableByteSpan output);

  size_t GetTaskCount() const { return blocks_.size(); }
  // Call once for each index. Thread-safe.
  void RunTask(size_t index);
  // Call after all tasks. Returns parts of `output`, or nothing if the stored bytes do not fit.
  std::optional<Segments> FinishValue();

 private:
  struct Block {
    Segments input;
    ByteSpan encoded;
  };

  const Compression compression_;
  const MutableByteSpan output_;
  std::atomic<uint64_t> stored_bytes_;
  std::vector<Block> blocks_;
};

}  // namespace stripecache
