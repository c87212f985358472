#include "cli/memory_option.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <fstream>

#include "common/cgroup.h"
#include "common/text.h"
#include "common/units.h"

namespace stripecache {

HostMemoryLimit ReadHostMemoryLimit(const std::filesystem::path& root) {
  HostMemoryLimit limit{static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGE_SIZE)),
                        "the machine's RAM"};
  for (const std::filesystem::path& directory : ListCgroupDirectories("memory", root)) {
    // Above memory.high, the kernel stalls a process that has no pages to reclaim.
    for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      uint64_t size_bytes = 0;  // The text "max" is no limit.
      if (std::ifstream(directory / name) >> size_bytes && size_bytes < limit.size_bytes)
        limit = {size_bytes, "the cgroup limit " + QuoteText((directory / name).native())};
    }
  }
  return limit;
}

void LowerDefaultMemory(uint64_t& memory_bytes) {
  memory_bytes = std::min(memory_bytes, ReadHostMemoryLimit().GetRecommendedBytes());
}

Status ValidateMemoryOption(uint64_t memory_bytes, const HostMemoryLimit& limit) {
  if (memory_bytes <= limit.GetRecommendedBytes()) return {};
  const std::string message = fmt::format(
      "--memory is {}, but {} is {}, so the kernel can kill the process once it is full; set "
      "--memory to at most {}",
      FormatSize(memory_bytes), limit.source, FormatSize(limit.size_bytes),
      FormatSize(limit.GetRecommendedBytes()));
  if (memory_bytes > limit.size_bytes) return {StatusCode::kInvalidArgument, message};
  spdlog::warn("{}", message);
  return {};
}

}  // namespace stripecache
