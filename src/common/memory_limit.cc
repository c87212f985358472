#include "common/memory_limit.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <limits>

#include "common/bytes.h"
#include "common/cgroup.h"
#include "common/text.h"

namespace stripecache {
namespace {

// Adds up the numbers that follow `names` at the start of a line.
uint64_t SumFields(const std::filesystem::path& path, const std::vector<std::string_view>& names) {
  std::ifstream file(path);
  uint64_t sum = 0;
  size_t found_count = 0;
  std::string name;
  for (uint64_t value = 0; found_count < names.size() && file >> name >> value;) {
    if (std::ranges::count(names, name) > 0) {
      sum += value;
      ++found_count;
    }
    file.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  return sum;
}

}  // namespace

std::vector<HostMemoryLimit> ListHostMemoryLimits(const std::filesystem::path& root) {
  const auto ram_bytes = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGE_SIZE));
  std::vector<HostMemoryLimit> limits = {{ram_bytes, "the machine's RAM", root / "proc/meminfo"}};
  for (const std::filesystem::path& directory : ListCgroupDirectories("memory", root)) {
    // Above memory.high, the kernel stalls a process that has no pages to reclaim.
    for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      const std::filesystem::path path = directory / name;
      uint64_t size_bytes = 0;  // The text "max" is no limit.
      if (std::ifstream(path) >> size_bytes && size_bytes < ram_bytes)
        limits.push_back({size_bytes, "the cgroup limit " + QuoteText(path.native()), path});
    }
  }
  return limits;
}

HostMemoryLimit ReadHostMemoryLimit(const std::filesystem::path& root) {
  return std::ranges::min(ListHostMemoryLimits(root), {}, &HostMemoryLimit::size_bytes);
}

uint64_t ReadAvailableBytes(const HostMemoryLimit& limit) {
  if (limit.path.filename() == "meminfo") return SumFields(limit.path, {"MemAvailable:"}) * kKiB;
  const bool is_version_1 = limit.path.filename() == "memory.limit_in_bytes";
  const std::filesystem::path directory = limit.path.parent_path();
  uint64_t used_bytes = 0;
  if (!(std::ifstream(directory / (is_version_1 ? "memory.usage_in_bytes" : "memory.current")) >>
        used_bytes)) {
    return 0;
  }
  const std::string prefix = is_version_1 ? "total_" : "";
  const uint64_t reclaimable_bytes =
      SumFields(directory / "memory.stat", {prefix + "active_file", prefix + "inactive_file"});
  used_bytes -= std::min(used_bytes, reclaimable_bytes);
  return limit.size_bytes - std::min(limit.size_bytes, used_bytes);
}

}  // namespace stripecache
