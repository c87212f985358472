#include "common/address_space.h"

#include <sys/mman.h>
#include <sys/resource.h>

#include "common/bytes.h"

namespace stripecache {

bool HasAddressSpaceLimit() {
  rlimit limit{};
  return getrlimit(RLIMIT_AS, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY;
}

Status CheckAddressSpace(size_t size_bytes) {
  if (!HasAddressSpaceLimit()) return {};
  constexpr size_t kAllocatorReserveBytes = 32 * kMiB;
  const size_t mapping_bytes = size_bytes + kAllocatorReserveBytes;
  void* mapping = mmap(nullptr, mapping_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED)
    return MakeSystemError(fmt::format("reserve {} bytes of address space", mapping_bytes));
  munmap(mapping, mapping_bytes);
  return {};
}

}  // namespace stripecache
