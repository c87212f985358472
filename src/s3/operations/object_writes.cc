// PutObject, CopyObject, DeleteObject and DeleteObjects.

#include "common/text.h"
#include "s3/http/conditions.h"
#include "s3/object_metadata.h"
#include "s3/operations/operations.h"

namespace stripecache {
namespace {

constexpr size_t kMaxDeletedKeyCount = 1000;
constexpr int kMaxCopyAttemptCount = 16;

Result<std::string> ParseCopySource(const Fields& headers) {
  const std::string_view text = GetField(headers, "x-amz-copy-source");
  const auto [path, query] = SplitPair(text, '?');
  if (!query.empty() && query != "versionId=null")
    return MakeError(S3Error::kNotImplemented, "the copy source {} names a version",
                     QuoteText(text));
  std::string key = DecodeUrlText(path).value_or("");
  if (key.starts_with('/')) key.erase(0, 1);
  if (key.starts_with('/') || GetObjectName(key).empty())
    return MakeError(S3Error::kInvalidArgument, "the copy source {} is not BUCKET/KEY",
                     QuoteText(text));
  return key;
}

Result<ByteInterval> SelectCopiedBytes(const Fields& headers, const ObjectInfo& info) {
  ASSIGN_OR_RETURN(const bool is_modified, EvaluateConditions(headers, info, "x-amz-copy-source-"));
  if (!is_modified)
    return MakeError(S3Error::kPreconditionFailed, "the copy source is not modified");
  const std::string* text = FindField(headers, "x-amz-copy-source-range");
  if (text == nullptr) return ByteInterval{0, info.size_bytes};
  ASSIGN_OR_RETURN(const RangeSelector range, ParseRange(*text));
  if (!range.first || !range.last || *range.last >= info.size_bytes) {
    return MakeError(S3Error::kInvalidArgument,
                     "the range {} is not FIRST-LAST within the source's {} bytes",
                     QuoteText(*text), info.size_bytes);
  }
  return ResolveRange(range, info.size_bytes);
}

// Fails with kConflict if the version changes between its reads.
Status ReadSourceOnce(S3Call& call, std::string_view key, CopiedValue& value) {
  const Client& client = call.gateway.client;
  value = {};
  ASSIGN_OR_RETURN(value.info, client.Stat(key));
  ASSIGN_OR_RETURN(const ByteInterval interval,
                   SelectCopiedBytes(call.request.headers, value.info));
  ASSIGN_OR_RETURN(value.buffer, call.AllocateValue(interval.size_bytes));
  ASSIGN_OR_RETURN(const auto working_memory,
                   call.memory.ReserveWorkingMemory(GetSetWorkingBytes(interval.size_bytes),
                                                    call.gateway.options.stall_timeout));
  const ValueRange range{interval.offset, value.buffer.bytes};
  return client.GetRanges(key, {&range, 1}, value.info.version).GetStatus();
}

Status AuthorizeDelete(const S3Call& call, std::string_view key) {
  // That name can delete its directory.
  if (key.ends_with(kAllFilesName))
    RETURN_IF_ERROR(
        call.AuthorizeKey(KeyAccess::Mode::kDeletePrefix, key.substr(0, key.rfind('/') + 1)));
  return call.AuthorizeKey(KeyAccess::Mode::kWrite, key);
}

Status ValidateDeletedObject(const S3Call& call, const Fields& object, std::string_view key) {
  for (const auto& [name, value] : object) {
    if (name != "Key" && (name != "VersionId" || (value != "null" && !value.empty())))
      return MakeError(S3Error::kNotImplemented, "a delete with {} is not supported",
                       QuoteText(name));
  }
  return AuthorizeDelete(call, key);
}

}  // namespace

Result<CopiedValue> ReadCopySource(S3Call& call) {
  ASSIGN_OR_RETURN(const std::string key, ParseCopySource(call.request.headers));
  RETURN_IF_ERROR(call.AuthorizeKey(KeyAccess::Mode::kRead, key));
  CopiedValue value;
  for (int attempt_count = 1;; ++attempt_count) {
    Status status = call.datasets->ReadFile(key, [&] { return ReadSourceOnce(call, key, value); });
    if (status.IsOk()) return value;
    if (status.GetCode() != StatusCode::kConflict || attempt_count == kMaxCopyAttemptCount)
      return status;
  }
}

Status SendCopyResult(S3Call& call, std::string_view root_name, std::string_view version) {
  return call.SendXml(
      XmlWriter(root_name)
          .AddElement("LastModified", FormatIsoDate(std::chrono::system_clock::now()))
          .AddElement("ETag", FormatEntityTag(version)));
}

Status RunPutObject(S3Call& call) {
  SetOptions options;
  ASSIGN_OR_RETURN(options.content_type, EncodeObjectMetadata(call.request.headers));
  ASSIGN_OR_RETURN(S3Payload payload, call.ReceiveValue());
  ASSIGN_OR_RETURN(const std::string version, call.StoreFile(payload.buffer.bytes, options));
  payload.buffer = {};
  payload.checksum_headers["ETag"] = FormatEntityTag(version);
  return call.SendHead(200, std::move(payload.checksum_headers));
}

Status RunCopyObject(S3Call& call) {
  const Fields& headers = call.request.headers;
  const bool replaces_metadata = GetField(headers, "x-amz-metadata-directive") == "REPLACE";
  ASSIGN_OR_RETURN(CopiedValue value, ReadCopySource(call));
  if (!replaces_metadata && *ParseCopySource(headers) == call.key)
    return MakeError(S3Error::kInvalidRequest,
                     "a copy of an object to itself must replace its metadata");
  SetOptions options{value.info.time_to_live, value.info.recompute_cost, value.info.content_type};
  if (options.time_to_live) options.time_to_live = std::max(*options.time_to_live, 1ns);
  if (replaces_metadata) {
    ASSIGN_OR_RETURN(options.content_type, EncodeObjectMetadata(headers));
  }
  ASSIGN_OR_RETURN(const std::string version, call.StoreFile(value.buffer.bytes, options));
  value = {};
  return SendCopyResult(call, "CopyObjectResult", version);
}

Status RunDeleteObject(S3Call& call) {
  RETURN_IF_ERROR(AuthorizeDelete(call, call.key));
  RETURN_IF_ERROR(call.DeleteFiles({&call.key, 1}));
  return call.SendHead(204, {});
}

Status RunDeleteObjects(S3Call& call) {
  ASSIGN_OR_RETURN(const XmlRecords request,
                   call.ReceiveXml(call.request.headers, "Delete", "Object"));
  if (request.records.empty() || request.records.size() > kMaxDeletedKeyCount) {
    return MakeError(S3Error::kMalformedXml, "the request has {} objects, expected 1 to {}",
                     request.records.size(), kMaxDeletedKeyCount);
  }
  const bool is_quiet = TrimWhitespace(GetField(request.root_fields, "Quiet")) == "true";
  XmlWriter xml("DeleteResult");
  std::vector<std::string> keys;
  for (const Fields& object : request.records) {
    const std::string_view name = GetField(object, "Key");
    if (name.empty() || !IsValidUtf8(name))
      return MakeError(S3Error::kMalformedXml, "the key {} is empty or not UTF-8", QuoteText(name));
    std::string key = fmt::format("{}/{}", call.bucket, name);
    if (const Status status = ValidateDeletedObject(call, object, key); !status.IsOk()) {
      xml.OpenElement("Error")
          .AddElement("Key", name)
          .AddElement("Code", GetS3ErrorCode(status).name)
          .AddElement("Message", status.GetMessage())
          .CloseElement();
      continue;
    }
    keys.push_back(std::move(key));
    if (!is_quiet) xml.OpenElement("Deleted").AddElement("Key", name).CloseElement();
  }
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  RETURN_IF_ERROR(call.DeleteFiles(keys));
  return call.SendXml(xml);
}

}  // namespace stripecache
