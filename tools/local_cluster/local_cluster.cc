#include "local_cluster/local_cluster.h"

#include <poll.h>

#include <algorithm>
#include <csignal>
#include <random>
#include <set>
#include <thread>

#include "admin/admin_client.h"
#include "common/file.h"
#include "common/signal_blocker.h"
#include "common/text.h"
#include "common/units.h"
#include "local_cluster/port_reservation.h"
#include "net/connection/socket.h"

namespace stripecache {
namespace {

constexpr int kMaxNodeCount = 5000;
constexpr int kMaxControllerCount = 9;
// Enough that a new client finds the map while the controllers and several racks are down.
constexpr int kMaxSeedNodeCount = 7;
constexpr Duration kStartTimeout = 180s;
constexpr Duration kReapTimeout = 3s;
constexpr Duration kPollInterval = 5ms;

using Condition = std::function<Result<bool>()>;

Status ValidateRange(std::string_view name, int64_t value, int64_t minimum, int64_t maximum) {
  if (value >= minimum && value <= maximum) return {};
  return MakeError(StatusCode::kInvalidArgument, "{} is {}, but must be from {} to {}", name, value,
                   minimum, maximum);
}

// The daemons validate the options that are passed to them.
Status CompleteOptions(LocalClusterOptions& options) {
  RETURN_IF_ERROR(ValidateRange("the node count", options.node_count, 1, kMaxNodeCount));
  RETURN_IF_ERROR(ValidateRange("the rack count", options.rack_count, 0, options.node_count));
  RETURN_IF_ERROR(ValidateRange("the zone count", options.zone_count, 0, options.node_count));
  RETURN_IF_ERROR(
      ValidateRange("the controller count", options.controller_count, 1, kMaxControllerCount));
  if (!options.parity_chunk_count) {
    options.parity_chunk_count =
        std::min<int>(ClusterParameters().parity_chunk_count, (options.node_count - 1) / 2);
  }
  // etcd outlives the cluster, and the next one must not load this one's map.
  std::vector<std::string>& arguments = options.controller_arguments;
  if (FindOptionValue(arguments, "--etcd") && !FindOptionValue(arguments, "--etcd-prefix")) {
    std::random_device random;
    arguments.push_back(
        fmt::format("--etcd-prefix=/stripecache-local/{:08x}{:08x}/", random(), random()));
  }
  std::error_code error;
  if (options.executable_path.empty()) {
    options.executable_path = std::filesystem::read_symlink("/proc/self/exe", error).parent_path() /
                              "../../bin/stripecache";
  }
  const auto executable_path = std::filesystem::canonical(options.executable_path, error);
  if (error) return MakeReadError(options.executable_path);
  options.executable_path = executable_path;
  return {};
}

// Returns how many levels of `path` it had to create.
Result<int> CreateDirectories(const std::filesystem::path& path) {
  std::error_code error;
  int missing_count = 0;
  for (auto level = path; level.has_relative_path() && !std::filesystem::exists(level, error);
       level = level.parent_path()) {
    ++missing_count;
  }
  std::filesystem::create_directories(path, error);
  if (!error) return missing_count;
  return MakeError(StatusCode::kInvalidArgument, "cannot create the directory {}: {}",
                   QuoteText(path.native()), error.message());
}

Status KillDaemons(const ClusterDirectory& directory, const std::vector<LocalDaemon>& daemons) {
  std::vector<ProcessId> processes(daemons.size());
  std::transform(daemons.begin(), daemons.end(), processes.begin(),
                 [](const LocalDaemon& daemon) { return daemon.process; });
  RETURN_IF_ERROR(KillProcesses(processes));
  // The keepers of a node's earlier processes also have its command line.
  std::set<std::string> isolation_paths;
  for (const LocalDaemon& daemon : daemons)
    isolation_paths.insert(directory.GetIsolationPath(daemon));
  return KillProcesses(FindProcesses("memory-keeper", isolation_paths));
}

// Removes the files of a cluster whose processes have all exited, as after a reboot. The
// directories that it created pass to `successor`.
Status RemoveStoppedCluster(const ClusterDirectory& directory, ClusterDescription& successor) {
  if (!directory.HasDescription()) return {};
  ASSIGN_OR_RETURN(auto description, ReadClusterDescription(directory.GetDescriptionPath()));
  for (const LocalDaemon& daemon : ListDaemons(description)) {
    if (IsProcessRunning(daemon.process)) {
      return MakeError(StatusCode::kInvalidArgument,
                       "a cluster is already running in {}; stop it with `cluster down`",
                       QuoteText(directory.GetPath().native()));
    }
  }
  RETURN_IF_ERROR(KillDaemons(directory, ListDaemons(description)));  // Keepers may remain.
  successor.created_directory_count = std::exchange(description.created_directory_count, 0);
  return directory.RemoveContents(description);
}

std::string TakeAddress(const NetworkHost& host, PortReservation& reservation) {
  const uint16_t port = reservation.ports.front();
  reservation.ports.erase(reservation.ports.begin());
  return fmt::format("{}:{}", host.ip, port);
}

// The wait is short, because the init process of some containers never reaps.
void WaitUntilReaped(const std::vector<LocalDaemon>& daemons) {
  const TimePoint deadline = std::chrono::steady_clock::now() + kReapTimeout;
  for (const LocalDaemon& daemon : daemons) {
    while (!IsProcessReaped(daemon.process) && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(kPollInterval);
    }
  }
}

// Also ends if a SignalBlocker is delaying a termination signal.
Status WaitUntil(std::string_view description, const Condition& condition) {
  const TimePoint deadline = std::chrono::steady_clock::now() + kStartTimeout;
  for (Duration interval = kPollInterval;; interval = std::min<Duration>(interval + 1ms, 200ms)) {
    ASSIGN_OR_RETURN(const bool is_satisfied, condition());
    if (SignalBlocker::HasPendingSignal())
      return MakeError(StatusCode::kInterrupted, "interrupted");
    if (is_satisfied) return {};
    if (std::chrono::steady_clock::now() > deadline) {
      return MakeError(StatusCode::kUnavailable, "timeout of {} waiting until {}",
                       FormatDuration(kStartTimeout), description);
    }
    std::this_thread::sleep_for(interval);
  }
}

Status WaitUntilListening(const ClusterDirectory& directory, const LocalDaemon& daemon) {
  ASSIGN_OR_RETURN(const Address address, ResolveAddress(daemon.address));
  return WaitUntil(daemon.id + " listens", [&]() -> Result<bool> {
    RETURN_IF_ERROR(directory.ValidateRunning(daemon));
    const Result<FileDescriptor> socket = StartConnection(address);
    if (!socket.IsOk()) return false;
    pollfd event{socket->Get(), POLLOUT};
    return poll(&event, 1, /*timeout=*/1000) == 1 && event.revents == POLLOUT;
  });
}

// Waits until the leading controller's status satisfies `predicate`, or one of `daemons` exits.
Status WaitForStatus(const ClusterDirectory& directory, const ClusterDescription& description,
                     const std::vector<LocalDaemon>& daemons, std::string_view goal,
                     const std::function<bool(const ClusterStatus&)>& predicate) {
  const ClientOptions options{
      .address = JoinControllerAddresses(description),
      .token_file =
          FindOptionValue(description.options.node_arguments, "--node-secret-file").value_or(""),
      .timeout = 3s + 4 * description.options.network_delay};
  ASSIGN_OR_RETURN(AdminClient client, AdminClient::Create(options));
  return WaitUntil(goal, [&]() -> Result<bool> {
    for (const LocalDaemon& daemon : daemons) RETURN_IF_ERROR(directory.ValidateRunning(daemon));
    const Result<ClusterStatus> status = client.FetchStatusFromSeeds();
    if (status.GetCode() == StatusCode::kUnauthenticated) return status.GetStatus();
    return status.IsOk() && predicate(*status);
  });
}

// Appends the nodes to `description`, also after a failure.
Status StartNodes(const ClusterDirectory& directory, int node_count, uint64_t memory_bytes,
                  PortReservation& reservation, ClusterDescription& description) {
  const LocalClusterOptions& options = description.options;
  const int rack_count = options.rack_count == 0 ? options.node_count : options.rack_count;
  for (int count = 0; count < node_count; ++count) {
    const auto index = static_cast<int>(description.nodes.size());
    const NetworkHost& host = options.GetNodeHost(index);
    description.nodes.push_back({{fmt::format("node-{}", index), TakeAddress(host, reservation)},
                                 index,
                                 fmt::format("rack-{}", index * rack_count / options.node_count),
                                 memory_bytes});
    if (options.zone_count > 0)
      description.nodes.back().zone = fmt::format("zone-{}", index % options.zone_count);
    RETURN_IF_ERROR(RunOnHost(
        host, [&] { return directory.StartNode(description, description.nodes.back()); }));
  }
  return {};
}

Status StartDaemons(const ClusterDirectory& directory, ClusterDescription& description) {
  const LocalClusterOptions& options = description.options;
  ASSIGN_OR_RETURN(auto ports, ReservePorts(options.controller_count + options.node_count + 2));
  for (int index = 0; index < options.controller_count; ++index) {
    description.controllers.push_back(
        {fmt::format("controller-{}", index), TakeAddress(options.controller_host, ports)});
  }
  for (LocalDaemon& controller : description.controllers) {
    RETURN_IF_ERROR(directory.StartController(description, /*is_first_start=*/true, controller));
    RETURN_IF_ERROR(WaitUntilListening(directory, controller));
  }
  RETURN_IF_ERROR(
      StartNodes(directory, options.node_count, options.memory_bytes, ports, description));

  description.address = JoinControllerAddresses(description);
  const int seed_count = std::min(kMaxSeedNodeCount, options.node_count);
  for (int seed = 0; seed < seed_count; ++seed) {
    // An even stride could select the nodes of only one zone.
    const int index = options.zone_count > 0 ? seed : seed * options.node_count / seed_count;
    description.address += "," + description.nodes[index].address;
  }
  if (options.has_gateway) {
    description.gateway = {"gateway", TakeAddress(options.controller_host, ports)};
    RETURN_IF_ERROR(directory.StartGateway(description, *description.gateway));
  }
  if (options.has_s3_gateway) {
    description.s3_gateway = {"s3-gateway", TakeAddress(options.controller_host, ports)};
    RETURN_IF_ERROR(directory.StartGateway(description, *description.s3_gateway));
  }
  RETURN_IF_ERROR(WriteClusterDescription(directory.GetDescriptionPath(), description));

  const std::vector<LocalDaemon> daemons = ListDaemons(description);
  for (const LocalDaemon& daemon : daemons) RETURN_IF_ERROR(WaitUntilListening(directory, daemon));
  return WaitForStatus(
      directory, description, daemons, "every node is up", [&options](const ClusterStatus& status) {
        const auto is_up = [](const NodeStatus& entry) {
          return entry.node.state == NodeState::kUp;
        };
        return status.IsServing() &&
               std::count_if(status.nodes.begin(), status.nodes.end(), is_up) == options.node_count;
      });
}

Status SignalDaemon(const ClusterDirectory& directory, const LocalDaemon& daemon, Fault fault) {
  if (fault == Fault::kKill) return KillDaemons(directory, {daemon});
  // The state is in a file, because two signals that are pending at once have no defined order.
  if (fault == Fault::kIsolate)
    RETURN_IF_ERROR(ReplaceFile(directory.GetIsolationPath(daemon), "", 0666));
  if (fault == Fault::kHeal) unlink(directory.GetIsolationPath(daemon).c_str());
  const int signal_number = fault == Fault::kPause    ? SIGSTOP
                            : fault == Fault::kResume ? SIGCONT
                            : fault == Fault::kReload ? SIGHUP
                                                      : SIGUSR1;
  const Status status = SendSignal(daemon.process, signal_number);
  return status.IsOk() ? status
                       : MakeError(status.GetCode(), "{}: {}", daemon.id, status.GetMessage());
}

}  // namespace

Result<Fault> ParseFault(std::string_view name) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"pause", "resume", "kill", "restart", "isolate", "heal", "reload", "crash"});
  const auto* match = std::find(kNames.begin(), kNames.end(), name);
  if (match != kNames.end()) return static_cast<Fault>(match - kNames.begin());
  return MakeError(
      StatusCode::kInvalidArgument,
      "{} is not a fault: expected pause, resume, kill, restart, isolate, heal, reload or crash",
      QuoteText(name));
}

LocalCluster::LocalCluster(ClusterDirectory directory, ClusterDescription description)
    : directory_(std::move(directory)), description_(std::move(description)) {}

Result<std::unique_ptr<LocalCluster>> LocalCluster::Start(const std::filesystem::path& path,
                                                          LocalClusterOptions options) {
  RETURN_IF_ERROR(CompleteOptions(options));
  const ClusterDirectory directory(path);
  ClusterDescription description{.options = std::move(options)};
  ASSIGN_OR_RETURN(description.created_directory_count, CreateDirectories(directory.GetPath()));
  ASSIGN_OR_RETURN(const FileDescriptor lock, directory.AcquireLock());
  const SignalBlocker signal_blocker;
  RETURN_IF_ERROR(RemoveStoppedCluster(directory, description));
  RETURN_IF_ERROR(directory.CreateSubdirectories());
  if (const Status status = StartDaemons(directory, description); !status.IsOk()) {
    RETURN_IF_ERROR(KillDaemons(directory, ListDaemons(description)));
    RETURN_IF_ERROR(directory.RemoveContents(description));
    return status;
  }
  return std::unique_ptr<LocalCluster>(new LocalCluster(directory, std::move(description)));
}

Result<std::unique_ptr<LocalCluster>> LocalCluster::Open(const std::filesystem::path& path) {
  const ClusterDirectory directory(path);
  ASSIGN_OR_RETURN(auto description, ReadClusterDescription(directory.GetDescriptionPath()));
  return std::unique_ptr<LocalCluster>(new LocalCluster(directory, std::move(description)));
}

ClusterDescription LocalCluster::GetDescription() const {
  const std::lock_guard lock(mutex_);
  return description_;
}

Status LocalCluster::AddNodes(int node_count, uint64_t memory_bytes) {
  std::vector<LocalDaemon> added_nodes;
  const auto start_nodes = [&](ClusterDescription& description) -> Status {
    const auto previous_count = std::ssize(description.nodes);
    RETURN_IF_ERROR(ValidateRange("the node count", node_count, 1, kMaxNodeCount - previous_count));
    ASSIGN_OR_RETURN(PortReservation ports, ReservePorts(node_count));
    if (memory_bytes == 0) memory_bytes = description.options.memory_bytes;
    RETURN_IF_ERROR(StartNodes(directory_, node_count, memory_bytes, ports, description));
    added_nodes.assign(description.nodes.begin() + previous_count, description.nodes.end());
    for (const LocalDaemon& node : added_nodes)
      RETURN_IF_ERROR(WaitUntilListening(directory_, node));
    return {};
  };
  RETURN_IF_ERROR(UpdateDescription(start_nodes));

  const ClusterDescription description = GetDescription();
  if (std::none_of(description.controllers.begin(), description.controllers.end(),
                   [](const LocalDaemon& daemon) { return IsProcessRunning(daemon.process); })) {
    return {};
  }
  return WaitForStatus(directory_, description, added_nodes, "the controller lists the new nodes",
                       [&added_nodes](const ClusterStatus& status) {
                         std::set<std::string_view> unlisted_ids;
                         for (const LocalDaemon& node : added_nodes) unlisted_ids.insert(node.id);
                         for (const NodeStatus& entry : status.nodes)
                           unlisted_ids.erase(entry.node.node_id);
                         return unlisted_ids.empty();
                       });
}

Status LocalCluster::InjectNodeFault(Fault fault, int node_index) {
  return InjectFault(fault, /*is_node=*/true, node_index);
}

Status LocalCluster::InjectControllerFault(Fault fault, int controller_index) {
  return InjectFault(fault, /*is_node=*/false, controller_index);
}

Status LocalCluster::Stop() {
  ASSIGN_OR_RETURN(const FileDescriptor lock, directory_.AcquireLock());
  ASSIGN_OR_RETURN(const auto description, ReadClusterDescription(directory_.GetDescriptionPath()));
  RETURN_IF_ERROR(KillDaemons(directory_, ListDaemons(description)));
  WaitUntilReaped(ListDaemons(description));
  return directory_.RemoveContents(description);
}

Status LocalCluster::InjectFault(Fault fault, bool is_node, int index) {
  const auto select_daemon = [=](ClusterDescription& description) -> LocalDaemon& {
    return is_node ? description.nodes.at(index) : description.controllers.at(index);
  };
  LocalDaemon daemon;
  {
    const std::lock_guard lock(mutex_);
    const auto count =
        is_node ? std::ssize(description_.nodes) : std::ssize(description_.controllers);
    RETURN_IF_ERROR(
        ValidateRange(is_node ? "the node index" : "the controller index", index, 0, count - 1));
    daemon = select_daemon(description_);
  }
  if (fault == Fault::kReload && !is_node) {
    return {StatusCode::kInvalidArgument, "only a node can reload; restart the controller instead"};
  }
  if (fault != Fault::kRestart && fault != Fault::kCrash)
    return SignalDaemon(directory_, daemon, fault);

  return UpdateDescription([&](ClusterDescription& description) -> Status {
    RETURN_IF_ERROR(fault == Fault::kCrash ? KillProcesses({&select_daemon(description).process, 1})
                                           : KillDaemons(directory_, {select_daemon(description)}));
    unlink(directory_.GetIsolationPath(daemon).c_str());
    // Another process on the port would be mistaken for the daemon.
    ASSIGN_OR_RETURN(const Address address, ResolveAddress(daemon.address));
    const LocalClusterOptions& options = description.options;
    const NetworkHost& host = is_node ? options.GetNodeHost(index) : options.controller_host;
    RETURN_IF_ERROR(RunOnHost(host, [&]() -> Status {
      RETURN_IF_ERROR(OpenListener(address).GetStatus());
      return is_node ? directory_.StartNode(description, description.nodes[index])
                     : directory_.StartController(description, /*is_first_start=*/false,
                                                  description.controllers[index]);
    }));
    // Until it listens, SIGUSR1 would terminate the process, so no other caller may know it yet.
    return WaitUntilListening(directory_, select_daemon(description));
  });
}

Status LocalCluster::UpdateDescription(const std::function<Status(ClusterDescription&)>& update) {
  ASSIGN_OR_RETURN(const FileDescriptor directory_lock, directory_.AcquireLock());
  const SignalBlocker signal_blocker;
  ASSIGN_OR_RETURN(auto description, ReadClusterDescription(directory_.GetDescriptionPath()));
  std::set<ProcessId> recorded_processes;
  for (const LocalDaemon& daemon : ListDaemons(description))
    recorded_processes.insert(daemon.process);

  const size_t recorded_node_count = description.nodes.size();

  Status status = update(description);
  if (status.IsOk()) status = WriteClusterDescription(directory_.GetDescriptionPath(), description);
  if (!status.IsOk()) {
    // The keepers of a node that failed to restart remain, so that the next attempt has its memory.
    std::vector<ProcessId> unrecorded_processes;
    for (const LocalDaemon& daemon : ListDaemons(description)) {
      if (!recorded_processes.contains(daemon.process))
        unrecorded_processes.push_back(daemon.process);
    }
    RETURN_IF_ERROR(KillProcesses(unrecorded_processes));
    const auto added_nodes = std::span(description.nodes).subspan(recorded_node_count);
    RETURN_IF_ERROR(KillDaemons(directory_, {added_nodes.begin(), added_nodes.end()}));
    for (const LocalNode& node : added_nodes) unlink(directory_.GetLogPath(node).c_str());
    return status;
  }
  const std::lock_guard lock(mutex_);
  description_ = std::move(description);
  return {};
}

}  // namespace stripecache
