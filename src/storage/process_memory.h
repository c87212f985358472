// The memory use of this process, as the operating system counts it.
#pragma once

#include <cstdint>

namespace stripecache {

// Returns the resident set size, shared libraries included.
uint64_t ReadResidentBytes();

}  // namespace stripecache
