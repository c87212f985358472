#include "coding/row_decoder.h"

#include <cstring>

namespace stripecache {

void RowDecoder::DecodeBlocks() {
  std::vector<TargetChunk> targets;
  targets.reserve(targets_.size());
  for (const Target& target : targets_) targets.push_back({target.chunk_index, {target.bytes}});
  ChunkReconstructor({sources_.begin(), sources_.begin() + data_chunk_count_}, std::move(targets))
      .ReconstructRange(0, sources_.front().bytes.front().size());
  for (Target& target : targets_) {
    const ChunkId chunk{stripe_id_, static_cast<uint8_t>(target.chunk_index)};
    target.checksum = ExtendChecksum(GetChecksumSeed(chunk, row_ * kBlockBytes), target.bytes);
  }
  is_consistent_ = std::ssize(sources_) == data_chunk_count_ || MatchesDataBlocks(sources_.back());
}

bool RowDecoder::MatchesDataBlocks(const SourceChunk& parity) const {
  std::vector<SourceChunk> data_blocks;
  for (const SourceChunk& source : sources_) {
    if (source.index < data_chunk_count_) data_blocks.push_back(source);
  }
  for (const Target& target : targets_) data_blocks.push_back({target.chunk_index, {target.bytes}});
  const ByteSpan expected = parity.bytes.front();
  std::vector<std::byte> encoded(expected.size());
  ChunkReconstructor(std::move(data_blocks), {{parity.index, {MutableByteSpan(encoded)}}})
      .ReconstructRange(0, encoded.size());
  return std::memcmp(encoded.data(), expected.data(), expected.size()) == 0;
}

}  // namespace stripecache
