// The network address of a process.
#pragma once

#include <sys/socket.h>

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/serialization.h"

namespace stripecache {

struct Address {
  std::array<uint8_t, 16> ip{};  // IPv6, or IPv4-mapped IPv6.
  uint16_t port = 0;

  STRIPECACHE_FIELDS(ip, port)
  auto operator<=>(const Address&) const = default;
  template <typename State>
  friend State AbslHashValue(State state, const Address& address) {
    return State::combine(std::move(state), address.ip, address.port);
  }
};

// Returns "10.0.0.1" or "::1".
std::string FormatHost(const Address& address);
// Returns "10.0.0.1:7400" or "[::1]:7400".
std::string FormatAddress(const Address& address);

bool IsLoopbackAddress(const Address& address);
// Returns true for 0.0.0.0 and ::, on which a process can listen but cannot be reached.
bool IsWildcardAddress(const Address& address);

// Convert from and to an AF_INET or AF_INET6 address.
Address FromSocketAddress(const sockaddr_storage& storage);
sockaddr_storage ToSocketAddress(const Address& address);

// Returns true if `text` has the form "IP:port", so that resolving it involves no DNS.
bool IsNumericAddress(std::string_view text);

// Resolves "host:port", which may block on DNS, and prefers IPv4. Fails with kUnavailable if a
// later lookup may succeed, and otherwise with kInvalidArgument, as for a link-local IPv6 address.
Result<Address> ResolveAddress(std::string_view text);

struct ResolvedName {
  std::string text;                // "host:port".
  std::vector<Address> addresses;  // IPv4 first. Empty if the lookup failed.
};

// Returns the entries of a comma-separated list. Fails if it is empty or an entry is malformed.
Result<std::vector<std::string>> SplitAddressList(std::string_view text);
// Resolves a comma-separated list. Fails if an entry is malformed or no entry resolves.
Result<std::vector<ResolvedName>> ResolveNameList(std::string_view text);
// Returns every distinct address of `names`.
std::vector<Address> ListAddresses(const std::vector<ResolvedName>& names);
// Combines the two functions above.
Result<std::vector<Address>> ResolveAddressList(std::string_view text);

}  // namespace stripecache
