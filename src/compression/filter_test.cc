#include "compression/filter.h"

#include <gtest/gtest.h>

#include <random>

#include "compression/codec_test_support.h"

namespace stripecache {
namespace {

// The definition in docs/internals/compression.md, for one element at a time.
Bytes ApplyScalarFilter(Filter filter, ByteSpan elements) {
  const size_t width = filter.element_bytes;
  const size_t count = elements.size() / width;
  Bytes planes(elements.size());
  uint64_t previous = 0;
  for (size_t index = 0; index < count; ++index) {
    uint64_t code = 0;
    std::memcpy(&code, &elements[index * width], width);
    if (filter.uses_delta) {
      const uint64_t delta = code - std::exchange(previous, code);
      const bool is_negative = (delta >> (8 * width - 1)) % 2 == 1;
      code = is_negative ? ~(2 * delta) : 2 * delta;
    }
    for (size_t plane = 0; plane < width; ++plane)
      planes[plane * count + index] = static_cast<std::byte>(code >> (8 * plane));
  }
  return planes;
}

TEST(FilterTest, MatchesTheScalarDefinitionForWholeAndPartialGroups) {
  std::mt19937_64 generator(1);
  for (const Filter filter : kFilters) {
    for (size_t count = 0; count < 100; ++count) {
      Bytes elements(count * filter.element_bytes);
      for (std::byte& byte : elements) byte = static_cast<std::byte>(generator());
      const Bytes expected = ApplyScalarFilter(filter, elements);
      Bytes output(elements.size());
      ApplyFilter(filter, elements, output);
      ASSERT_EQ(output, expected);
      ReverseFilter(filter, expected, output);
      ASSERT_EQ(output, elements);
    }
  }
}

}  // namespace
}  // namespace stripecache
