// Encodes a value into a stripe, with each block checksummed while it is in cache.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "coding/checksum.h"
#include "coding/reed_solomon.h"

namespace stripecache {

struct EncodedChunk {
  Segments bytes;
  std::vector<uint64_t> block_checksums;
};

struct EncodedStripe {
  std::vector<EncodedChunk> chunks;  // By index.
  uint64_t object_checksum = 0;
};

// Encodes a stripe one row of blocks at a time. The arguments are those of EncodeStripe.
class StripeEncoder {
 public:
  StripeEncoder(StripeId stripe_id, const Segments& value, int data_chunk_count,
                int parity_chunk_count, MutableByteSpan parity_buffer);

  // Computes the parity and checksums of one block of every chunk. Rows may run concurrently.
  // It reads each byte of the value once, so the two agree even if the value changes meanwhile.
  void EncodeRow(uint64_t block_index);
  const std::vector<EncodedChunk>& GetChunks() const { return chunks_; }
  // Requires that every row is encoded.
  uint64_t ComputeObjectChecksum() const;

 private:
  const StripeId stripe_id_;
  const int data_chunk_count_;
  const uint64_t chunk_size_;
  std::vector<EncodedChunk> chunks_;
  std::optional<ChunkReconstructor> reconstructor_;
};

// The data chunks of the result borrow `value`, and its parity chunks borrow `parity_buffer`,
// which must have the size of parity_chunk_count chunks.
EncodedStripe EncodeStripe(StripeId stripe_id, const Segments& value, int data_chunk_count,
                           int parity_chunk_count, MutableByteSpan parity_buffer);

}  // namespace stripecache
