// How many cores this process may use.
#pragma once

#include <cstddef>
#include <filesystem>

namespace stripecache {

// Returns the size of the process's affinity mask, or the lowest CPU quota of its cgroup and that
// cgroup's ancestors, rounded up, if that is less. `root` contains proc/ and sys/.
size_t GetUsableCoreCount(const std::filesystem::path& root = "/");

}  // namespace stripecache
