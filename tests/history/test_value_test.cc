#include "history/test_value.h"

#include <gtest/gtest.h>

#include <vector>

namespace stripecache {
namespace {

TEST(TestValueTest, DetectsEveryChangedByteAndTruncation) {
  std::vector<std::byte> value(101);
  FillTestValue(7, value);
  ASSERT_EQ(IdentifyTestValue(value), 7);
  for (size_t offset = 0; offset < value.size(); ++offset) {
    EXPECT_FALSE(IdentifyTestValue(ByteSpan(value).first(offset))) << offset;
    value[offset] ^= std::byte{1};
    EXPECT_FALSE(IdentifyTestValue(value)) << offset;
    value[offset] ^= std::byte{1};
  }
}

TEST(TestValueTest, DetectsMixedValues) {
  std::vector<std::byte> first(128);
  std::vector<std::byte> second(128);
  FillTestValue(1, first);
  FillTestValue(2, second);
  std::copy_n(first.begin(), 64, second.begin());
  EXPECT_FALSE(IdentifyTestValue(second));
}

TEST(TestValueTest, RangeMatchesOnlyItsValueAndOffset) {
  std::vector<std::byte> value(10'001);
  for (uint64_t value_id = 1; value_id <= 3; ++value_id) {
    FillTestValue(value_id, value);
    const ByteSpan range = ByteSpan(value).subspan(13, 9000);
    EXPECT_TRUE(MatchesTestValue(value_id, value.size(), 13, range));
    EXPECT_FALSE(MatchesTestValue(value_id, value.size(), 13 + 56, range));
    EXPECT_FALSE(MatchesTestValue(value_id + 3, value.size(), 13, range));
  }
}

}  // namespace
}  // namespace stripecache
