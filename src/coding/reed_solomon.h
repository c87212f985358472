// Systematic Reed-Solomon coding over GF(2^8) with a Cauchy matrix.
#pragma once

#include <cstdint>
#include <vector>

#include "common/bytes.h"

namespace stripecache {

inline constexpr int kMaxChunkCount = 16;

// Data chunk i is bytes [i * chunk size, (i + 1) * chunk size) of the value, padded with zeros.
inline uint64_t GetChunkSize(uint64_t value_size_bytes, int data_chunk_count) {
  constexpr uint64_t kAlignment = 64;
  const uint64_t row_bytes = kAlignment * data_chunk_count;
  return (value_size_bytes + row_bytes - 1) / row_bytes * kAlignment;
}

struct SourceChunk {
  int index = 0;
  Segments bytes;
};

struct TargetChunk {
  int index = 0;
  MutableSegments bytes;
};

// Computes any chunks of a stripe from any k others. Encoding is the case in which the sources
// are the data chunks. Borrows the bytes of all chunks.
class ChunkReconstructor {
 public:
  // Requires: k sources, and all indexes distinct and below kMaxChunkCount.
  ChunkReconstructor(std::vector<SourceChunk> sources, std::vector<TargetChunk> targets);

  // Writes bytes [offset, offset + size) of each target. Disjoint ranges may run concurrently.
  void ReconstructRange(uint64_t offset, uint64_t size) const;
  // The same, but reads that range of the sources from `source_copies`, which has one after the
  // other. Requires contiguous targets.
  void ReconstructRangeFromCopies(uint64_t offset, ByteSpan source_copies) const;

 private:
  // Advances `pointers`, which has the sources and then the targets.
  void ReconstructContiguousBytes(std::span<unsigned char*> pointers, uint64_t size) const;

  std::vector<SourceChunk> sources_;
  std::vector<TargetChunk> targets_;
  std::vector<unsigned char> tables_;
};

}  // namespace stripecache
