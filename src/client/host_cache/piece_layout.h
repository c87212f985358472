// Divides a value into the pieces that a transfer delivers, and computes their checksums.
#pragma once

#include <functional>

#include "protocol/record.h"

namespace stripecache {

// A piece of an uncompressed value is a data block of its stripe and has the writer's checksum, so
// the record verifies an entry. That of a compressed value is a decompressed block.
class PieceLayout {
 public:
  // Requires a value that is not empty.
  explicit PieceLayout(const Record& record);

  uint64_t GetValueBytes() const { return value_bytes_; }
  size_t GetPieceCount() const { return FindPiece(value_bytes_ - 1) + 1; }
  size_t FindPiece(uint64_t offset) const {
    return offset / chunk_bytes_ * row_count_ + offset % chunk_bytes_ / piece_bytes_;
  }
  // Returns the size of the value for an index past the last piece.
  uint64_t GetOffset(size_t index) const;
  uint64_t GetSize(size_t index) const { return GetOffset(index + 1) - GetOffset(index); }
  // Returns the part of the whole `value` that is piece `index`.
  MutableByteSpan GetPiece(MutableByteSpan value, size_t index) const {
    return value.subspan(GetOffset(index), GetSize(index));
  }

  uint64_t ComputeChecksum(size_t index, ByteSpan bytes) const;
  // Returns whether the checksums of all pieces give that of the record, if it has one for them.
  bool MatchesRecord(const std::function<uint64_t(size_t index)>& get_checksum) const;

 private:
  Stripe stripe_;
  bool is_compressed_;
  uint64_t value_bytes_;
  uint64_t chunk_bytes_;
  uint64_t piece_bytes_;
  uint64_t row_count_;
};

}  // namespace stripecache
