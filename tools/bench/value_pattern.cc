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
constexpr size_t kCacheLineBytes = 64;
constexpr size_t kTrailerBytes = sizeof(GeneratedValue::trailer);

bool HasEqualPageStarts(ByteSpan body, ByteSpan window) {
  for (size_t offset = 0; offset + kCacheLineBytes <= body.size(); offset += 4 * kKiB) {
    if (std::memcmp(&body[offset], &window[offset % kPeriodBytes], kCacheLineBytes) != 0)
      return false;
  }
  return true;
}

GeneratedValue GenerateTrailer(std::string_view key, uint64_t size_bytes, uint64_t value_id) {
  if (size_bytes < sizeof value_id) value_id &= (uint64_t{1} << (8 * size_bytes)) - 1;
  const uint64_t seed = XXH3_64bits_withSeed(&value_id, sizeof value_id, size_bytes);
  return {.trailer = {value_id, XXH3_64bits_withSeed(key.data(), key.size(), seed)},
          .trailer_size_bytes = std::min(size_bytes, kTrailerBytes)};
}

}  // namespace

// glibc selects the widest vector implementation of memcmp at run time. Prefetching makes it 25%
// faster on a value that is not in cache.
bool IsRepetition(ByteSpan bytes, ByteSpan period) {
  constexpr size_t kStepBytes = 512;
  constexpr size_t kPrefetchDistanceBytes = 8 * kKiB;
  for (ByteSpan expected; !bytes.empty();) {
    if (expected.empty()) expected = period;
    if (bytes.size() >= kPrefetchDistanceBytes + kStepBytes) {
      for (size_t offset = 0; offset < kStepBytes; offset += kCacheLineBytes) {
        __builtin_prefetch(&bytes[kPrefetchDistanceBytes + offset]);
      }
    }
    const size_t size = std::min({kStepBytes, bytes.size(), expected.size()});
    if (std::memcmp(bytes.data(), expected.data(), size) != 0) return false;
    bytes = bytes.subspan(size);
    expected = expected.subspan(size);
  }
  return true;
}

ValuePattern::ValuePattern(uint64_t max_size_bytes, bool use_sparse_check)
    : sequence_(kPeriodBytes * kCacheLineBytes + std::max(max_size_bytes, kPeriodBytes),
                MappedBuffer::kPrivate),
      use_sparse_check_(use_sparse_check) {
  const MutableByteSpan bytes = sequence_.GetBytes();
  for (uint64_t offset = 0; offset < kPeriodBytes; ++offset) {
    bytes[offset] = static_cast<std::byte>(XXH3_64bits(&offset, sizeof offset));
  }
  for (size_t offset = kPeriodBytes; offset < bytes.size(); offset += kPeriodBytes) {
    std::memcpy(&bytes[offset], bytes.data(), std::min(kPeriodBytes, bytes.size() - offset));
  }
}

ByteSpan ValuePattern::GetWindow(const GeneratedValue& value) const {
  return sequence_.GetBytes().subspan(value.trailer[1] % kPeriodBytes * kCacheLineBytes);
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
  const ByteSpan body = value.first(value.size() - trailer.size());
  const ByteSpan window = GetWindow(expected);
  const bool is_body_correct = use_sparse_check_ ? HasEqualPageStarts(body, window)
                                                 : IsRepetition(body, window.first(kPeriodBytes));
  if (!is_body_correct || !std::ranges::equal(trailer, expected.GetParts()[1])) return std::nullopt;
  return value_id;
}

}  // namespace stripecache
