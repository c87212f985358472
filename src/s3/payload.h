// Reads the payload of a request, with or without the aws-chunked encoding, and verifies it.
#pragma once

#include "s3/http/http_message.h"
#include "s3/signature.h"

namespace stripecache {

// Returns the size without the aws-chunked encoding.
Result<uint64_t> GetPayloadSize(const HttpRequest& request);

// Reads the whole body into `destination`, which has the size from GetPayloadSize. Verifies every
// checksum in the headers and the trailer, and returns those with the prefix x-amz-checksum-.
// Without `verifier`, it ignores the signatures of the chunks.
Result<Fields> ReadPayload(const Fields& headers, const ReceiveFunction& receive_body,
                           SignatureVerifier* verifier, MutableByteSpan destination);

// Returns the headers that have the value of a checksum.
Fields SelectChecksumHeaders(const Fields& headers);

}  // namespace stripecache
