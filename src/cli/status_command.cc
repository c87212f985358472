// The subcommand that reports the health of a cluster.

#include <thread>

#include "admin/report_format.h"
#include "cli/subcommands.h"
#include "cli/value_io.h"

namespace stripecache {
namespace {

constexpr Duration kPollInterval = 500ms;

struct StatusArguments {
  ClientOptions client_options;
  bool is_json = false;
  bool should_wait = false;
};

Status PrintStatus(const StatusArguments& arguments) {
  RETURN_IF_ERROR(RequireAddress(arguments.client_options));
  ASSIGN_OR_RETURN(AdminClient client, AdminClient::Create(arguments.client_options));
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    const Result<ClusterObservation> observation = ObserveCluster(client);
    if (arguments.should_wait && IsTransientError(observation.GetCode())) continue;
    RETURN_IF_ERROR(observation.GetStatus());
    const ClusterReport report = BuildClusterReport(*observation);
    if (arguments.should_wait && !report.IsHealthy()) continue;
    return WriteStandardOutput(arguments.is_json ? FormatReportAsJson(report)
                                                 : FormatReportAsText(report));
  }
}

}  // namespace

void AddStatusCommand(Command& program) {
  Command command = program.AddSubcommand("status", "Show the nodes and the health of the cluster");
  const auto arguments = std::make_shared<StatusArguments>();
  command.AddFlag("--json", &arguments->is_json, "Print a JSON object");
  command.AddFlag("--wait", &arguments->should_wait, "First wait until the cluster is healthy");
  command.AddClientOptions(&arguments->client_options);
  command.SetAction([arguments] { return PrintStatus(*arguments); });
}

}  // namespace stripecache
