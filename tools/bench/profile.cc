#include "bench/profile.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "bench/combined_faults.h"
#include "common/bytes.h"
#include "common/text.h"
#include "common/units.h"
#include "stripecache/client.h"

namespace stripecache {
namespace {

struct Profile {
  std::string_view name;
  int node_count;
  uint64_t node_memory_bytes;
  uint64_t logical_bytes;
  uint32_t scale_divisor;  // Object sizes are 1 to 64 MiB divided by this.
  Duration network_delay;
  double rate;  // 0 saturates, or selects kDefaultLinkLoad if the profile has links.
  // With fewer cores, the node count shrinks in proportion.
  int required_core_count;
};

constexpr uint64_t kMB = 1'000'000;
constexpr std::array<Profile, 5> kProfiles = {{
    {"scaled", 200, 375 * kMB, 47'000 * kMB, 256, 500us, 2'500, 8},
    {"full-size", 32, 2'000 * kMB, 16'000 * kMB, 1, 0us, 0, 4},
    {"network", 32, 2'000 * kMB, 4'000 * kMB, 1, 0us, 0, 4},
    {"large", 1'000, 64 * kMB, 20'000 * kMB, 256, 500us, 12'500, 24},
    {"combined-faults", 200, 128 * kMB, 0, 256, 500us, 2'500, 8},
}};

// A placement group has 16 members, so a smaller cluster stores different stripes.
constexpr int kMinNodeCount = 16;
constexpr double kUsableMemoryFraction = 0.8;
// Keeps about half of each core idle, so that latency does not measure a queue for the CPU.
constexpr double kMaxRatePerCore = 160;

constexpr uint64_t kDefaultLinkBitsPerSecond = 10'000'000'000;
constexpr int kDefaultClientHostCount = 4;
constexpr int kMinClientHostCount = 2;
constexpr int kOpenLoopThreadsPerHost = 64;
constexpr int kCombinedFaultProcessesPerHost = 4;
constexpr int kMinThreadsPerTraceProcess = 4;
constexpr double kDefaultLinkLoad = 0.8;
// Like kMaxRatePerCore, for the sum of the clients' link rates.
constexpr uint64_t kMaxLinkBitsPerSecondPerCore = 2'500'000'000;

template <typename T>
void SetDefault(T& value, T default_value) {
  if (value == T{}) value = default_value;
}

void SizeCluster(const Profile& profile, const MachineSize& machine, BenchOptions& options,
                 std::vector<std::string>& notes) {
  const auto usable_bytes = static_cast<uint64_t>(
      kUsableMemoryFraction * static_cast<double>(machine.available_memory_bytes));
  bool is_shrunk = false;
  if (options.node_count == 0) {
    const uint64_t node_bytes =
        options.node_memory_bytes != 0 ? options.node_memory_bytes : profile.node_memory_bytes;
    const auto fitting_count = static_cast<int>(
        std::min<uint64_t>(usable_bytes / node_bytes,
                           profile.node_count * machine.core_count / profile.required_core_count));
    options.node_count = std::clamp(fitting_count, kMinNodeCount, profile.node_count);
    is_shrunk = options.node_count < profile.node_count;
  }
  if (options.node_memory_bytes == 0) {
    options.node_memory_bytes =
        std::min(profile.node_memory_bytes, usable_bytes / options.node_count);
    is_shrunk |= options.node_memory_bytes < profile.node_memory_bytes;
  }
  if (is_shrunk) {
    notes.push_back(fmt::format(
        "profile {} shrunk from {} nodes of {} to {} nodes of {} to fit {} cores and {} of "
        "available memory",
        profile.name, profile.node_count, FormatSize(profile.node_memory_bytes), options.node_count,
        FormatSize(options.node_memory_bytes), machine.core_count,
        FormatSize(machine.available_memory_bytes)));
  }
}

void SizeNetwork(const MachineSize& machine, BenchOptions& options,
                 std::vector<std::string>& notes) {
  uint64_t& link_rate = options.client_link.bits_per_second;
  if (!options.EmulatesNetwork()) {
    SetDefault(options.client_host_count, 1);
    SetDefault(link_rate, kDefaultLinkBitsPerSecond);
  }
  const uint64_t total_rate = kMaxLinkBitsPerSecondPerCore * machine.core_count;
  bool is_shrunk = false;
  if (options.client_host_count == 0) {
    options.client_host_count = static_cast<int>(
        std::clamp<uint64_t>(total_rate / (link_rate != 0 ? link_rate : kDefaultLinkBitsPerSecond),
                             kMinClientHostCount, kDefaultClientHostCount));
    is_shrunk = options.client_host_count < kDefaultClientHostCount;
  }
  if (link_rate == 0) {
    link_rate = std::min(kDefaultLinkBitsPerSecond, total_rate / options.client_host_count);
    is_shrunk |= link_rate < kDefaultLinkBitsPerSecond;
  }
  if (is_shrunk) {
    notes.push_back(
        fmt::format("network shrunk from {} client hosts at {} to {} at {} to fit {} cores",
                    kDefaultClientHostCount, FormatLinkRate(kDefaultLinkBitsPerSecond),
                    options.client_host_count, FormatLinkRate(link_rate), machine.core_count));
  }
  SetDefault(options.node_link_bits_per_second, link_rate);
  SetDefault(options.slow_node_link.bits_per_second, options.node_link_bits_per_second);
  SetDefault(options.min_process_count,
             options.client_host_count *
                 (options.HasCombinedFaults() ? kCombinedFaultProcessesPerHost : 1));
  if (options.rate == 0 && !options.saturate && !options.HasCombinedFaults())
    SetDefault(options.link_load, kDefaultLinkLoad);
}

void SizeLoad(const Profile& profile, const MachineSize& machine, BenchOptions& options,
              std::vector<std::string>& notes) {
  if (options.logical_bytes == 0) {
    const double capacity_ratio =
        static_cast<double>(options.node_memory_bytes) * options.node_count /
        static_cast<double>(profile.node_memory_bytes * profile.node_count);
    // Coding, or a peer's allocator, needs up to 1.5 bytes for each byte of each copy.
    const double fitting_bytes = kUsableMemoryFraction *
                                 static_cast<double>(machine.available_memory_bytes) /
                                 (1.5 * options.copy_count);
    options.logical_bytes = static_cast<uint64_t>(std::min(
        fitting_bytes, std::min(1.0, capacity_ratio) * static_cast<double>(profile.logical_bytes)));
    if (options.logical_bytes < profile.logical_bytes) {
      notes.push_back(fmt::format("logical bytes shrunk from {} to {}",
                                  FormatSize(profile.logical_bytes),
                                  FormatSize(options.logical_bytes)));
    }
  }
  if (options.rate == 0 && options.link_load == 0 && !options.saturate) {
    const double node_ratio = static_cast<double>(options.node_count) / profile.node_count;
    options.rate = std::min(std::ceil(profile.rate * std::min(1.0, node_ratio)),
                            kMaxRatePerCore * machine.core_count);
    options.saturate = profile.rate == 0;
    if (options.rate < profile.rate) {
      notes.push_back(fmt::format("rate shrunk from {} to {} gets/s for {} nodes on {} cores",
                                  profile.rate, options.rate, options.node_count,
                                  machine.core_count));
    }
  }
}

int ChooseThreadCount(const MachineSize& machine, const BenchOptions& options) {
  if (options.independent_client_count > 0) return options.independent_client_count;
  if (options.HasLinks())
    return (options.saturate ? 8 : kOpenLoopThreadsPerHost) * options.client_host_count;
  if (options.saturate) return machine.core_count * (*options.network_delay > 0s ? 4 : 1);
  // An open loop needs a thread for each call in progress. Without hedging, that includes all
  // calls to a paused server.
  return options.backend == "stripecache" || options.hedge_delay ? 64 : 256;
}

Status ValidateHosts(const BenchOptions& options) {
  constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;
  if (options.HasLinks() && !options.cluster_directory.empty()) {
    return MakeError(kInvalid, "--profile {} starts its own hosts, and excludes --directory",
                     options.profile);
  }
  if (options.link_load > 0 && (options.rate > 0 || options.saturate)) {
    return MakeError(kInvalid, "--link-load excludes --rate and --saturate");
  }
  if (options.switch_buffer_bytes < 128 * kKiB || options.switch_buffer_bytes > kGiB) {
    return MakeError(kInvalid, "--switch-buffer {} must be from 128KiB to 1GiB",
                     options.switch_buffer_bytes);
  }
  if (std::min(options.thread_count, options.min_process_count) < options.client_host_count) {
    return MakeError(kInvalid, "--threads {} and --processes {} must be at least --client-hosts {}",
                     options.thread_count, options.min_process_count, options.client_host_count);
  }
  const int event_count = options.killed_node_count + options.killed_holder_count +
                          options.added_node_count + options.drained_node_count;
  if (!options.address.empty() && (event_count > 0 || options.paused_fraction > 0)) {
    return MakeError(kInvalid, "bench cannot inject faults into the servers of --address");
  }
  return {};
}

Status ValidateOptions(const BenchOptions& options) {
  constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;
  if (options.min_size_bytes > options.max_size_bytes || options.max_size_bytes > kMaxValueBytes) {
    return MakeError(kInvalid, "expected --min-size <= --max-size <= {}, got {} and {}",
                     kMaxValueBytes, options.min_size_bytes, options.max_size_bytes);
  }
  if (options.duration < 1ms || options.timeout < 1ms || options.pause_duration < 1ms) {
    return MakeError(kInvalid, "--duration, --timeout and --pause-duration must be at least 1ms");
  }
  if (*options.event_time >= options.duration) {
    return MakeError(kInvalid, "--event-time {} must be less than --duration {}",
                     FormatDuration(*options.event_time), FormatDuration(options.duration));
  }
  const double faulty_count = std::ceil(options.paused_fraction * options.node_count) +
                              options.killed_node_count + options.drained_node_count;
  if (faulty_count >= options.node_count) {
    return MakeError(kInvalid, "--paused-fraction, --kill and --drain select {} of {} nodes",
                     faulty_count, options.node_count);
  }
  if (options.reconnect && options.independent_client_count == 0) {
    return MakeError(kInvalid, "--reconnect requires --clients");
  }
  if (options.hot_burst_factor != 1 && (options.hot_object_count == 0 || options.saturate)) {
    return MakeError(kInvalid, "--hot-burst requires --hot-objects and an open-loop --rate");
  }
  if (options.use_valkey_cluster && (options.backend != "valkey" || options.hedge_delay)) {
    return MakeError(kInvalid, "--valkey-cluster requires --backend valkey and no --hedge-delay");
  }
  if (options.backend == "stripecache" && (options.copy_count != 1 || options.hedge_delay)) {
    return MakeError(kInvalid, "--copies and --hedge-delay require --backend valkey or memcached");
  }
  if (options.backend == "stripecache" && options.compression != "none") {
    return MakeError(kInvalid, "--peer-compression requires --backend valkey or memcached");
  }
  if (options.copy_count > options.node_count) {
    return MakeError(kInvalid, "--copies {} exceeds --nodes {}", options.copy_count,
                     options.node_count);
  }
  return {};
}

}  // namespace

Status ApplyTraceHosts(const Workload& trace, BenchOptions& options) {
  options.client_host_count = std::max(static_cast<int>(trace.host_labels.size()), 1);
  if (trace.host_labels.empty()) return {};
  if (trace.processes_per_host > 0 && options.min_process_count > 0) {
    return MakeError(StatusCode::kInvalidArgument,
                     "a trace with process_index excludes --processes");
  }
  SetDefault(options.min_process_count,
             options.client_host_count * std::max(trace.processes_per_host, 1));
  SetDefault(options.thread_count, options.independent_client_count);
  SetDefault(options.thread_count,
             std::max(kOpenLoopThreadsPerHost * options.client_host_count,
                      kMinThreadsPerTraceProcess * options.min_process_count));
  if (options.thread_count >= options.min_process_count) return {};
  return MakeError(StatusCode::kInvalidArgument, "{} threads are too few for {} processes",
                   options.thread_count, options.min_process_count);
}

void ApplySharing(bool prefers_cache, BenchOptions& options) {
  const char* size = std::getenv(kHostCacheSizeVariable);
  const bool is_size_zero = size != nullptr && std::string_view(size) == "0";
  const bool is_cache_default = size != nullptr ? !is_size_zero : prefers_cache;
  SetDefault<std::string>(options.sharing, is_cache_default ? "cache" : "none");
  if (options.sharing == "none") {
    setenv(kHostCacheSizeVariable, "0", /*replace=*/1);
  } else if (is_size_zero) {
    unsetenv(kHostCacheSizeVariable);
  }
}

Result<std::vector<std::string>> ApplyProfile(const MachineSize& machine, BenchOptions& options) {
  const auto* profile = std::ranges::find(kProfiles, options.profile, &Profile::name);
  if (profile == kProfiles.end()) {
    return MakeError(
        StatusCode::kInvalidArgument,
        "unknown profile {}; expected scaled, full-size, network, large or combined-faults",
        QuoteText(options.profile));
  }
  SetDefault(options.scale_divisor, profile->scale_divisor);
  SetDefault(options.network_delay, {profile->network_delay});
  SetDefault<std::string>(options.congestion_control, "cubic");
  SetDefault(options.event_time, {options.duration / (options.HasCombinedFaults() ? 4 : 2)});
  SetDefault(options.max_size_bytes,
             std::max(options.min_size_bytes, 64 * kMiB / profile->scale_divisor));
  SetDefault(options.min_size_bytes,
             std::min(options.max_size_bytes, kMiB / profile->scale_divisor));

  std::vector<std::string> notes;
  if (!options.address.empty()) SetDefault(options.node_memory_bytes, profile->node_memory_bytes);
  SizeCluster(*profile, machine, options, notes);
  if (options.HasCombinedFaults()) RETURN_IF_ERROR(CompleteCombinedFaultOptions(options));
  if (options.HasLinks()) SizeNetwork(machine, options, notes);
  SetDefault(options.client_host_count, 1);
  if (options.trace_directory.empty()) SizeLoad(*profile, machine, options, notes);
  SetDefault(options.thread_count, ChooseThreadCount(machine, options));
  // With fewer processes, the scheduler starves the clients: see journal/benchmark-fairness.md.
  SetDefault(options.min_process_count,
             std::max(machine.core_count / (options.saturate ? 1 : 2), 1));
  RETURN_IF_ERROR(ValidateOptions(options));
  RETURN_IF_ERROR(ValidateHosts(options));
  return notes;
}

}  // namespace stripecache
