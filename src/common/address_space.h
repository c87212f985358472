// Keeps the library's large mappings from exhausting a limited address space (RLIMIT_AS).
#pragma once

#include <cstddef>

#include "common/status.h"

namespace stripecache {

bool HasAddressSpaceLimit();

// Fails with kSystemError unless `size_bytes` can be mapped with room to spare for operator new,
// whose failure in a library thread would end the process.
Status CheckAddressSpace(size_t size_bytes);

}  // namespace stripecache
