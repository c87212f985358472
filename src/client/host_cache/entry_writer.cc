#include "client/host_cache/entry_writer.h"

#include <algorithm>
#include <cstring>
#include <new>

#include "client/host_cache/piece_tasks.h"
#include "compression/block_codec.h"

namespace stripecache {

void EntryWriter::SetEntry(PinnedEntry entry) {
  entry_ = std::move(entry);
  const std::vector<EntryStore::Extent> runs = entries_.ListAbsentPages(*entry_);
  if (runs.empty()) return;
  is_busy_ = true;
  job_ = context_.environment.StartTasks(
      runs.size(), context_.GetCallBytes(source_.size()),
      [this, runs](size_t index) {
        if (!has_failed_ && !entries_.CommitPages(runs[index])) has_failed_ = true;
      },
      [this] { FinishJob(); });
}

void EntryWriter::FinishJob() {
  is_busy_ = false;
  std::function<void()>{on_idle_}();
}

void EntryWriter::CopyPieces(size_t min_count) {
  if (!entry_ || is_busy_ || has_failed_ || pending_pieces_.size() < min_count) return;
  running_pieces_ = std::exchange(pending_pieces_, {});
  std::ranges::sort(running_pieces_, {}, &ValuePiece::offset);
  std::vector<PieceWork> pieces;
  pieces.reserve(running_pieces_.size());
  for (const ValuePiece& piece : running_pieces_)
    pieces.push_back({layout_.FindPiece(piece.offset)});
  is_busy_ = StartPieceTasks(
      context_, layout_, pieces, job_,
      [this](size_t begin, size_t end) {
        Buffer scratch;
        for (size_t position = begin; position < end && !has_failed_; ++position) {
          if (!CopyPiece(running_pieces_[position], scratch).IsOk()) has_failed_ = true;
        }
      },
      [this] { FinishJob(); });
}

// Only final bytes reach the entry, even for an instant: this get may have been paused for so long
// that another has completed the entry, and results map it.
Status EntryWriter::CopyPiece(const ValuePiece& piece, Buffer& scratch) const try {
  const size_t index = layout_.FindPiece(piece.offset);
  std::atomic<uint64_t>& entry_checksum = entry_->GetChecksum(index);
  if (entry_checksum != 0) return {};
  const BufferAccess access(context_.buffer_guard);
  if (!access.IsAllowed()) return context_.CheckCancellation();
  MutableByteSpan bytes = layout_.GetPiece(source_, index);
  if (!is_source_private_) {
    if (scratch.owner == nullptr) {
      ASSIGN_OR_RETURN(scratch, AllocatePooledBuffer(kCompressionBlockBytes));
    }
    const ByteSpan source = std::exchange(bytes, scratch.bytes.first(bytes.size()));
    if (piece.checksum) std::memcpy(bytes.data(), source.data(), bytes.size());
    const bool is_intact = piece.checksum ? layout_.ComputeChecksum(index, bytes) == *piece.checksum
                                          : BlockDecoder().DecodeBlock(piece.encoded.bytes, bytes);
    if (!is_intact) return {StatusCode::kCorrupt, "the caller has written to its buffer"};
  }
  const uint64_t checksum =
      piece.checksum ? *piece.checksum : layout_.ComputeChecksum(index, bytes);
  const MutableByteSpan destination = layout_.GetPiece(entry_->mapping.bytes, index);
  // A read fault maps a page for writing too, and unlike a write fault keeps the change stamp.
  for (const volatile std::byte* byte : {&destination.front(), &destination.back()})
    std::ignore = std::byte{*byte};
  std::memcpy(destination.data(), bytes.data(), bytes.size());
  if (entry_checksum.exchange(checksum) == 0) ++entry_->GetHeader().present_piece_count;
  return {};
} catch (const std::bad_alloc&) {
  return {StatusCode::kSystemError, "cannot allocate memory for decompression"};
}

}  // namespace stripecache
