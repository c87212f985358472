// Decodes the missing data blocks at one offset of a stripe's chunks.
#pragma once

#include <cstdint>
#include <vector>

#include "coding/checksum.h"
#include "coding/reed_solomon.h"

namespace stripecache {

// Borrows the blocks, which all have the same size. Instances may run concurrently.
class RowDecoder {
 public:
  struct Target {
    int chunk_index = 0;
    MutableByteSpan bytes;
    uint64_t checksum = 0;  // Set by DecodeBlocks.
  };

  // `row` is the index of the blocks in their chunks.
  RowDecoder(StripeId stripe_id, int data_chunk_count, uint32_t row)
      : stripe_id_(stripe_id), data_chunk_count_(data_chunk_count), row_(row) {}

  // Add k or k+1 sources in the order of their indexes, and every other data block as a target.
  void AddSource(int chunk_index, ByteSpan bytes) { sources_.push_back({chunk_index, {bytes}}); }
  void AddTarget(int chunk_index, MutableByteSpan bytes) {
    targets_.push_back({chunk_index, bytes});
  }

  // Writes the targets from the first k sources. Then encodes source k+1, if there is one, from the
  // data blocks, and compares the two: that detects any one wrong source or target.
  void DecodeBlocks();

  uint32_t GetRow() const { return row_; }
  const std::vector<Target>& GetTargets() const { return targets_; }
  bool IsConsistent() const { return is_consistent_; }

 private:
  bool MatchesDataBlocks(const SourceChunk& parity) const;

  StripeId stripe_id_;
  int data_chunk_count_;
  uint32_t row_;
  std::vector<SourceChunk> sources_;
  std::vector<Target> targets_;
  bool is_consistent_ = false;
};

}  // namespace stripecache
