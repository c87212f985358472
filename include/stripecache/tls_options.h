// When a process uses TLS, and how it verifies servers. See docs/tls.md.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "stripecache/status.h"

namespace stripecache {

enum class TlsMode : uint8_t {
  // TLS off loopback, unless the peer proves with its token that it has kOff or release 0.3.1.
  kPreferred,
  // TLS on every connection.
  kRequired,
  // Plain text, for trusted networks. It keeps zero-copy sends (journal/tls.md).
  kOff,
};

// Accepts "preferred", "required" and "off".
Result<TlsMode> ParseTlsMode(std::string_view text);
std::string_view GetTlsModeName(TlsMode mode);

struct TlsOptions {
  TlsMode mode = TlsMode::kPreferred;
  // PEM file of the authorities that sign the servers' certificates. With it, every outgoing
  // connection requires TLS. Without it, only the token authenticates a server.
  std::string ca_file;
  // The DNS name in every server's certificate. Empty selects the server's IP address.
  std::string server_name;

  auto operator<=>(const TlsOptions&) const = default;
};

}  // namespace stripecache
