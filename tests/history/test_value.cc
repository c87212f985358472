#include "history/test_value.h"

#include <cstring>

namespace stripecache {
namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);

// A value is the arithmetic sequence of 64-bit words that starts at value_id, which is as fast to
// produce and check as memory allows.
uint64_t GetWordIncrement(uint64_t value_id, uint64_t size) {
  constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
  const uint64_t product = (value_id * kOddMultiplier + size) * kOddMultiplier;
  return product ^ (product >> 29);
}

}  // namespace

void FillTestValue(uint64_t value_id, MutableByteSpan value) {
  const uint64_t increment = GetWordIncrement(value_id, value.size());
  uint64_t word = value_id;
  size_t offset = 0;
  for (; offset + kWordBytes <= value.size(); offset += kWordBytes, word += increment) {
    std::memcpy(value.data() + offset, &word, kWordBytes);
  }
  std::memcpy(value.data() + offset, &word, value.size() - offset);
}

std::optional<uint64_t> IdentifyTestValue(ByteSpan value) {
  if (value.size() < kMinTestValueBytes) return std::nullopt;
  uint64_t value_id = 0;
  std::memcpy(&value_id, value.data(), kWordBytes);
  const uint64_t increment = GetWordIncrement(value_id, value.size());
  uint64_t expected = value_id;
  uint64_t difference = 0;
  size_t offset = 0;
  for (; offset + kWordBytes <= value.size(); offset += kWordBytes, expected += increment) {
    uint64_t word = 0;
    std::memcpy(&word, value.data() + offset, kWordBytes);
    difference |= word ^ expected;
  }
  const bool is_exact =
      difference == 0 && std::memcmp(value.data() + offset, &expected, value.size() - offset) == 0;
  return is_exact ? std::optional(value_id) : std::nullopt;
}

}  // namespace stripecache
