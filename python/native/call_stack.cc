#include "call_stack.h"

#include <dlfcn.h>
#include <execinfo.h>

#include <algorithm>
#include <array>

namespace stripecache {

bool IsLibraryOnStack(std::string_view name_part) {
  std::array<void*, 128> addresses{};
  const int frame_count = backtrace(addresses.data(), addresses.size());
  return std::any_of(addresses.begin(), addresses.begin() + frame_count, [&](void* address) {
    Dl_info library{};
    if (dladdr(address, &library) == 0 || library.dli_fname == nullptr) return false;
    const std::string_view path = library.dli_fname;
    return path.substr(path.rfind('/') + 1).find(name_part) != std::string_view::npos;
  });
}

}  // namespace stripecache
