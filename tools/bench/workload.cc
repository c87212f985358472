#include "bench/workload.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <numeric>
#include <random>

#include "bench/combined_faults.h"
#include "bench/value_pattern.h"
#include "common/text.h"
#include "stripecache/client.h"

namespace stripecache {
namespace {

constexpr double kZipfExponent = 0.9;
constexpr size_t kSaturationOperationCount = 1'000'000;
constexpr size_t kMaxKeyCount = 20'000'000;
constexpr double kMaxOperationCount = 100'000'000;

// Returns the fraction of operations that are gets.
Result<double> ParseGetFraction(const std::string& ratio) {
  const std::vector<std::string> parts = absl::StrSplit(ratio, ':');
  uint32_t gets = 0;
  uint32_t sets = 0;
  if (parts.size() != 2 || !absl::SimpleAtoi(parts[0], &gets) ||
      !absl::SimpleAtoi(parts[1], &sets) || (gets == 0 && sets == 0)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--ratio {} is not GETS:SETS, such as 8:1, 1:0 or 0:1", QuoteText(ratio));
  }
  return gets / (static_cast<double>(gets) + sets);
}

std::string FormatKey(const BenchOptions& options, size_t key_index) {
  const auto hot_count = static_cast<size_t>(options.hot_object_count);
  return key_index < hot_count ? fmt::format("{}hot/{}", options.key_prefix, key_index)
                               : fmt::format("{}{}", options.key_prefix, key_index - hot_count);
}

// Returns the size of each key. The golden-ratio sequence spreads every run of popularity ranks
// evenly over the log-uniform range or the files, so the few most popular keys do not decide the
// mean read size.
Result<std::vector<uint32_t>> GenerateSizes(const BenchOptions& options,
                                            ValueFileMap& files_by_key) {
  ValueFileList files;
  if (!options.value_directory.empty()) {
    ASSIGN_OR_RETURN(
        files, LoadValueFiles(options.value_directory, options.min_size_bytes,
                              std::min(options.max_size_bytes, kMaxValueBytes - kTrailerBytes)));
  }
  std::vector<uint32_t> sizes(options.hot_object_count, options.max_size_bytes);
  double quantile = 0.5;
  uint64_t total_bytes = 0;
  do {
    if (sizes.size() == kMaxKeyCount) {
      return MakeError(StatusCode::kInvalidArgument,
                       "--logical-bytes {} needs more than {} keys at --max-size {}",
                       options.logical_bytes, kMaxKeyCount, options.max_size_bytes);
    }
    if (files.empty()) {
      sizes.push_back(GetLogUniformSize(options, quantile));
    } else {
      const auto& file = files[static_cast<size_t>(quantile * static_cast<double>(files.size()))];
      files_by_key[FormatKey(options, sizes.size())] = file;
      sizes.push_back(file->GetBytes().size() + kTrailerBytes);
    }
    total_bytes += sizes.back();
    quantile = std::fmod(quantile + std::numbers::phi, 1.0);
  } while (total_bytes < options.logical_bytes);
  return sizes;
}

std::discrete_distribution<uint32_t> CreateZipfDistribution(size_t key_count) {
  std::vector<double> weights(key_count);
  for (size_t rank = 0; rank < key_count; ++rank)
    weights[rank] = std::pow(rank + 1, -kZipfExponent);
  return {weights.begin(), weights.end()};
}

// Returns the gets per second whose bytes are options.link_load of all client links.
double ConvertLoadToRate(const BenchOptions& options, std::span<const uint32_t> sizes) {
  sizes = sizes.subspan(options.hot_object_count);
  const std::vector<double> probabilities = CreateZipfDistribution(sizes.size()).probabilities();
  double mean_size = std::inner_product(sizes.begin(), sizes.end(), probabilities.begin(), 0.0);
  if (options.hot_object_count > 0) mean_size = (mean_size + options.max_size_bytes) / 2;
  return options.link_load * options.client_host_count * options.client_link.bits_per_second /
         (8 * mean_size);
}

Result<std::vector<ScheduledOperation>> GenerateOperations(const BenchOptions& options,
                                                           double base_rate,
                                                           const std::vector<uint32_t>& sizes) {
  ASSIGN_OR_RETURN(const double get_fraction, ParseGetFraction(options.ratio));
  const double total_rate =
      options.saturate ? 1 : base_rate / (get_fraction > 0 ? get_fraction : 1);
  if (total_rate * options.hot_burst_factor * ToSeconds(options.warm_up + options.duration) >
      kMaxOperationCount) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--rate and --duration give more than {} operations", kMaxOperationCount);
  }
  const auto hot_count = static_cast<uint32_t>(options.hot_object_count);
  const double set_rate = total_rate * (1 - get_fraction);
  const double hot_rate = hot_count > 0 ? total_rate * get_fraction / 2 : 0;
  const double zipf_rate = total_rate * get_fraction - hot_rate;

  const size_t zipf_key_count = sizes.size() - hot_count;
  std::discrete_distribution<uint32_t> zipf = CreateZipfDistribution(zipf_key_count);
  std::mt19937_64 random(options.seed);

  std::vector<ScheduledOperation> operations;
  ScheduledOperation next{.time = -options.warm_up};
  while (options.saturate ? operations.size() < kSaturationOperationCount
                          : next.time < options.duration) {
    const double burst_factor = next.time >= *options.event_time ? options.hot_burst_factor : 1;
    const double rate = set_rate + zipf_rate + hot_rate * burst_factor;
    const double choice = std::uniform_real_distribution<>(0, rate)(random);
    next.type = choice < set_rate ? OperationType::kSet : OperationType::kGet;
    if (choice < set_rate) {
      next.key_index = hot_count + random() % zipf_key_count;
    } else if (choice <= set_rate + zipf_rate) {
      next.key_index = hot_count + zipf(random);
    } else {
      next.key_index = random() % std::max(hot_count, 1U);
    }
    next.size_bytes = sizes[next.key_index];
    if (options.client_host_count > 1) next.host_index = random() % options.client_host_count;
    operations.push_back(next);
    next.time += Duration(std::llround(std::exponential_distribution<>(rate)(random) * 1e9));
  }
  return operations;
}

std::vector<ScheduledFault> GenerateFaults(const BenchOptions& options) {
  std::vector<int> node_indexes =
      ShuffleNodes(options.node_count - options.drained_node_count, options.seed);
  std::vector<ScheduledFault> faults;
  for (int i = 0; i < options.killed_node_count; ++i) {
    faults.push_back({*options.event_time, FaultAction::kKill, node_indexes.back()});
    node_indexes.pop_back();
  }
  for (auto [action, count] : {std::pair(FaultAction::kKillHolders, options.killed_holder_count),
                               std::pair(FaultAction::kDrain, options.drained_node_count),
                               std::pair(FaultAction::kAdd, options.added_node_count)}) {
    if (count > 0) faults.push_back({*options.event_time, action, count});
  }

  SchedulePauses(options, node_indexes, 0s, faults);
  std::ranges::stable_sort(faults, {}, &ScheduledFault::time);
  return faults;
}

}  // namespace

uint32_t GetLogUniformSize(const BenchOptions& options, double quantile) {
  const auto min_size = static_cast<double>(options.min_size_bytes);
  const double size_ratio = static_cast<double>(options.max_size_bytes) / min_size;
  return std::lround(min_size * std::pow(size_ratio, quantile));
}

std::vector<int> ShuffleNodes(int node_count, uint64_t seed) {
  std::vector<int> node_indexes(node_count);
  std::iota(node_indexes.begin(), node_indexes.end(), 0);
  std::shuffle(node_indexes.begin(), node_indexes.end(), std::mt19937_64(seed));
  return node_indexes;
}

void SchedulePauses(const BenchOptions& options, const std::vector<int>& node_indexes,
                    Duration start_time, std::vector<ScheduledFault>& faults) {
  // Evenly spaced starts keep the mean number of paused nodes exact, even when it is below 1.
  const double pause_rate =
      options.paused_fraction * options.node_count / ToSeconds(options.pause_duration);
  for (int i = 0; i < pause_rate * ToSeconds(options.duration - start_time); ++i) {
    const Duration start = start_time + Duration(std::llround(i / pause_rate * 1e9));
    const int node_index = node_indexes[i % node_indexes.size()];
    faults.push_back({start, FaultAction::kPause, node_index});
    faults.push_back({start + options.pause_duration, FaultAction::kResume, node_index});
  }
}

std::string_view GetOperationName(OperationType type) {
  static constexpr std::array kNames = {"get", "set", "delete"};
  return kNames.at(static_cast<size_t>(type));
}

std::string_view GetFaultActionName(FaultAction action) {
  static constexpr std::array kNames = {"pause", "resume", "kill", "restart", "isolate",
                                        "heal",  "reload", "add",  "drain",   "kill_holders"};
  return kNames.at(static_cast<size_t>(action));
}

uint64_t FindMaxSize(const Workload& workload) {
  uint32_t size_bytes = 1;
  for (const auto* operations : {&workload.preload, &workload.operations}) {
    for (const auto& operation : *operations) {
      size_bytes = std::max(size_bytes, operation.size_bytes);
    }
  }
  return size_bytes;
}

std::string GetFirstKey(const BenchOptions& options) { return FormatKey(options, 0); }

Result<Workload> GenerateWorkload(const BenchOptions& options) {
  Workload workload{.duration = options.duration};
  ASSIGN_OR_RETURN(const std::vector<uint32_t> sizes, GenerateSizes(options, workload.files));
  workload.rate = options.link_load > 0 ? ConvertLoadToRate(options, sizes) : options.rate;
  ASSIGN_OR_RETURN(workload.operations, GenerateOperations(options, workload.rate, sizes));
  for (uint32_t key_index = 0; key_index < sizes.size(); ++key_index) {
    workload.keys.push_back(FormatKey(options, key_index));
    if (!options.skip_preload) {
      workload.preload.push_back({0s, OperationType::kSet, key_index, sizes[key_index]});
    }
  }
  if (options.HasCombinedFaults()) {
    AddCombinedFaults(options, workload);
  } else {
    workload.faults = GenerateFaults(options);
  }
  return workload;
}

}  // namespace stripecache
