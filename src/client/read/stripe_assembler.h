// Places the verified blocks of a stripe in the caller's buffers, and decodes the missing ones.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "client/read/block_plan.h"
#include "client/read/scratch_allocator.h"
#include "client/runtime/client_context.h"
#include "coding/row_decoder.h"
#include "stripecache/value_range.h"

namespace stripecache {

// Receives the offset in the value and the size of bytes that have reached their destination, and
// the checksum of their whole block.
using RangeCallback =
    std::function<void(uint64_t offset, uint64_t size_bytes, uint64_t block_checksum)>;

// A data block that lies within one range is received or decoded in place. Any other block is in
// scratch memory until its row is complete.
class StripeAssembler {
 public:
  struct RunBuffer {
    MutableSegments bytes;
    std::shared_ptr<void> scratch_owner;
  };

  //  `on_event` runs after rows have been decoded or have become writable, and may destroy the
  // assembler. `plan` must outlive it.
  StripeAssembler(ClientContext context, const Stripe& stripe, const BlockPlan& plan,
                  ScratchAllocator scratch_allocator, RangeCallback on_range_final,
                  std::function<void(Status)> on_event);

  // Call once. `ranges` are within the value, and may overlap. With `populates_pages`, worker
  // threads first take the page faults of new memory, which would stall every get on the same
  // connection.
  void SetRanges(std::vector<ValueRange> ranges, bool populates_pages);
  bool HasRanges() const { return has_ranges_; }
  // Returns the number of rows whose destinations are ready. Blocks of later rows wait in scratch
  // memory.
  uint32_t GetWritableRowCount() const { return writable_row_count_; }

  // Returns whether each block of `run` overlaps a range.
  bool HasDestinations(const BlockRun& run) const;
  // Returns the memory for the blocks of `run`, of which none is present.
  Result<RunBuffer> AllocateRun(const BlockRun& run);
  // Records that the block has arrived in that memory, and has `checksum`.
  void AcceptBlock(int chunk_index, uint32_t row, uint64_t checksum);
  // Like AcceptBlock, for a block that has only the bytes that the ranges cover.
  void AcceptPartialBlock(int chunk_index, uint32_t row, uint64_t checksum);
  // Returns the bytes of a block before its first range and after its last. Both are 0 for a block
  // that is read only for decoding.
  std::pair<uint16_t, uint16_t> GetUnneededBytes(int chunk_index, uint32_t row) const;
  // Frees the scratch memory of a complete row.
  void ReleaseRow(uint32_t row);

  // Queues the decoding of the data blocks that are not `present`, to which nothing else may write.
  // With `is_checked`, one present block beyond k verifies the result. Requires a writable row.
  Status QueueDecoding(uint32_t row, ChunkMask present, bool is_checked);
  // Starts on the queued rows. The only row of a small value is decoded before it returns.
  Status StartDecoding();
  size_t GetDecodingRowCount() const { return queued_rows_.size() + running_rows_.size(); }
  bool HasPendingWork() const {
    return writable_row_count_ < scratch_by_row_.size() || !queued_rows_.empty() ||
           !running_rows_.empty();
  }

  // Fails with kCorrupt. Requires every data block.
  Status VerifyObjectChecksum() const;

 private:
  struct ScratchBlock {
    int chunk_index = 0;
    Buffer buffer;
  };

  struct DecodedRow {
    RowDecoder decoder;
    std::vector<ScratchBlock> scratch;
  };

  void PopulateNextRows();
  // Copies the blocks that have arrived for the rows up to `end_row`.
  void MakeRowsWritable(uint32_t end_row);
  uint64_t GetBlockSize(uint32_t row) const;
  uint64_t GetValueOffset(int chunk_index, uint32_t row) const;
  // Calls `visit` with the offset in the value and the destination of each part of the block that
  // a range covers.
  void VisitDestinations(int chunk_index, uint32_t row,
                         absl::FunctionRef<void(uint64_t, MutableByteSpan)> visit) const;
  // Returns a destination that takes the whole block, or an empty span.
  MutableByteSpan FindDestination(int chunk_index, uint32_t row) const;
  MutableByteSpan GetBlockBytes(int chunk_index, uint32_t row) const;
  void DeliverBlock(int chunk_index, uint32_t row, ByteSpan bytes);
  // Thread-safe.
  void DecodeRunningRow(size_t index);
  Status FinishRunningRows();

  const ClientContext context_;
  const Stripe stripe_;
  const uint64_t chunk_size_;
  const BlockPlan& plan_;
  const ScratchAllocator scratch_allocator_;
  const RangeCallback on_range_final_;
  const std::function<void(Status)> on_event_;
  bool has_ranges_ = false;
  uint32_t writable_row_count_ = 0;
  std::vector<ValueRange> ranges_;              // Sorted by offset.
  std::vector<uint64_t> max_range_ends_;        // Element i covers ranges_[0] to ranges_[i].
  std::vector<uint64_t> data_block_checksums_;  // By chunk, and then by row.
  std::vector<std::vector<ScratchBlock>> scratch_by_row_;
  std::vector<ChunkMask> partial_blocks_by_row_;
  std::vector<DecodedRow> queued_rows_;
  std::vector<DecodedRow> running_rows_;
  Handle tasks_;
  Handle population_tasks_;
};

}  // namespace stripecache
