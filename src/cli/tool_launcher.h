// Delegates `bench` and `cluster` to a second program, so that the daemons do not contain their
// code.
#pragma once

#include <string_view>

#include "cli/command.h"

namespace stripecache {

struct ToolCommands {
  Command cluster;
  Command bench;
};

// Declares only the names and descriptions.
ToolCommands AddToolCommands(Command& program);

bool IsToolCommand(std::string_view name);

// Replaces this process with ../lib/stripecache/stripecache-tools, relative to the running program.
// After a failure, prints the cause and returns the exit code.
int ExecuteTool(char** arguments);

}  // namespace stripecache
