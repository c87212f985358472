#include "s3/payload.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "s3/checksum.h"
#include "s3/parser_test_support.h"

namespace stripecache {
namespace {

// aws-chunked within the chunked transfer coding, as boto3 sends it over HTTPS.
constexpr std::string_view kChunkedPut =
    "PUT /b/k HTTP/1.1\r\nTransfer-Encoding: chunked\r\nx-amz-decoded-content-length: 9\r\n"
    "x-amz-content-sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER\r\n"
    "x-amz-trailer: x-amz-checksum-crc64nvme\r\n\r\n"
    "5\r\n4\r\n12\r\n3a\r\n34\r\n5\r\n56789\r\n0\r\nx-amz-checksum-crc64nvme:rosUhgp5mIg="
    "\r\n\r\n\r\n"
    "0\r\n\r\n";

TEST(PayloadTest, RequestsDoNotDependOnTheirFragments) {
  const std::string text =
      fmt::format("{}PUT /b/k HTTP/1.1\r\nContent-Length: 2\r\n\r\nab{}", kChunkedPut, kChunkedPut);
  for (size_t fragment_size = 1; fragment_size <= text.size(); ++fragment_size) {
    const auto [requests, error] = ParseRequests(text, fragment_size);
    ASSERT_EQ(requests.size(), 3) << error.GetMessage();
    EXPECT_EQ(requests[0].second + requests[1].second + requests[2].second, "123456789ab123456789");
  }
}

TEST(PayloadTest, TruncatedRequestFails) {
  for (size_t size = 1; size < kChunkedPut.size(); ++size)
    EXPECT_TRUE(ParseRequests(kChunkedPut.substr(0, size)).requests.empty()) << size;
}

TEST(PayloadTest, ChangedByteOfTheBodyNeverChangesThePayload) {
  for (size_t index = kChunkedPut.find("\r\n\r\n"); index < kChunkedPut.size(); ++index) {
    for (const char character : {'0', '7', '\n', '\r', ';'}) {
      std::string text(kChunkedPut);
      text[index] = character;
      for (const auto& [request, payload] : ParseRequests(text).requests)
        EXPECT_EQ(payload, "123456789") << text;
    }
  }
}

TEST(PayloadTest, AmbiguousOrOversizedHeadIsRefused) {
  for (const std::string& headers : {std::string("Content-Length: 1\r\nContent-Length: 2"),
                                     {"Content-Length: 1\r\nTransfer-Encoding: chunked"},
                                     {"Transfer-Encoding: gzip"},
                                     {"Content-Encoding: aws-chunked"},
                                     "a: " + std::string(InputBuffer::kCapacityBytes, 'b')})
    EXPECT_TRUE(
        ParseRequests("PUT /b/k HTTP/1.1\r\n" + headers + "\r\n\r\n0\r\n\r\n").requests.empty());
}

TEST(PayloadTest, ChecksumsHaveTheirStandardCheckValues) {
  for (const auto& [algorithm, expected] :
       Fields{{"crc32", "cbf43926"}, {"crc32c", "e3069283"}, {"crc64nvme", "ae8b14860a799888"}})
    EXPECT_EQ(absl::BytesToHexString(*ComputeDigest(algorithm, AsBytes("123456789"))), expected);
}

}  // namespace
}  // namespace stripecache
