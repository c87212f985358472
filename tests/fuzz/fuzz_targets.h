// Fuzz targets for the wire protocol. Each aborts on a finding. See docs/internals/testing.md.
#pragma once

#include <cstddef>
#include <string_view>

namespace stripecache {

// Writes `input` to one end of a Connection. Its first two bytes select the end, the credentials,
// a valid handshake as a prefix, and the fragment size. Returns the count of delivered messages.
size_t FuzzConnection(std::string_view input);

// Completes a TLS handshake, and sends one end the records that `input` describes. Checks that it
// returns only their application data. Returns the count of those bytes.
size_t FuzzTlsRecords(std::string_view input);

// Runs production nodes, controllers and a client through every message type, and changes bodies in
// transit as `input` describes. Returns the count of changed messages.
size_t FuzzMessages(std::string_view input);

}  // namespace stripecache
