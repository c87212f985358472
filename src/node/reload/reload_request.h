// What a reloading node and the next program pass to each other.
#pragma once

#include <sys/types.h>

#include <csignal>
#include <optional>
#include <string>
#include <vector>

#include "common/file_descriptor.h"
#include "common/release.h"
#include "net/address.h"

namespace stripecache {

// The options that the next program compares with its own.
struct ReloadedOptions {
  std::string node_id;
  std::string listen_address;
  std::string advertised_address;
  std::string state_file;
  std::string metrics_address;
  std::string handover_directory;

  STRIPECACHE_SIZED_FIELDS(node_id, listen_address, advertised_address, state_file, metrics_address,
                           kAppended, handover_directory)
};

struct ReloadRequest {
  // The program must only check that it could start, while the node continues to serve.
  bool is_dry_run = false;
  ReloadedOptions options;
  uint16_t advertised_port = 0;
  // A dry run gets an unbound socket, so that it never holds the port after a crash of the node.
  int listener_descriptor = -1;
  pid_t keeper_pid = 0;
  Duration pause_start_time{0};  // Since the epoch of TimePoint.
  std::string reserved;          // Empty.
  // The file for the dry run's result, and that result, which only the next program interprets.
  int dry_run_result_descriptor = -1;
  std::string dry_run_result;
  // The dry run must fail if --memory is lower.
  uint64_t min_memory_bytes = 0;
  // It must also fail if one of these options, such as --read-token-file, names no file.
  std::vector<std::string> required_token_options;

  STRIPECACHE_FIELDS(is_dry_run, options, advertised_port, listener_descriptor, keeper_pid,
                     pause_start_time, reserved, dry_run_result_descriptor, dry_run_result,
                     min_memory_bytes, required_token_options)
};

// The end of the output of a successful dry run.
inline constexpr std::string_view kDryRunConfirmation = "the reload can proceed\n";

// Returns the highest level that the program of a successful dry run implements, or kLevel1 if it
// names none.
FeatureLevel ParseDryRunFeatureLevel(std::string_view output);

// This process's program, command line and environment, with a request.
class ReloadInvocation {
 public:
  static Result<ReloadInvocation> Create(const ReloadRequest& request);

  // Starts a child process that writes its standard output and error to `output_descriptor`.
  Result<pid_t> SpawnProgram(int output_descriptor);
  // Returns only after a failure.
  Status ExecuteProgram();

 private:
  std::vector<std::string> arguments_;
  std::vector<std::string> environment_;
  FileDescriptor request_file_;
  std::vector<int> inherited_descriptors_;
};

// As the process was started, so that a replaced file or symbolic link takes effect.
const char* GetProgramPath();

// Whether ReceiveReloadRequest has a request to read.
bool HasReloadRequest();

// Returns the signals that a node handles.
sigset_t GetNodeSignals();
// Applies to those signals. While blocked they stay pending, also across exec.
void SetNodeSignalsBlocked(bool is_blocked);

// Reads the whole file that `descriptor` refers to.
Result<std::string> ReadDescriptor(int descriptor);

// Returns nothing unless a reload started this process. Call once, before any thread starts.
Result<std::optional<ReloadRequest>> ReceiveReloadRequest();

// Fails with kInvalidArgument if an option has changed that identifies the node.
Status ValidateReloadedOptions(const ReloadedOptions& previous, const ReloadedOptions& current);

// Tells the running node that the dry run has succeeded. `result` must not be empty.
Status ConfirmReloadDryRun(const ReloadRequest& request, std::string_view result);

}  // namespace stripecache
