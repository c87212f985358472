#include "client/read/value_decompressor.h"

#include <cstring>
#include <new>

#include "compression/block_codec.h"

namespace stripecache {

ValueDecompressor::ValueDecompressor(const ClientContext& context, uint64_t stored_bytes,
                                     uint64_t value_bytes, const std::vector<ValueRange>& ranges,
                                     ScratchAllocator scratch_allocator, PieceCallback on_piece)
    : environment_(context.environment),
      guard_(context.buffer_guard),
      scratch_allocator_(std::move(scratch_allocator)),
      on_piece_(std::move(on_piece)),
      call_bytes_(context.GetCallBytes(value_bytes)),
      stored_bytes_(stored_bytes),
      value_bytes_(value_bytes),
      blocks_(BlockIndex::GetBlockCount(value_bytes)) {
  for (auto [offset, destination] : ranges) {
    while (!destination.empty() && offset < value_bytes) {
      const uint64_t block_offset = offset % kCompressionBlockBytes;
      const uint64_t size = std::min(
          {destination.size(), kCompressionBlockBytes - block_offset, value_bytes - offset});
      Block& block = blocks_[offset / kCompressionBlockBytes];
      if (block.outputs.empty()) ++remaining_block_count_;
      block.outputs.push_back({block_offset, destination.first(size)});
      destination = destination.subspan(size);
      offset += size;
    }
  }
}

Result<ValueRange> ValueDecompressor::AllocatePrefix(uint64_t size_bytes) {
  ASSIGN_OR_RETURN(buffer_, scratch_allocator_.AllocateBuffer(size_bytes));
  return ValueRange{0, buffer_.bytes};
}

Result<std::vector<ValueRange>> ValueDecompressor::AllocateNeededBlocks(ByteSpan encoded_index) {
  index_ = BlockIndex::Parse(encoded_index, stored_bytes_, value_bytes_);
  RETURN_IF_ERROR(index_.GetStatus());
  uint64_t size_bytes = 0;
  for (size_t block = 0; block < blocks_.size(); ++block) {
    blocks_[block].buffer_offset = size_bytes;
    if (!blocks_[block].outputs.empty()) size_bytes += index_->GetSize(block);
  }
  ASSIGN_OR_RETURN(buffer_, scratch_allocator_.AllocateBuffer(size_bytes));
  std::vector<ValueRange> ranges;
  for (size_t block = 0; block < blocks_.size(); ++block) {
    if (blocks_[block].outputs.empty()) continue;
    const uint64_t offset = index_->GetOffset(block);
    const MutableByteSpan bytes = buffer_.bytes.subspan(blocks_[block].buffer_offset);
    while (block < blocks_.size() && !blocks_[block].outputs.empty()) ++block;
    ranges.push_back({offset, bytes.first(index_->GetOffset(block) - offset)});
  }
  return ranges;
}

void ValueDecompressor::AddStoredBytes(uint64_t offset, uint64_t size) {
  uncounted_ranges_.emplace_back(std::max(offset, index_bytes_), offset + size);
  if (offset < index_bytes_) {
    missing_index_bytes_ -= std::min(size, index_bytes_ - offset);
    if (missing_index_bytes_ == 0)
      index_ = BlockIndex::Parse(buffer_.bytes, stored_bytes_, value_bytes_);
    for (size_t block = 0; index_.IsOk() && block < blocks_.size(); ++block) {
      blocks_[block].buffer_offset = index_->GetOffset(block);
    }
  }
  if (!index_.IsOk()) return;
  for (const auto& [start, end] : uncounted_ranges_) CountBlockBytes(start, end);
  uncounted_ranges_.clear();
}

void ValueDecompressor::CountBlockBytes(uint64_t offset, uint64_t end) {
  for (size_t block_index = index_->FindBlock(offset); offset < end; ++block_index) {
    Block& block = blocks_[block_index];
    const uint64_t size = std::min(end, index_->GetOffset(block_index + 1)) - offset;
    block.arrived_bytes += size;
    offset += size;
    if (block.outputs.empty() || block.arrived_bytes < index_->GetSize(block_index)) continue;
    if (ready_blocks_.empty())
      start_timer_ = environment_.StartTimer(0s, [this] { StartReadyBlocks(); });
    ready_blocks_.push_back(block_index);
  }
}

void ValueDecompressor::StartReadyBlocks() {
  const auto blocks = std::make_shared<std::vector<size_t>>(std::exchange(ready_blocks_, {}));
  // A handoff to a worker takes as long as one block.
  if (remaining_block_count_ == 1) {
    DecompressBlock(blocks->front());
    return ReportBlocks(*blocks);
  }
  const auto job = jobs_.emplace(jobs_.end());
  *job = environment_.StartTasks(
      blocks->size(), call_bytes_,
      [this, blocks](size_t index) { DecompressBlock((*blocks)[index]); },
      [this, job, blocks] {
        jobs_.erase(job);
        ReportBlocks(*blocks);
      });
}

MutableByteSpan ValueDecompressor::GetEncodedBlock(size_t block_index) const {
  return buffer_.bytes.subspan(blocks_[block_index].buffer_offset, index_->GetSize(block_index));
}

void ValueDecompressor::ReportBlocks(const std::vector<size_t>& block_indexes) {
  for (const size_t index : block_indexes) {
    if (!on_piece_ || corrupt_block_ != SIZE_MAX || lacks_memory_) break;
    on_piece_({.offset = index * kCompressionBlockBytes,
               .encoded = {GetEncodedBlock(index), buffer_.owner}});
  }
  remaining_block_count_ -= block_indexes.size();
  ReportCompletion();
}

void ValueDecompressor::DecompressBlock(size_t block_index) try {
  const BufferAccess access(guard_);
  if (!access.IsAllowed()) return;
  const auto& outputs = blocks_[block_index].outputs;
  const size_t size =
      std::min(kCompressionBlockBytes, value_bytes_ - block_index * kCompressionBlockBytes);
  MutableByteSpan block = outputs.front().destination;
  std::vector<std::byte> buffer(block.size() == size ? 0 : size);
  if (!buffer.empty()) block = buffer;
  if (!BlockDecoder().DecodeBlock(GetEncodedBlock(block_index), block)) {
    corrupt_block_ = block_index;
    return;
  }
  for (const auto& [offset, destination] : outputs) {
    if (destination.data() != block.data())
      std::memcpy(destination.data(), &block[offset], destination.size());
  }
} catch (const std::bad_alloc&) {
  lacks_memory_ = true;
}

void ValueDecompressor::FinishValue(std::function<void(Status)> on_done) {
  on_done_ = std::move(on_done);
  ReportCompletion();
}

void ValueDecompressor::ReportCompletion() {
  if (!on_done_ || (index_.IsOk() && remaining_block_count_ > 0)) return;
  Status status = index_.GetStatus();
  if (corrupt_block_ != SIZE_MAX) {
    status = MakeError(StatusCode::kCorrupt,
                       "block {} of the compressed value is invalid or has the wrong size",
                       corrupt_block_.load());
  }
  if (lacks_memory_)
    status = {StatusCode::kSystemError, "cannot allocate memory for decompression"};
  std::exchange(on_done_, nullptr)(std::move(status));
}

}  // namespace stripecache
