// One request of an S3 client, and the means to answer it.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "client/datasets/datasets.h"
#include "client/write/write_operation.h"
#include "gateway/gateway_context.h"
#include "gateway/socket_stream.h"
#include "s3/signature.h"
#include "s3/xml.h"

namespace stripecache {

// Has the parts of multipart uploads. No request may name it.
inline constexpr std::string_view kUploadBucket = ".s3-uploads";

struct S3Payload {
  Buffer buffer;
  Fields checksum_headers;  // Verified.
};

struct S3Call {
  GatewayContext& gateway;
  BudgetAccount& memory;
  SocketStream& stream;
  HttpRequestReader& reader;
  HttpRequest request;
  Peer peer;
  std::optional<SignatureVerifier> verifier;  // Absent for a client without a token.
  std::shared_ptr<Datasets> datasets;
  std::string bucket;
  std::string key;  // Starts with the bucket. Empty unless the request names an object.
  bool has_started_response = false;
  bool has_sent_continue = false;

  // Fails unless `peer` has `mode` for `accessed_key`, and that is a valid key or prefix.
  Status AuthorizeKey(KeyAccess::Mode mode, std::string_view accessed_key) const;

  // Allocates a buffer, beside which the memory for storing it is free.
  Result<Buffer> AllocateValue(uint64_t size_bytes);
  Result<S3Payload> ReceiveValue();
  // `headers` has the checksums of the document.
  Result<XmlRecords> ReceiveXml(const Fields& headers, std::string_view root_name,
                                std::string_view record_name);
  Status DiscardPayload();

  // These commit only if the client is still connected, so that an abandoned request cannot
  // override its retry. A request may call only one of them. The first two return the version.
  Result<std::string> StoreValue(std::string_view stored_key, ByteSpan value,
                                 const SetOptions& options);
  Result<std::string> StoreFile(ByteSpan value, const SetOptions& options);
  Status DeleteFiles(std::span<const std::string> keys);

  // The caller sends the `body_bytes` that follow, unless the request is HEAD. Both may buffer
  // their output.
  Status SendHead(int status, Fields headers, uint64_t body_bytes = 0);
  Status SendXml(XmlWriter& xml, int status = 200, Fields headers = {});
  bool KeepsConnection() const;
};

Status ValidateBucketName(std::string_view name);

// Returns the name of an object within its bucket.
std::string_view GetObjectName(std::string_view key);

// Adds a key or a prefix, which is percent-encoded if the request has encoding-type=url.
Status AddKeyElement(const S3Call& call, XmlWriter& xml, std::string_view name,
                     std::string_view text);

// Returns `fallback` if the query lacks `name`.
Result<uint64_t> ParseNumberParameter(const S3Call& call, std::string_view name, uint64_t fallback);

}  // namespace stripecache
