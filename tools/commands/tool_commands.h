// The subcommands that the stripecache program delegates to stripecache-tools.
#pragma once

#include "cli/command.h"

namespace stripecache {

// Each function declares the options and the action of `command`.
void DefineBenchCommand(Command command);
void DefineClusterCommand(Command command);

}  // namespace stripecache
