#include "local_cluster/cluster_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "common/file.h"
#include "common/text.h"

namespace stripecache {

ClusterDirectory::ClusterDirectory(const std::filesystem::path& path) {
  std::error_code error;
  path_ = std::filesystem::weakly_canonical(std::filesystem::absolute(path, error), error);
  if (error) path_ = path;
  if (!path_.has_filename()) path_ = path_.parent_path();
}

std::filesystem::path ClusterDirectory::GetLogPath(const LocalDaemon& daemon) const {
  return path_ / "logs" / (daemon.id + ".log");
}

std::filesystem::path ClusterDirectory::GetIsolationPath(const LocalDaemon& daemon) const {
  return path_ / "state" / (daemon.id + ".isolated");
}

Result<FileDescriptor> ClusterDirectory::AcquireLock() const {
  FileDescriptor directory(open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.IsValid() || TEMP_FAILURE_RETRY(flock(directory.Get(), LOCK_EX)) != 0) {
    return MakeReadError(path_);
  }
  return directory;
}

bool ClusterDirectory::HasDescription() const {
  return access(GetDescriptionPath().c_str(), F_OK) == 0 || errno != ENOENT;
}

Status ClusterDirectory::CreateSubdirectories() const {
  const auto create_subdirectory = [this](const char* name) {
    if (mkdir((path_ / name).c_str(), 0777) == 0) return Status();
    return Status(
        StatusCode::kInvalidArgument,
        MakeSystemError("cannot create " + QuoteText((path_ / name).native())).GetMessage());
  };
  RETURN_IF_ERROR(create_subdirectory("logs"));
  Status status = create_subdirectory("state");
  if (!status.IsOk()) rmdir((path_ / "logs").c_str());
  return status;
}

Status ClusterDirectory::RemoveContents(const ClusterDescription& description) const {
  for (const LocalDaemon& daemon : ListDaemons(description)) unlink(GetLogPath(daemon).c_str());
  std::error_code error;
  std::filesystem::remove_all(path_ / "state", error);
  if (!error) std::filesystem::remove(GetDescriptionPath(), error);
  if (error) {
    return MakeError(StatusCode::kSystemError, "cannot remove the files in {}: {}",
                     QuoteText(path_.native()), error.message());
  }
  // rmdir keeps a directory to which the user has added files.
  rmdir((path_ / "logs").c_str());
  std::filesystem::path directory = path_;
  for (int level = 0; level < description.created_directory_count; ++level) {
    rmdir(directory.c_str());
    directory = directory.parent_path();
  }
  return {};
}

Status ClusterDirectory::StartNode(const ClusterDescription& description, LocalNode& node) const {
  const LocalClusterOptions& options = description.options;
  std::vector<std::string> arguments = {options.executable_path,
                                        "node",
                                        "--id",
                                        node.id,
                                        "--listen",
                                        node.address,
                                        "--rack",
                                        node.rack,
                                        "--memory",
                                        std::to_string(node.memory_bytes),
                                        "--controllers",
                                        JoinControllerAddresses(description),
                                        "--network-delay",
                                        fmt::format("{}ns", options.network_delay.count()),
                                        "--isolation-file",
                                        GetIsolationPath(node),
                                        "--state-file",
                                        path_ / "state" / (node.id + ".membership")};
  if (!node.zone.empty()) arguments.insert(arguments.end(), {"--zone", node.zone});
  return StartDaemon(std::move(arguments), options.node_arguments, node);
}

Status ClusterDirectory::StartController(const ClusterDescription& description, bool is_first_start,
                                         LocalDaemon& controller) const {
  const LocalClusterOptions& options = description.options;
  std::vector<std::string> arguments = {options.executable_path, "controller"};
  const auto add_option = [&arguments](const char* name, const auto& value) {
    arguments.insert(arguments.end(), {name, fmt::format("{}", value)});
  };
  add_option("--listen", controller.address);
  add_option("--controllers", JoinControllerAddresses(description));
  add_option("--network-delay", fmt::format("{}ns", options.network_delay.count()));
  add_option("--isolation-file", GetIsolationPath(controller).native());
  if (!FindOptionValue(options.controller_arguments, "--etcd")) {
    add_option("--state-file", (path_ / "state" / (controller.id + ".state")).native());
  }
  if (is_first_start) {
    add_option("--initial-nodes", options.node_count);
    add_option("--parity", options.parity_chunk_count.value());
    add_option("--scale-divisor", options.scale_divisor);
    if (options.group_count != 0) add_option("--groups", options.group_count);
  }
  return StartDaemon(std::move(arguments), options.controller_arguments, controller);
}

Status ClusterDirectory::StartGateway(const ClusterDescription& description,
                                      LocalDaemon& gateway) const {
  return StartDaemon({description.options.executable_path, gateway.id, "--listen", gateway.address,
                      "--address", description.address},
                     {}, gateway);
}

Status ClusterDirectory::ValidateRunning(const LocalDaemon& daemon) const {
  const std::optional<int> exit_code = WaitForExitCode(daemon.process, 0s);
  if (!exit_code) return {};
  constexpr int kUsageExitCode = 2;
  const auto lines = ReadTextLines(GetLogPath(daemon));
  return MakeError(
      exit_code == kUsageExitCode ? StatusCode::kInvalidArgument : StatusCode::kUnavailable,
      "{} exited: {}", daemon.id,
      lines.IsOk() && !lines->empty() ? lines->back().text : "its log is empty");
}

Status ClusterDirectory::StartDaemon(std::vector<std::string> arguments,
                                     const std::vector<std::string>& extra_arguments,
                                     LocalDaemon& daemon) const {
  arguments.insert(arguments.end(), extra_arguments.begin(), extra_arguments.end());
  ASSIGN_OR_RETURN(daemon.process, StartProcess(arguments, GetLogPath(daemon)));
  return {};
}

}  // namespace stripecache
