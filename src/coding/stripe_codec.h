// Encodes a value into a stripe and decodes it, with each block checksummed while it is in cache.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <vector>

#include "coding/checksum.h"
#include "coding/reed_solomon.h"

namespace stripecache {

// Runs task(0) to task(task_count - 1), in any order or concurrently.
using TaskRunner =
    absl::FunctionRef<void(size_t task_count, const std::function<void(size_t)>& task)>;

struct EncodedChunk {
  Segments bytes;
  std::vector<uint64_t> block_checksums;
};

struct EncodedStripe {
  std::vector<EncodedChunk> chunks;  // By index.
  uint64_t object_checksum = 0;
};

// The data chunks of the result borrow `value`, and its parity chunks borrow `parity_buffer`,
// which must have the size of parity_chunk_count chunks.
EncodedStripe EncodeStripe(StripeId stripe_id, const Segments& value, int data_chunk_count,
                           int parity_chunk_count, MutableByteSpan parity_buffer,
                           TaskRunner run_tasks);

// A chunk buffer of which the bytes [begin_offset, end_offset) are received and verified. Both are
// block boundaries, and begin_offset is 0 in a data chunk.
struct PartialChunk {
  MutableSegments bytes;  // May be empty in a parity chunk with an empty range.
  uint64_t begin_offset = 0;
  uint64_t end_offset = 0;
  std::vector<uint64_t> block_checksums;  // Of the whole chunk. May be empty with an empty range.
};

// Completes the data chunks, and returns the object checksum of the result. `chunks` is ordered by
// index. Requires: every offset is in the range of at least data_chunk_count chunks.
uint64_t DecodeStripe(StripeId stripe_id, int data_chunk_count, std::vector<PartialChunk> chunks,
                      TaskRunner run_tasks);

}  // namespace stripecache
