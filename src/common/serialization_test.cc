#include "common/serialization.h"

#include <gtest/gtest.h>

namespace stripecache {
namespace {

struct OldEntry {
  uint32_t first = 0;

  STRIPECACHE_SIZED_FIELDS(first)
};

struct NewEntry {
  uint32_t first = 0;
  uint32_t second = 7;

  STRIPECACHE_SIZED_FIELDS(first, kAppended, second)
};

struct NewMessage {
  uint32_t first = 0;
  uint32_t second = 7;
  uint32_t third = 8;

  STRIPECACHE_FIELDS(first, kAppended, second, third)
};

TEST(SerializationTest, DefaultsAppendedFieldsOnlyIfAllAreAbsent) {
  const std::string bytes = Serialize(NewMessage{1, 2, 3});
  EXPECT_EQ(Deserialize<NewMessage>(bytes)->third, 3);
  EXPECT_EQ(Deserialize<NewMessage>(bytes.substr(0, 4))->third, 8);
  for (const size_t size : {0, 3, 5, 8, 11}) {
    EXPECT_FALSE(Deserialize<NewMessage>(bytes.substr(0, size)).IsOk()) << size;
  }
}

TEST(SerializationTest, ReadsNestedStructsOfAnotherRelease) {
  const auto old_entries =
      Deserialize<std::vector<OldEntry>>(Serialize(std::vector<NewEntry>{{1, 2}, {3, 4}}));
  EXPECT_EQ(old_entries->at(1).first, 3);
  const auto new_entries = Deserialize<std::vector<NewEntry>>(Serialize(*old_entries));
  EXPECT_EQ(new_entries->at(0).second, 7);
  EXPECT_EQ(new_entries->at(1).first, 3);
}

}  // namespace
}  // namespace stripecache
