// Bit errors in the rows of a RowTable.
#include "storage/row_table.h"

#include <gtest/gtest.h>

namespace stripecache {
namespace {

class CorruptRowDeathTest : public testing::Test {
 protected:
  static constexpr const char* kMessage = "a row does not match its checksum";

  CorruptRowDeathTest() {
    GTEST_FLAG_SET(death_test_style, "threadsafe");
    for (int index = 100; index < 400; ++index)
      CHECK(table_.PutRow(std::to_string(index), "value"));
  }

  // The value follows the key, so a negative `offset` selects a byte of the key.
  char& GetByte(std::string_view key, int offset) {
    return const_cast<char*>(table_.FindValue(key)->data())[offset];
  }

  const std::shared_ptr<MemoryPool> pool_ = std::make_shared<MemoryPool>(kMiB);
  RowTable table_{*pool_};
};

TEST_F(CorruptRowDeathTest, EveryUseOfTheRowAborts) {
  GetByte("200", 4) ^= 1;
  EXPECT_EQ(table_.FindValue("201"), "value");
  EXPECT_DEATH(table_.FindValue("200"), kMessage);
  EXPECT_DEATH(table_.VisitRows("", [](auto, auto) { return true; }), kMessage);
  EXPECT_DEATH(std::ignore = table_.PutRow("200", "other"), kMessage);
  EXPECT_DEATH(table_.EraseRow("200"), kMessage);
  EXPECT_DEATH(table_.RelocateRow("200"), kMessage);
}

TEST_F(CorruptRowDeathTest, RowWithACorruptKeyIsNotReportedAsAbsent) {
  // The first leaf of the index ends with "162".
  for (const char* key : {"100", "162", "163", "399"}) {
    char& byte = GetByte(key, -3);
    for (const char corrupt_byte : {'0', '9'}) {
      byte = corrupt_byte;
      EXPECT_DEATH(table_.FindValue(key), kMessage) << key;
    }
    byte = key[0];
  }
}

}  // namespace
}  // namespace stripecache
