#include "coding/stripe_codec.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace stripecache {
namespace {

// Padding is shorter than 64 bytes for each data chunk.
constexpr std::array<std::byte, size_t{64} * kMaxChunkCount> kPadding{};
constexpr uint64_t kCacheLineBytes = 64;
// The copies of all data chunks together stay in the core's cache. At a distance of 4 KiB, they
// would compete for the same cache sets.
constexpr uint64_t kCopiedBytesPerChunk = 4 * kKiB - kCacheLineBytes;

// The processor's own prefetcher starts again for each piece. See journal/cost-of-a-set.md.
void PrefetchPiece(const Segments& chunk, uint64_t offset) {
  const ByteSpan bytes = GetContiguousBytes(chunk, offset);
  for (size_t index = 0; index < std::min(bytes.size(), kCopiedBytesPerChunk);
       index += kCacheLineBytes)
    __builtin_prefetch(&bytes[index], /*rw=*/0, /*locality=*/2);
}

}  // namespace

StripeEncoder::StripeEncoder(StripeId stripe_id, const Segments& value, int data_chunk_count,
                             int parity_chunk_count, MutableByteSpan parity_buffer)
    : stripe_id_(stripe_id),
      data_chunk_count_(data_chunk_count),
      chunk_size_(GetChunkSize(GetTotalSize(value), data_chunk_count)) {
  std::vector<SourceChunk> sources;
  std::vector<TargetChunk> targets;
  for (int index = 0; index < data_chunk_count + parity_chunk_count; ++index) {
    EncodedChunk& chunk = chunks_.emplace_back();
    chunk.block_checksums.resize(GetBlockCount(chunk_size_));
    if (index < data_chunk_count) {
      chunk.bytes = SliceSegments(value, index * chunk_size_, chunk_size_);
      const uint64_t padding_size = chunk_size_ - GetTotalSize(chunk.bytes);
      if (padding_size > 0) chunk.bytes.push_back(ByteSpan(kPadding).first(padding_size));
      sources.push_back({index, chunk.bytes});
    } else {
      const auto bytes =
          parity_buffer.subspan((index - data_chunk_count) * chunk_size_, chunk_size_);
      if (chunk_size_ > 0) chunk.bytes = {bytes};
      targets.push_back({index, {bytes}});
    }
  }
  reconstructor_.emplace(std::move(sources), std::move(targets));
}

void StripeEncoder::EncodeRow(uint64_t block_index) {
  const uint64_t begin = block_index * kBlockBytes;
  const uint64_t end = std::min(begin + kBlockBytes, chunk_size_);
  std::array<uint64_t, kMaxChunkCount> checksums{};
  for (size_t index = 0; index < chunks_.size(); ++index) {
    checksums[index] = GetChecksumSeed({stripe_id_, static_cast<uint8_t>(index)}, begin);
  }
  alignas(64) std::array<std::byte, kMaxChunkCount * kCopiedBytesPerChunk> copies;
  for (uint64_t offset = begin; offset < end; offset += kCopiedBytesPerChunk) {
    const uint64_t size = std::min(kCopiedBytesPerChunk, end - offset);
    std::byte* copy_end = copies.data();
    for (int index = 0; index < data_chunk_count_; ++index) {
      index + 1 < data_chunk_count_ ? PrefetchPiece(chunks_[index + 1].bytes, offset)
                                    : PrefetchPiece(chunks_[0].bytes, offset + size);
      for (const ByteSpan segment : SliceSegments(chunks_[index].bytes, offset, size)) {
        std::memcpy(copy_end, segment.data(), segment.size());
        copy_end += segment.size();
      }
      checksums[index] = ExtendChecksum(checksums[index], {copy_end - size, size});
    }
    reconstructor_->ReconstructRangeFromCopies(offset, {copies.data(), copy_end});
    for (size_t index = data_chunk_count_; index < chunks_.size(); ++index) {
      checksums[index] =
          ExtendChecksum(checksums[index], chunks_[index].bytes.front().subspan(offset, size));
    }
  }
  for (size_t index = 0; index < chunks_.size(); ++index) {
    chunks_[index].block_checksums[block_index] = checksums[index];
  }
}

uint64_t StripeEncoder::ComputeObjectChecksum() const {
  uint64_t checksum = 0;
  for (const EncodedChunk& chunk : std::span(chunks_).first(data_chunk_count_)) {
    checksum = ExtendObjectChecksum(checksum, chunk.block_checksums);
  }
  return checksum;
}

EncodedStripe EncodeStripe(StripeId stripe_id, const Segments& value, int data_chunk_count,
                           int parity_chunk_count, MutableByteSpan parity_buffer) {
  StripeEncoder encoder(stripe_id, value, data_chunk_count, parity_chunk_count, parity_buffer);
  for (size_t row = 0; row < encoder.GetChunks().front().block_checksums.size(); ++row)
    encoder.EncodeRow(row);
  return {encoder.GetChunks(), encoder.ComputeObjectChecksum()};
}

}  // namespace stripecache
