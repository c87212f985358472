#include "client/host_cache/entry_reader.h"

#include <cstring>
#include <map>

#include "client/host_cache/piece_tasks.h"

namespace stripecache {

std::vector<EntryReader::Copy> EntryReader::PlanCopies(const PieceLayout& layout,
                                                       const std::vector<ValueRange>& ranges) {
  std::map<size_t, Copy> copies_by_piece;
  for (auto [offset, destination] : ranges) {
    while (!destination.empty() && offset < layout.GetValueBytes()) {
      const size_t index = layout.FindPiece(offset);
      const uint64_t size = std::min(destination.size(), layout.GetOffset(index + 1) - offset);
      copies_by_piece.try_emplace(index, Copy{index})
          .first->second.outputs.push_back(
              {offset - layout.GetOffset(index), destination.first(size)});
      destination = destination.subspan(size);
      offset += size;
    }
  }
  std::vector<Copy> copies;
  copies.reserve(copies_by_piece.size());
  for (auto& [index, copy] : copies_by_piece) copies.push_back(std::move(copy));
  return copies;
}

void EntryReader::StartCopies(std::vector<Copy> copies, std::function<void()> on_done) {
  copies_ = std::move(copies);
  std::vector<PieceWork> pieces;
  pieces.reserve(copies_.size());
  for (const auto& [index, checksum, outputs] : copies_)
    pieces.push_back({index, outputs.empty() ? nullptr : outputs.front().destination.data()});
  is_busy_ = StartPieceTasks(
      context_, layout_, pieces, job_,
      [this](size_t begin, size_t end) {
        for (size_t position = begin; position < end; ++position) CopyPiece(copies_[position]);
      },
      [this, on_done = std::move(on_done)] {
        is_busy_ = false;
        on_done();
      });
}

void EntryReader::StartCheckedCopies(std::vector<Copy> copies, std::function<void()> on_done) {
  const auto get_checksum = [this](size_t index) { return entry_.GetChecksum(index).load(); };
  for (Copy& copy : copies) copy.checksum = get_checksum(copy.piece_index);
  if (!layout_.MatchesRecord(get_checksum)) is_damaged_ = true;
  if (!is_damaged_) StartCopies(std::move(copies), std::move(on_done));
}

void EntryReader::CopyPiece(const Copy& copy) {
  const ByteSpan bytes = layout_.GetPiece(entry_.mapping.bytes, copy.piece_index);
  if (layout_.ComputeChecksum(copy.piece_index, bytes) != copy.checksum) {
    is_damaged_ = true;
    return;
  }
  for (const auto& [offset, destination] : copy.outputs) {
    if (const BufferAccess access(context_.buffer_guard); access.IsAllowed())
      std::memcpy(destination.data(), &bytes[offset], destination.size());
  }
}

}  // namespace stripecache
