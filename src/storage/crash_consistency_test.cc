#include "storage/crash_consistency.h"

#include <gtest/gtest.h>

#include <stdexcept>

#include "storage/row_table.h"

namespace stripecache {
namespace {

TEST(UpdateMarkTest, IsSetUntilTheOutermostScopeEnds) {
  UpdateMark mark;
  {
    const UpdateMark::Scope outer(mark);
    { const UpdateMark::Scope inner(mark); }
    EXPECT_TRUE(mark.IsSet());
  }
  EXPECT_FALSE(mark.IsSet());
}

TEST(UpdateMarkTest, StaysSetAfterAnException) {
  UpdateMark mark;
  const auto fail_update = [&] {
    const UpdateMark::Scope update(mark);
    throw std::runtime_error("the update failed");
  };
  EXPECT_THROW(fail_update(), std::runtime_error);
  EXPECT_TRUE(mark.IsSet());
}

TEST(StateChecksumTest, MatchesThePreviousStateOnlyDuringTheUpdate) {
  StateChecksum checksum(1);
  checksum.ApplyUpdate(2, [&] {
    EXPECT_TRUE(checksum.Matches(StateChecksum(1)));
    EXPECT_TRUE(checksum.Matches(StateChecksum(2)));
    EXPECT_FALSE(checksum.Matches(StateChecksum(3)));
  });
  EXPECT_FALSE(checksum.Matches(StateChecksum(1)));
  EXPECT_TRUE(checksum.Matches(StateChecksum(2)));
}

TEST(StateChecksumTest, RowTableChecksumDependsOnlyOnTheRows) {
  const auto pool = std::make_shared<MemoryPool>(kMiB);
  RowTable table(*pool);
  RowTable other(*pool);
  ASSERT_TRUE(table.PutRow("a", "first") && table.PutRow("b", "second"));
  ASSERT_TRUE(other.PutRow("b", "longer value") && other.PutRow("c", "") &&
              other.PutRow("a", "first") && other.PutRow("b", "secone"));
  other.EraseRow("c");
  EXPECT_FALSE(table.GetChecksum().Matches(other.GetChecksum()));
  ASSERT_TRUE(other.PutRow("b", "second"));
  EXPECT_TRUE(table.GetChecksum().Matches(other.GetChecksum()));
}

TEST(StateChecksumTest, RowTableDetectsACorruptRow) {
  const auto pool = std::make_shared<MemoryPool>(kMiB);
  RowTable table(*pool);
  ASSERT_TRUE(table.PutRow("a", "first") && table.PutRow("b", "second"));
  EXPECT_TRUE(table.MatchesChecksum());
  const_cast<char&>(table.FindValue("b")->back()) = 'e';
  EXPECT_FALSE(table.MatchesChecksum());
}

}  // namespace
}  // namespace stripecache
