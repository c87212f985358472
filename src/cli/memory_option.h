// Checks a daemon's --memory against the memory that its host and its cgroups allow.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "common/status.h"

namespace stripecache {

struct HostMemoryLimit {
  uint64_t size_bytes = 0;
  std::string source;  // For messages.

  // Leaves a part for the kernel's socket buffers and page tables, which count against the limit.
  uint64_t GetRecommendedBytes() const { return size_bytes - size_bytes / 16; }
};

// Returns the lowest of the machine's RAM and the limits of the process's cgroups and their
// ancestors. `root` contains proc/ and sys/.
HostMemoryLimit ReadHostMemoryLimit(const std::filesystem::path& root = "/");

// Makes the default `memory_bytes` fit the limit of this process.
void LowerDefaultMemory(uint64_t& memory_bytes);

// Fails with kInvalidArgument if `memory_bytes` exceeds `limit`. Logs a warning if it is close.
Status ValidateMemoryOption(uint64_t memory_bytes, const HostMemoryLimit& limit);

}  // namespace stripecache
