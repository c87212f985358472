// Finds the control groups whose limits apply to this process.
#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

namespace stripecache {

// Returns the directories of the process's cgroups and of their ancestors: in version 2, and in the
// version 1 hierarchy of `controller`. Some may not exist, as in a container that mounts only its
// own cgroup. `root` contains proc/ and sys/.
std::vector<std::filesystem::path> ListCgroupDirectories(std::string_view controller,
                                                         const std::filesystem::path& root);

}  // namespace stripecache
