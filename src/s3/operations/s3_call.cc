#include "s3/operations/s3_call.h"

#include "common/text.h"
#include "gateway/confirmed_writes.h"
#include "s3/payload.h"

namespace stripecache {
namespace {

constexpr size_t kMaxBucketBytes = 255;
// Enough for 1,000 keys of the maximum size, if few of their bytes are escaped.
constexpr uint64_t kMaxDocumentBytes = 2 * kMiB;
// pugixml's copy of a document, and its nodes for the shortest elements.
constexpr uint64_t kDocumentWorkingFactor = 32;

Result<S3Payload> ReceivePayload(S3Call& call, const Fields& headers, Buffer buffer) {
  if (ConvertToLowerCase(GetField(headers, "expect")) == "100-continue") {
    call.stream.WriteBytes(FormatResponseHead(100, {}));
    call.has_sent_continue = true;
  }
  ASSIGN_OR_RETURN(Fields checksum_headers,
                   ReadPayload(headers, std::bind_front(&HttpRequestReader::ReadBody, &call.reader),
                               call.verifier ? &*call.verifier : nullptr, buffer.bytes));
  return S3Payload{std::move(buffer), std::move(checksum_headers)};
}

Result<S3Payload> ReceiveDocument(S3Call& call, const Fields& headers) {
  ASSIGN_OR_RETURN(const uint64_t size_bytes, GetPayloadSize(call.request));
  if (size_bytes > kMaxDocumentBytes)
    return MakeError(S3Error::kEntityTooLarge, "the body of {} bytes exceeds the limit of {}",
                     size_bytes, kMaxDocumentBytes);
  ASSIGN_OR_RETURN(Buffer buffer,
                   call.memory.AllocateBuffer(size_bytes, 0, call.gateway.options.stall_timeout));
  return ReceivePayload(call, headers, std::move(buffer));
}

// A client in another network namespace must acknowledge the first bytes of the response, which are
// the same for every status.
Status ConfirmClient(S3Call& call) {
  if (call.gateway.local_sockets.IsPeerEstablished(call.stream.GetSocket()))
    return call.stream.CheckInputIsOpen();
  return call.stream.ProbePeer(kResponsePrefix.substr(0, kFastProbeSize), call.gateway.is_stopping);
}

Result<Version> RunWrites(S3Call& call, std::vector<Write> writes) {
  return RunConfirmedWrites(
      call.gateway.client, std::move(writes), [&] { return call.stream.CheckInputIsOpen(); },
      [&] { return ConfirmClient(call); });
}

}  // namespace

Status S3Call::AuthorizeKey(KeyAccess::Mode mode, std::string_view accessed_key) const {
  if (SplitPair(accessed_key, '/').first == kUploadBucket)
    return MakeError(S3Error::kAccessDenied, "the bucket {} is reserved for multipart uploads",
                     kUploadBucket);
  if (accessed_key.size() > kMaxKeyBytes) {
    return MakeError(S3Error::kKeyTooLong,
                     "the key has {} bytes with its bucket, and the limit is {}",
                     accessed_key.size(), kMaxKeyBytes);
  }
  return peer.AuthorizeAccess({mode, accessed_key});
}

Result<Buffer> S3Call::AllocateValue(uint64_t size_bytes) {
  if (size_bytes > kMaxValueBytes)
    return MakeError(S3Error::kEntityTooLarge, "the object of {} bytes exceeds the limit of {}",
                     size_bytes, kMaxValueBytes);
  const uint64_t working_bytes = GetSetWorkingBytes(size_bytes);
  if (working_bytes > gateway.budget.GetMaxWorkingBytes(size_bytes))
    return MakeError(S3Error::kEntityTooLarge,
                     "an object of {} bytes needs a gateway with more --memory", size_bytes);
  return memory.AllocateBuffer(size_bytes, working_bytes, gateway.options.stall_timeout);
}

Result<S3Payload> S3Call::ReceiveValue() {
  ASSIGN_OR_RETURN(const uint64_t size_bytes, GetPayloadSize(request));
  ASSIGN_OR_RETURN(Buffer buffer, AllocateValue(size_bytes));
  return ReceivePayload(*this, request.headers, std::move(buffer));
}

Result<XmlRecords> S3Call::ReceiveXml(const Fields& headers, std::string_view root_name,
                                      std::string_view record_name) {
  ASSIGN_OR_RETURN(const S3Payload payload, ReceiveDocument(*this, headers));
  const std::string_view document = AsText(payload.buffer.bytes);
  ASSIGN_OR_RETURN(const auto working_memory,
                   memory.ReserveWorkingMemory(std::min(kDocumentWorkingFactor * document.size(),
                                                        gateway.budget.GetLimitBytes() / 2),
                                               gateway.options.stall_timeout));
  return ParseXmlRecords(document, root_name, record_name);
}

Status S3Call::DiscardPayload() { return ReceiveDocument(*this, request.headers).GetStatus(); }

Result<std::string> S3Call::StoreValue(std::string_view stored_key, ByteSpan value,
                                       const SetOptions& options) {
  ASSIGN_OR_RETURN(
      const auto working_memory,
      memory.ReserveWorkingMemory(GetSetWorkingBytes(value.size()), gateway.options.stall_timeout));
  ASSIGN_OR_RETURN(const Version version,
                   RunWrites(*this, {{std::string(stored_key), Segments{value}, options}}));
  return FormatVersion(version);
}

Result<std::string> S3Call::StoreFile(ByteSpan value, const SetOptions& options) {
  Result<std::string> version = std::string();
  RETURN_IF_ERROR(datasets->WriteFile(key, [&] {
    version = StoreValue(key, value, options);
    return version.GetStatus();
  }));
  return version;
}

Status S3Call::DeleteFiles(std::span<const std::string> keys) {
  if (keys.empty()) return {};
  std::vector<Write> writes;
  for (const std::string& deleted_key : keys) writes.push_back({deleted_key});
  return datasets->DeleteFiles(keys, [&] { return RunWrites(*this, writes).GetStatus(); });
}

Status S3Call::SendHead(int status, Fields headers, uint64_t body_bytes) {
  has_started_response = true;
  if (status != 204 && status != 304) headers["Content-Length"] = std::to_string(body_bytes);
  headers["Connection"] = KeepsConnection() ? "keep-alive" : "close";
  headers["Date"] = FormatHttpDate(std::chrono::system_clock::now());
  headers["Server"] = "stripecache";
  stream.WriteBytes(FormatResponseHead(status, headers));
  return {};
}

Status S3Call::SendXml(XmlWriter& xml, int status, Fields headers) {
  const std::string document = xml.FinishDocument();
  headers["Content-Type"] = "application/xml";
  RETURN_IF_ERROR(SendHead(status, std::move(headers), document.size()));
  if (request.method != "HEAD") stream.WriteBytes(document);
  return {};
}

bool S3Call::KeepsConnection() const {
  // Older releases of boto3 would take this response's status for that of their next upload too.
  if (request.headers.contains("expect") && !has_sent_continue) return false;
  return request.keeps_connection && reader.IsComplete() && !stream.HasOutputFailed() &&
         !gateway.is_stopping;
}

Status ValidateBucketName(std::string_view name) {
  if (!name.empty() && name.size() <= kMaxBucketBytes && EscapeText(name) == name &&
      name.find('/') == std::string_view::npos)
    return {};
  return MakeError(S3Error::kInvalidBucketName,
                   "the bucket {} is not 1 to {} bytes of printable UTF-8", QuoteText(name),
                   kMaxBucketBytes);
}

std::string_view GetObjectName(std::string_view key) { return SplitPair(key, '/').second; }

Status AddKeyElement(const S3Call& call, XmlWriter& xml, std::string_view name,
                     std::string_view text) {
  const bool is_encoded = call.request.query.contains("encoding-type");
  if (!is_encoded && !IsValidUtf8(text))
    return MakeError(S3Error::kInvalidArgument, "{} is not UTF-8, and so needs encoding-type=url",
                     QuoteText(text));
  xml.AddElement(name, is_encoded ? EncodeUrlText(text, "/") : text);
  return {};
}

Result<uint64_t> ParseNumberParameter(const S3Call& call, std::string_view name,
                                      uint64_t fallback) {
  const std::string* text = FindField(call.request.query, name);
  if (text == nullptr) return fallback;
  if (const std::optional<uint64_t> number = ParseUnsigned(*text)) return *number;
  return MakeError(S3Error::kInvalidArgument, "{} is {}, expected a non-negative integer", name,
                   QuoteText(*text));
}

}  // namespace stripecache
