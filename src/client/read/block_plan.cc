#include "client/read/block_plan.h"

#include <algorithm>
#include <bit>

namespace stripecache {

BlockPlan::BlockPlan(const Stripe& stripe)
    : data_chunk_count_(stripe.data_chunk_count),
      chunk_size_(stripe.GetChunkSize()),
      rows_(GetBlockCount(chunk_size_)) {}

void BlockPlan::RequireRange(uint64_t offset, uint64_t size_bytes) {
  for (const uint64_t end = offset + size_bytes; offset < end;) {
    const uint64_t chunk_offset = offset % chunk_size_;
    const uint32_t row_index = chunk_offset / kBlockBytes;
    Row row = rows_[row_index];
    row.needed |= 1U << (offset / chunk_size_);
    SetRow(row_index, row);
    offset += std::min((row_index + 1) * kBlockBytes, chunk_size_) - chunk_offset;
  }
}

void BlockPlan::RequireWholeStripe() {
  is_whole_stripe_ = true;
  incomplete_row_count_ = 0;
  unrequested_block_count_ = 0;
  for (uint32_t row_index = 0; row_index < rows_.size(); ++row_index) {
    Row row = std::exchange(rows_[row_index], {});
    row.needed = GetDataChunks();
    SetRow(row_index, row);
  }
}

int BlockPlan::CountUnrequestedBlocks(const Row& row) const {
  const ChunkMask covered = row.present | row.requested;
  return std::clamp(GetDecodeBlockCount() - std::popcount(covered), 0,
                    std::popcount(row.needed & ~covered));
}

std::optional<ChunkMask> BlockPlan::ChooseBlocks(const Row& row,
                                                 const ChunkAvailability& availability) const {
  if (CountUnrequestedBlocks(row) == 0) return 0;
  const ChunkMask covered = row.present | row.requested;
  const ChunkMask missing = row.needed & ~covered;
  ChunkMask chosen = covered;
  for (const ChunkMask available :
       {availability.preferred, availability.preferred | availability.requestable}) {
    if ((missing & ~available) == 0) return missing;
    // The lowest indexes are data chunks, which need no decoding.
    while (const ChunkMask candidates = available & ~chosen) {
      chosen |= 1U << std::countr_zero(candidates);
      if (std::popcount(chosen) == GetDecodeBlockCount()) return chosen & ~covered;
    }
  }
  return std::nullopt;
}

std::optional<BlockRun> BlockPlan::FindRun(absl::FunctionRef<ChunkMask(const Row&)> choose_blocks,
                                           uint32_t max_row_count, uint32_t end_row) {
  while (first_open_row_ < rows_.size() && CountUnrequestedBlocks(rows_[first_open_row_]) == 0) {
    ++first_open_row_;
  }
  for (uint32_t row = first_open_row_; row < end_row; ++row) {
    const ChunkMask chunks = choose_blocks(rows_[row]);
    if (chunks == 0) continue;
    BlockRun run{std::countr_zero(chunks), row, row + 1};
    while (run.end_row < end_row && run.end_row - row < max_row_count &&
           (choose_blocks(rows_[run.end_row]) & (1U << run.chunk_index)) != 0) {
      ++run.end_row;
    }
    return run;
  }
  return std::nullopt;
}

std::optional<BlockRun> BlockPlan::ChooseRun(const ChunkAvailability& availability,
                                             uint32_t max_row_count, uint32_t end_row) {
  const auto choose_blocks = [&](const Row& row) {
    return ChooseBlocks(row, availability).value_or(0) & availability.requestable &
           ~availability.postponed;
  };
  return FindRun(choose_blocks, max_row_count, end_row);
}

std::optional<BlockRun> BlockPlan::ChooseRunAmong(ChunkMask chunks, uint32_t max_row_count,
                                                  uint32_t end_row) {
  const auto choose_blocks = [&](const Row& row) {
    return CountUnrequestedBlocks(row) == 0 ? 0 : chunks & ~(row.present | row.requested);
  };
  return chunks == 0 ? std::nullopt : FindRun(choose_blocks, max_row_count, end_row);
}

bool BlockPlan::CanComplete(const ChunkAvailability& availability) const {
  return std::all_of(rows_.begin() + first_open_row_, rows_.end(),
                     [&](const Row& row) { return ChooseBlocks(row, availability).has_value(); });
}

uint32_t BlockPlan::FindEndOfIncompleteRows(uint64_t row_count) const {
  uint32_t end_row = 0;
  for (; end_row < rows_.size() && row_count > 0; ++end_row) {
    if (!IsRowComplete(end_row)) --row_count;
  }
  return end_row;
}

ChunkMask BlockPlan::GetUnrequestedChunks() const {
  ChunkMask chunks = 0;
  for (const Row& row : rows_) {
    if (!row.IsComplete()) chunks |= ~(row.present | row.requested);
  }
  return chunks;
}

bool BlockPlan::IsUnrequested(const BlockRun& run) const {
  return std::none_of(rows_.begin() + run.first_row, rows_.begin() + run.end_row,
                      [&](const Row& row) {
                        return ((row.present | row.requested) & (1U << run.chunk_index)) != 0;
                      });
}

void BlockPlan::SetRequested(const BlockRun& run, bool is_requested) {
  const ChunkMask chunk = 1U << run.chunk_index;
  for (uint32_t row_index = run.first_row; row_index < run.end_row; ++row_index) {
    Row row = rows_[row_index];
    row.requested = is_requested ? row.requested | chunk : row.requested & ~chunk;
    SetRow(row_index, row);
  }
}

void BlockPlan::MarkPresent(uint32_t row, ChunkMask chunks) {
  SetRow(row, {rows_[row].needed, rows_[row].present | chunks, rows_[row].requested & ~chunks});
}

void BlockPlan::MarkDelivered(uint32_t row, ChunkMask chunks) {
  const ChunkMask needed = rows_[row].needed & ~(is_whole_stripe_ ? 0 : chunks);
  SetRow(row, {needed, rows_[row].present, rows_[row].requested & ~chunks});
}

bool BlockPlan::IsRowDecodable(uint32_t row) const {
  return !IsRowComplete(row) && std::popcount(rows_[row].present) >= GetDecodeBlockCount();
}

void BlockPlan::SetRow(uint32_t row_index, const Row& row) {
  const Row previous = std::exchange(rows_[row_index], row);
  if (!previous.IsComplete()) --incomplete_row_count_;
  if (!row.IsComplete()) ++incomplete_row_count_;
  const int unrequested_count = CountUnrequestedBlocks(row);
  unrequested_block_count_ -= CountUnrequestedBlocks(previous);
  unrequested_block_count_ += unrequested_count;
  if (unrequested_count > 0) first_open_row_ = std::min(first_open_row_, row_index);
}

}  // namespace stripecache
