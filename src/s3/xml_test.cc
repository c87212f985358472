#include "s3/xml.h"

#include <gtest/gtest.h>

namespace stripecache {
namespace {

Result<XmlRecords> ParseKey(std::string_view content) {
  return ParseXmlRecords(
      fmt::format("\xEF\xBB\xBF<Delete>\r\n<Object><Key>{}</Key></Object></Delete>\n", content),
      "Delete", "Object");
}

TEST(XmlTest, KeyHasAllOfItsText) {
  EXPECT_EQ(ParseKey(" a<!-- -->&#13;&lt;<![CDATA[&]]> ")->records.at(0).at("Key"), " a\r<& ");
}

TEST(XmlTest, KeyThatWouldBecomeAnotherIsRefused) {
  for (const char* content : {"a&#0;b", "a&#x00;b", "a&#4294967296;b", "a<b/>c", "a</Key><Key>b"})
    EXPECT_FALSE(ParseKey(content).IsOk()) << content;
}

}  // namespace
}  // namespace stripecache
