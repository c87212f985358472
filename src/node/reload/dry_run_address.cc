#include "node/reload/dry_run_address.h"

#include <absl/strings/str_split.h>
#include <unistd.h>

#include <charconv>
#include <vector>

#include "common/file.h"

namespace stripecache {
namespace {

// Returns 0 unless `address` ends with a colon and a port in `base`.
uint16_t ParsePort(std::string_view address, int base) {
  uint16_t port = 0;
  address.remove_prefix(address.rfind(':') + 1);
  std::from_chars(address.data(), address.data() + address.size(), port, base);
  return port;
}

Result<size_t> CountListeners(uint16_t port) {
  size_t count = 0;
  for (const char* path : {"/proc/self/net/tcp", "/proc/self/net/tcp6"}) {
    if (access(path, F_OK) != 0) continue;  // The kernel has no IPv6.
    ASSIGN_OR_RETURN(const std::string table, ReadFile(path));
    for (const absl::string_view line : absl::StrSplit(table, '\n')) {
      // The index, the local address, the remote address and the state, which is 0A for LISTEN.
      const std::vector<std::string> fields = absl::StrSplit(line, ' ', absl::SkipEmpty());
      count += fields.size() > 3 && fields[3] == "0A" && ParsePort(fields[1], 16) == port;
    }
  }
  return count;
}

}  // namespace

Result<std::string> ChooseDryRunAddress(std::string_view running_address,
                                        std::string_view next_address) {
  const uint16_t port = ParsePort(next_address, 10);
  if (port == 0 || port != ParsePort(running_address, 10)) return std::string(next_address);
  ASSIGN_OR_RETURN(const size_t listener_count, CountListeners(port));
  if (listener_count > 1) return std::string(next_address);
  return std::string(next_address.substr(0, next_address.rfind(':'))) + ":0";
}

}  // namespace stripecache
