#include "common/text.h"

#include <gtest/gtest.h>

namespace stripecache {
namespace {

TEST(TextTest, KeepsPrintableUnicode) {
  EXPECT_EQ(EscapeText("données/表 😀"), "données/表 😀");
  EXPECT_TRUE(IsValidUtf8("données/表 😀"));
}

TEST(TextTest, EscapesControlCharactersAndBackslashes) {
  EXPECT_EQ(EscapeText("a\nb\x1b[2J"), R"(a\x0ab\x1b[2J)");
  EXPECT_EQ(EscapeText(R"(a\x0a)"), R"(a\\x0a)");
  EXPECT_EQ(EscapeText("\xc2\x9b"), R"(\xc2\x9b)");
}

TEST(TextTest, EscapesBidirectionalControlsAndOtherFormatCharacters) {
  // NOLINTBEGIN(misc-misleading-bidirectional)
  EXPECT_EQ(EscapeText("a\u202etxt.exe"), R"(a\xe2\x80\xaetxt.exe)");
  for (const char* text : {"\u00ad", "\u061c", "\u200b", "\u200f", "\u2028", "\u202a", "\u2066",
                           "\u2069", "\ufeff", "\U000e0041"}) {
    EXPECT_EQ(EscapeText(text).size(), 4 * std::string_view(text).size()) << EscapeText(text);
  }
  // NOLINTEND(misc-misleading-bidirectional)
  for (const char* text : {"\u00ac", "\u05d0", "\u0627", "\u2010", "\u2027", "\u202f", "\u2070"})
    EXPECT_EQ(EscapeText(text), text);
}

TEST(TextTest, RejectsTruncatedOverlongSurrogateAndOutOfRangeSequences) {
  for (const char* text :
       {"\xff", "\x80", "\xe8\xa1", "\xc0\xaf", "\xed\xa0\x80", "\xf4\x90\x80\x80"}) {
    EXPECT_FALSE(IsValidUtf8(text)) << EscapeText(text);
    EXPECT_TRUE(IsValidUtf8(EscapeText(text)));
  }
}

TEST(TextTest, RemovesQuotesAndCommentsFromSettings) {
  for (const char* text :
       {"a b", " a b # c", "a b\t# 'c'", "'a b'", R"( "a b"  # "c")", "'a b'#c"}) {
    EXPECT_EQ(ParseSettingValue(text), "a b") << text;
  }
  for (const char* text : {"a#b", "#a", "it's", "'a", "'a'b"})
    EXPECT_EQ(ParseSettingValue(text), text);
  EXPECT_EQ(ParseSettingValue("'a #b'"), "a #b");
  EXPECT_EQ(ParseSettingValue(" # a"), "");
}

TEST(TextTest, TruncatesLongQuotedText) {
  EXPECT_EQ(QuoteText(std::string(5000, 'k')), "'" + std::string(200, 'k') + "'...");
}

}  // namespace
}  // namespace stripecache
