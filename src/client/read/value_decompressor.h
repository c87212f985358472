// Decompresses the blocks of one value into the caller's buffers while later blocks arrive.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <optional>
#include <vector>

#include "client/read/read_operation.h"
#include "compression/compressed_value.h"

namespace stripecache {

// Destruction ends all access to the destinations.
class ValueDecompressor {
 public:
  // `stored` has the stored size. `ranges` are in the uncompressed value, and are truncated at its
  // end.
  ValueDecompressor(Environment& environment, Buffer stored, uint64_t value_bytes,
                    const std::vector<ValueRange>& ranges);

  MutableByteSpan GetStoredBuffer() const { return stored_.bytes; }
  MutableByteSpan GetIndexBuffer() const;
  // Returns whether the ranges need at least half of the blocks.
  bool NeedsMostBlocks() const { return 2 * remaining_block_count_ >= blocks_.size(); }
  // Returns the parts of the stored buffer that the ranges need. Requires that the index has
  // arrived.
  Result<std::vector<ValueRange>> ListStoredRanges() const;

  // Reports that these stored bytes have arrived. Call at most once for each byte.
  void AddStoredBytes(uint64_t offset, uint64_t size);
  // Call once all needed bytes have arrived. `on_done` may run inside the call, and may destroy the
  // decompressor. It receives kCorrupt if the index or a block is invalid.
  void FinishValue(std::function<void(Status)> on_done);

 private:
  struct Block {
    // The parts of the ranges in this block, with offsets from its start.
    absl::InlinedVector<ValueRange, 1> outputs;
    uint64_t arrived_bytes = 0;
  };

  void CountBlockBytes(uint64_t offset, uint64_t end);
  void StartReadyBlocks();
  // Thread-safe.
  void DecompressBlock(size_t block_index);
  void ReportCompletion();

  Environment& environment_;
  const Buffer stored_;
  const uint64_t value_bytes_;
  std::vector<Block> blocks_;
  size_t remaining_block_count_ = 0;
  uint64_t missing_index_bytes_ = GetIndexBuffer().size();
  std::vector<std::pair<uint64_t, uint64_t>> uncounted_ranges_;  // Those that preceded the index.
  Result<BlockIndex> index_ =
      Status(StatusCode::kCorrupt, "the compressed value has no block index");
  std::vector<size_t> ready_blocks_;
  std::atomic<size_t> corrupt_block_ = SIZE_MAX;
  std::function<void(Status)> on_done_;
  Handle start_timer_;
  std::list<Handle> jobs_;
};

}  // namespace stripecache
