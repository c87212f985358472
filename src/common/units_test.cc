#include "common/units.h"

#include <gmock/gmock.h>

namespace stripecache {
namespace {

TEST(UnitsTest, ParsesDecimalAndBinarySizes) {
  EXPECT_EQ(*ParseSize("0"), 0);
  EXPECT_EQ(*ParseSize("4097"), 4097);
  EXPECT_EQ(*ParseSize("375MB"), 375'000'000);
  EXPECT_EQ(*ParseSize("2GiB"), 2'147'483'648);
  EXPECT_EQ(*ParseSize(" 1.1 kb "), 1100);
  EXPECT_EQ(*ParseSize("9007199254740993"), 9'007'199'254'740'993);
}

TEST(UnitsTest, RejectsMalformedAndAmbiguousSizes) {
  for (const char* text : {"", "MB", "-1MB", "1.5", "2G", "1,5GB", "1e3", "nan", "9999999999TB"}) {
    const Status status = ParseSize(text).GetStatus();
    EXPECT_EQ(status.GetCode(), StatusCode::kInvalidArgument) << text;
    EXPECT_THAT(status.GetMessage(), testing::HasSubstr(text));
  }
}

TEST(UnitsTest, ParsesDurations) {
  EXPECT_EQ(*ParseDuration("0"), 0s);
  EXPECT_EQ(*ParseDuration("500us"), 500us);
  EXPECT_EQ(*ParseDuration("0.3ms"), 300us);
  EXPECT_EQ(*ParseDuration("10m"), 10min);
  EXPECT_EQ(*ParseDuration("7d"), 168h);
}

TEST(UnitsTest, RejectsDurationsWithoutUnitOrOutOfRange) {
  for (const char* text : {"", "10", "-1s", "s", "1h30m", "infs", "40000d"}) {
    EXPECT_EQ(ParseDuration(text).GetCode(), StatusCode::kInvalidArgument) << text;
  }
}

TEST(UnitsTest, FormatsThreeSignificantDigits) {
  EXPECT_EQ(FormatSize(0), "0 B");
  EXPECT_EQ(FormatSize(999), "999 B");
  EXPECT_EQ(FormatSize(999'999), "1 MB");
  EXPECT_EQ(FormatSize(67'108'864), "67.1 MB");
  EXPECT_EQ(FormatSize(1'200'000'000'000'000), "1200 TB");
  EXPECT_EQ(FormatDuration(0s), "0s");
  EXPECT_EQ(FormatDuration(1500ms), "1.5s");
  EXPECT_EQ(FormatDuration(90min), "1.5h");
}

}  // namespace
}  // namespace stripecache
