#include "bench/resource_usage.h"

#include <fmt/core.h>
#include <sched.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <string>

#include "common/bytes.h"

namespace stripecache {
namespace {

// Returns the bytes of a line such as "Pss:  123 kB".
uint64_t ReadSizeField(const std::string& path, std::string_view label) {
  std::ifstream file(path);
  uint64_t size_kib = 0;
  for (std::string word; file >> word;) {
    if (word == label && file >> size_kib) break;
  }
  return size_kib * kKiB;
}

}  // namespace

MachineSize ReadMachineSize() {
  MachineSize machine{.available_memory_bytes = ReadSizeField("/proc/meminfo", "MemAvailable:")};
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) == 0) machine.core_count = CPU_COUNT(&cores);

  // Without a limit, these files are absent or start with "max".
  if (uint64_t limit_bytes = 0; std::ifstream("/sys/fs/cgroup/memory.max") >> limit_bytes) {
    machine.available_memory_bytes = std::min(machine.available_memory_bytes, limit_bytes);
  }
  if (int quota = 0, period = 0; std::ifstream("/sys/fs/cgroup/cpu.max") >> quota >> period) {
    machine.core_count = std::clamp(quota / period, 1, machine.core_count);
  }
  return machine;
}

std::optional<Duration> ReadCpuTime(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) return {};
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

Duration ReadMachineBusyTime() {
  // The columns are user, nice, system, idle, iowait, irq and softirq.
  std::ifstream file("/proc/stat");
  std::string label;
  file >> label;
  int64_t busy_tick_count = 0;
  for (int64_t column = 0, tick_count = 0; column < 7 && file >> tick_count; ++column) {
    if (column != 3 && column != 4) busy_tick_count += tick_count;
  }
  return busy_tick_count * (Duration(1s) / sysconf(_SC_CLK_TCK));
}

uint64_t ReadPssBytes(pid_t pid) {
  return ReadSizeField(fmt::format("/proc/{}/smaps_rollup", pid), "Pss:");
}

uint64_t ReadPeakResidentBytes(pid_t pid) {
  return ReadSizeField(fmt::format("/proc/{}/status", pid), "VmHWM:");
}

uint64_t ReadHostCacheBytes(pid_t pid) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error), end;
       entry != end; entry.increment(error)) {
    const std::string target = std::filesystem::read_symlink(*entry, error);
    struct stat status {};
    if (target.starts_with("/memfd:stripecache-host-cache") &&
        stat(entry->path().c_str(), &status) == 0)
      return status.st_blocks * S_BLKSIZE;
  }
  return 0;
}

}  // namespace stripecache
