// Parses and verifies AWS Signature Version 4.
#pragma once

#include <optional>
#include <string>

#include "net/auth/peer.h"
#include "s3/http/http_message.h"

namespace stripecache {

// From the Authorization header, or from the query of a presigned URL.
struct RequestSignature {
  std::string access_key;
  std::string scope;  // DATE/REGION/s3/aws4_request.
  std::string timestamp;
  std::chrono::sys_days day;
  std::string signed_headers;
  std::string payload_hash;
  std::string value;
};

// Returns nothing if the request has no signature, or one of an earlier version. Fails if it is
// malformed, or not valid at `now`.
Result<std::optional<RequestSignature>> ParseSignature(const HttpRequest& request, WallTime now);

// Verifies the signature of a request, and then those of its chunks, each of which covers the one
// before it.
class SignatureVerifier {
 public:
  // `date_key` is the result of ComputeS3DateKey.
  SignatureVerifier(RequestSignature signature, const Digest& date_key);

  // Also fails unless the signature covers the host and every x-amz- header.
  Status VerifyRequest(const HttpRequest& request) const;
  Status VerifyChunk(ByteSpan chunk, std::string_view signature);
  Status VerifyTrailer(const Fields& trailer, std::string_view signature);

 private:
  bool IsSignatureOf(std::string_view signature, std::string_view algorithm,
                     std::string_view text) const;
  Status VerifyNextSignature(std::string_view signature, std::string_view algorithm,
                             std::string_view hashes);

  const RequestSignature signature_;
  Digest signing_key_;
  std::string previous_signature_ = signature_.value;
};

}  // namespace stripecache
