#include "history/test_value.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace stripecache {
namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);

constexpr size_t kBatchWordCount = 512;

// Passes the bytes from `offset` to `end` to `visit`, in batches with their offsets.
template <typename Visitor>
void GenerateRange(uint64_t value_id, uint64_t value_size, uint64_t offset, uint64_t end,
                   Visitor visit) {
  const auto mix_bits = [](uint64_t word) {
    word *= 0x9e3779b97f4a7c15;
    return (word ^ (word >> 29)) * 0xbf58476d1ce4e5b9;
  };
  const uint64_t seed = mix_bits(mix_bits(value_id) + value_size);
  // Words before this index repeat with a period of 7, and change every 4 KiB.
  const uint64_t first_random_index = value_size / kWordBytes * (value_id % 3) / 2;
  std::array<uint64_t, kBatchWordCount> words{};
  while (offset < end) {
    const uint64_t first_index = offset / kWordBytes;
    const size_t count = std::min(kBatchWordCount, (end - 1) / kWordBytes + 1 - first_index);
    for (size_t position = 0; position < count; ++position) {
      const uint64_t index = first_index + position;
      words[position] =
          mix_bits(seed + (index < first_random_index ? index / 512 * 512 + index % 7 : index));
    }
    if (first_index == 0) words[0] = value_id;
    const ByteSpan bytes = std::as_bytes(std::span(words)).subspan(offset % kWordBytes);
    const size_t size = std::min(bytes.size(), end - offset);
    visit(offset, bytes.first(size));
    offset += size;
  }
}

}  // namespace

void FillTestValue(uint64_t value_id, MutableByteSpan value) {
  GenerateRange(value_id, value.size(), 0, value.size(), [&](uint64_t offset, ByteSpan bytes) {
    std::memcpy(value.data() + offset, bytes.data(), bytes.size());
  });
}

bool MatchesTestValue(uint64_t value_id, uint64_t value_size, uint64_t offset, ByteSpan range) {
  bool is_equal = true;
  GenerateRange(value_id, value_size, offset, std::min(value_size, offset + range.size()),
                [&](uint64_t batch_offset, ByteSpan bytes) {
                  is_equal &= std::memcmp(range.data() + (batch_offset - offset), bytes.data(),
                                          bytes.size()) == 0;
                });
  return is_equal;
}

std::optional<uint64_t> IdentifyTestValue(ByteSpan value) {
  if (value.size() < kMinTestValueBytes) return std::nullopt;
  uint64_t value_id = 0;
  std::memcpy(&value_id, value.data(), kWordBytes);
  return MatchesTestValue(value_id, value.size(), 0, value) ? std::optional(value_id)
                                                            : std::nullopt;
}

}  // namespace stripecache
