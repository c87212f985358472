// TLS 1.3 as a ByteStream.
//
// Its caller can treat it like the socket. The socket stays readable while the stream has
// decrypted bytes, and a write is short while the stream has unsent ones. The handshake advances
// in reads, and a client starts it with its first write.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "common/bytes.h"
#include "net/connection/byte_stream.h"
#include "net/tls/tls_contexts.h"

namespace stripecache {

// The first byte that either end sends. No request of stripecache, Redis or HTTP starts with it.
inline constexpr uint8_t kTlsHandshakeRecordType = 22;
// The header, content type and authentication tag of a record.
inline constexpr size_t kTlsRecordOverheadBytes = 22;
// RFC 8446, section 5.5, allows about 24 million records for each AES-GCM key.
inline constexpr uint64_t kMaxRecordsPerTlsKey = uint64_t{1} << 22;

// `socket` and `contexts` must outlive the stream. A failed handshake fails the next read: with
// kUnauthenticated if either end rejects a certificate, and otherwise with kCorrupt.
std::unique_ptr<ByteStream> CreateTlsServerStream(int socket, TlsContexts& contexts);
// If the server accepts `offered_key`, the caller must write once HasPreSharedKey is true.
std::unique_ptr<ByteStream> CreateTlsClientStream(
    int socket, TlsContexts& contexts, const Address& server_address,
    std::optional<PreSharedKey> offered_key = {},
    uint64_t max_records_per_key = kMaxRecordsPerTlsKey);

}  // namespace stripecache
