#include "compression/compressed_value.h"

#include <cstring>
#include <new>

#include "common/status.h"
#include "common/text.h"
#include "compression/block_codec.h"
#include "compression/sampling.h"

namespace stripecache {
namespace {

// Below this, records and chunk padding dominate a value's memory.
constexpr uint64_t kMinCompressedValueBytes = 4 * kKiB;
constexpr size_t kMaxSampleCount = 32;
// Random floats shrink to about 0.85, which makes a get no faster and costs six times the CPU time.
constexpr double kMaxSampledFraction = 0.8;

// A codec reads its input repeatedly, so bytes that change meanwhile would corrupt other bytes.
ByteSpan CopySegments(const Segments& segments, MutableByteSpan buffer) {
  std::byte* end = buffer.data();
  for (const ByteSpan segment : segments) end = std::copy(segment.begin(), segment.end(), end);
  return {buffer.data(), end};
}

struct TaskBuffers {
  alignas(64) std::array<std::byte, kCompressionBlockBytes> input;
  // On AMD processors, memcpy is several times slower to an address a few bytes after its source,
  // modulo the page size. Without padding, that is where a raw plane would go.
  std::array<std::byte, 2 * kKiB> padding;
  std::array<std::byte, kCompressionBlockBytes + kMaxBlockOverheadBytes> encoded;
};

}  // namespace

Result<Compression> ParseCompression(std::string_view name) {
  if (name == "auto") return Compression::kAuto;
  if (name == "none") return Compression::kNone;
  if (name == "lz4") return Compression::kLz4;
  if (name == "zstd") return Compression::kZstd;
  return MakeError(StatusCode::kInvalidArgument,
                   "compression is {}, expected auto, none, lz4 or zstd", QuoteText(name));
}

Result<BlockIndex> BlockIndex::Parse(ByteSpan encoded, uint64_t stored_bytes,
                                     uint64_t value_bytes) {
  const auto make_error = [&] {
    return MakeError(
        StatusCode::kCorrupt,
        "the block index of a compressed value of {} bytes does not describe its {} stored bytes",
        value_bytes, stored_bytes);
  };
  uint64_t offset = GetEncodedSize(value_bytes);
  if (offset > encoded.size()) return make_error();
  BlockIndex index;
  index.offsets_.push_back(offset);
  for (size_t block = 0; block < GetBlockCount(value_bytes); ++block) {
    uint32_t size = 0;
    std::memcpy(&size, &encoded[block * sizeof size], sizeof size);
    if (size == 0 || size > kCompressionBlockBytes + kMaxBlockOverheadBytes) return make_error();
    index.offsets_.push_back(offset += size);
  }
  if (offset != stored_bytes) return make_error();
  return index;
}

size_t BlockIndex::FindBlock(uint64_t offset) const {
  return std::upper_bound(offsets_.begin() + 1, offsets_.end(), offset) - offsets_.begin() - 1;
}

bool IsCompressible(const Segments& value, Compression compression) {
  const uint64_t value_bytes = GetTotalSize(value);
  if (compression == Compression::kNone || value_bytes < kMinCompressedValueBytes) return false;
  if (compression != Compression::kAuto) return true;
  const size_t sample_count =
      std::min<size_t>(1 + value_bytes / (4 * kCompressionBlockBytes), kMaxSampleCount);
  double size_fraction = 0;
  std::array<std::byte, kSampleBytes> buffer;
  for (size_t index = 0; index < sample_count; ++index) {
    const uint64_t offset =
        value_bytes * (2 * index + 1) / (2 * sample_count) / kSampleBytes * kSampleBytes;
    const ByteSpan sample = CopySegments(SliceSegments(value, offset, kSampleBytes), buffer);
    size_fraction += ChooseFilter(sample, compression).size_fraction / sample_count;
    const double max_size_fraction = size_fraction + 1 - (index + 1.0) / sample_count;
    if (max_size_fraction <= kMaxSampledFraction) return true;
    if (size_fraction > kMaxSampledFraction) break;
  }
  return false;
}

ValueEncoder::ValueEncoder(const Segments& value, Compression compression, MutableByteSpan output)
    : compression_(compression),
      output_(output),
      stored_bytes_(BlockIndex::GetEncodedSize(GetTotalSize(value))),
      blocks_(BlockIndex::GetBlockCount(GetTotalSize(value))) {
  uint64_t offset = 0;
  for (ByteSpan segment : value) {
    while (!segment.empty()) {
      const size_t size = std::min<size_t>(
          segment.size(), kCompressionBlockBytes - offset % kCompressionBlockBytes);
      blocks_[offset / kCompressionBlockBytes].input.push_back(segment.first(size));
      segment = segment.subspan(size);
      offset += size;
    }
  }
}

void ValueEncoder::RunTask(size_t index) try {
  const auto buffers = WorkspacePool<TaskBuffers, kMaxIdleEncoderCount>::AcquireWorkspace();
  const ByteSpan input = CopySegments(blocks_[index].input, buffers->input);
  const MutableByteSpan encoded = buffers->encoded;
  const size_t size = BlockEncoder(compression_)
                          .EncodeBlock(input, ChooseFilter(input, compression_).filter, encoded);
  const uint64_t offset = stored_bytes_.fetch_add(size);
  if (offset + size > output_.size()) return;
  std::memcpy(&output_[offset], encoded.data(), size);
  blocks_[index].encoded = output_.subspan(offset, size);
} catch (const std::bad_alloc&) {
  stored_bytes_ += output_.size();  // The value is stored as it is.
}

std::optional<Segments> ValueEncoder::FinishValue() {
  if (stored_bytes_ > output_.size()) return std::nullopt;
  Segments stored = {output_.first(blocks_.size() * sizeof(uint32_t))};
  for (size_t index = 0; index < blocks_.size(); ++index) {
    const uint32_t size = blocks_[index].encoded.size();
    std::memcpy(&output_[index * sizeof size], &size, sizeof size);
    stored.push_back(blocks_[index].encoded);
  }
  return stored;
}

}  // namespace stripecache
