// Decompresses the blocks of one value into the caller's buffers while later blocks arrive.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <optional>
#include <vector>

#include "client/read/read_operation.h"
#include "client/read/value_piece.h"
#include "compression/compressed_value.h"

namespace stripecache {

// Destruction ends all access to the destinations.
class ValueDecompressor {
 public:
  // `ranges` are in the uncompressed value, and are truncated at its end. `on_piece` reports each
  // decompressed block, and must not destroy the decompressor.
  ValueDecompressor(const ClientContext& context, uint64_t stored_bytes, uint64_t value_bytes,
                    const std::vector<ValueRange>& ranges, ScratchAllocator scratch_allocator = {},
                    PieceCallback on_piece = nullptr);

  // Returns whether the ranges need at least half of the blocks.
  bool NeedsMostBlocks() const { return 2 * remaining_block_count_ >= blocks_.size(); }

  // Call one of these once. Each returns the stored bytes to read, and the memory for them.
  Result<ValueRange> AllocateWholeValue() { return AllocatePrefix(stored_bytes_); }
  Result<ValueRange> AllocateIndex() { return AllocatePrefix(index_bytes_); }
  Result<std::vector<ValueRange>> AllocateNeededBlocks(ByteSpan encoded_index);
  // Requires AllocateIndex.
  ByteSpan GetEncodedIndex() const { return buffer_.bytes; }

  // Reports that these stored bytes have arrived. Call at most once for each byte.
  void AddStoredBytes(uint64_t offset, uint64_t size);
  // Call once all needed bytes have arrived. `on_done` may run inside the call, and may destroy the
  // decompressor. It receives kCorrupt if the index or a block is invalid, or kSystemError.
  void FinishValue(std::function<void(Status)> on_done);

 private:
  struct Block {
    // The parts of the ranges in this block, with offsets from its start.
    absl::InlinedVector<ValueRange, 1> outputs;
    uint64_t buffer_offset = 0;  // Of the encoded block. Valid once the index is.
    uint64_t arrived_bytes = 0;
  };

  Result<ValueRange> AllocatePrefix(uint64_t size_bytes);
  void CountBlockBytes(uint64_t offset, uint64_t end);
  void StartReadyBlocks();
  // Thread-safe.
  void DecompressBlock(size_t block_index);
  MutableByteSpan GetEncodedBlock(size_t block_index) const;
  void ReportBlocks(const std::vector<size_t>& block_indexes);
  void ReportCompletion();

  Environment& environment_;
  BufferGuard* const guard_;
  const ScratchAllocator scratch_allocator_;
  const PieceCallback on_piece_;
  const uint64_t call_bytes_;
  const uint64_t stored_bytes_;
  const uint64_t value_bytes_;
  const uint64_t index_bytes_ = std::min(stored_bytes_, BlockIndex::GetEncodedSize(value_bytes_));
  Buffer buffer_;
  std::vector<Block> blocks_;
  size_t remaining_block_count_ = 0;
  uint64_t missing_index_bytes_ = index_bytes_;
  std::vector<std::pair<uint64_t, uint64_t>> uncounted_ranges_;  // Those that preceded the index.
  Result<BlockIndex> index_ =
      Status(StatusCode::kCorrupt, "the compressed value has no block index");
  std::vector<size_t> ready_blocks_;
  std::atomic<size_t> corrupt_block_ = SIZE_MAX;
  std::atomic<bool> lacks_memory_ = false;
  std::function<void(Status)> on_done_;
  Handle start_timer_;
  std::list<Handle> jobs_;
};

}  // namespace stripecache
