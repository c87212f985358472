// Delegates `bench`, `cluster` and `s3-gateway` to other programs, so that the nodes do not contain
// their code.
#pragma once

#include <string_view>

#include "cli/command.h"

namespace stripecache {

struct ToolCommands {
  Command cluster;
  Command bench;
};

// These declare only the names and descriptions.
ToolCommands AddToolCommands(Command& program);
Command AddS3GatewayCommand(Command& program);

bool IsToolCommand(std::string_view name);

// Replaces this process with the program for `arguments[1]` in ../lib/stripecache, relative to the
// running one. After a failure, prints the cause and returns the exit code.
int ExecuteTool(char** arguments);

}  // namespace stripecache
