// Reads the size of this machine and the resource usage of processes from the kernel.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

#include "common/time.h"

namespace stripecache {

struct MachineSize {
  int core_count = 1;
  uint64_t available_memory_bytes = 0;
};

// Respects the CPU affinity mask and the cgroup v2 limits of a container.
MachineSize ReadMachineSize();

// Returns user plus system time, or nothing if the process does not exist.
std::optional<Duration> ReadCpuTime(pid_t pid);

// Returns the time that all cores have not been idle since boot, which includes packet processing.
Duration ReadMachineBusyTime();

// These return 0 if the process does not exist.
uint64_t ReadPssBytes(pid_t pid);
uint64_t ReadPeakResidentBytes(pid_t pid);
// Of the host cache that the process uses, including the pages that it has not mapped.
uint64_t ReadHostCacheBytes(pid_t pid);

}  // namespace stripecache
