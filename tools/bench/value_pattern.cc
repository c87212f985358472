#include "bench/value_pattern.h"

#include <xxhash.h>

#include <algorithm>
#include <cstring>

namespace stripecache {
namespace {

// Bodies start on cache lines, as real buffers do.
constexpr size_t kCacheLineBytes = 64;
constexpr size_t kWindowCount = 65'521;
// The sequence repeats one random period, which stays in the L2 cache, so a check reads only the
// value from memory. Each repetition is XORed with its own mask, so a compressor finds no match.
constexpr size_t kPeriodBytes = 1'021 * kCacheLineBytes;

uint64_t HashIndex(uint64_t index, uint64_t seed) {
  return XXH3_64bits_withSeed(&index, sizeof index, seed);
}

uint64_t GetMask(uint64_t offset) {
  return offset < kPeriodBytes ? 0 : HashIndex(offset / kPeriodBytes, 1);
}

uint64_t GetWindowOffset(const GeneratedValue& value) {
  return value.trailer[1] % kWindowCount * kCacheLineBytes;
}

uint64_t LoadWord(const std::byte* bytes) {
  uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof word);
  return word;
}

// Requires bytes.size() <= expected.size(). Prefetching gains 25% on a value that is not in cache.
bool EqualsMaskedPrefix(ByteSpan bytes, ByteSpan expected, uint64_t mask) {
  using Vector = uint64_t __attribute__((vector_size(16), aligned(1), may_alias));
  constexpr size_t kPrefetchDistanceBytes = 8 * kKiB;
  Vector differences{};
  size_t offset = 0;
  for (; offset + kCacheLineBytes <= bytes.size(); offset += kCacheLineBytes) {
    const auto* left = reinterpret_cast<const Vector*>(&bytes[offset]);
    const auto* right = reinterpret_cast<const Vector*>(&expected[offset]);
    __builtin_prefetch(
        reinterpret_cast<void*>(reinterpret_cast<uintptr_t>(left) + kPrefetchDistanceBytes));
    for (size_t i = 0; i < kCacheLineBytes / sizeof(Vector); ++i) {
      differences |= left[i] ^ right[i] ^ mask;
    }
  }
  const ByteSpan mask_bytes = std::as_bytes(std::span(&mask, 1));
  for (; offset < bytes.size(); ++offset) {
    if ((bytes[offset] ^ expected[offset]) != mask_bytes[offset % sizeof mask]) return false;
  }
  return (differences[0] | differences[1]) == 0;
}

GeneratedValue GenerateTrailer(std::string_view key, uint64_t size_bytes, uint64_t value_id) {
  if (size_bytes < sizeof value_id) value_id &= (uint64_t{1} << (8 * size_bytes)) - 1;
  const uint64_t seed = XXH3_64bits_withSeed(&value_id, sizeof value_id, size_bytes);
  return {.trailer = {value_id, XXH3_64bits_withSeed(key.data(), key.size(), seed)},
          .trailer_size_bytes = std::min(size_bytes, kTrailerBytes)};
}

}  // namespace

bool IsRepetition(ByteSpan bytes, ByteSpan period, uint64_t mask) {
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), period.size());
    if (!EqualsMaskedPrefix(bytes.first(size), period, mask)) return false;
    bytes = bytes.subspan(size);
  }
  return true;
}

ValuePattern::ValuePattern(uint64_t max_size_bytes, bool use_sparse_check, ValueFileMap files)
    : sequence_(
          ((kWindowCount * kCacheLineBytes + max_size_bytes) / kPeriodBytes + 1) * kPeriodBytes,
          MappedBuffer::kPrivate),
      use_sparse_check_(use_sparse_check),
      files_(std::move(files)) {
  const MutableByteSpan bytes = sequence_.GetBytes();
  for (size_t start = 0; start < bytes.size(); start += kPeriodBytes) {
    const uint64_t mask = GetMask(start);
    for (size_t offset = 0; offset < kPeriodBytes; offset += sizeof mask) {
      const uint64_t word = start == 0 ? HashIndex(offset, 0) : LoadWord(&bytes[offset]) ^ mask;
      std::memcpy(&bytes[start + offset], &word, sizeof word);
    }
  }
}

bool ValuePattern::MatchesSequence(ByteSpan body, uint64_t offset) const {
  while (!body.empty()) {
    const ByteSpan period = sequence_.GetBytes().first(kPeriodBytes).subspan(offset % kPeriodBytes);
    const size_t size = std::min(body.size(), period.size());
    if (!EqualsMaskedPrefix(body.first(size), period, GetMask(offset))) return false;
    body = body.subspan(size);
    offset += size;
  }
  return true;
}

bool ValuePattern::MatchesPageStarts(ByteSpan body, uint64_t offset) const {
  for (size_t start = 0; start + kCacheLineBytes <= body.size(); start += 4 * kKiB) {
    if (!MatchesSequence(body.subspan(start, kCacheLineBytes), offset + start)) return false;
  }
  return true;
}

GeneratedValue ValuePattern::GenerateValue(std::string_view key, uint64_t size_bytes,
                                           uint64_t value_id) const {
  GeneratedValue value = GenerateTrailer(key, size_bytes, value_id);
  const auto file = files_.find(key);
  value.body = file != files_.end()
                   ? file->second->GetBytes()
                   : ByteSpan(sequence_.GetBytes())
                         .subspan(GetWindowOffset(value), size_bytes - value.trailer_size_bytes);
  return value;
}

std::optional<uint64_t> ValuePattern::CheckValue(std::string_view key, ByteSpan value) const {
  const ByteSpan trailer = value.last(std::min(value.size(), kTrailerBytes));
  uint64_t value_id = 0;
  std::copy_n(trailer.begin(), std::min(trailer.size(), sizeof value_id),
              reinterpret_cast<std::byte*>(&value_id));
  const GeneratedValue expected = GenerateTrailer(key, value.size(), value_id);
  const ByteSpan body = value.first(value.size() - trailer.size());
  const auto file = files_.find(key);
  const bool is_body_correct = file != files_.end() ? file->second->Matches(body)
                               : use_sparse_check_
                                   ? MatchesPageStarts(body, GetWindowOffset(expected))
                                   : MatchesSequence(body, GetWindowOffset(expected));
  if (!is_body_correct || !std::ranges::equal(trailer, expected.GetParts()[1])) return std::nullopt;
  return value_id;
}

}  // namespace stripecache
