// The subcommands of the stripecache program.
#pragma once

#include "cli/command.h"

namespace stripecache {

void AddObjectCommands(Command& program);
void AddListCommand(Command& program);
void AddDiagnosisCommands(Command& program);
void AddStatusCommand(Command& program);
void AddMembershipCommands(Command& program);
void AddAccessCommands(Command& program);
void AddNodeCommand(Command& program);
void AddControllerCommand(Command& program);
void AddInitCommand(Command& program);
void AddReloadCommand(Command& program);
void AddUpgradeCommand(Command& program);
void AddGatewayCommand(Command& program);

}  // namespace stripecache
