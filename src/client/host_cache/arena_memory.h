// The HostMemory of real processes: one sparse, anonymous file.
#pragma once

#include <memory>
#include <string>

#include "client/host_cache/host_memory.h"

namespace stripecache {

// The size of the values' area, and so the highest limit.
inline constexpr uint64_t kMaxHostCacheBytes = kMaxUnitCount * kHugePageBytes / kUnitsPerPage;

// Joins or creates the memory of the processes with the same user, `directory` and `scope`. A
// forked child must neither use nor destroy the result, but may release its kPrivate mappings.
Result<std::shared_ptr<HostMemory>> AttachArenaMemory(const std::string& directory,
                                                      const std::string& scope);

}  // namespace stripecache
