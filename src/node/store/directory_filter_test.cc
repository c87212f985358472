#include "node/store/directory_filter.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace stripecache {
namespace {

constexpr uint32_t kGroupCount = 4096;

void BuildFilter(DirectoryFilter& filter, const std::vector<std::string>& keys) {
  filter.Reset(kGroupCount, keys.size());
  for (const std::string& key : keys) filter.AddKey(key);
  while (filter.GetCompleteGroupCount() < kGroupCount) filter.CompleteGroup();
}

size_t CountPassingGroups(const DirectoryFilter& filter, std::string_view prefix) {
  const DirectoryFilter::Query query = filter.CreateQuery(prefix).value();
  size_t count = 0;
  for (GroupIndex group = 0; group < kGroupCount; ++group)
    count += query.MayHaveKeys(group) ? 1 : 0;
  return count;
}

TEST(DirectoryFilterTest, EachPrefixOfAKeyPassesItsGroup) {
  const std::vector<std::string> keys = {"a/b/c", "/", "a//:b/", "x:1:y", "1/2/3/4/5/6/7/8/9/10/a"};
  DirectoryFilter filter;
  BuildFilter(filter, keys);
  for (const std::string& key : keys) {
    for (size_t size = 0; size <= key.size(); ++size) {
      const auto query = filter.CreateQuery(key.substr(0, size));
      EXPECT_EQ(query.has_value(), key.find_first_of("/:") < size);
      EXPECT_TRUE(!query || query->MayHaveKeys(GetGroupIndex(key, kGroupCount))) << key << size;
    }
  }
}

TEST(DirectoryFilterTest, IncompleteGroupsPass) {
  DirectoryFilter filter;
  EXPECT_FALSE(filter.CreateQuery("a/"));
  filter.Reset(kGroupCount, 0);
  filter.CompleteGroup();
  EXPECT_EQ(CountPassingGroups(filter, "a/"), kGroupCount - 1);
}

TEST(DirectoryFilterTest, RebuildsEndWithFewFalsePositivesForDeepKeys) {
  std::vector<std::string> keys(20'000);
  for (size_t index = 0; index < keys.size(); ++index)
    keys[index] = fmt::format("{}/2/3/4/5/6/7/8/file", index);
  DirectoryFilter filter;
  int build_count = 0;
  for (; build_count == 0 || (filter.IsFull() && build_count < 10); ++build_count)
    BuildFilter(filter, keys);
  EXPECT_LE(build_count, 3);
  EXPECT_LT(CountPassingGroups(filter, "absent/"), kGroupCount / 10);
}

}  // namespace
}  // namespace stripecache
