// The S3 operations. Each either sends a response or returns an error. The caller has authorized
// S3Call::key, and has refused the parameters and headers that the operation would ignore.
#pragma once

#include "s3/operations/s3_call.h"

namespace stripecache {

// A lost file has this size and version in listings and HEAD responses. A library that has seen a
// smaller size reports an invalid file, without the read whose error names the cause.
inline constexpr uint64_t kLostFileBytes = kKiB;
inline constexpr std::string_view kLostFileVersion = "lost";

// Also serves HEAD.
Status RunGetObject(S3Call& call);
Status RunGetObjectTagging(S3Call& call);

Status RunPutObject(S3Call& call);
Status RunCopyObject(S3Call& call);
Status RunDeleteObject(S3Call& call);
Status RunDeleteObjects(S3Call& call);

struct CopiedValue {
  ObjectInfo info;
  Buffer buffer;
};
// Reads the bytes that the x-amz-copy-source headers select, if their conditions hold.
Result<CopiedValue> ReadCopySource(S3Call& call);
Status SendCopyResult(S3Call& call, std::string_view root_name, std::string_view version);

Status RunCreateMultipartUpload(S3Call& call);
// Also serves UploadPartCopy.
Status RunUploadPart(S3Call& call);
Status RunCompleteMultipartUpload(S3Call& call);
Status RunAbortMultipartUpload(S3Call& call);
Status RunListParts(S3Call& call);
Status RunListMultipartUploads(S3Call& call);

// Serves versions 1 and 2.
Status RunListObjects(S3Call& call);
Status RunListBuckets(S3Call& call);
Status RunHeadBucket(S3Call& call);
Status RunCreateBucket(S3Call& call);
Status RunDeleteBucket(S3Call& call);
Status RunGetBucketLocation(S3Call& call);
Status RunGetBucketVersioning(S3Call& call);

}  // namespace stripecache
