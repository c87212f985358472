// The subcommands that change the placement: drain, declare-dead, enable-zones and shutdown.

#include <algorithm>
#include <thread>

#include "admin/admin_client.h"
#include "admin/cluster_shutdown.h"
#include "admin/drain_progress.h"
#include "cli/subcommands.h"
#include "cli/value_io.h"

namespace stripecache {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kProgressInterval = 5s;
// The time for a controller that starts on an old or empty store to learn of the drain.
constexpr Duration kRecoveryTimeout = 5s;

struct MembershipArguments {
  ClientOptions client_options;
  std::vector<std::string> node_ids;
  FailureDomain domain;
  bool should_wait = false;
  bool is_cancellation = false;
  bool discards_data = false;
};

// Returns the number of groups that still use the nodes, counted once for each node.
uint64_t CountUndrainedGroups(const ClusterStatus& status,
                              const std::vector<std::string>& node_ids) {
  uint64_t group_count = 0;
  for (const NodeStatus& entry : status.nodes) {
    if (std::ranges::count(node_ids, entry.node.node_id) > 0) {
      group_count += entry.slot_count + entry.chunk_source_count;
    }
  }
  return group_count;
}

// A node that joins `domain` meanwhile counts as one of `node_ids`.
Status WaitUntilDrained(AdminClient& client, std::vector<std::string> node_ids,
                        const FailureDomain& domain) {
  DrainProgress progress;
  std::set<std::string> empty_dead_ids;
  std::optional<TimePoint> refusal_time;
  for (TimePoint next_progress_time;; std::this_thread::sleep_for(kPollInterval)) {
    ASSIGN_OR_RETURN(const ClusterStatus status, client.CallLeader(GetClusterStatusRequest()));
    if (!status.is_formed) continue;
    if (const auto ids = ListNodesOfDomain(status, domain); domain.IsSpecified() && ids.IsOk()) {
      std::ranges::copy_if(*ids, std::back_inserter(node_ids), [&](const std::string& id) {
        return std::ranges::count(node_ids, id) == 0;
      });
    }
    const uint64_t group_count = CountUndrainedGroups(status, node_ids);
    const TimePoint now = std::chrono::steady_clock::now();
    // An observation occupies every node.
    if (group_count > 0 && now < next_progress_time && !refusal_time) continue;
    const Result<ClusterObservation> observation = ObserveCluster(client);
    if (IsTransientError(observation.GetCode())) continue;
    RETURN_IF_ERROR(observation.GetStatus());
    const ClusterReport report = BuildClusterReport(*observation);
    RemoveExpiredNodes(report, node_ids, empty_dead_ids);
    const Result<bool> is_complete = IsDrainComplete(report, node_ids);
    if (!is_complete.IsOk()) {
      if (!refusal_time) refusal_time = now;
      if (now - *refusal_time >= kRecoveryTimeout) return is_complete.GetStatus();
      continue;
    }
    refusal_time.reset();
    if (*is_complete) return WriteConfirmation("Drained: the nodes hold no data.\n");
    if (now < next_progress_time) continue;
    const uint64_t remaining_bytes = EstimateRemainingBytes(*observation, node_ids);
    std::fputs(
        fmt::format("{}\n", progress.DescribeProgress(now, remaining_bytes, group_count)).c_str(),
        stderr);
    next_progress_time = now + kProgressInterval;
  }
}

Result<AdminClient> CreateClient(const MembershipArguments& arguments) {
  RETURN_IF_ERROR(RequireAddress(arguments.client_options));
  return AdminClient::Create(arguments.client_options);
}

Status ValidateSelection(const MembershipArguments& arguments) {
  if (arguments.node_ids.empty() == arguments.domain.IsSpecified()) return {};
  return {StatusCode::kInvalidArgument, "either NODE_ID or --rack or --zone is required"};
}

Result<std::vector<std::string>> SelectNodes(AdminClient& client,
                                             const MembershipArguments& arguments) {
  if (!arguments.domain.IsSpecified()) return arguments.node_ids;
  ASSIGN_OR_RETURN(const ClusterStatus status, client.CallLeader(GetClusterStatusRequest()));
  return ListNodesOfDomain(status, arguments.domain);
}

Status DrainNodes(const MembershipArguments& arguments) {
  RETURN_IF_ERROR(ValidateSelection(arguments));
  ASSIGN_OR_RETURN(AdminClient client, CreateClient(arguments));
  DrainRequest request{.is_cancellation = arguments.is_cancellation};
  ASSIGN_OR_RETURN(request.node_ids, SelectNodes(client, arguments));
  RETURN_IF_ERROR(client.CallLeader(request).GetStatus());
  if (arguments.should_wait) return WaitUntilDrained(client, request.node_ids, arguments.domain);
  return WriteConfirmation(
      arguments.is_cancellation
          ? "The drain is cancelled.\n"
          : "The drain has started; `stripecache status` shows its progress.\n");
}

Status DeclareNodesDead(const MembershipArguments& arguments) {
  RETURN_IF_ERROR(ValidateSelection(arguments));
  ASSIGN_OR_RETURN(AdminClient client, CreateClient(arguments));
  DeclareDeadRequest request;
  ASSIGN_OR_RETURN(request.node_ids, SelectNodes(client, arguments));
  return client.CallLeader(request).GetStatus();
}

Status EnableZones(const MembershipArguments& arguments) {
  ASSIGN_OR_RETURN(AdminClient client, CreateClient(arguments));
  RETURN_IF_ERROR(client.CallLeader(EnableZonesRequest()).GetStatus());
  return WriteConfirmation(
      "Stripes are now placed by zone; `stripecache status` shows when a zone may fail.\n");
}

void AddSelectionOptions(Command& command, MembershipArguments& arguments) {
  command.AddOption("NODE_ID", &arguments.node_ids, "As shown by `status`");
  command.AddOption("--rack", &arguments.domain.rack, "Select all nodes of this rack");
  command.AddOption("--zone", &arguments.domain.zone, "Select all nodes of this zone");
}

Status ShutDownCluster(const MembershipArguments& arguments) {
  if (!arguments.discards_data) {
    return {StatusCode::kInvalidArgument,
            "shutdown discards every object of the cluster; pass --discard-data to confirm"};
  }
  ASSIGN_OR_RETURN(AdminClient client, CreateClient(arguments));
  ASSIGN_OR_RETURN(const size_t count, ShutDownNodes(client, arguments.client_options.timeout));
  return WriteConfirmation(fmt::format("Stopped {} nodes.\n", count));
}

}  // namespace

void AddMembershipCommands(Command& program) {
  const auto arguments = std::make_shared<MembershipArguments>();

  Command drain = program.AddSubcommand("drain", "Move all data off nodes");
  AddSelectionOptions(drain, *arguments);
  drain.AddClientOptions(&arguments->client_options);
  drain.AddFlag("--wait", &arguments->should_wait, "Return when the nodes hold no data")
      .ExcludeOption(
          drain.AddFlag("--cancel", &arguments->is_cancellation, "Return the nodes to service"));
  drain.SetAction([arguments] { return DrainNodes(*arguments); });

  Command declare_dead = program.AddSubcommand(
      "declare-dead", "Assert that the processes of nodes have ended permanently");
  AddSelectionOptions(declare_dead, *arguments);
  declare_dead.AddClientOptions(&arguments->client_options);
  declare_dead.SetAction([arguments] { return DeclareNodesDead(*arguments); });

  Command enable_zones = program.AddSubcommand(
      "enable-zones", "Make a cluster that was formed without zones survive the loss of one");
  enable_zones.AddClientOptions(&arguments->client_options);
  enable_zones.SetAction([arguments] { return EnableZones(*arguments); });

  Command shutdown = program.AddSubcommand("shutdown", "Stop every node at once, without a drain");
  shutdown.AddFlag("--discard-data", &arguments->discards_data, "Confirm the loss of every object");
  shutdown.AddClientOptions(&arguments->client_options);
  shutdown.SetAction([arguments] { return ShutDownCluster(*arguments); });
}

}  // namespace stripecache
