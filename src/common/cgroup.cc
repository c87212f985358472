#include "common/cgroup.h"

#include <fstream>
#include <string>

namespace stripecache {

std::vector<std::filesystem::path> ListCgroupDirectories(std::string_view controller,
                                                         const std::filesystem::path& root) {
  const std::string list_item = "," + std::string(controller) + ",";
  std::vector<std::filesystem::path> directories;
  std::ifstream memberships(root / "proc/self/cgroup");
  for (std::string id, controllers, name; std::getline(memberships, id, ':') &&
                                          std::getline(memberships, controllers, ':') &&
                                          std::getline(memberships, name);) {
    if (!controllers.empty() && ("," + controllers + ",").find(list_item) == std::string::npos)
      continue;
    std::filesystem::path directory = root / "sys/fs/cgroup" / controllers;
    for (const std::filesystem::path& component : std::filesystem::path(name))
      directories.push_back(directory /= component.relative_path());
  }
  return directories;
}

}  // namespace stripecache
