#include "net/address.h"

#include <arpa/inet.h>

namespace stripecache {

std::string FormatAddress(const Address& address) {
  const auto ip = std::bit_cast<in6_addr>(address.ip);
  std::array<char, INET6_ADDRSTRLEN> text{};
  if (IN6_IS_ADDR_V4MAPPED(&ip)) {
    return fmt::format("{}:{}", inet_ntop(AF_INET, &address.ip[12], text.data(), text.size()),
                       address.port);
  }
  return fmt::format("[{}]:{}", inet_ntop(AF_INET6, &ip, text.data(), text.size()), address.port);
}

}  // namespace stripecache
