// The program that `stripecache bench` and `stripecache cluster` execute.

#include "cli/tool_launcher.h"
#include "commands/tool_commands.h"

int main(int argument_count, char** arguments) {
  return stripecache::RunProgram(argument_count, arguments, [](stripecache::Command& program) {
    const stripecache::ToolCommands commands = stripecache::AddToolCommands(program);
    stripecache::DefineClusterCommand(commands.cluster);
    stripecache::DefineBenchCommand(commands.bench);
  });
}
