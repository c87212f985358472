// Chooses the blocks of a stripe that a read requests.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/record.h"

namespace stripecache {

// Bit i stands for chunk i.
using ChunkMask = uint32_t;

// Consecutive blocks of one chunk. Row r of a stripe is block r of each of its chunks.
struct BlockRun {
  int chunk_index = 0;
  uint32_t first_row = 0;
  uint32_t end_row = 0;
};

// The chunks that a read can count on.
struct ChunkAvailability {
  ChunkMask requestable = 0;  // Those with a known holder.
  ChunkMask preferred = 0;    // Those whose holder, known or about to answer, is not slow.
  ChunkMask postponed = 0;    // Those that should get no further request yet.
};

// Performs no I/O. Each row is independent: it is complete once its needed data blocks are present,
// which they become either directly or by decoding. Decoding takes k blocks if the read covers the
// whole stripe, whose checksum verifies the result. Otherwise it takes k+1, one of them as a check.
class BlockPlan {
 public:
  explicit BlockPlan(const Stripe& stripe);

  // Adds the blocks that overlap these bytes of the value. Requires a range within the value.
  void RequireRange(uint64_t offset, uint64_t size_bytes);
  void RequireWholeStripe();
  bool IsWholeStripe() const { return is_whole_stripe_; }

  // Returns the next blocks to request, in the order of the rows before `end_row`.
  std::optional<BlockRun> ChooseRun(const ChunkAvailability& availability, uint32_t max_row_count,
                                    uint32_t end_row);
  // Returns the first blocks of `chunks` that a row before `end_row` can use, also if that takes
  // decoding. Requires IsWholeStripe.
  std::optional<BlockRun> ChooseRunAmong(ChunkMask chunks, uint32_t max_row_count,
                                         uint32_t end_row);
  // Returns whether the available chunks and the requested blocks can complete every row.
  bool CanComplete(const ChunkAvailability& availability) const;
  bool IsComplete() const { return incomplete_row_count_ == 0; }
  uint32_t GetIncompleteRowCount() const { return incomplete_row_count_; }
  // Returns the row that follows the first `row_count` incomplete rows, or the end of the stripe.
  uint32_t FindEndOfIncompleteRows(uint64_t row_count) const;
  // Returns a lower bound, which is exact while no holder has failed.
  uint64_t GetUnrequestedBlockCount() const { return unrequested_block_count_; }

  // Returns the chunks that the read may yet request, if only for decoding.
  ChunkMask GetUnrequestedChunks() const;
  // Returns whether no block of `run` is present or requested.
  bool IsUnrequested(const BlockRun& run) const;
  void SetRequested(const BlockRun& run, bool is_requested);
  void MarkPresent(uint32_t row, ChunkMask chunks);
  // Records that the needed bytes of the blocks have arrived, which do not suffice for decoding.
  void MarkDelivered(uint32_t row, ChunkMask chunks);
  ChunkMask GetPresentChunks(uint32_t row) const { return rows_[row].present; }
  ChunkMask GetDataChunks() const { return (1U << data_chunk_count_) - 1; }
  bool IsRowComplete(uint32_t row) const { return rows_[row].IsComplete(); }
  bool IsRowDecodable(uint32_t row) const;
  int GetDecodeBlockCount() const { return data_chunk_count_ + (is_whole_stripe_ ? 0 : 1); }

 private:
  struct Row {
    ChunkMask needed = 0;
    ChunkMask present = 0;
    ChunkMask requested = 0;

    bool IsComplete() const { return (needed & ~present) == 0; }
  };

  // `choose_blocks` returns the chunks to request for a row.
  std::optional<BlockRun> FindRun(absl::FunctionRef<ChunkMask(const Row&)> choose_blocks,
                                  uint32_t max_row_count, uint32_t end_row);
  int CountUnrequestedBlocks(const Row& row) const;
  // Returns the blocks that would complete `row`, or nothing if the available ones cannot.
  std::optional<ChunkMask> ChooseBlocks(const Row& row,
                                        const ChunkAvailability& availability) const;
  // Replaces a row, and updates the counts.
  void SetRow(uint32_t row_index, const Row& row);

  const int data_chunk_count_;
  const uint64_t chunk_size_;
  bool is_whole_stripe_ = false;
  std::vector<Row> rows_;
  uint32_t first_open_row_ = 0;  // No earlier row has a block to request.
  uint32_t incomplete_row_count_ = 0;
  uint64_t unrequested_block_count_ = 0;
};

}  // namespace stripecache
