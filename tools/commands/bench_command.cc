// The `bench` subcommand.
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>
#include <list>
#include <nlohmann/json.hpp>

#include "bench/bench.h"
#include "bench/report.h"
#include "commands/tool_commands.h"
#include "common/file.h"

namespace stripecache {
namespace {

constexpr int kMaxNodeCount = 4096;
constexpr int kMaxThreadCount = 20'000;

Status RunBenchCommand(const BenchOptions& options, bool print_json) {
  ASSIGN_OR_RETURN(const nlohmann::ordered_json report, RunBenchmark(options));
  if (report.is_null()) return {};
  RETURN_IF_ERROR(WriteAllBytes(STDOUT_FILENO,
                                print_json ? report.dump() + "\n" : FormatBenchReport(report),
                                "standard output"));
  if (const uint64_t wrong_count = report["get"]["wrong"]; wrong_count > 0) {
    return MakeError(StatusCode::kCorrupt, "{} gets returned a wrong value", wrong_count);
  }
  return {};
}

// Returns a function that completes `options` after parsing.
std::function<Status()> AddNetworkOptions(Command& command, Option address, Option trace,
                                          BenchOptions& options) {
  struct RateOption {
    std::string name;
    uint64_t* bits_per_second;
    std::string text;
    std::optional<Option> option;
  };
  const auto rates = std::make_shared<std::list<RateOption>>();
  const auto add_rate_option = [&](const char* name, uint64_t* value, const char* description) {
    RateOption& rate = rates->emplace_back(RateOption{name, value});
    return *(rate.option = command.AddOption(name, &rate.text, description).SetValueName("RATE"));
  };
  LinkOptions& slow_link = options.slow_node_link;
  std::vector<Option> network_options = {
      add_rate_option("--node-link-rate", &options.node_link_bits_per_second,
                      "Network: rate of the servers' links (default: --link-rate)"),
      command.AddOption("--round-trip", &options.client_link.round_trip,
                        "Network: delay of each client host's link"),
      command.AddSizeOption("--switch-buffer", &options.switch_buffer_bytes,
                            "Network: buffer of each switch port"),
      command
          .AddOption("--client-hosts", &options.client_host_count,
                     "Network: number of client hosts")
          .SetRange(1, kMaxClientHostCount)
          .ExcludeOption(trace),
      add_rate_option("--slow-node-rate", &slow_link.bits_per_second,
                      "Network: rate of node 0's link"),
      command.AddOption("--slow-node-delay", &slow_link.round_trip,
                        "Network: added to each round trip to node 0"),
      command
          .AddOption("--slow-node-loss", &slow_link.loss_fraction,
                     "Network: fraction of the packets to and from node 0 that is lost")
          .SetRange(0, 1),
  };
  for (Option option : network_options) option.ExcludeOption(address);
  network_options.push_back(add_rate_option("--link-rate", &options.client_link.bits_per_second,
                                            "Network: rate of each host's link (default: 10Gbit)"));
  network_options.push_back(
      command
          .AddOption("--link-load", &options.link_load,
                     "Network: fraction of each client's link that its gets fill (default: 0.8)")
          .SetRange(0.001, 100)
          .ExcludeOption(trace));
  return [rates, network_options, &options]() -> Status {
    if (!options.HasLinks() && std::ranges::any_of(network_options, &Option::IsPresent)) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the options of links, hosts and the slow node require --profile network");
    }
    for (const RateOption& rate : *rates) {
      if (!rate.option->IsPresent()) continue;
      const Result<uint64_t> value = ParseLinkRate(rate.text);
      if (!value.IsOk()) return MakeOptionError(rate.name, value.GetStatus());
      *rate.bits_per_second = *value;
    }
    return {};
  };
}

void AddServerOptions(Command& command, Option address, BenchOptions& options) {
  command.AddOption("--backend", &options.backend, "Cache to measure")
      .SetChoices({"stripecache", "valkey", "memcached"});
  const Option directory =
      command
          .AddOption("--directory", &options.cluster_directory,
                     "Use this local cluster instead of starting a temporary one")
          .SetValueName("DIR")
          .ExcludeOption(address);
  command
      .AddOption("--token-file", &options.token_file, "File that contains the token for --address")
      .SetValueName("FILE")
      .RequireOption(address);
  command.AddTlsOptions(&options.tls);
  for (Option option : {
           command.AddOption("--nodes", &options.node_count, "Number of nodes")
               .SetRange(1, kMaxNodeCount),
           command.AddSizeOption("--memory", &options.node_memory_bytes, "Memory of each node"),
           command.AddOption("--scale-divisor", &options.scale_divisor, "As in 'cluster up'"),
           command.AddOption("--network-delay", &options.network_delay, "As in 'cluster up'"),
           command.AddOption("--server-argument", &options.server_arguments,
                             "Argument to append to the command line of each server"),
       }) {
    option.ExcludeOption(directory).ExcludeOption(address);
  }
  command.AddOption("--copies", &options.copy_count, "Copies of each value in Valkey or memcached")
      .SetRange(1, 5);
  command.AddOption("--hedge-delay", &options.hedge_delay,
                    "Also read the next copy after this time without progress");
  command
      .AddFlag("--valkey-cluster", &options.use_valkey_cluster,
               "Run Valkey Cluster, with --copies minus 1 replicas of each primary")
      .ExcludeOption(address);
  command
      .AddOption("--peer-compression", &options.compression,
                 "Codec with which the Valkey or memcached client compresses each value")
      .SetChoices({"none", "lz4", "zstd"});
  command
      .AddOption("--peer-congestion-control", &options.congestion_control,
                 "TCP algorithm of the Valkey or memcached servers")
      .SetChoices({"cubic", "bbr", "reno"})
      .ExcludeOption(address);
}

// Returns the options that a trace replaces.
std::vector<Option> AddProfileOptions(Command& command, BenchOptions& options) {
  const Option rate = command.AddOption("--rate", &options.rate, "Gets per second, in an open loop")
                          .SetRange(0.001, 1e7);
  const Option saturate =
      command.AddFlag("--saturate", &options.saturate, "Issue calls as fast as they return")
          .ExcludeOption(rate);
  return {
      rate,
      saturate,
      command.AddOption("--idle-time", &options.idle_time, "Pause of each thread before each call")
          .RequireOption(saturate),
      command
          .AddOption("--value-directory", &options.value_directory,
                     "Use the files below this directory as values")
          .SetValueName("DIR"),
      command.AddOption("--key-prefix", &options.key_prefix,
                        "Start of each key; concurrent runs need different ones"),
      command.AddSizeOption("--logical-bytes", &options.logical_bytes, "Total size of the objects"),
      command.AddSizeOption("--min-size", &options.min_size_bytes, "Smallest object"),
      command.AddSizeOption("--max-size", &options.max_size_bytes, "Largest object"),
      command.AddFlag("--skip-preload", &options.skip_preload,
                      "Use the objects that an earlier run stored in --directory"),
      command.AddOption("--sample-file", &options.sample_file,
                        "Write the times of each call to this CSV file"),
      command.AddOption("--seed", &options.seed, "Seed of the operations and faults"),
      command
          .AddOption("--hot-objects", &options.hot_object_count,
                     "Send half of the gets to this many objects of the largest size")
          .SetRange(0, 1000),
      command
          .AddOption("--paused-fraction", &options.paused_fraction,
                     "Mean fraction of the nodes that is paused, such as 0.01")
          .SetRange(0, 0.5),
      command.AddOption("--pause-duration", &options.pause_duration, "Length of each pause"),
      command.AddOption("--event-time", &options.event_time,
                        "Time of the events below (default: half of --duration)"),
      command.AddOption("--kill", &options.killed_node_count, "Event: kill this many nodes")
          .SetRange(0, kMaxNodeCount),
      command
          .AddOption("--kill-holders", &options.killed_holder_count,
                     "Event: kill this many holders of the first key, and prevent repair")
          .SetRange(0, 16),
      command.AddOption("--add", &options.added_node_count, "Event: add this many nodes")
          .SetRange(0, kMaxNodeCount),
      command.AddOption("--drain", &options.drained_node_count, "Event: drain this many nodes")
          .SetRange(0, kMaxNodeCount),
      command
          .AddOption("--hot-burst", &options.hot_burst_factor,
                     "Event: multiply the get rate of the hot objects by this factor")
          .SetRange(1, 100),
      command.AddFlag("--reconnect", &options.reconnect,
                      "Event: replace all --clients with new ones, which each get a key at once"),
  };
}

// Adds the options whose defaults differ in the profile combined-faults, and its own. Returns a
// function that completes `options` after parsing.
std::function<Status()> AddPeriodOptions(Command& command, Option trace, BenchOptions& options) {
  const Option ratio = command.AddOption("--ratio", &options.ratio, "Ratio of gets to sets")
                           .SetValueName("GETS:SETS");
  const Option duration =
      command.AddOption("--duration", &options.duration, "Length of the measurement");
  const Option warm_up =
      command.AddOption("--warm-up", &options.warm_up, "Untimed load before the measurement");
  for (Option option : {ratio, duration, warm_up}) option.ExcludeOption(trace);
  const auto names = std::make_shared<std::string>();
  const Option faults =
      command
          .AddOption("--faults", names.get(),
                     "Combined faults: some of pause,upgrade,backfill,rack,join (default: all)")
          .SetValueName("NAME,...");
  const Option plot = command
                          .AddOption("--plot", &options.plot_file,
                                     "Combined faults: draw latency and misses in this SVG file")
                          .SetValueName("FILE");
  return [=, &options]() -> Status {
    if (!options.HasCombinedFaults()) {
      if (!faults.IsPresent() && !plot.IsPresent()) return {};
      return {StatusCode::kInvalidArgument,
              "--faults and --plot require --profile combined-faults"};
    }
    if (faults.IsPresent()) options.combined_faults = absl::StrSplit(*names, ',');
    if (!ratio.IsPresent()) options.ratio = "100:1";
    if (!duration.IsPresent()) options.duration = 120s;
    if (!warm_up.IsPresent()) options.warm_up = 10s;
    return {};
  };
}

void AddLoadOptions(Command& command, BenchOptions& options) {
  const Option threads =
      command.AddOption("--threads", &options.thread_count, "Limit on concurrent calls")
          .SetRange(1, kMaxThreadCount);
  command
      .AddOption("--clients", &options.independent_client_count,
                 "Number of clients, each with one thread and its own connections")
      .SetRange(1, kMaxThreadCount)
      .ExcludeOption(threads);
  command
      .AddOption("--processes", &options.min_process_count,
                 "Spread the threads over at least this many processes")
      .SetRange(1, 1000);
  command.AddFlag("--sparse-check", &options.use_sparse_check,
                  "Compare only the trailer and 64 bytes of each 4 KiB of a value");
  command.AddOption("--timeout", &options.timeout, "Limit on a call's time without progress");
  command
      .AddOption("--sharing", &options.sharing,
                 "What the gets of a host share (default: cache for --run or a trace with hosts, "
                 "else none)")
      .SetChoices({"none", "transfers", "cache"});
  command.AddOption("--tuning", &options.tuning, "Client overrides, as comma-separated NAME=VALUE");
}

}  // namespace

void DefineBenchCommand(Command command) {
  auto options = std::make_shared<BenchOptions>();
  auto print_json = std::make_shared<bool>();
  const Option trace =
      command
          .AddOption("--trace", &options->trace_directory, "Replay the CSV files in this directory")
          .SetValueName("DIR");
  const Option profile =
      command.AddOption("--profile", &options->profile, "Cluster and workload to start from")
          .SetChoices({"scaled", "full-size", "network", "large", "combined-faults"});
  for (Option option : AddProfileOptions(command, *options)) option.ExcludeOption(trace);
  const auto complete_period_options = AddPeriodOptions(command, trace, *options);
  const Option address =
      command
          .AddOption("--address", &options->address,
                     "Use these running servers: stripecache seeds, or every server of a peer")
          .SetValueName("HOST:PORT,...")
          .ExcludeOption(trace);
  AddServerOptions(command, address, *options);
  const auto complete_network_options = AddNetworkOptions(command, address, trace, *options);
  AddLoadOptions(command, *options);
  command.AddFlag("--json", print_json.get(), "Print the full report as JSON");
  command
      .AddOption("--run", &options->shell_command,
                 "After the preload, run this shell command on a client host instead of the load")
      .SetValueName("COMMAND");
  command.SetAction([=]() -> Status {
    RETURN_IF_ERROR(complete_network_options());
    RETURN_IF_ERROR(complete_period_options());
    if (trace.IsPresent() && options->profile != "network") {
      if (profile.IsPresent()) {
        return MakeError(StatusCode::kInvalidArgument,
                         "--trace excludes every --profile except network");
      }
      // A trace has real object sizes.
      options->profile = "full-size";
    }
    return RunBenchCommand(*options, *print_json);
  });
}

}  // namespace stripecache
