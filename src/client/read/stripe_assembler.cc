#include "client/read/stripe_assembler.h"

#include <algorithm>
#include <cstring>

#include "common/page_residency.h"

namespace stripecache {
namespace {

constexpr uint32_t kRowsPerPopulationTask = 4;
constexpr uint32_t kFirstPopulatedRowCount = 8;
constexpr uint32_t kMaxPopulatedRowCount = 32;

}  // namespace

StripeAssembler::StripeAssembler(ClientContext context, const Stripe& stripe, const BlockPlan& plan,
                                 ScratchAllocator scratch_allocator, RangeCallback on_range_final,
                                 std::function<void(Status)> on_event)
    : context_(context),
      stripe_(stripe),
      chunk_size_(stripe.GetChunkSize()),
      plan_(plan),
      scratch_allocator_(std::move(scratch_allocator)),
      on_range_final_(std::move(on_range_final)),
      on_event_(std::move(on_event)),
      data_block_checksums_(stripe.data_chunk_count * GetBlockCount(chunk_size_)),
      scratch_by_row_(GetBlockCount(chunk_size_)),
      partial_blocks_by_row_(GetBlockCount(chunk_size_)) {}

void StripeAssembler::SetRanges(std::vector<ValueRange> ranges, bool populates_pages) {
  has_ranges_ = true;
  ranges_ = std::move(ranges);
  std::ranges::sort(ranges_, {}, &ValueRange::offset);
  uint64_t max_end = 0;
  for (const ValueRange& range : ranges_) {
    max_end = std::max(max_end, range.offset + range.destination.size());
    max_range_ends_.push_back(max_end);
  }
  if (populates_pages && std::ranges::any_of(ranges_, [this](const ValueRange& range) {
        return context_.environment.HasAbsentPages(range.destination);
      }))
    return PopulateNextRows();
  MakeRowsWritable(scratch_by_row_.size());
}

void StripeAssembler::PopulateNextRows() {
  // The first step is short, so that the transfer starts soon.
  const uint32_t end_row = std::min<uint32_t>(
      writable_row_count_ +
          std::clamp(writable_row_count_, kFirstPopulatedRowCount, kMaxPopulatedRowCount),
      scratch_by_row_.size());
  std::vector<MutableSegments> parts;
  for (uint32_t first_row = writable_row_count_; first_row < end_row;
       first_row += kRowsPerPopulationTask) {
    for (int chunk_index = 0; chunk_index < stripe_.data_chunk_count; ++chunk_index) {
      MutableSegments part;
      for (uint32_t row = first_row; row < std::min(first_row + kRowsPerPopulationTask, end_row);
           ++row) {
        VisitDestinations(chunk_index, row, [&](uint64_t /*offset*/, MutableByteSpan bytes) {
          part.push_back(bytes);
        });
      }
      if (!part.empty()) parts.push_back(std::move(part));
    }
  }
  const size_t part_count = parts.size();
  population_tasks_ = context_.environment.StartTasks(
      part_count, context_.GetCallBytes(stripe_.size_bytes),
      [parts = std::move(parts), guard = context_.buffer_guard](size_t index) {
        if (const BufferAccess access(guard); access.IsAllowed())
          std::ranges::for_each(parts[index], WriteToEachPage);
      },
      [this, end_row] {
        MakeRowsWritable(end_row);
        if (end_row < scratch_by_row_.size()) PopulateNextRows();
        std::function<void(Status)>{on_event_}({});
      });
}

void StripeAssembler::MakeRowsWritable(uint32_t end_row) {
  for (uint32_t row = std::exchange(writable_row_count_, end_row); row < end_row; ++row) {
    for (const auto& [chunk_index, buffer] : scratch_by_row_[row]) {
      if ((plan_.GetPresentChunks(row) & plan_.GetDataChunks() & (1U << chunk_index)) != 0) {
        DeliverBlock(chunk_index, row, buffer.bytes);
      }
    }
    if (plan_.IsWholeStripe() && plan_.IsRowComplete(row)) ReleaseRow(row);
  }
}

uint64_t StripeAssembler::GetBlockSize(uint32_t row) const {
  return std::min(kBlockBytes, chunk_size_ - row * kBlockBytes);
}

uint64_t StripeAssembler::GetValueOffset(int chunk_index, uint32_t row) const {
  return chunk_index * chunk_size_ + row * kBlockBytes;
}

// A parity block has an offset past the end of the value, so no range covers it.
void StripeAssembler::VisitDestinations(
    int chunk_index, uint32_t row, absl::FunctionRef<void(uint64_t, MutableByteSpan)> visit) const {
  const uint64_t block_begin = GetValueOffset(chunk_index, row);
  const uint64_t block_end = block_begin + GetBlockSize(row);
  size_t index = std::ranges::upper_bound(max_range_ends_, block_begin) - max_range_ends_.begin();
  for (; index < ranges_.size() && ranges_[index].offset < block_end; ++index) {
    const auto& [offset, destination] = ranges_[index];
    const uint64_t begin = std::max(block_begin, offset);
    const uint64_t end = std::min(block_end, offset + destination.size());
    if (begin < end) visit(begin, destination.subspan(begin - offset, end - begin));
  }
}

MutableByteSpan StripeAssembler::FindDestination(int chunk_index, uint32_t row) const {
  MutableByteSpan result;
  if (row >= writable_row_count_) return result;
  VisitDestinations(chunk_index, row, [&](uint64_t /*offset*/, MutableByteSpan destination) {
    if (destination.size() == GetBlockSize(row)) result = destination;
  });
  return result;
}

MutableByteSpan StripeAssembler::GetBlockBytes(int chunk_index, uint32_t row) const {
  const std::vector<ScratchBlock>& scratch = scratch_by_row_[row];
  const auto block = std::ranges::find(scratch, chunk_index, &ScratchBlock::chunk_index);
  return block != scratch.end() ? block->buffer.bytes : FindDestination(chunk_index, row);
}

bool StripeAssembler::HasDestinations(const BlockRun& run) const {
  for (uint32_t row = run.first_row; row < run.end_row; ++row) {
    bool has_destination = false;
    VisitDestinations(run.chunk_index, row,
                      [&](uint64_t, MutableByteSpan) { has_destination = true; });
    if (!has_destination) return false;
  }
  return true;
}

Result<StripeAssembler::RunBuffer> StripeAssembler::AllocateRun(const BlockRun& run) {
  uint64_t scratch_size = 0;
  for (uint32_t row = run.first_row; row < run.end_row; ++row) {
    if (FindDestination(run.chunk_index, row).empty()) scratch_size += GetBlockSize(row);
  }
  Buffer scratch;
  if (scratch_size > 0) {
    ASSIGN_OR_RETURN(scratch, scratch_allocator_.AllocateBuffer(scratch_size));
  }
  RunBuffer buffer{.scratch_owner = scratch.owner};
  for (uint32_t row = run.first_row; row < run.end_row; ++row) {
    std::erase_if(scratch_by_row_[row],
                  [&](const ScratchBlock& block) { return block.chunk_index == run.chunk_index; });
    MutableByteSpan block = FindDestination(run.chunk_index, row);
    if (block.empty()) {
      block = scratch.bytes.first(GetBlockSize(row));
      scratch.bytes = scratch.bytes.subspan(block.size());
      scratch_by_row_[row].push_back({run.chunk_index, {block, scratch.owner}});
    }
    if (!buffer.bytes.empty() && std::to_address(buffer.bytes.back().end()) == block.data()) {
      buffer.bytes.back() = {buffer.bytes.back().data(), buffer.bytes.back().size() + block.size()};
    } else {
      buffer.bytes.push_back(block);
    }
  }
  return buffer;
}

void StripeAssembler::AcceptBlock(int chunk_index, uint32_t row, uint64_t checksum) {
  if (chunk_index >= stripe_.data_chunk_count) return;
  data_block_checksums_[chunk_index * scratch_by_row_.size() + row] = checksum;
  DeliverBlock(chunk_index, row, GetBlockBytes(chunk_index, row));
}

void StripeAssembler::AcceptPartialBlock(int chunk_index, uint32_t row, uint64_t checksum) {
  AcceptBlock(chunk_index, row, checksum);
  partial_blocks_by_row_[row] |= 1U << chunk_index;
}

std::pair<uint16_t, uint16_t> StripeAssembler::GetUnneededBytes(int chunk_index,
                                                                uint32_t row) const {
  uint64_t begin = UINT64_MAX;
  uint64_t end = 0;
  VisitDestinations(chunk_index, row, [&](uint64_t offset, MutableByteSpan destination) {
    begin = std::min(begin, offset);
    end = std::max(end, offset + destination.size());
  });
  if (end == 0 || (partial_blocks_by_row_[row] & (1U << chunk_index)) != 0) return {};
  const uint64_t block_offset = GetValueOffset(chunk_index, row);
  return {begin - block_offset, block_offset + GetBlockSize(row) - end};
}

void StripeAssembler::DeliverBlock(int chunk_index, uint32_t row, ByteSpan bytes) {
  if (row >= writable_row_count_ || (partial_blocks_by_row_[row] & (1U << chunk_index)) != 0)
    return;
  const uint64_t checksum = data_block_checksums_[chunk_index * scratch_by_row_.size() + row];
  VisitDestinations(chunk_index, row, [&](uint64_t offset, MutableByteSpan destination) {
    const std::byte* source = bytes.subspan(offset - GetValueOffset(chunk_index, row)).data();
    if (source != destination.data()) {
      const BufferAccess access(context_.buffer_guard);
      if (access.IsAllowed()) std::memcpy(destination.data(), source, destination.size());
    }
    if (on_range_final_) on_range_final_(offset, destination.size(), checksum);
  });
}

void StripeAssembler::ReleaseRow(uint32_t row) {
  if (row < writable_row_count_) scratch_by_row_[row].clear();
}

Status StripeAssembler::QueueDecoding(uint32_t row, ChunkMask present, bool is_checked) {
  RowDecoder decoder(stripe_.id, stripe_.data_chunk_count, row);
  int source_count = 0;
  for (int index = 0; source_count < stripe_.data_chunk_count + (is_checked ? 1 : 0); ++index) {
    if ((present & (1U << index)) != 0) {
      decoder.AddSource(index, GetBlockBytes(index, row));
      ++source_count;
    } else if (index < stripe_.data_chunk_count) {
      ASSIGN_OR_RETURN(const RunBuffer buffer, AllocateRun({index, row, row + 1}));
      decoder.AddTarget(index, buffer.bytes.front());
    }
  }
  queued_rows_.push_back({std::move(decoder), std::exchange(scratch_by_row_[row], {})});
  return {};
}

Status StripeAssembler::StartDecoding() {
  if (queued_rows_.empty() || !running_rows_.empty()) return {};
  running_rows_.swap(queued_rows_);
  // For a small value, the handoff to another thread would take longer than the work.
  if (chunk_size_ <= kBlockBytes) {
    DecodeRunningRow(0);
    return FinishRunningRows();
  }
  tasks_ = context_.environment.StartTasks(
      running_rows_.size(), context_.GetCallBytes(stripe_.size_bytes),
      [this](size_t index) { DecodeRunningRow(index); },
      [this] { std::function<void(Status)>{on_event_}(FinishRunningRows()); });
  return {};
}

void StripeAssembler::DecodeRunningRow(size_t index) {
  const BufferAccess access(context_.buffer_guard);
  if (access.IsAllowed()) running_rows_[index].decoder.DecodeBlocks();
}

Status StripeAssembler::FinishRunningRows() {
  for (const auto& [decoder, scratch] : std::exchange(running_rows_, {})) {
    const uint32_t row = decoder.GetRow();
    if (!decoder.IsConsistent()) {
      return MakeError(StatusCode::kCorrupt, "the chunks contradict each other at offset {}",
                       row * kBlockBytes);
    }
    for (const RowDecoder::Target& target : decoder.GetTargets()) {
      data_block_checksums_[target.chunk_index * scratch_by_row_.size() + row] = target.checksum;
      DeliverBlock(target.chunk_index, row, target.bytes);
    }
  }
  return {};
}

Status StripeAssembler::VerifyObjectChecksum() const {
  const uint64_t checksum = ExtendObjectChecksum(0, data_block_checksums_);
  if (checksum == stripe_.checksum) return {};
  return MakeError(StatusCode::kCorrupt, "the value has checksum {:016x}, but its record {:016x}",
                   checksum, stripe_.checksum);
}

}  // namespace stripecache
