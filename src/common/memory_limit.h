// Reads the limits that the machine and the cgroups set on this process's memory.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace stripecache {

struct HostMemoryLimit {
  uint64_t size_bytes = 0;
  std::string source;          // For messages.
  std::filesystem::path path;  // The cgroup's file that has the limit, or proc/meminfo.

  // Leaves a part for the kernel's socket buffers and page tables, which count against the limit.
  uint64_t GetRecommendedBytes() const { return size_bytes - size_bytes / 16; }
};

// Returns the machine's RAM, and the lower limits of the process's cgroups and their ancestors.
// `root` contains proc/ and sys/.
std::vector<HostMemoryLimit> ListHostMemoryLimits(const std::filesystem::path& root = "/");
// Returns the lowest of those.
HostMemoryLimit ReadHostMemoryLimit(const std::filesystem::path& root = "/");

// Returns how much of `limit` is free or in the page cache, or 0 if that is unknown.
uint64_t ReadAvailableBytes(const HostMemoryLimit& limit);

}  // namespace stripecache
