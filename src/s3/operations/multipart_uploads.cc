// Multipart uploads. Their state is in the cache, so any gateway can serve each request.
//
// .s3-uploads/BUCKET/ID has the object's key and metadata, and .s3-uploads/BUCKET/ID/NUMBER a part.
// They are outside the bucket, where an expired part would count as a lost file.

#include <unistd.h>

#include "common/text.h"
#include "s3/checksum.h"
#include "s3/http/conditions.h"
#include "s3/object_metadata.h"
#include "s3/operations/operations.h"
#include "s3/payload.h"

namespace stripecache {
namespace {

constexpr Duration kUploadLifetime = 24h;
constexpr uint64_t kMaxPartNumber = 10000;
constexpr uint64_t kMinPartBytes = 5 * kMiB;
constexpr uint64_t kMaxPageSize = 1000;
constexpr size_t kUploadIdSize = 32;
constexpr std::string_view kChecksumElementPrefix = "Checksum";

struct Upload {
  std::string key;  // Of its record.
  ObjectInfo info;
};

struct Part {
  std::string key;
  ObjectInfo info;
  Fields checksums;  // By algorithm.
};

std::string GetUploadPrefix(const S3Call& call) {
  return fmt::format("{}/{}/", kUploadBucket, call.bucket);
}

std::string GetPartKey(const Upload& upload, uint64_t part_number) {
  return fmt::format("{}/{:05}", upload.key, part_number);
}

// The ids of a key sort by their creation time.
std::string GenerateUploadId() {
  uint64_t random_number = 0;
  CHECK(getentropy(&random_number, sizeof(random_number)) == 0);
  return fmt::format("{:016x}{:016x}", std::chrono::system_clock::now().time_since_epoch() / 1ns,
                     random_number);
}

Result<Upload> FetchUpload(const S3Call& call) {
  const std::string_view id = GetField(call.request.query, "uploadId");
  if (id.size() == kUploadIdSize && id.find('/') == std::string_view::npos) {
    std::string key = GetUploadPrefix(call).append(id);
    const Result<Value> record = call.gateway.client.Get(key);
    if (!record.IsOk() && record.GetCode() != StatusCode::kMiss) return record.GetStatus();
    if (record.IsOk() && AsText(record->bytes) == call.key)
      return Upload{std::move(key), record->info};
  }
  return MakeError(
      S3Error::kNoSuchUpload,
      "the upload {} of {} does not exist; it may have been completed, aborted or evicted",
      QuoteText(id), QuoteText(call.key));
}

Result<uint64_t> ParsePartNumber(std::string_view text) {
  const uint64_t number = ParseUnsigned(text).value_or(0);
  if (number >= 1 && number <= kMaxPartNumber) return number;
  return MakeError(S3Error::kInvalidArgument, "the part number is {}, expected 1 to {}",
                   QuoteText(text), kMaxPartNumber);
}

// Passes the errors of `info` on, except those of an absent or replaced part.
Status CheckPartVersion(const Part& part, const Result<ObjectInfo>& info,
                        std::string_view entity_tag) {
  if (info.IsOk() && IsEntityTagOf(entity_tag, info->version)) return {};
  if (!info.IsOk() && info.GetCode() != StatusCode::kMiss &&
      info.GetCode() != StatusCode::kInvalidArgument)
    return info.GetStatus();
  return MakeError(S3Error::kInvalidPart,
                   "part {} was not uploaded with the ETag {}, or was evicted",
                   part.key.substr(part.key.rfind('/') + 1), QuoteText(entity_tag));
}

Result<std::vector<Part>> FetchParts(const S3Call& call, const Upload& upload,
                                     const std::vector<Fields>& records) {
  if (records.empty()) return MakeError(S3Error::kMalformedXml, "the request names no part");
  std::vector<Part> parts;
  for (const Fields& record : records) {
    ASSIGN_OR_RETURN(const uint64_t number,
                     ParsePartNumber(TrimWhitespace(GetField(record, "PartNumber"))));
    Part part{GetPartKey(upload, number)};
    if (!parts.empty() && part.key <= parts.back().key)
      return MakeError(S3Error::kInvalidPartOrder, "part {} does not follow a lower one", number);
    for (const auto& [name, value] : record) {
      if (name.starts_with(kChecksumElementPrefix))
        part.checksums[ConvertToLowerCase(name.substr(kChecksumElementPrefix.size()))] = value;
    }
    parts.push_back(std::move(part));
  }
  for (size_t index = 0; index < parts.size(); ++index) {
    const Result<ObjectInfo> info = call.gateway.client.Stat(parts[index].key);
    RETURN_IF_ERROR(
        CheckPartVersion(parts[index], info, TrimWhitespace(GetField(records[index], "ETag"))));
    if (info->size_bytes < kMinPartBytes && index + 1 < parts.size()) {
      return MakeError(S3Error::kEntityTooSmall,
                       "a part has {} bytes, but only the last may have under {}", info->size_bytes,
                       kMinPartBytes);
    }
    parts[index].info = *info;
  }
  return parts;
}

Result<Buffer> ConcatenateParts(S3Call& call, const std::vector<Part>& parts) {
  uint64_t size_bytes = 0;
  for (const Part& part : parts) size_bytes += part.info.size_bytes;
  if (const std::string* text = FindField(call.request.headers, "x-amz-mp-object-size");
      text != nullptr && ParseUnsigned(*text) != size_bytes)
    return MakeError(S3Error::kInvalidRequest, "the parts have {} bytes, expected {}", size_bytes,
                     QuoteText(*text));
  ASSIGN_OR_RETURN(Buffer buffer, call.AllocateValue(size_bytes));
  ASSIGN_OR_RETURN(const auto working_memory,
                   call.memory.ReserveWorkingMemory(GetSetWorkingBytes(size_bytes),
                                                    call.gateway.options.stall_timeout));
  MutableByteSpan free_bytes = buffer.bytes;
  for (const Part& part : parts) {
    const MutableByteSpan bytes = free_bytes.first(part.info.size_bytes);
    RETURN_IF_ERROR(
        CheckPartVersion(part, call.gateway.client.GetInto(part.key, bytes), part.info.version));
    for (const auto& [algorithm, expected] : part.checksums) {
      ASSIGN_OR_RETURN(const std::string digest, ComputeDigest(algorithm, bytes));
      if (const Status status = VerifyDigest(algorithm, digest, expected); !status.IsOk())
        return MakeError(S3Error::kInvalidPart, "{}", status.GetMessage());
    }
    free_bytes = free_bytes.subspan(bytes.size());
  }
  return buffer;
}

// A composite checksum is that of the parts' checksums, and may end with their count.
Status VerifyObjectChecksum(const Fields& headers, const std::string& name,
                            const std::vector<Part>& parts, ByteSpan value) {
  const std::string_view algorithm = std::string_view(name).substr(kChecksumHeaderPrefix.size());
  const auto [expected, part_count] = SplitPair(GetField(headers, name), '-');
  std::string part_digests;
  if (!part_count.empty() || GetField(headers, "x-amz-checksum-type") == "COMPOSITE") {
    for (const Part& part : parts) {
      ASSIGN_OR_RETURN(const std::string digest,
                       ComputeDigest(algorithm, value.first(part.info.size_bytes)));
      part_digests += digest;
      value = value.subspan(part.info.size_bytes);
    }
    value = AsBytes(part_digests);
  }
  ASSIGN_OR_RETURN(const std::string digest, ComputeDigest(algorithm, value));
  return VerifyDigest(algorithm, digest, expected);
}

// A key that this fails to delete expires.
void DeleteUpload(const Client& client, const Upload& upload, const std::vector<Part>& parts) {
  for (const Part& part : parts) client.DeleteAsync(part.key, [](const Status&) {});
  std::ignore = client.Delete(upload.key);
}

Result<XmlWriter> StartUploadDocument(const S3Call& call, std::string_view root_name) {
  XmlWriter xml(root_name);
  xml.AddElement("Bucket", call.bucket);
  RETURN_IF_ERROR(AddKeyElement(call, xml, "Key", GetObjectName(call.key)));
  return xml;
}

}  // namespace

Status RunCreateMultipartUpload(S3Call& call) {
  SetOptions options{.time_to_live = kUploadLifetime};
  ASSIGN_OR_RETURN(options.content_type, EncodeObjectMetadata(call.request.headers));
  ASSIGN_OR_RETURN(XmlWriter xml, StartUploadDocument(call, "InitiateMultipartUploadResult"));
  const std::string id = GenerateUploadId();
  RETURN_IF_ERROR(call.gateway.client.Set(GetUploadPrefix(call) + id, AsBytes(call.key), options));
  return call.SendXml(xml.AddElement("UploadId", id));
}

Status RunUploadPart(S3Call& call) {
  ASSIGN_OR_RETURN(const uint64_t number,
                   ParsePartNumber(GetField(call.request.query, "partNumber")));
  ASSIGN_OR_RETURN(const Upload upload, FetchUpload(call));
  const bool is_copy = call.request.headers.contains("x-amz-copy-source");
  S3Payload payload;
  if (is_copy) {
    ASSIGN_OR_RETURN(CopiedValue value, ReadCopySource(call));
    payload.buffer = std::move(value.buffer);
  } else {
    ASSIGN_OR_RETURN(payload, call.ReceiveValue());
  }
  // The completion compresses the whole value.
  const SetOptions options{.time_to_live = kUploadLifetime, .compression = Compression::kNone};
  ASSIGN_OR_RETURN(const std::string version,
                   call.StoreValue(GetPartKey(upload, number), payload.buffer.bytes, options));
  payload.buffer = {};
  if (is_copy) return SendCopyResult(call, "CopyPartResult", version);
  payload.checksum_headers["ETag"] = FormatEntityTag(version);
  return call.SendHead(200, std::move(payload.checksum_headers));
}

Status RunCompleteMultipartUpload(S3Call& call) {
  // These checksums are those of the object.
  const Fields object_checksums = SelectChecksumHeaders(call.request.headers);
  Fields headers = call.request.headers;
  std::erase_if(headers,
                [&](const auto& header) { return object_checksums.contains(header.first); });
  ASSIGN_OR_RETURN(const XmlRecords request,
                   call.ReceiveXml(headers, "CompleteMultipartUpload", "Part"));
  ASSIGN_OR_RETURN(const Upload upload, FetchUpload(call));
  ASSIGN_OR_RETURN(XmlWriter xml, StartUploadDocument(call, "CompleteMultipartUploadResult"));
  ASSIGN_OR_RETURN(const std::vector<Part> parts, FetchParts(call, upload, request.records));
  ASSIGN_OR_RETURN(Buffer buffer, ConcatenateParts(call, parts));
  for (const auto& [name, value] : object_checksums)
    RETURN_IF_ERROR(VerifyObjectChecksum(call.request.headers, name, parts, buffer.bytes));
  ASSIGN_OR_RETURN(const std::string version,
                   call.StoreFile(buffer.bytes, {.content_type = upload.info.content_type}));
  buffer = {};
  DeleteUpload(call.gateway.client, upload, parts);
  return call.SendXml(xml.AddElement("Location", call.request.encoded_path)
                          .AddElement("ETag", FormatEntityTag(version)));
}

Status RunAbortMultipartUpload(S3Call& call) {
  ASSIGN_OR_RETURN(const Upload upload, FetchUpload(call));
  RETURN_IF_ERROR(call.gateway.client.DeletePrefix(upload.key).GetStatus());
  return call.SendHead(204, {});
}

Status RunListParts(S3Call& call) {
  ASSIGN_OR_RETURN(const uint64_t max_count, ParseNumberParameter(call, "max-parts", kMaxPageSize));
  ASSIGN_OR_RETURN(const uint64_t marker, ParseNumberParameter(call, "part-number-marker", 0));
  ASSIGN_OR_RETURN(const Upload upload, FetchUpload(call));
  const std::string prefix = upload.key + '/';
  const uint64_t limit = std::clamp<uint64_t>(max_count, 1, kMaxPageSize);
  ASSIGN_OR_RETURN(const ListPage page,
                   call.gateway.client.List(
                       {prefix, GetPartKey(upload, std::min(marker, kMaxPartNumber)), limit}));
  ASSIGN_OR_RETURN(XmlWriter xml, StartUploadDocument(call, "ListPartsResult"));
  xml.AddElement("UploadId", GetField(call.request.query, "uploadId"))
      .AddNumber("PartNumberMarker", marker)
      .AddNumber("MaxParts", limit)
      .AddFlag("IsTruncated", page.next_start_after.has_value());
  uint64_t number = marker;
  for (const ListedObject& part : page.objects) {
    number = ParseUnsigned(part.key.substr(prefix.size())).value_or(0);
    xml.OpenElement("Part")
        .AddNumber("PartNumber", number)
        .AddElement("LastModified", FormatIsoDate(part.creation_time))
        .AddElement("ETag", FormatEntityTag(part.version))
        .AddNumber("Size", part.size_bytes)
        .CloseElement();
  }
  return call.SendXml(xml.AddNumber("NextPartNumberMarker", number));
}

Status RunListMultipartUploads(S3Call& call) {
  const Fields& query = call.request.query;
  const std::string key_prefix = fmt::format("{}/{}", call.bucket, GetField(query, "prefix"));
  RETURN_IF_ERROR(call.AuthorizeKey(KeyAccess::Mode::kList, key_prefix));
  ASSIGN_OR_RETURN(const uint64_t max_count,
                   ParseNumberParameter(call, "max-uploads", kMaxPageSize));
  const std::string prefix = GetUploadPrefix(call);
  ASSIGN_OR_RETURN(const ListPage page,
                   call.gateway.client.List({.prefix = prefix, .delimiter = "/"}));
  std::vector<std::string> keys;
  for (const ListedObject& object : page.objects) keys.push_back(object.key);
  const std::vector<Result<Value>> records = call.gateway.client.GetMany(keys);

  // By name and id. Without an id, the marker follows every upload of its name.
  using Position = std::pair<std::string, std::string>;
  const std::string_view id_marker = GetField(query, "upload-id-marker");
  const Position marker(GetField(query, "key-marker"), id_marker.empty() ? "~" : id_marker);
  std::map<Position, WallTime> uploads;
  for (size_t index = 0; index < keys.size(); ++index) {
    if (records[index].GetCode() == StatusCode::kMiss) continue;
    RETURN_IF_ERROR(records[index].GetStatus());
    const std::string_view key = AsText(records[index]->bytes);
    const Position position(GetObjectName(key), keys[index].substr(prefix.size()));
    if (key.starts_with(key_prefix) && position > marker)
      uploads[position] = records[index]->info.creation_time;
  }
  const uint64_t limit = std::clamp<uint64_t>(max_count, 1, kMaxPageSize);
  XmlWriter xml("ListMultipartUploadsResult");
  xml.AddElement("Bucket", call.bucket)
      .AddNumber("MaxUploads", limit)
      .AddFlag("IsTruncated", uploads.size() > limit);
  if (query.contains("encoding-type")) xml.AddElement("EncodingType", "url");
  if (uploads.size() > limit) {
    uploads.erase(std::next(uploads.begin(), limit), uploads.end());
    RETURN_IF_ERROR(AddKeyElement(call, xml, "NextKeyMarker", uploads.rbegin()->first.first));
    xml.AddElement("NextUploadIdMarker", uploads.rbegin()->first.second);
  }
  for (const auto& [position, creation_time] : uploads) {
    RETURN_IF_ERROR(AddKeyElement(call, xml.OpenElement("Upload"), "Key", position.first));
    xml.AddElement("UploadId", position.second)
        .AddElement("Initiated", FormatIsoDate(creation_time))
        .CloseElement();
  }
  return call.SendXml(xml);
}

}  // namespace stripecache
