#include "s3/s3_error.h"

#include "client/datasets/datasets.h"

namespace stripecache {
namespace {

S3ErrorCode TranslateClientError(StatusCode code) {
  // Libraries take 404 and sometimes 403 for absence, and retry 5xx.
  if (code == kDataLostCode) return {410, "DataLost"};
  switch (code) {
    case StatusCode::kMiss:
      return {404, "NoSuchKey"};
    case StatusCode::kInvalidArgument:
      return {400, "InvalidArgument"};
    case StatusCode::kUnauthenticated:
      return {403, "AccessDenied"};
    case StatusCode::kOverloaded:
      return {503, "SlowDown"};
    case StatusCode::kRefused:
    case StatusCode::kUnavailable:
    case StatusCode::kConflict:
      return {503, "ServiceUnavailable"};
    default:
      return {500, "InternalError"};
  }
}

}  // namespace

S3ErrorCode GetS3ErrorCode(const Status& status) {
  switch (static_cast<S3Error>(status.GetCode())) {
    case S3Error::kAccessDenied:
      return {403, "AccessDenied"};
    case S3Error::kAuthorizationHeaderMalformed:
      return {400, "AuthorizationHeaderMalformed"};
    case S3Error::kBadDigest:
      return {400, "BadDigest"};
    case S3Error::kBadRequest:
      return {400, "BadRequest"};
    case S3Error::kBucketNotEmpty:
      return {409, "BucketNotEmpty"};
    case S3Error::kEntityTooLarge:
      return {400, "EntityTooLarge"};
    case S3Error::kEntityTooSmall:
      return {400, "EntityTooSmall"};
    case S3Error::kIncompleteBody:
      return {400, "IncompleteBody"};
    case S3Error::kInvalidAccessKeyId:
      return {403, "InvalidAccessKeyId"};
    case S3Error::kInvalidArgument:
      return {400, "InvalidArgument"};
    case S3Error::kInvalidBucketName:
      return {400, "InvalidBucketName"};
    case S3Error::kInvalidDigest:
      return {400, "InvalidDigest"};
    case S3Error::kInvalidPart:
      return {400, "InvalidPart"};
    case S3Error::kInvalidPartNumber:
      return {416, "InvalidPartNumber"};
    case S3Error::kInvalidPartOrder:
      return {400, "InvalidPartOrder"};
    case S3Error::kInvalidRange:
      return {416, "InvalidRange"};
    case S3Error::kInvalidRequest:
      return {400, "InvalidRequest"};
    case S3Error::kKeyTooLong:
      return {400, "KeyTooLongError"};
    case S3Error::kMalformedXml:
      return {400, "MalformedXML"};
    case S3Error::kMetadataTooLarge:
      return {400, "MetadataTooLarge"};
    case S3Error::kMissingContentLength:
      return {411, "MissingContentLength"};
    case S3Error::kNoSuchKey:
      return {404, "NoSuchKey"};
    case S3Error::kNoSuchUpload:
      return {404, "NoSuchUpload"};
    case S3Error::kNotImplemented:
      return {501, "NotImplemented"};
    case S3Error::kPreconditionFailed:
      return {412, "PreconditionFailed"};
    case S3Error::kRequestTimeTooSkewed:
      return {403, "RequestTimeTooSkewed"};
    case S3Error::kRequestTimeout:
      return {400, "RequestTimeout"};
    case S3Error::kSha256Mismatch:
      return {400, "XAmzContentSHA256Mismatch"};
    case S3Error::kSignatureDoesNotMatch:
      return {403, "SignatureDoesNotMatch"};
  }
  return TranslateClientError(status.GetCode());
}

}  // namespace stripecache
