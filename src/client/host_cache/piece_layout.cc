#include "client/host_cache/piece_layout.h"

#include "compression/block_size.h"

namespace stripecache {

PieceLayout::PieceLayout(const Record& record)
    : stripe_(record.stripe),
      is_compressed_(IsCompressed(record)),
      value_bytes_(GetValueSize(record)),
      chunk_bytes_(is_compressed_ ? value_bytes_ : stripe_.GetChunkSize()),
      piece_bytes_(is_compressed_ ? kCompressionBlockBytes : kBlockBytes),
      row_count_((chunk_bytes_ + piece_bytes_ - 1) / piece_bytes_) {}

uint64_t PieceLayout::GetOffset(size_t index) const {
  return std::min(value_bytes_,
                  index / row_count_ * chunk_bytes_ + index % row_count_ * piece_bytes_);
}

uint64_t PieceLayout::ComputeChecksum(size_t index, ByteSpan bytes) const {
  static constexpr std::array<std::byte, 1024> kZeros{};
  const uint64_t offset = index % row_count_ * piece_bytes_;
  const ChunkId chunk{stripe_.id, static_cast<uint8_t>(index / row_count_)};
  uint64_t checksum = ExtendChecksum(GetChecksumSeed(chunk, offset), bytes);
  // The last chunks are padded with zeros.
  const uint64_t padded_bytes = std::min(piece_bytes_, chunk_bytes_ - offset);
  for (uint64_t size = bytes.size(); size < padded_bytes; size += kZeros.size()) {
    checksum = ExtendChecksum(
        checksum, ByteSpan(kZeros).first(std::min<uint64_t>(kZeros.size(), padded_bytes - size)));
  }
  return checksum;
}

bool PieceLayout::MatchesRecord(const std::function<uint64_t(size_t index)>& get_checksum) const {
  if (is_compressed_) return true;
  std::vector<uint64_t> checksums(stripe_.data_chunk_count * row_count_);
  const size_t piece_count = GetPieceCount();
  for (size_t index = 0; index < checksums.size(); ++index)
    checksums[index] = index < piece_count ? get_checksum(index) : ComputeChecksum(index, {});
  return ExtendObjectChecksum(0, checksums) == stripe_.checksum;
}

}  // namespace stripecache
