#include "bench/value_pattern.h"

#include <xxhash.h>

#include <algorithm>
#include <cstring>

namespace stripecache {
namespace {

// One period stays in the L2 cache, so a check reads only the value from memory. The period is
// prime, so a block at a wrong offset matches only if the error is a multiple of this number.
constexpr size_t kPeriodBytes = 65'521;
// Bodies start on cache lines, as real buffers do. Multiples of 64 still reach every phase.
constexpr size_t kAlignmentBytes = 64;
constexpr size_t kTrailerBytes = sizeof(GeneratedValue::trailer);

bool HasPrefix(ByteSpan bytes, ByteSpan prefix) {
  // glibc selects the widest vector implementation of memcmp at run time.
  return prefix.empty() || std::memcmp(bytes.data(), prefix.data(), prefix.size()) == 0;
}

GeneratedValue GenerateTrailer(std::string_view key, uint64_t size_bytes, uint64_t value_id) {
  if (size_bytes < sizeof value_id) value_id &= (uint64_t{1} << (8 * size_bytes)) - 1;
  const uint64_t seed = XXH3_64bits_withSeed(&value_id, sizeof value_id, size_bytes);
  return {.trailer = {value_id, XXH3_64bits_withSeed(key.data(), key.size(), seed)},
          .trailer_size_bytes = std::min(size_bytes, kTrailerBytes)};
}

}  // namespace

ValuePattern::ValuePattern(uint64_t max_size_bytes)
    : sequence_(kPeriodBytes * kAlignmentBytes + std::max(max_size_bytes, kPeriodBytes),
                MappedBuffer::kPrivate) {
  const MutableByteSpan bytes = sequence_.GetBytes();
  for (uint64_t offset = 0; offset < kPeriodBytes; ++offset) {
    bytes[offset] = static_cast<std::byte>(XXH3_64bits(&offset, sizeof offset));
  }
  for (size_t offset = kPeriodBytes; offset < bytes.size(); offset += kPeriodBytes) {
    std::memcpy(&bytes[offset], bytes.data(), std::min(kPeriodBytes, bytes.size() - offset));
  }
}

ByteSpan ValuePattern::GetWindow(const GeneratedValue& value) const {
  return sequence_.GetBytes().subspan(value.trailer[1] % kPeriodBytes * kAlignmentBytes);
}

GeneratedValue ValuePattern::GenerateValue(std::string_view key, uint64_t size_bytes,
                                           uint64_t value_id) const {
  GeneratedValue value = GenerateTrailer(key, size_bytes, value_id);
  value.body = GetWindow(value).first(size_bytes - value.trailer_size_bytes);
  return value;
}

std::optional<uint64_t> ValuePattern::CheckValue(std::string_view key, ByteSpan value) const {
  const ByteSpan trailer = value.last(std::min(value.size(), kTrailerBytes));
  uint64_t value_id = 0;
  std::copy_n(trailer.begin(), std::min(trailer.size(), sizeof value_id),
              reinterpret_cast<std::byte*>(&value_id));
  const GeneratedValue expected = GenerateTrailer(key, value.size(), value_id);
  if (!HasPrefix(trailer, expected.GetParts()[1])) return std::nullopt;

  const size_t body_size = value.size() - trailer.size();
  for (size_t offset = 0; offset < body_size; offset += kPeriodBytes) {
    const ByteSpan period = value.subspan(offset, std::min(kPeriodBytes, body_size - offset));
    if (!HasPrefix(GetWindow(expected), period)) return std::nullopt;
  }
  return value_id;
}

}  // namespace stripecache
