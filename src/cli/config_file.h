// Parses a daemon's configuration file of `name = value` lines.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

namespace stripecache {

struct ConfigSetting {
  size_t line_number = 0;
  std::string name;  // In lower case, with dashes instead of underscores.
  std::string value;
};

// Fails with kInvalidArgument if `path` cannot be read, or a line is no setting or comment.
Result<std::vector<ConfigSetting>> ReadConfigFile(const std::string& path);

// Returns kInvalidArgument. `problem` must not quote the line, because a file that was given by
// mistake may contain secrets.
Status MakeConfigError(const std::string& path, size_t line_number, std::string_view problem);

}  // namespace stripecache
