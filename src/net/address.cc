#include "net/address.h"

#include <absl/strings/str_split.h>
#include <arpa/inet.h>
#include <netdb.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <memory>
#include <system_error>

#include "common/text.h"

namespace stripecache {
namespace {

constexpr std::array<uint8_t, 12> kIpv4Prefix = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
constexpr size_t kIpv4Offset = kIpv4Prefix.size();

bool IsIpv4(const Address& address) {
  return std::equal(kIpv4Prefix.begin(), kIpv4Prefix.end(), address.ip.begin());
}

bool IsLinkLocalIpv6(const Address& address) {
  return address.ip[0] == 0xfe && (address.ip[1] & 0xc0) == 0x80;
}

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

Result<HostAndPort> ParseHostAndPort(std::string_view text) {
  const size_t colon = text.rfind(':');
  std::string_view host = text.substr(0, colon);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);
  if (colon == std::string_view::npos || host.empty() ||
      host.find('\0') != std::string_view::npos ||
      (!has_brackets && host.find(':') != std::string_view::npos)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "address {} must have the form host:port or [IPv6]:port", QuoteText(text));
  }
  HostAndPort result{std::string(host)};
  const char* end = text.data() + text.size();
  const auto parsed = std::from_chars(text.data() + colon + 1, end, result.port);
  if (parsed.ec != std::errc() || parsed.ptr != end) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the port of address {} must be a number from 0 to 65535", QuoteText(text));
  }
  return result;
}

Result<std::vector<Address>> ResolveHost(const HostAndPort& name) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(name.host.c_str(), nullptr, &hints, &entries); error != 0) {
    const bool is_temporary = error == EAI_AGAIN || error == EAI_MEMORY || error == EAI_SYSTEM;
    return MakeError(is_temporary ? StatusCode::kUnavailable : StatusCode::kInvalidArgument,
                     "cannot resolve host {}: {}", QuoteText(name.host),
                     error == EAI_SYSTEM ? std::generic_category().message(errno)
                                         : std::string(gai_strerror(error)));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(entries, freeaddrinfo);
  std::vector<Address> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    sockaddr_storage storage{};
    std::memcpy(&storage, entry->ai_addr, entry->ai_addrlen);
    const Address address{FromSocketAddress(storage).ip, name.port};
    if (!IsLinkLocalIpv6(address)) addresses.push_back(address);
  }
  // The map carries addresses between hosts, and a zone names an interface of one host.
  if (addresses.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "host {} has only a link-local IPv6 address, whose zone is not supported; use "
                     "an IPv4, global or unique local address",
                     QuoteText(name.host));
  }
  std::stable_partition(addresses.begin(), addresses.end(), IsIpv4);
  return addresses;
}

}  // namespace

std::string FormatHost(const Address& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  if (IsIpv4(address))
    return inet_ntop(AF_INET, &address.ip[kIpv4Offset], text.data(), text.size());
  return inet_ntop(AF_INET6, address.ip.data(), text.data(), text.size());
}

std::string FormatAddress(const Address& address) {
  return IsIpv4(address) ? fmt::format("{}:{}", FormatHost(address), address.port)
                         : fmt::format("[{}]:{}", FormatHost(address), address.port);
}

bool IsLoopbackAddress(const Address& address) {
  if (IsIpv4(address)) return address.ip[kIpv4Offset] == IN_LOOPBACKNET;
  return address.ip == std::bit_cast<decltype(address.ip)>(in6addr_loopback);
}

bool IsWildcardAddress(const Address& address) {
  return std::all_of(address.ip.begin() + (IsIpv4(address) ? kIpv4Offset : 0), address.ip.end(),
                     [](uint8_t byte) { return byte == 0; });
}

Address FromSocketAddress(const sockaddr_storage& storage) {
  Address address;
  if (storage.ss_family == AF_INET) {
    sockaddr_in ipv4{};
    std::memcpy(&ipv4, &storage, sizeof ipv4);
    std::copy(kIpv4Prefix.begin(), kIpv4Prefix.end(), address.ip.begin());
    std::memcpy(&address.ip[kIpv4Offset], &ipv4.sin_addr, sizeof ipv4.sin_addr);
    address.port = ntohs(ipv4.sin_port);
  } else {
    sockaddr_in6 ipv6{};
    std::memcpy(&ipv6, &storage, sizeof ipv6);
    std::memcpy(address.ip.data(), &ipv6.sin6_addr, sizeof ipv6.sin6_addr);
    address.port = ntohs(ipv6.sin6_port);
  }
  return address;
}

sockaddr_storage ToSocketAddress(const Address& address) {
  sockaddr_storage storage{};
  if (IsIpv4(address)) {
    sockaddr_in ipv4{.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&ipv4.sin_addr, &address.ip[kIpv4Offset], sizeof ipv4.sin_addr);
    std::memcpy(&storage, &ipv4, sizeof ipv4);
  } else {
    sockaddr_in6 ipv6{.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
    std::memcpy(&ipv6.sin6_addr, address.ip.data(), sizeof ipv6.sin6_addr);
    std::memcpy(&storage, &ipv6, sizeof ipv6);
  }
  return storage;
}

bool IsNumericAddress(std::string_view text) {
  const Result<HostAndPort> name = ParseHostAndPort(text);
  in_addr ipv4{};
  // No host name contains a colon.
  return name.IsOk() && (name->host.find(':') != std::string::npos ||
                         inet_pton(AF_INET, name->host.c_str(), &ipv4) == 1);
}

Result<Address> ResolveAddress(std::string_view text) {
  ASSIGN_OR_RETURN(const HostAndPort name, ParseHostAndPort(text));
  ASSIGN_OR_RETURN(const std::vector<Address> addresses, ResolveHost(name));
  return addresses.front();
}

Result<std::vector<std::string>> SplitAddressList(std::string_view text) {
  std::vector<std::string> entries = absl::StrSplit(std::string(text), ',', absl::SkipWhitespace());
  if (entries.empty()) {
    return Status(StatusCode::kInvalidArgument,
                  "the address list is empty; expected comma-separated host:port entries");
  }
  for (std::string& entry : entries) {
    entry = std::string(TrimWhitespace(entry));
    RETURN_IF_ERROR(ParseHostAndPort(entry).GetStatus());
  }
  return entries;
}

Result<std::vector<ResolvedName>> ResolveNameList(std::string_view text) {
  ASSIGN_OR_RETURN(const std::vector<std::string> entries, SplitAddressList(text));
  std::vector<ResolvedName> names;
  Status last_error;
  for (const std::string& entry : entries) {
    ResolvedName& resolved = names.emplace_back(ResolvedName{entry});
    ASSIGN_OR_RETURN(const HostAndPort name, ParseHostAndPort(resolved.text));
    if (auto addresses = ResolveHost(name); addresses.IsOk()) {
      resolved.addresses = *std::move(addresses);
    } else if (last_error.GetCode() != StatusCode::kUnavailable) {
      last_error = addresses.GetStatus();
    }
  }
  if (ListAddresses(names).empty()) return last_error;
  return names;
}

std::vector<Address> ListAddresses(const std::vector<ResolvedName>& names) {
  std::vector<Address> addresses;
  for (const ResolvedName& name : names) {
    for (const Address& address : name.addresses) {
      if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
    }
  }
  return addresses;
}

Result<std::vector<Address>> ResolveAddressList(std::string_view text) {
  ASSIGN_OR_RETURN(const std::vector<ResolvedName> names, ResolveNameList(text));
  return ListAddresses(names);
}

}  // namespace stripecache
