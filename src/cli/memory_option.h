// Checks a daemon's --memory against the memory that its host and its cgroups allow.
#pragma once

#include <cstdint>

#include "common/memory_limit.h"
#include "common/status.h"

namespace stripecache {

// Makes the default `memory_bytes` fit the limit of this process.
void LowerDefaultMemory(uint64_t& memory_bytes);

// Fails with kInvalidArgument if `memory_bytes` exceeds `limit`. Logs a warning if it is close.
Status ValidateMemoryOption(uint64_t memory_bytes, const HostMemoryLimit& limit);

}  // namespace stripecache
