#include "cli/tool_launcher.h"

#include <unistd.h>

#include <filesystem>

namespace stripecache {

ToolCommands AddToolCommands(Command& program) {
  return {program.AddSubcommand("cluster", "Run a cluster of processes on this machine"),
          program.AddSubcommand("bench", "Measure latency and throughput, and check every answer")};
}

Command AddS3GatewayCommand(Command& program) {
  return program.AddSubcommand("s3-gateway", "Serve a cluster to S3 clients");
}

bool IsToolCommand(std::string_view name) {
  return name == "cluster" || name == "bench" || name == "s3-gateway";
}

int ExecuteTool(char** arguments) {
  constexpr int kUnavailableExitCode = 3;
  std::error_code ignored;
  const std::filesystem::path path =
      std::filesystem::read_symlink("/proc/self/exe", ignored).parent_path() /
      "../lib/stripecache" /
      (std::string_view(arguments[1]) == "s3-gateway" ? "stripecache-s3-gateway"
                                                      : "stripecache-tools");
  execv(path.c_str(), arguments);
  std::fputs(
      fmt::format("stripecache: {}\n", MakeSystemError("cannot run " + path.native()).GetMessage())
          .c_str(),
      stderr);
  return kUnavailableExitCode;
}

}  // namespace stripecache
