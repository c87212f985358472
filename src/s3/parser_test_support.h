// Parses requests from text, for the tests and the fuzzer.
#pragma once

#include <vector>

#include "s3/payload.h"

namespace stripecache {

struct ParsedRequests {
  std::vector<std::pair<HttpRequest, std::string>> requests;  // With their payloads.
  Status error;
};

// With `verifier`, it checks the signatures of the chunks.
inline ParsedRequests ParseRequests(std::string_view text, size_t fragment_size = SIZE_MAX,
                                    SignatureVerifier* verifier = nullptr) {
  const size_t max_payload_bytes = text.size();
  InputBuffer input([&](MutableByteSpan destination) {
    const size_t size = text.copy(reinterpret_cast<char*>(destination.data()),
                                  std::min(destination.size(), fragment_size));
    text.remove_prefix(size);
    return size;
  });
  ParsedRequests parsed;
  const auto parse_request = [&]() -> Status {
    HttpRequestReader reader(input);
    ASSIGN_OR_RETURN(HttpRequest request, reader.ReadHead());
    ASSIGN_OR_RETURN(const uint64_t size_bytes, GetPayloadSize(request));
    if (size_bytes > max_payload_bytes)
      return MakeError(S3Error::kEntityTooLarge, "the payload exceeds the input");
    std::string payload(size_bytes, 0);
    RETURN_IF_ERROR(ReadPayload(request.headers,
                                std::bind_front(&HttpRequestReader::ReadBody, &reader), verifier,
                                std::as_writable_bytes(std::span(payload)))
                        .GetStatus());
    CHECK(reader.IsComplete());
    parsed.requests.emplace_back(std::move(request), std::move(payload));
    return {};
  };
  while (parsed.error.IsOk() && !*input.IsAtEnd()) parsed.error = parse_request();
  return parsed;
}

}  // namespace stripecache
