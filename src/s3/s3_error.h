// S3's errors, as values of Status.
#pragma once

#include "common/status.h"

namespace stripecache {

// The values follow those of StatusCode, so that a Status can have either.
enum class S3Error : uint8_t {
  kAccessDenied = 128,
  kAuthorizationHeaderMalformed,
  kBadDigest,
  kBadRequest,
  kBucketNotEmpty,
  kEntityTooLarge,
  kEntityTooSmall,
  kIncompleteBody,
  kInvalidAccessKeyId,
  kInvalidArgument,
  kInvalidBucketName,
  kInvalidDigest,
  kInvalidPart,
  kInvalidPartNumber,
  kInvalidPartOrder,
  kInvalidRange,
  kInvalidRequest,
  kKeyTooLong,
  kMalformedXml,
  kMetadataTooLarge,
  kMissingContentLength,
  kNoSuchKey,
  kNoSuchUpload,
  kNotImplemented,
  kPreconditionFailed,
  kRequestTimeTooSkewed,
  kRequestTimeout,
  kSha256Mismatch,
  kSignatureDoesNotMatch,
};

template <typename... Arguments>
Status MakeError(S3Error error, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return MakeError(static_cast<StatusCode>(error), format, std::forward<Arguments>(arguments)...);
}

struct S3ErrorCode {
  int http_status = 0;
  std::string_view name;
};

// Also translates the errors of the Client.
S3ErrorCode GetS3ErrorCode(const Status& status);

}  // namespace stripecache
