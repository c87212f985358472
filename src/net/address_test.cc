#include "net/address.h"

#include "net/loopback_test_fixture.h"

namespace stripecache {
namespace {

TEST(AddressTest, FormatsWhatItResolves) {
  for (const char* text : {"127.0.0.1:7400", "10.1.2.3:0", "[::1]:65535", "[2001:db8::7]:1"}) {
    EXPECT_EQ(FormatAddress(*ResolveAddress(text)), text);
    EXPECT_EQ(FromSocketAddress(ToSocketAddress(*ResolveAddress(text))), *ResolveAddress(text));
  }
  EXPECT_EQ(FormatAddress(*ResolveAddress("localhost:1")), "127.0.0.1:1");
}

TEST(AddressTest, ClassifiesLoopbackAndWildcard) {
  EXPECT_TRUE(IsLoopbackAddress(*ResolveAddress("127.9.9.9:1")));
  EXPECT_TRUE(IsLoopbackAddress(*ResolveAddress("[::1]:1")));
  EXPECT_FALSE(IsLoopbackAddress(*ResolveAddress("[2001:db8::7f00:1]:1")));
  EXPECT_FALSE(IsWildcardAddress(*ResolveAddress("[::1]:1")));
  for (const char* text : {"0.0.0.0:1", "[::]:1"}) {
    EXPECT_TRUE(IsWildcardAddress(*ResolveAddress(text)));
    EXPECT_FALSE(IsLoopbackAddress(*ResolveAddress(text)));
  }
}

TEST(AddressTest, MalformedAddressErrorsNameTheCause) {
  for (const char* text : {"", "host", ":7400", "::1:7400", "http://host:7400"}) {
    EXPECT_THAT(ResolveAddress(text).GetStatus(),
                IsError(StatusCode::kInvalidArgument, "host:port"));
  }
  for (const char* text : {"host:", "host:65536", "host:-1", "host:80x"}) {
    EXPECT_THAT(ResolveAddress(text).GetStatus(),
                IsError(StatusCode::kInvalidArgument, "0 to 65535"));
  }
}

TEST(AddressTest, LinkLocalAddressIsRejectedWithItsZone) {
  EXPECT_THAT(ResolveAddress("[fe80::1%lo]:7400").GetStatus(),
              IsError(StatusCode::kInvalidArgument, "'fe80::1%lo' has only a link-local"));
  EXPECT_EQ(ResolveAddressList("[fe80::1%lo]:7400,127.0.0.1:1")->size(), 1);
}

TEST(AddressTest, ListIgnoresWhitespaceButNotMalformedEntries) {
  EXPECT_EQ(ResolveAddressList(" 127.0.0.1:1, [::1]:2,\n")->size(), 2);
  EXPECT_THAT(ResolveAddressList("127.0.0.1:1,host").GetStatus(),
              IsError(StatusCode::kInvalidArgument, "'host'"));
  EXPECT_THAT(ResolveAddressList(" ").GetStatus(), IsError(StatusCode::kInvalidArgument, "empty"));
}

}  // namespace
}  // namespace stripecache
