#include "s3/operations/router.h"

#include "common/text.h"
#include "s3/operations/operations.h"

namespace stripecache {
namespace {

enum class Target : uint8_t { kService, kBucket, kObject };

// A list is separated by spaces. An element is NAME, a prefix that ends with *, or NAME=VALUE.
struct S3Operation {
  std::string_view name;
  std::string_view method;
  Target target;
  std::string_view selector;  // The parameter or header that the request must have, if any.
  Status (*run)(S3Call& call);
  std::string_view parameters;
  std::string_view headers;
  std::string_view further_headers;
};

constexpr std::string_view kCommonParameters = "x-id versionId=null";
// Those of a presigned URL. Any other parameter that starts with x-amz- is a header.
constexpr std::string_view kSignatureParameters =
    "X-Amz-Algorithm X-Amz-Credential X-Amz-Date X-Amz-Expires X-Amz-SignedHeaders X-Amz-Signature "
    "AWSAccessKeyId Expires Signature";
// Only headers of these forms change the meaning of a request.
constexpr std::string_view kSignificantHeaders = "x-amz-* if-* range";
constexpr std::string_view kCommonHeaders =
    "x-amz-api-version x-amz-checksum-* x-amz-content-sha256 x-amz-date "
    "x-amz-decoded-content-length x-amz-optional-object-attributes "
    "x-amz-request-payer x-amz-sdk-* x-amz-security-token x-amz-te x-amz-trailer x-amz-user-agent";
constexpr std::string_view kReadParameters =
    "partNumber response-cache-control response-content-disposition response-content-encoding "
    "response-content-language response-content-type response-expires";
constexpr std::string_view kReadHeaders =
    "if-match if-modified-since if-none-match if-range if-unmodified-since range";
constexpr std::string_view kNewObjectHeaders =
    "x-amz-meta-* x-amz-acl=private x-amz-acl=bucket-owner-full-control "
    "x-amz-storage-class=STANDARD "
    "x-amz-metadata-directive=COPY x-amz-metadata-directive=REPLACE x-amz-tagging-directive";
constexpr std::string_view kCopyHeaders =
    "x-amz-copy-source x-amz-copy-source-if-match x-amz-copy-source-if-modified-since "
    "x-amz-copy-source-if-none-match x-amz-copy-source-if-unmodified-since";

// The first match applies.
constexpr auto kOperations = std::to_array<S3Operation>({
    {"ListParts", "GET", Target::kObject, "uploadId", RunListParts, "max-parts part-number-marker"},
    {"GetObjectTagging", "GET", Target::kObject, "tagging", RunGetObjectTagging},
    {"GetObject", "GET", Target::kObject, "", RunGetObject, kReadParameters, kReadHeaders},
    {"HeadObject", "HEAD", Target::kObject, "", RunGetObject, kReadParameters, kReadHeaders},
    {"UploadPart", "PUT", Target::kObject, "uploadId", RunUploadPart, "partNumber", kCopyHeaders,
     "x-amz-copy-source-range"},
    {"CopyObject", "PUT", Target::kObject, "x-amz-copy-source", RunCopyObject, "", kCopyHeaders,
     kNewObjectHeaders},
    {"PutObject", "PUT", Target::kObject, "", RunPutObject, "", kNewObjectHeaders},
    {"CreateMultipartUpload", "POST", Target::kObject, "uploads", RunCreateMultipartUpload, "",
     kNewObjectHeaders},
    {"CompleteMultipartUpload", "POST", Target::kObject, "uploadId", RunCompleteMultipartUpload, "",
     "x-amz-mp-object-size"},
    {"AbortMultipartUpload", "DELETE", Target::kObject, "uploadId", RunAbortMultipartUpload},
    {"DeleteObject", "DELETE", Target::kObject, "", RunDeleteObject},
    {"GetBucketLocation", "GET", Target::kBucket, "location", RunGetBucketLocation},
    {"GetBucketVersioning", "GET", Target::kBucket, "versioning", RunGetBucketVersioning},
    {"ListMultipartUploads", "GET", Target::kBucket, "uploads", RunListMultipartUploads,
     "delimiter= encoding-type=url key-marker max-uploads prefix upload-id-marker"},
    {"ListObjectsV2", "GET", Target::kBucket, "list-type", RunListObjects,
     "continuation-token delimiter encoding-type=url fetch-owner max-keys prefix start-after"},
    {"ListObjects", "GET", Target::kBucket, "", RunListObjects,
     "delimiter encoding-type=url marker max-keys prefix"},
    {"HeadBucket", "HEAD", Target::kBucket, "", RunHeadBucket},
    {"CreateBucket", "PUT", Target::kBucket, "", RunCreateBucket, "",
     "x-amz-acl=private x-amz-bucket-object-lock-enabled=false"},
    {"DeleteObjects", "POST", Target::kBucket, "delete", RunDeleteObjects},
    {"DeleteBucket", "DELETE", Target::kBucket, "", RunDeleteBucket},
    {"ListBuckets", "GET", Target::kService, "", RunListBuckets, "prefix"},
});

bool IsListed(std::initializer_list<std::string_view> lists, std::string_view name,
              std::string_view value) {
  for (std::string_view list : lists) {
    while (!list.empty()) {
      const auto [element, rest] = SplitPair(list, ' ');
      if (element.ends_with('*')
              ? name.starts_with(element.substr(0, element.size() - 1))
              : element == name || SplitPair(element, '=') == std::pair(name, value)) {
        return true;
      }
      list = rest;
    }
  }
  return false;
}

Status MoveParametersToHeaders(HttpRequest& request) {
  for (auto next = request.query.begin(); next != request.query.end();) {
    const auto parameter = next++;
    const auto& [name, value] = *parameter;
    if (!IsListed({kSignatureParameters}, name, value)) {
      const std::string header_name = ConvertToLowerCase(name);
      if (!header_name.starts_with("x-amz-")) continue;
      if (request.headers.emplace(header_name, value).first->second != value)
        return MakeError(S3Error::kInvalidRequest, "the parameter {} differs from its header",
                         QuoteText(name));
    }
    request.query.erase(parameter);
  }
  return {};
}

Result<Target> ParseTarget(S3Call& call, std::string_view domain) {
  const std::string host = GetHostName(call.request);
  std::string path = call.request.path.substr(1);
  if (host.ends_with(fmt::format(".{}", domain)))
    path = host.substr(0, host.size() - domain.size() - 1) + call.request.path;
  if (path.empty()) return Target::kService;
  call.bucket = SplitPair(path, '/').first;
  RETURN_IF_ERROR(ValidateBucketName(call.bucket));
  if (GetObjectName(path).empty()) return Target::kBucket;
  call.key = std::move(path);
  return Target::kObject;
}

Status RefuseIgnoredFields(const S3Operation& operation, const HttpRequest& request) {
  for (const auto& [name, value] : request.query) {
    if (!IsListed({operation.selector, operation.parameters, kCommonParameters}, name, value)) {
      return MakeError(S3Error::kNotImplemented,
                       "the gateway does not support {} with the parameter {}", operation.name,
                       QuoteText(value.empty() ? name : fmt::format("{}={}", name, value)));
    }
  }
  for (const auto& [name, value] : request.headers) {
    if (IsListed({kSignificantHeaders}, name, value) &&
        !IsListed({kCommonHeaders, operation.headers, operation.further_headers}, name, value)) {
      // The value can be an encryption key.
      return MakeError(S3Error::kNotImplemented,
                       "the gateway does not support {} with this {} header", operation.name,
                       QuoteText(name));
    }
  }
  return {};
}

Status AuthorizeObject(const S3Call& call) {
  const HttpRequest& request = call.request;
  const bool is_read = request.method == "GET" || request.method == "HEAD";
  Status status =
      call.AuthorizeKey(is_read ? KeyAccess::Mode::kRead : KeyAccess::Mode::kWrite, call.key);
  // File systems test whether a directory is an object before they list it.
  if (status.GetCode() == StatusCode::kUnauthenticated && request.method == "HEAD" &&
      call.peer.AllowsAccess({KeyAccess::Mode::kList, call.key + '/'}))
    return {StatusCode::kMiss, "no_record"};
  return status;
}

}  // namespace

std::string GetHostName(const HttpRequest& request) {
  return ConvertToLowerCase(SplitPair(GetField(request.headers, "host"), ':').first);
}

Status RunOperation(S3Call& call, std::string_view domain) {
  HttpRequest& request = call.request;
  RETURN_IF_ERROR(MoveParametersToHeaders(request));
  ASSIGN_OR_RETURN(const Target target, ParseTarget(call, domain));
  const auto operation = std::ranges::find_if(kOperations, [&](const S3Operation& candidate) {
    const std::string_view selector = candidate.selector;
    return candidate.method == request.method && candidate.target == target &&
           (selector.empty() ||
            (selector.starts_with("x-amz-") ? request.headers : request.query).contains(selector));
  });
  if (operation == kOperations.end()) {
    return MakeError(S3Error::kNotImplemented, "the gateway does not support this {} request to {}",
                     QuoteText(request.method), QuoteText(request.path));
  }
  RETURN_IF_ERROR(RefuseIgnoredFields(*operation, request));
  if (target == Target::kObject) RETURN_IF_ERROR(AuthorizeObject(call));
  return operation->run(call);
}

}  // namespace stripecache
