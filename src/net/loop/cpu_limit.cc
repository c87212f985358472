#include "net/loop/cpu_limit.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "common/cgroup.h"

namespace stripecache {
namespace {

// Version 2 has both numbers in cpu.max. An unlimited quota is "max" there, and -1 in version 1.
size_t ReadCoreQuota(const std::filesystem::path& directory) {
  int64_t quota = 0;
  int64_t period = 0;
  std::ifstream(directory / "cpu.max") >> quota >> period;
  std::ifstream(directory / "cpu.cfs_quota_us") >> quota;
  std::ifstream(directory / "cpu.cfs_period_us") >> period;
  return quota > 0 && period > 0 ? (quota + period - 1) / period : SIZE_MAX;
}

}  // namespace

size_t GetUsableCoreCount(const std::filesystem::path& root) {
  cpu_set_t allowed_cores{};
  sched_getaffinity(getpid(), sizeof allowed_cores, &allowed_cores);
  size_t core_count = std::max(1, CPU_COUNT(&allowed_cores));
  for (const std::filesystem::path& directory : ListCgroupDirectories("cpu", root))
    core_count = std::min(core_count, ReadCoreQuota(directory));
  return core_count;
}

}  // namespace stripecache
