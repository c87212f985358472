#include "bench/bench.h"

#include <absl/cleanup/cleanup.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "bench/cleanup_process.h"
#include "bench/fault_injector.h"
#include "bench/load_generator.h"
#include "bench/network/emulated_network.h"
#include "bench/profile.h"
#include "bench/progress.h"
#include "bench/report.h"
#include "bench/sample_file.h"
#include "bench/shell_command.h"
#include "bench/staleness_check.h"
#include "bench/timeline_plot.h"
#include "bench/trace.h"
#include "common/file.h"
#include "common/units.h"

namespace stripecache {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 10ms;
constexpr Duration kProgressInterval = 2s;
constexpr Duration kPreloadStallTimeout = 60s;
// Asking every node for its load would disturb the first measured calls.
constexpr Duration kNodeLoadLeadTime = 300ms;
// Lets every thread wake up before the first operation is due.
constexpr Duration kStartDelay = 100ms;
constexpr std::array kTerminationSignals = {SIGINT, SIGTERM, SIGHUP, SIGPIPE};

// Defers the termination signals until its destruction, in this process and in forked children.
class SignalDeferral {
 public:
  SignalDeferral() {
    sigset_t signals;
    sigemptyset(&signals);
    for (const int number : kTerminationSignals) {
      // A blocked signal becomes pending even if it is ignored, as SIGHUP is under nohup.
      struct sigaction action {};
      sigaction(number, nullptr, &action);
      if (action.sa_handler != SIG_IGN || number == SIGINT) sigaddset(&signals, number);
    }
    pthread_sigmask(SIG_BLOCK, &signals, &previous_mask_);
  }
  SignalDeferral(const SignalDeferral&) = delete;
  SignalDeferral& operator=(const SignalDeferral&) = delete;
  ~SignalDeferral() { pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

 private:
  sigset_t previous_mask_{};
};

// Prints the result of `describe_progress`, unless it is null, periodically. Fails if a deferred
// signal is pending.
Status WaitUntil(const std::function<Result<bool>()>& condition,
                 const std::function<std::string()>& describe_progress) {
  for (TimePoint progress_time = Clock::now() + kProgressInterval;;) {
    sigset_t pending;
    sigpending(&pending);
    for (const int number : kTerminationSignals) {
      if (sigismember(&pending, number) == 1) {
        return MakeError(StatusCode::kInterrupted, "interrupted by signal {}", number);
      }
    }
    ASSIGN_OR_RETURN(const bool is_satisfied, condition());
    if (is_satisfied) return {};
    if (describe_progress && Clock::now() >= progress_time) {
      PrintProgress("{}", describe_progress());
      progress_time = Clock::now() + kProgressInterval;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

class BenchmarkRun {
 public:
  // `network` is null unless the run emulates one.
  BenchmarkRun(const BenchOptions& options, const Workload& workload, Backend& backend,
               EmulatedNetwork* network, const std::vector<ClientHost>& hosts, int core_count)
      : options_(options),
        workload_(workload),
        backend_(backend),
        network_(network),
        hosts_(hosts),
        load_(options, workload, backend, core_count) {
    if (hosts[0].GetNamespacePaths().empty()) return;
    for (uint32_t i = 0; i < hosts.size(); ++i) {
      measurement_.hosts.push_back({workload.host_labels.empty() ? i : workload.host_labels[i]});
    }
  }

  Status PrepareServers() {
    const TimePoint start_time = Clock::now();
    RETURN_IF_ERROR(load_.StartPreload());
    RETURN_IF_ERROR(WaitForPreparation());
    load_.KillProcesses();
    measurement_.preload_duration = Clock::now() - start_time;
    measurement_.preload_failure_count =
        workload_.preload.size() - load_.GetState().preloaded_count;
    return network_ != nullptr ? network_->ApplyLinkOptions() : Status();
  }

  // The samples of the result are valid as long as this instance.
  Result<Measurement> MeasureWorkload() {
    RETURN_IF_ERROR(load_.StartClients(hosts_));
    RETURN_IF_ERROR(WaitForPreparation());
    if (network_ != nullptr) {
      ASSIGN_OR_RETURN(measurement_.network.emplace().initial_counters, network_->ReadCounters());
    }

    const TimePoint start_time = Clock::now() + kStartDelay + options_.warm_up;
    measurement_.start_time = start_time;
    load_.StartOperations(start_time);
    FaultInjector faults(backend_, options_.node_count, workload_.faults, start_time);
    RETURN_IF_ERROR(WaitForWarmUp(start_time - kNodeLoadLeadTime));
    initial_loads_ = backend_.FetchNodeLoads();
    RETURN_IF_ERROR(WaitForWarmUp(start_time));
    RecordCpuUsage();
    RETURN_IF_ERROR(WaitForOperations(faults));
    RecordCpuUsage();
    measurement_.fault_counts = faults.StopInjection();
    if (network_ != nullptr) {
      ASSIGN_OR_RETURN(measurement_.network->final_counters, network_->ReadCounters());
    }
    RETURN_IF_ERROR(RecordConnectionCount());
    RecordHostCacheSizes();
    RecordMemoryAndLoads();
    if (options_.HasLinks() && !options_.HasCombinedFaults()) {
      measurement_.redundancy_factors = backend_.FetchRedundancyFactors(workload_.keys);
    }

    MarkStaleReads(load_.GetSamples());
    measurement_.samples = load_.GetSamples();
    measurement_.client_counters = load_.GetCounters();
    measurement_.client_process_count = load_.GetPids().size();
    measurement_.scheduled_duration = workload_.duration;
    measurement_.rate = workload_.rate;
    measurement_.in_use_key_count = workload_.in_use_key_count;
    for (const auto& operation : workload_.preload)
      measurement_.preloaded_bytes += operation.size_bytes;
    measurement_.backend_description = backend_.GetDescription();
    return measurement_;
  }

 private:
  // Waits until the preload has finished, or the clients have connected.
  Status WaitForPreparation() {
    const LoadState& state = load_.GetState();
    TimePoint last_progress_time = Clock::now();
    uint64_t last_count = 0;
    return WaitUntil(
        [&]() -> Result<bool> {
          ASSIGN_OR_RETURN(const bool is_finished, load_.PollProcesses());
          if (is_finished || load_.IsPrepared()) return true;
          const uint64_t count = state.preloaded_count + state.prepared_thread_count;
          if (std::exchange(last_count, count) != count) last_progress_time = Clock::now();
          if (Clock::now() - last_progress_time < kPreloadStallTimeout) return false;
          return MakeError(StatusCode::kUnavailable, "the preload made no progress for {}",
                           FormatDuration(kPreloadStallTimeout));
        },
        [&] {
          return fmt::format("preloaded {} of {} objects, {}", state.preloaded_count.load(),
                             workload_.preload.size(), FormatSize(state.transferred_bytes));
        });
  }

  Status RecordConnectionCount() {
    if (network_ == nullptr) return {};
    ASSIGN_OR_RETURN(const int count, network_->CountConnectionsPerServer());
    int& max_count = measurement_.network->max_connections_per_server;
    max_count = std::max(max_count, count);
    return {};
  }

  void RecordHostCacheSizes() {
    if (measurement_.hosts.empty() || options_.sharing == "none") return;
    const std::vector<pid_t> pids = load_.GetPids();
    for (size_t i = 0; i < pids.size(); ++i) {
      uint64_t& peak_bytes = measurement_.hosts[i % hosts_.size()].peak_host_cache_bytes;
      peak_bytes = std::max(peak_bytes, ReadHostCacheBytes(pids[i]));
    }
  }

  static Status WaitForWarmUp(TimePoint end_time) {
    return WaitUntil([&] { return Clock::now() >= end_time; }, [] { return "warming up"; });
  }

  Status WaitForOperations(const FaultInjector& faults) {
    const LoadState& state = load_.GetState();
    const uint64_t initial_count = state.sample_count;
    const uint64_t initial_bytes = state.transferred_bytes;
    TimePoint sample_time = Clock::now();
    return WaitUntil(
        [&]() -> Result<bool> {
          if (Clock::now() >= sample_time) {
            RecordHostCacheSizes();
            RETURN_IF_ERROR(RecordConnectionCount());
            sample_time = Clock::now() + kProgressInterval;
          }
          ASSIGN_OR_RETURN(const bool is_finished, load_.PollProcesses());
          return is_finished && faults.IsFinished() &&
                 Clock::now() >= measurement_.start_time + workload_.duration;
        },
        [&] {
          return fmt::format("{:.0f} of {:.0f} s, {} calls, {}, {} failures",
                             ToSeconds(Clock::now() - measurement_.start_time),
                             ToSeconds(workload_.duration), state.sample_count - initial_count,
                             FormatSize(state.transferred_bytes - initial_bytes),
                             state.failure_count.load());
        });
  }

  // Records the CPU time since the previous call.
  void RecordCpuUsage() {
    const auto sum_increases = [&](const std::vector<pid_t>& pids) {
      Duration sum{0};
      for (const pid_t pid : pids) {
        if (const auto time = ReadCpuTime(pid))
          sum += *time - std::exchange(cpu_times_[pid], *time);
      }
      return sum;
    };
    const Duration busy_time = ReadMachineBusyTime();
    measurement_.machine_cpu_time = busy_time - std::exchange(machine_busy_time_, busy_time);
    measurement_.client_cpu_time = sum_increases(load_.GetPids());
    measurement_.node_cpu_time = sum_increases(backend_.GetNodePids());
    measurement_.controller_cpu_time = sum_increases(backend_.GetControllerPids());
  }

  // The clients are still connected, so the servers' memory includes their connections.
  void RecordMemoryAndLoads() {
    for (auto [node_id, load] : backend_.FetchNodeLoads()) {
      // The counter of a restarted node starts again at 0.
      for (const auto counter : {&NodeLoad::sent_bytes, &NodeLoad::eviction_count}) {
        const uint64_t initial_count = initial_loads_[node_id].*counter;
        if (initial_count <= load.*counter) load.*counter -= initial_count;
      }
      measurement_.node_loads.push_back(load);
    }
    for (const pid_t pid : backend_.GetNodePids()) {
      measurement_.node_pss_bytes += ReadPssBytes(pid);
      measurement_.max_node_peak_resident_bytes =
          std::max(measurement_.max_node_peak_resident_bytes, ReadPeakResidentBytes(pid));
    }
    const std::vector<pid_t> client_pids = load_.GetPids();
    for (size_t i = 0; i < client_pids.size(); ++i) {
      const uint64_t pss_bytes = ReadPssBytes(client_pids[i]);
      measurement_.client_pss_bytes += pss_bytes;
      if (!measurement_.hosts.empty()) measurement_.hosts[i % hosts_.size()].pss_bytes += pss_bytes;
    }
  }

  const BenchOptions& options_;
  const Workload& workload_;
  Backend& backend_;
  EmulatedNetwork* const network_;
  const std::vector<ClientHost>& hosts_;
  LoadGenerator load_;
  Measurement measurement_;
  std::map<pid_t, Duration> cpu_times_;
  Duration machine_busy_time_{0};
  std::map<std::string, NodeLoad> initial_loads_;
};

// Moves this process to the controller's host, from which it reaches every server.
Result<std::unique_ptr<EmulatedNetwork>> JoinNewNetwork(const BenchOptions& options,
                                                        ServerLocations& locations) {
  NetworkOptions network_options{.switch_buffer_bytes = options.switch_buffer_bytes};
  network_options.server_links.assign(locations.node_hosts.size() + 1,
                                      {options.node_link_bits_per_second});
  network_options.server_links[0] = options.slow_node_link;
  network_options.client_links.assign(options.client_host_count, options.client_link);
  ASSIGN_OR_RETURN(auto network, EmulatedNetwork::Create(network_options));
  locations.node_hosts = network->GetServerHosts();
  locations.controller_host = locations.node_hosts.back();
  locations.node_hosts.pop_back();
  RETURN_IF_ERROR(EnterHost(locations.controller_host));
  return network;
}

// Without `network`, the hosts share the loopback interface, and a single one is the caller's own.
Result<std::vector<ClientHost>> CreateClientHosts(int host_count, const EmulatedNetwork* network) {
  if (network == nullptr && host_count == 1) return std::vector<ClientHost>(1);
  std::vector<ClientHost> hosts;
  for (NetworkHost& network_host :
       network != nullptr ? network->GetClientHosts() : std::vector<NetworkHost>(host_count)) {
    ASSIGN_OR_RETURN(hosts.emplace_back(), ClientHost::Create(std::move(network_host)));
  }
  return hosts;
}

Result<std::filesystem::path> CreateTemporaryDirectory() {
  const char* parent = std::getenv("TMPDIR");
  std::string path =
      fmt::format("{}/stripecache-bench-XXXXXX", parent != nullptr ? parent : "/tmp");
  if (mkdtemp(path.data()) == nullptr) return MakeSystemError("cannot create " + path);
  return std::filesystem::path(path);
}

// Lets the command of --run generate the load that `options` describe.
std::string FormatLoadParameters(const BenchOptions& options,
                                 const std::vector<ClientHost>& client_hosts) {
  std::map<std::string, std::vector<std::string>> paths;
  for (const ClientHost& host : client_hosts) {
    std::map<std::string, std::string> host_paths = host.GetNamespacePaths();
    for (const char* name : {"net", "ipc", "mnt"}) paths[name].push_back(host_paths[name]);
  }
  const nlohmann::json parameters = {{"host_namespaces", paths["net"]},
                                     {"ipc_namespaces", paths["ipc"]},
                                     {"mount_namespaces", paths["mnt"]},
                                     {"node_count", options.node_count},
                                     {"process_count", options.min_process_count},
                                     {"thread_count", options.thread_count},
                                     {"link_bits_per_second", options.client_link.bits_per_second},
                                     {"link_load", options.link_load},
                                     {"min_size_bytes", options.min_size_bytes},
                                     {"max_size_bytes", options.max_size_bytes},
                                     {"warm_up_seconds", ToSeconds(options.warm_up)},
                                     {"duration_seconds", ToSeconds(options.duration)},
                                     {"seed", options.seed}};
  return parameters.dump();
}

}  // namespace

Result<nlohmann::ordered_json> RunBenchmark(BenchOptions options) {
  const bool is_trace = !options.trace_directory.empty();
  const bool is_peer = options.backend != "stripecache";
  Workload workload;
  if (is_trace) {
    options.warm_up = 0s;
    ASSIGN_OR_RETURN(workload, ReadTrace(options.trace_directory));
    RETURN_IF_ERROR(ApplyTraceHosts(workload, options));
  }
  ApplySharing(!workload.host_labels.empty() || !options.shell_command.empty() ||
                   options.HasCombinedFaults(),
               options);
  if (!options.StartsServers()) RETURN_IF_ERROR(ReadClusterSize(options));
  const MachineSize machine = ReadMachineSize();
  ASSIGN_OR_RETURN(std::vector<std::string> notes, ApplyProfile(machine, options));
  if (is_peer && *options.network_delay > 0s) {
    notes.push_back(fmt::format("{} runs without the injected network delay of {}", options.backend,
                                FormatDuration(*options.network_delay)));
  }
  if (is_trace) {
    ASSIGN_OR_RETURN(workload.faults, ReadTraceFaults(options.trace_directory, options.node_count));
  } else {
    ASSIGN_OR_RETURN(workload, GenerateWorkload(options));
  }
  for (const std::string& note : notes) PrintProgress("{}", note);

  // A path that is not writable must not cost a whole run.
  if (!options.plot_file.empty()) RETURN_IF_ERROR(ReplaceFile(options.plot_file, "", 0644));

  const SignalDeferral signal_deferral;
  ASSIGN_OR_RETURN(const std::filesystem::path directory, CreateTemporaryDirectory());
  absl::Cleanup remove_directory = [&] {
    std::error_code ignored;
    std::filesystem::remove_all(directory, ignored);
  };
  ServerLocations locations{.directory = directory};
  locations.node_hosts.resize(options.node_count + options.added_node_count);
  std::unique_ptr<EmulatedNetwork> network;
  if (options.EmulatesNetwork()) {
    ASSIGN_OR_RETURN(network, JoinNewNetwork(options, locations));
  }
  ASSIGN_OR_RETURN(const std::vector<ClientHost> hosts,
                   CreateClientHosts(options.client_host_count, network.get()));
  if (is_peer ? options.address.empty() : options.StartsServers()) {
    PrintProgress("starting {} {} nodes in {}", options.node_count, options.backend,
                  directory.native());
  }
  ASSIGN_OR_RETURN(std::unique_ptr<Backend> backend,
                   (is_peer ? CreatePeerBackend : CreateStripecacheBackend)(options, locations));
  const CleanupProcess cleanup_process([&] {
    for (const ScheduledFault& fault : workload.faults) {
      if (!fault.IsDisruption()) std::ignore = backend->InjectFault(fault);
    }
    backend.reset();
    std::move(remove_directory).Invoke();
  });
  BenchmarkRun run(options, workload, *backend, network.get(), hosts, machine.core_count);
  RETURN_IF_ERROR(run.PrepareServers());
  if (!options.shell_command.empty()) {
    std::map<std::string, std::string> environment = backend->GetClientEnvironment();
    environment["BENCH_DIRECTORY"] = directory;
    environment["BENCH_PARAMETERS"] = FormatLoadParameters(options, hosts);
    ShellCommand command;
    RETURN_IF_ERROR(command.Start(options.shell_command, hosts[0], environment));
    RETURN_IF_ERROR(WaitUntil([&] { return command.PollExit(); }, nullptr));
    return nlohmann::ordered_json();
  }
  ASSIGN_OR_RETURN(Measurement measurement, run.MeasureWorkload());
  if (!options.sample_file.empty())
    RETURN_IF_ERROR(WriteSampleFile(options.sample_file, measurement.samples));
  measurement.notes = notes;
  nlohmann::ordered_json report = BuildBenchReport(options, measurement);
  if (!options.plot_file.empty()) {
    const std::string plot =
        DrawTimelinePlot(report["combined_faults"]["timeline"], options.duration, workload.events);
    RETURN_IF_ERROR(ReplaceFile(options.plot_file, plot, 0644));
  }
  return report;
}

}  // namespace stripecache
