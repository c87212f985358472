// Encodes and decodes whole values on one thread, for the tests and the fuzzer.
#pragma once

#include "compression/block_codec.h"
#include "compression/compressed_value.h"

namespace stripecache {

using Bytes = std::vector<std::byte>;

inline Bytes EncodeBlock(ByteSpan block, Filter filter, Compression compression) {
  Bytes encoded(block.size() + kMaxBlockOverheadBytes);
  encoded.resize(BlockEncoder(compression).EncodeBlock(block, filter, encoded));
  return encoded;
}

inline std::optional<Bytes> EncodeValue(const Segments& value, Compression compression) {
  Bytes output(ValueEncoder::GetMaxStoredSize(GetTotalSize(value)));
  ValueEncoder encoder(value, compression, output);
  for (size_t index = encoder.GetTaskCount(); index-- > 0;) encoder.RunTask(index);
  const std::optional<Segments> segments = encoder.FinishValue();
  if (!segments) return std::nullopt;
  Bytes stored;
  for (const ByteSpan segment : *segments)
    stored.insert(stored.end(), segment.begin(), segment.end());
  return stored;
}

inline std::optional<Bytes> DecodeValue(ByteSpan stored, size_t value_bytes) {
  const Result<BlockIndex> index = BlockIndex::Parse(stored, stored.size(), value_bytes);
  if (!index.IsOk()) return std::nullopt;
  Bytes value;
  for (size_t block = 0; value.size() < value_bytes; ++block) {
    Bytes decoded(std::min<size_t>(value_bytes - value.size(), kCompressionBlockBytes));
    if (!BlockDecoder().DecodeBlock(stored.subspan(index->GetOffset(block), index->GetSize(block)),
                                    decoded))
      return std::nullopt;
    value.insert(value.end(), decoded.begin(), decoded.end());
  }
  return value;
}

}  // namespace stripecache
