#include "gateway/glob.h"

#include <fnmatch.h>
#include <gtest/gtest.h>

#include <random>

namespace stripecache {
namespace {

std::string DrawText(std::mt19937& random, const std::vector<std::string>& pieces) {
  std::string text;
  for (size_t count = random() % 6; count > 0; --count) text += pieces[random() % pieces.size()];
  return text;
}

TEST(GlobPatternTest, AgreesWithFnmatch) {
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 20000; ++iteration) {
    const std::string pattern =
        DrawText(random, {"a", "b", "*", "*", "?", "[a-b]", "[^a]", "[c-]", "\\*"});
    const std::string key = DrawText(random, {"a", "b", "c", "*", "-"});
    ASSERT_EQ(GlobPattern(pattern).MatchesKey(key), fnmatch(pattern.c_str(), key.c_str(), 0) == 0)
        << pattern << " " << key;
  }
}

TEST(GlobPatternTest, MatchesAnyByte) {
  EXPECT_TRUE(GlobPattern({"a\0?", 3}).MatchesKey({"a\0\xff", 3}));
  EXPECT_FALSE(GlobPattern("a").MatchesKey({"a\0", 2}));
}

TEST(GlobPatternTest, LiteralPrefixEndsAtFirstWildcard) {
  EXPECT_EQ(GlobPattern("a\\*b?c").GetLiteralPrefix(), "a*b");
  EXPECT_EQ(GlobPattern("*a").GetLiteralPrefix(), "");
}

TEST(GlobPatternTest, ManyStarsDoNotBacktrackExponentially) {
  std::string pattern;
  for (int index = 0; index < 500; ++index) pattern += "a*";
  EXPECT_FALSE(GlobPattern(pattern + "b").MatchesKey(std::string(1024, 'a')));
}

}  // namespace
}  // namespace stripecache
