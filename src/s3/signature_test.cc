// The signatures are the examples in Amazon S3's API reference.

#include "s3/signature.h"

#include <gtest/gtest.h>

#include "net/auth/s3_keys.h"
#include "s3/parser_test_support.h"

namespace stripecache {
namespace {

constexpr WallTime kRequestTime{1369353600s};

std::string MakeChunkedPut(std::string_view further_headers, std::string_view body) {
  return fmt::format(
      "PUT /examplebucket/chunkObject.txt HTTP/1.1\r\nx-amz-decoded-content-length: "
      "66560\r\n{}Content-Length: {}\r\n\r\n{}",
      further_headers, body.size(), body);
}

std::string MakeChunks(const std::array<std::string_view, 3>& signatures) {
  return fmt::format(
      "10000;chunk-signature={}\r\n{}\r\n400;chunk-signature={}\r\n{}\r\n0;chunk-signature={}\r\n",
      signatures[0], std::string(65536, 'a'), signatures[1], std::string(1024, 'a'), signatures[2]);
}

SignatureVerifier CreateVerifier(RequestSignature signature) {
  return {std::move(signature),
          ComputeS3DateKey("wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY",
                           std::chrono::floor<std::chrono::days>(kRequestTime))};
}

// Returns the name of S3's error, or empty text.
std::string_view GetErrorName(const Status& status) {
  return status.IsOk() ? "" : GetS3ErrorCode(status).name;
}

std::string_view VerifyRequest(std::string_view text, WallTime now = kRequestTime) {
  const HttpRequest request = ParseRequests(text).requests.at(0).first;
  const auto signature = ParseSignature(request, now);
  return GetErrorName(signature.IsOk() ? CreateVerifier(signature->value()).VerifyRequest(request)
                                       : signature.GetStatus());
}

std::string_view VerifyChunks(std::string_view text, std::string seed_signature) {
  SignatureVerifier verifier = CreateVerifier({.scope = "20130524/us-east-1/s3/aws4_request",
                                               .timestamp = "20130524T000000Z",
                                               .value = std::move(seed_signature)});
  return GetErrorName(ParseRequests(text, /*fragment_size=*/1000, &verifier).error);
}

std::string ReplaceText(std::string text, std::string_view old_text, std::string_view new_text) {
  return text.replace(text.find(old_text), old_text.size(), new_text);
}

TEST(SignatureTest, HeaderCoversTheRequestAndItsTime) {
  const std::string request =
      "GET /test.txt HTTP/1.1\r\nHost: examplebucket.s3.amazonaws.com\r\nRange: bytes=0-9\r\n"
      "Authorization: AWS4-HMAC-SHA256 Credential=key/20130524/us-east-1/s3/aws4_request,"
      "SignedHeaders=host;range;x-amz-content-sha256;x-amz-date,"
      "Signature=f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41\r\n"
      "x-amz-content-sha256: e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855\r\n"
      "x-amz-date: 20130524T000000Z\r\n\r\n";
  EXPECT_EQ(VerifyRequest(request, kRequestTime + 15min), "");
  EXPECT_EQ(VerifyRequest(request, kRequestTime + 16min), "RequestTimeTooSkewed");
  EXPECT_EQ(VerifyRequest(request, kRequestTime - 16min), "RequestTimeTooSkewed");
  EXPECT_EQ(VerifyRequest(ReplaceText(request, "0-9", "0-8")), "SignatureDoesNotMatch");
  EXPECT_EQ(VerifyRequest(ReplaceText(request, "txt", "txt?acl")), "SignatureDoesNotMatch");
  EXPECT_EQ(VerifyRequest(ReplaceText(request, "Range", "x-amz-acl: a\r\nRange")), "AccessDenied");
}

TEST(SignatureTest, PresignedUrlExpires) {
  const std::string request =
      "GET /test.txt?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=AKIAIOSFODNN7EXAMPLE%2F"
      "20130524%2Fus-east-1%2Fs3%2Faws4_request&X-Amz-Date=20130524T000000Z&X-Amz-Expires=86400&"
      "X-Amz-SignedHeaders=host&X-Amz-Signature="
      "aeeed9bbccd4d02ee5c0109b86d86835f995330da4c265957d157751f604d404 HTTP/1.1\r\n"
      "Host: examplebucket.s3.amazonaws.com\r\n\r\n";
  EXPECT_EQ(VerifyRequest(request, kRequestTime + 24h), "");
  EXPECT_EQ(VerifyRequest(request, kRequestTime + 24h + 1s), "AccessDenied");
  EXPECT_EQ(VerifyRequest(ReplaceText(request, "86400", "604801")), "AuthorizationHeaderMalformed");
}

TEST(SignatureTest, EachChunkIsSigned) {
  const std::string seed = "4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9";
  const std::string request = MakeChunkedPut(
      "x-amz-content-sha256: STREAMING-AWS4-HMAC-SHA256-PAYLOAD\r\n",
      MakeChunks({"ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648",
                  "0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497",
                  "b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9"}) +
          "\r\n");
  EXPECT_EQ(VerifyChunks(request, seed), "");
  EXPECT_EQ(VerifyChunks(ReplaceText(request, "aaaa", "aaab"), seed), "SignatureDoesNotMatch");
  EXPECT_EQ(VerifyChunks(ReplaceText(request, "66560", "66561"), seed), "IncompleteBody");
}

TEST(SignatureTest, TrailerIsSigned) {
  const std::string seed = "106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e";
  const std::string request = MakeChunkedPut(
      "x-amz-content-sha256: STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER\r\nx-amz-trailer: "
      "x-amz-checksum-crc32c\r\n",
      MakeChunks({"b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2",
                  "1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7",
                  "2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992"}) +
          "x-amz-checksum-crc32c:sOO8/Q==\n\r\nx-amz-trailer-signature:"
          "d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n\r\n");
  EXPECT_EQ(VerifyChunks(request, seed), "");
  EXPECT_EQ(VerifyChunks(ReplaceText(request, "d81f", "d81e"), seed), "SignatureDoesNotMatch");
}

}  // namespace
}  // namespace stripecache
